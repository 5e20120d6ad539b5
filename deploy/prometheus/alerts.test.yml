# For `promtool test rules`. In each case the alert must fire for one node and not for the other.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="tollway", instance="well"}', values: 1+0x20 }
      - { series: 'up{job="tollway", instance="ill"}', values: 1+0x5 0+0x14 }
    alert_rule_test:
      - alertname: NodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page, job: tollway }
            exp_annotations: { summary: "The node does not answer." }

  - interval: 1m
    input_series:
      - { series: 'tollway_ordered_height{instance="well"}', values: 0+120x20 }
      - { series: 'tollway_ordered_height{instance="ill"}', values: 0+120x5 600+0x14 }
    alert_rule_test:
      - alertname: ChainStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "The node has seen no new block." }

  - interval: 1m
    input_series:
      - { series: 'tollway_is_validator{instance="well"}', values: 0+0x20 }
      - { series: 'tollway_is_validator{instance="ill"}', values: 1+0x20 }
      - { series: 'tollway_voting{instance="well"}', values: 0+0x20 }
      - { series: 'tollway_voting{instance="ill"}', values: 1+0x5 0+0x14 }
    alert_rule_test:
      - alertname: NotVoting
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "The validator is not voting." }

  - interval: 1m
    input_series:
      - { series: 'tollway_in_touch{instance="well"}', values: 1+0x20 }
      - { series: 'tollway_in_touch{instance="ill"}', values: 1+0x5 0+0x14 }
    alert_rule_test:
      - alertname: OutOfTouch
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "No quorum answers the node." }

  - interval: 1m
    input_series:
      - { series: 'tollway_validators_voting{instance="well"}', values: 6+0x20 }
      - { series: 'tollway_validators_voting{instance="ill"}', values: 7+0x5 5+0x14 }
      - { series: 'tollway_quorum{instance="well"}', values: 5+0x20 }
      - { series: 'tollway_quorum{instance="ill"}', values: 5+0x20 }
      - { series: 'tollway_validators{instance="well"}', values: 7+0x20 }
      - { series: 'tollway_validators{instance="ill"}', values: 7+0x20 }
    alert_rule_test:
      - alertname: QuorumAtRisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "One more failure would stop the chain." }

  - interval: 1m
    input_series:
      - { series: 'tollway_events_total{kind="divergence", instance="well"}', values: 1+0x20 }
      - { series: 'tollway_events_total{kind="divergence", instance="ill"}', values: _x15 1+0x5 }
      - { series: 'tollway_uptime_seconds{instance="ill"}', values: _x15 10+60x5 }
    alert_rule_test:
      - alertname: Diverged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page, kind: divergence }
            exp_annotations: { summary: "The node's state differed from the committed one." }

  - interval: 1m
    input_series:
      - { series: 'tollway_events_total{kind="conflicting_votes_seen", instance="well"}', values: 1+0x20 }
      - { series: 'tollway_events_total{kind="conflicting_votes_seen", instance="ill"}', values: 1+0x15 2+0x4 }
    alert_rule_test:
      - alertname: ConflictingVotes
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page, kind: conflicting_votes_seen }
            exp_annotations: { summary: "A validator signed votes that conflict." }

  - interval: 1m
    input_series:
      - { series: 'tollway_closed_lanes{instance="well"}', values: 1+0x10 0+0x9 }
      - { series: 'tollway_closed_lanes{instance="ill"}', values: 0+0x19 1 }
    alert_rule_test:
      - alertname: LaneForked
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "A validator signed two versions of its lane, which is closed." }

  - interval: 1m
    input_series:
      - { series: 'tollway_events_total{kind="lane_forged", instance="well"}', values: 1+0x20 }
      - { series: 'tollway_events_total{kind="lane_forged", instance="ill"}', values: _x15 1+0x5 }
      - { series: 'tollway_uptime_seconds{instance="ill"}', values: _x15 10+60x5 }
    alert_rule_test:
      - alertname: ForgedBatch
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket, kind: lane_forged }
            exp_annotations: { summary: "A validator signed a batch that holds a forged transfer." }

  - interval: 1m
    input_series:
      - { series: 'tollway_conflicting_chain{instance="well"}', values: 0+0x20 }
      - { series: 'tollway_conflicting_chain{instance="ill"}', values: 0+0x19 1 }
    alert_rule_test:
      - alertname: ConflictingChain
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "The node has met a chain that conflicts with its own, and has halted." }

  - interval: 1m
    input_series:
      - { series: 'tollway_abandoned_chain_proofs_total{instance="well"}', values: 3+0x20 }
      - { series: 'tollway_abandoned_chain_proofs_total{instance="ill"}', values: 0+0x15 2+2x4 }
    alert_rule_test:
      - alertname: AbandonedChain
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "A peer shows blocks of a chain that the operators gave up, or that retired keys signed." }

  - interval: 1m
    input_series:
      - { series: 'tollway_disk_free_bytes{instance="well"}', values: 90000000000+0x20 }
      - { series: 'tollway_disk_free_bytes{instance="ill"}', values: 40000000000-1200000000x20 }
      - { series: 'tollway_shares_free_bytes{instance="well"}', values: 90000000000+0x20 }
      - { series: 'tollway_disk_free_bytes{instance="shares"}', values: 90000000000+0x20 }
      - { series: 'tollway_shares_free_bytes{instance="shares"}', values: 64000000+0x20 }
    alert_rule_test:
      - alertname: DiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: shares, severity: page }
            exp_annotations: { summary: "The disk is nearly full, or will be within half an hour." }
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "The disk is nearly full, or will be within half an hour." }

  - interval: 1m
    input_series:
      - { series: 'tollway_ordered_height{instance="well"}', values: 9+120x20 }
      - { series: 'tollway_ordered_height{instance="ill"}', values: 9+120x20 }
      - { series: 'tollway_executed_height{instance="well"}', values: 8+120x20 }
      - { series: 'tollway_executed_height{instance="ill"}', values: 6+120x20 }
      - { series: 'tollway_k{instance="well"}', values: 3+0x20 }
      - { series: 'tollway_k{instance="ill"}', values: 3+0x20 }
    alert_rule_test:
      - alertname: ExecutionLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "Execution is using nearly all of its k blocks." }

  - interval: 1m
    input_series:
      - { series: 'tollway_gateway_refused_total{code="overloaded", instance="well"}', values: 0+10x20 }
      - { series: 'tollway_gateway_refused_total{code="overloaded", instance="ill"}', values: 0+500x20 }
      - { series: 'tollway_gateway_overloaded_total{limit="reads", instance="well"}', values: 0+500x20 }
      - { series: 'tollway_gateway_overloaded_total{limit="connections", instance="full"}', values: 0+500x20 }
      - { series: 'tollway_gateway_accepted_total{instance="well"}', values: 0+1000x20 }
      - { series: 'tollway_gateway_accepted_total{instance="ill"}', values: 0+1000x20 }
    alert_rule_test:
      - alertname: Overloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "The node is turning away more than one submission in twenty, or a connection or request a second." }
          - exp_labels: { instance: full, severity: ticket }
            exp_annotations: { summary: "The node is turning away more than one submission in twenty, or a connection or request a second." }

  - interval: 1m
    input_series:
      - { series: 'tollway_executed_height{instance="well"}', values: 9+120x20 }
      - { series: 'tollway_executed_height{instance="ill"}', values: 900+120x20 }
      - { series: 'tollway_statements_height{instance="well"}', values: 8+120x20 }
      - { series: 'tollway_statements_height{instance="ill"}', values: 0+60x20 }
    alert_rule_test:
      - alertname: StatementsBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "The follower's statements are far behind." }

  - interval: 5m
    input_series:
      - { series: 'tollway_shares_free_bytes{instance="well"}', values: 20000-1x320 }
      - { series: 'tollway_shares_free_bytes{instance="ill"}', values: 8000-1x320 }
      - { series: 'tollway_history_spare{instance="well"}', values: 3+0x9 }
      - { series: 'tollway_history_spare{instance="ill"}', values: 2+0x9 }
      - { series: 'tollway_history_spare_wanted{instance="well"}', values: 3+0x9 }
      - { series: 'tollway_history_spare_wanted{instance="ill"}', values: 3+0x9 }
      - { series: 'tollway_shares_damaged_total{instance="well"}', values: 1+0x4 }
      - { series: 'tollway_shares_damaged_total{instance="ill"}', values: 0+0x3 1 }
    alert_rule_test:
      - alertname: DiskFillsThisMonth
        eval_time: 25h
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "A disk will be full within 30 days." }
      - alertname: HistoryAtRisk
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "History can survive fewer lost disks than it should." }
      - alertname: SharesDamaged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "A share of the history was found damaged." }

  - interval: 1m
    input_series:
      - { series: 'tollway_history_missing_blocks{instance="well"}', values: 0+0x15 300+0x1 0+0x2 }
      - { series: 'tollway_history_missing_blocks{instance="wiped"}', values: 0+0x15 300+0x4 }
      - { series: 'tollway_history_missing_blocks{instance="ill"}', values: 0+0x15 300+0x4 }
    alert_rule_test:
      - alertname: HistoryMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "The node lacks blocks that it has to keep." }
          - exp_labels: { instance: wiped, severity: page }
            exp_annotations: { summary: "The node lacks blocks that it has to keep." }

  - interval: 1m
    input_series:
      - { series: 'tollway_ordered_height{instance="well"}', values: 0+120x20 }
      - { series: 'tollway_ordered_height{instance="stalled"}', values: 0+120x5 600+0x14 }
      - { series: 'tollway_ordered_height{instance="ill"}', values: 0+120x20 }
      - { series: 'tollway_gateway_block_age_ms{instance="well"}', values: 200+0x12 9000+0x2 300 9000+0x3 }
      - { series: 'tollway_gateway_block_age_ms{instance="stalled"}', values: 200+0x4 9000+0x15 }
      - { series: 'tollway_gateway_block_age_ms{instance="ill"}', values: 200+0x5 3200+0x14 }
    alert_rule_test:
      - alertname: ClockAhead
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "The node's clock is seconds ahead of the blocks that it commits." }

  - interval: 1m
    input_series:
      - { series: 'tollway_clock_behind_ms{instance="well"}', values: 0+0x10 1500 0+0x8 }
      - { series: 'tollway_clock_behind_ms{instance="ill"}', values: 0+0x15 3600000-60000x4 }
    alert_rule_test:
      - alertname: ClockBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "The last block is dated ahead of the node's clock." }

  # A whole term takes a little over eight minutes, and a row of dead leaders may follow each.
  - interval: 1m
    input_series:
      - { series: 'tollway_events_total{kind="leader_evicted", instance="one row"}', values: 1+0x9 10+0x10 }
      - { series: 'tollway_events_total{kind="leader_evicted", instance="a row each term"}', values: 1+0x2 4+0x7 6+0x7 9+0x1 }
      - { series: 'tollway_events_total{kind="leader_evicted", instance="recovered"}', values: 0+5x15 75+0x4 }
      - { series: 'tollway_events_total{kind="complained", instance="complains alone"}', values: 0+5x20 }
      - { series: 'tollway_events_total{kind="leader_evicted", instance="ill"}', values: _x5 1+1x15 }
      - { series: 'tollway_events_total{kind="leader_evicted", instance="both kinds"}', values: 0+0x3 1+0x3 2+0x3 3+0x3 4+0x3 5 }
      - { series: 'tollway_events_total{kind="term_abandoned", instance="both kinds"}', values: 0+0x1 1+0x3 2+0x3 3+0x3 4+0x3 5+0x2 }
    alert_rule_test:
      - alertname: EvictionsContinue
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: recovered, severity: ticket }
            exp_annotations: { summary: "For ten minutes, no leader has kept its place for three." }
      - alertname: EvictionsContinue
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "For ten minutes, no leader has kept its place for three." }
          - exp_labels: { instance: both kinds, severity: ticket }
            exp_annotations: { summary: "For ten minutes, no leader has kept its place for three." }

  # A scrape of `well` failed ten minutes ago. `ill` had the event, restarted, and had it again before a scrape.
  - interval: 1m
    input_series:
      - { series: 'tollway_events_total{kind="divergence", instance="well"}', values: 1+0x9 stale 1+0x9 }
      - { series: 'tollway_uptime_seconds{instance="well"}', values: 3600+60x9 stale 4260+60x9 }
      - { series: 'tollway_events_total{kind="divergence", instance="ill"}', values: 1+0x17 stale 1 1 }
      - { series: 'tollway_uptime_seconds{instance="ill"}', values: 3600+60x17 stale 10 70 }
    alert_rule_test:
      - alertname: Diverged
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page, kind: divergence }
            exp_annotations: { summary: "The node's state differed from the committed one." }

  - interval: 1m
    input_series:
      - { series: 'tollway_events_total{kind="conflicting_votes_seen", instance="well"}', values: 1+0x9 stale 1+0x9 }
      - { series: 'tollway_uptime_seconds{instance="well"}', values: 3600+60x9 stale 4260+60x9 }
      - { series: 'tollway_events_total{kind="conflicting_votes_seen", instance="ill"}', values: 1+0x17 stale 1 1 }
      - { series: 'tollway_uptime_seconds{instance="ill"}', values: 3600+60x17 stale 10 70 }
    alert_rule_test:
      - alertname: ConflictingVotes
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page, kind: conflicting_votes_seen }
            exp_annotations: { summary: "A validator signed votes that conflict." }

  - interval: 1m
    input_series:
      - { series: 'tollway_events_total{kind="lane_forged", instance="well"}', values: 1+0x9 stale 1+0x9 }
      - { series: 'tollway_uptime_seconds{instance="well"}', values: 3600+60x9 stale 4260+60x9 }
      - { series: 'tollway_events_total{kind="lane_forged", instance="ill"}', values: 1+0x17 stale 1 1 }
      - { series: 'tollway_uptime_seconds{instance="ill"}', values: 3600+60x17 stale 10 70 }
    alert_rule_test:
      - alertname: ForgedBatch
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket, kind: lane_forged }
            exp_annotations: { summary: "A validator signed a batch that holds a forged transfer." }

  - interval: 1m
    input_series:
      - { series: 'tollway_peers_refusing{instance="well"}', values: 0+0x18 1 1 }
      - { series: 'tollway_peers_refusing{instance="ill"}', values: 0+0x10 1+0x9 }
    alert_rule_test:
      - alertname: PeerRefusesHandshake
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "A listed peer is reached, and refuses the handshake." }

  - interval: 1m
    input_series:
      - { series: 'tollway_is_validator{instance="well"}', values: 1+0x20 }
      - { series: 'tollway_is_validator{instance="ill"}', values: 1+0x20 }
      - { series: 'tollway_below_floor{instance="well"}', values: 0+0x17 1+0x2 }
      - { series: 'tollway_below_floor{instance="ill"}', values: 0+0x5 1+0x14 }
    alert_rule_test:
      - alertname: BelowFloor
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "The validator cannot execute blocks of the floor's size in time." }

  - interval: 1m
    input_series:
      - { series: 'tollway_executed_height{instance="well"}', values: 0+120x20 }
      - { series: 'tollway_executed_height{instance="ill"}', values: 0+120x20 }
      - { series: 'tollway_adopted_blocks_total{instance="well"}', values: 0+2x17 200+2x2 }
      - { series: 'tollway_adopted_blocks_total{instance="ill"}', values: 0+0x9 100+100x10 }
    alert_rule_test:
      - alertname: AdoptingStates
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "The node is too slow to execute every block, and takes others' results." }

  - interval: 1m
    input_series:
      - { series: 'tollway_abandoned_chain_proofs_total{instance="well"}', values: 1+0x5 }
      - { series: 'tollway_abandoned_chain_proofs_total{instance="ill"}', values: 1+0x5 }
      - { series: 'tollway_shares_damaged_total{instance="well"}', values: 1+0x5 }
      - { series: 'tollway_shares_damaged_total{instance="ill"}', values: 1+0x5 }
      - { series: 'tollway_uptime_seconds{instance="well"}', values: 9000+60x5 }
      - { series: 'tollway_uptime_seconds{instance="ill"}', values: 10+60x5 }
    alert_rule_test:
      - alertname: AbandonedChain
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "A peer shows blocks of a chain that the operators gave up, or that retired keys signed." }
      - alertname: SharesDamaged
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "A share of the history was found damaged." }

  - interval: 5m
    input_series:
      - { series: 'tollway_disk_free_inodes{instance="well"}', values: 900000+0x320 }
      - { series: 'tollway_disk_free_inodes{instance="unlimited"}', values: NaN NaN NaN NaN NaN }
      - { series: 'tollway_disk_free_inodes{instance="data"}', values: 500+0x320 }
      - { series: 'tollway_shares_free_inodes{instance="shares"}', values: 500+0x320 }
      - { series: 'tollway_shares_free_inodes{instance="well"}', values: 900000-17x320 }
      - { series: 'tollway_shares_free_inodes{instance="ill"}', values: 100000-17x320 }
    alert_rule_test:
      - alertname: InodesRunningOut
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: data, severity: page }
            exp_annotations: { summary: "A disk can hold few more files." }
          - exp_labels: { instance: shares, severity: page }
            exp_annotations: { summary: "A disk can hold few more files." }
      - alertname: InodesRunOutThisMonth
        eval_time: 25h
        exp_alerts:
          - exp_labels: { instance: ill, severity: ticket }
            exp_annotations: { summary: "A disk will hold no more files within 30 days." }

  - interval: 1m
    input_series:
      - { series: 'tollway_tls_expiry_timestamp_seconds{instance="well"}', values: 2000000+0x5 }
      - { series: 'tollway_tls_expiry_timestamp_seconds{instance="plain"}', values: NaN NaN NaN NaN NaN NaN }
      - { series: 'tollway_tls_expiry_timestamp_seconds{instance="soon"}', values: 1000000+0x5 }
      - { series: 'tollway_tls_expiry_timestamp_seconds{instance="today"}', values: 80000+0x5 }
      - { series: 'tollway_reloads_failing{instance="well"}', values: 0 0 0 0 1 1 }
      - { series: 'tollway_reloads_failing{instance="ill"}', values: 0 1+0x4 }
    alert_rule_test:
      - alertname: CertificateExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: soon, severity: ticket }
            exp_annotations: { summary: "The API's certificate expires within two weeks." }
          - exp_labels: { instance: today, severity: ticket }
            exp_annotations: { summary: "The API's certificate expires within two weeks." }
      - alertname: CertificateExpiresToday
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: today, severity: page }
            exp_annotations: { summary: "The API's certificate expires within a day, or has expired." }
      - alertname: ReloadFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: ill, severity: page }
            exp_annotations: { summary: "The node cannot use a file that has changed, and goes by the old one." }

  - interval: 1m
    input_series:
      - { series: 'tollway_change_height{instance="calm"}', values: NaN NaN }
      - { series: 'tollway_change_height{instance="fees"}', values: 900 900 }
      - { series: 'tollway_change_protocol_version{instance="calm"}', values: NaN NaN }
      - { series: 'tollway_change_protocol_version{instance="fees"}', values: 6 6 }
      - { series: 'tollway_change_protocol_version{instance="old"}', values: 7 7 }
      - { series: 'tollway_newest_protocol_version{instance="calm"}', values: 6 6 }
      - { series: 'tollway_newest_protocol_version{instance="fees"}', values: 6 6 }
      - { series: 'tollway_newest_protocol_version{instance="old"}', values: 6 6 }
      - { series: 'tollway_last_backup_timestamp_seconds{instance="calm"}', values: NaN NaN }
      - { series: 'tollway_last_backup_timestamp_seconds{instance="fees"}', values: -100000+0x1 }
      - { series: 'tollway_last_backup_timestamp_seconds{instance="old"}', values: -200000+0x1 }
    alert_rule_test:
      - alertname: ChangeComing
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: fees, severity: ticket }
            exp_annotations: { summary: "The operators have made a change that is not yet in force." }
      - alertname: UpgradeNeeded
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: old, severity: page }
            exp_annotations: { summary: "A coming change needs a protocol version that this program lacks." }
      - alertname: BackupOverdue
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: old, severity: ticket }
            exp_annotations: { summary: "No backup has succeeded for two days." }
