# docs/operate/monitoring.md says what each alert means and what to do.
# increase() misses an event between a node's start and its first scrape, so rare ones also go by its uptime.
groups:
  - name: tollway
    rules:
      - alert: NodeDown
        expr: up{job="tollway"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The node does not answer." }

      - alert: ChainStalled
        expr: changes(tollway_ordered_height[1m]) == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The node has seen no new block." }

      - alert: NotVoting
        expr: tollway_is_validator == 1 and tollway_voting == 0
        for: 3m
        labels: { severity: page }
        annotations: { summary: "The validator is not voting." }

      - alert: OutOfTouch
        expr: tollway_in_touch == 0
        for: 3m
        labels: { severity: page }
        annotations: { summary: "No quorum answers the node." }

      - alert: QuorumAtRisk
        expr: >-
          tollway_validators_voting <= tollway_quorum
          and tollway_validators_voting < tollway_validators
        for: 2m
        labels: { severity: page }
        annotations: { summary: "One more failure would stop the chain." }

      - alert: Diverged
        expr: >-
          increase(tollway_events_total{kind="divergence"}[10m]) > 0
          or (tollway_events_total{kind="divergence"} > 0
            and ignoring (kind) tollway_uptime_seconds < 600)
        labels: { severity: page }
        annotations: { summary: "The node's state differed from the committed one." }

      - alert: ConflictingVotes
        expr: >-
          increase(tollway_events_total{kind="conflicting_votes_seen"}[10m]) > 0
          or (tollway_events_total{kind="conflicting_votes_seen"} > 0
            and ignoring (kind) tollway_uptime_seconds < 600)
        labels: { severity: page }
        annotations: { summary: "A validator signed votes that conflict." }

      - alert: LaneForked
        expr: tollway_closed_lanes > 0
        labels: { severity: page }
        annotations: { summary: "A validator signed two versions of its lane, which is closed." }

      - alert: ForgedBatch
        expr: >-
          increase(tollway_events_total{kind="lane_forged"}[10m]) > 0
          or (tollway_events_total{kind="lane_forged"} > 0
            and ignoring (kind) tollway_uptime_seconds < 600)
        labels: { severity: ticket }
        annotations: { summary: "A validator signed a batch that holds a forged transfer." }

      - alert: ConflictingChain
        expr: tollway_conflicting_chain == 1
        labels: { severity: page }
        annotations: { summary: "The node has met a chain that conflicts with its own, and has halted." }

      - alert: AbandonedChain
        expr: >-
          increase(tollway_abandoned_chain_proofs_total[10m]) > 0
          or (tollway_abandoned_chain_proofs_total > 0 and tollway_uptime_seconds < 600)
        labels: { severity: ticket }
        annotations: { summary: "A peer shows blocks of a chain that the operators gave up, or that retired keys signed." }

      - alert: DiskFilling
        expr: >-
          predict_linear(tollway_disk_free_bytes[10m], 1800) < 0 or tollway_disk_free_bytes < 2e9
          or predict_linear(tollway_shares_free_bytes[10m], 1800) < 0 or tollway_shares_free_bytes < 2e9
        for: 3m
        labels: { severity: page }
        annotations: { summary: "The disk is nearly full, or will be within half an hour." }

      - alert: DiskFillsThisMonth
        expr: >-
          predict_linear(tollway_shares_free_bytes[1d], 30 * 86400) < 0
          or predict_linear(tollway_disk_free_bytes[1d], 30 * 86400) < 0
        for: 1d
        labels: { severity: ticket }
        annotations: { summary: "A disk will be full within 30 days." }

      - alert: InodesRunningOut
        expr: tollway_disk_free_inodes < 10000 or tollway_shares_free_inodes < 10000
        for: 3m
        labels: { severity: page }
        annotations: { summary: "A disk can hold few more files." }

      - alert: InodesRunOutThisMonth
        expr: >-
          predict_linear(tollway_shares_free_inodes[1d], 30 * 86400) < 0
          or predict_linear(tollway_disk_free_inodes[1d], 30 * 86400) < 0
        for: 1d
        labels: { severity: ticket }
        annotations: { summary: "A disk will hold no more files within 30 days." }

      - alert: CertificateExpiring
        expr: tollway_tls_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The API's certificate expires within two weeks." }

      - alert: CertificateExpiresToday
        expr: tollway_tls_expiry_timestamp_seconds - time() < 86400
        labels: { severity: page }
        annotations: { summary: "The API's certificate expires within a day, or has expired." }

      - alert: ReloadFailing
        expr: tollway_reloads_failing > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The node cannot use a file that has changed, and goes by the old one." }

      - alert: HistoryAtRisk
        expr: tollway_history_spare < tollway_history_spare_wanted
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "History can survive fewer lost disks than it should." }

      - alert: SharesDamaged
        expr: >-
          increase(tollway_shares_damaged_total[10m]) > 0
          or (tollway_shares_damaged_total > 0 and tollway_uptime_seconds < 600)
        labels: { severity: ticket }
        annotations: { summary: "A share of the history was found damaged." }

      - alert: HistoryMissing
        expr: tollway_history_missing_blocks > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The node lacks blocks that it has to keep." }

      - alert: PeerRefusesHandshake
        expr: tollway_peers_refusing > 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "A listed peer is reached, and refuses the handshake." }

      - alert: ExecutionLagging
        expr: >-
          avg_over_time((tollway_ordered_height - tollway_executed_height)[2m:10s]) > tollway_k - 1
          and avg_over_time((tollway_ordered_height - tollway_executed_height)[2m:10s]) > 1
        for: 3m
        labels: { severity: ticket }
        annotations: { summary: "Execution is using nearly all of its k blocks." }

      # Dead leaders are passed over in seconds, and the next live one then serves a whole term.
      - alert: EvictionsContinue
        expr: >-
          sum without (kind)
          (increase(tollway_events_total{kind=~"leader_evicted|term_abandoned"}[3m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "For ten minutes, no leader has kept its place for three." }

      # A node that has just returned adopts most of the blocks that it missed, for a minute or so.
      - alert: AdoptingStates
        expr: rate(tollway_adopted_blocks_total[3m]) > 0.1 * deriv(tollway_executed_height[3m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The node is too slow to execute every block, and takes others' results." }

      - alert: BelowFloor
        expr: avg_over_time(tollway_below_floor[10m]) > 0.5 and tollway_is_validator == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The validator cannot execute blocks of the floor's size in time." }

      - alert: Overloaded
        expr: >-
          rate(tollway_gateway_refused_total{code="overloaded"}[2m])
          > ignoring (code) 0.05 * rate(tollway_gateway_accepted_total[2m])
          or sum without (limit) (rate(tollway_gateway_overloaded_total{limit=~"connections|open_requests"}[2m])) > 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The node is turning away more than one submission in twenty, or a connection or request a second." }

      - alert: StatementsBehind
        expr: tollway_executed_height - tollway_statements_height > 600
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The follower's statements are far behind." }

      - alert: ClockBehind
        expr: tollway_clock_behind_ms > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The last block is dated ahead of the node's clock." }

      # The minimum leaves out blocks that were slow to commit.
      - alert: ClockAhead
        expr: >-
          min_over_time(tollway_gateway_block_age_ms[5m]) > 2000
          and changes(tollway_ordered_height[2m]) > 0
        for: 3m
        labels: { severity: ticket }
        annotations: { summary: "The node's clock is seconds ahead of the blocks that it commits." }

      - alert: ChangeComing
        expr: tollway_change_height > 0
        labels: { severity: ticket }
        annotations: { summary: "The operators have made a change that is not yet in force." }

      - alert: UpgradeNeeded
        expr: tollway_change_protocol_version > tollway_newest_protocol_version
        labels: { severity: page }
        annotations: { summary: "A coming change needs a protocol version that this program lacks." }

      - alert: BackupOverdue
        expr: time() - tollway_last_backup_timestamp_seconds > 2 * 86400
        labels: { severity: ticket }
        annotations: { summary: "No backup has succeeded for two days." }
