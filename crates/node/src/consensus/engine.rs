//! Starts the consensus engine, and turns its questions into ours.

use std::time::Duration;

use commonware_actor::Feedback;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable,
    simplex::{
        Config, Engine, Floor, ForwardPolicy, Plan, SkipBudget, SkipPolicy,
        types::{Activity, Context},
    },
    types::{Epoch, Round, ViewDelta},
};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_macros::select;
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::NonZeroDuration;
use tokio::sync::oneshot;
use tollway_core::{
    sync::{BLANK_TERMS, Signed},
    term::Term,
    voter::{Objection, Proposal},
};
use tollway_protocol::{EngineFinalization, VoteScheme};

use super::{
    ENGINE_START, Oversight, Proposer, Voter, transport::channel, vote_filter::VoteFilter,
    voter::view_timeout,
};
use crate::{
    Runtime, Watch,
    leaders::elector,
    limits,
    misbehaviour::{Accusation, Recorder},
    p2p::{Channel, Inbox, Peers},
    reclocked::Reclocked,
    sync::{Freshness, Journal, Witness},
};

/// The engine's task that casts votes. Its only timer is the view's, and whenever that fires it votes to
/// end the term.
const VOTER_LABEL: &str = "voter";

/// The tasks whose timeouts are stretched. The batcher gives up on a leader that has not voted for a while.
const SLOWED_LABELS: &[&str] = &[VOTER_LABEL, "batcher"];

#[derive(Clone)]
pub struct Consensus {
    pub voter: Voter,
    pub proposer: Proposer,
    pub peers: Peers,
    pub freshness: Freshness,
    pub witness: Witness,
    pub last_vote: Watch<Option<Signed>>,
    pub recorder: Recorder,
    pub oversight: Oversight,
}

impl Consensus {
    /// Starts voting, in views after `floor`.
    pub fn start_engine(
        &self,
        context: impl Runtime,
        signer: VoteScheme,
        floor: Option<EngineFinalization>,
        certificates: Inbox,
    ) -> Handle<()> {
        let Voter { host, spec, lanes, .. } = &self.voter;
        let genesis = Floor::Genesis(spec.genesis_header().hash().into());
        // The engine insists that its timeouts differ. The stall timeout, in `elector`, is the longest.
        let (view_timeout, step) =
            (view_timeout(spec.epoch_at(ENGINE_START).rules()), Duration::from_millis(1));
        self.oversight.note_view(floor.as_ref().map_or(0, |floor| floor.view().get()) + 1);
        self.voter.standing.note_started();
        host.spawn("watchdog", self.clone().watch_leaders());
        let filter = VoteFilter::new(self.peers.clone());
        let config = Config {
            scheme: signer,
            elector: elector(spec),
            blocker: filter.clone(),
            automaton: self.clone(),
            relay: self.clone(),
            reporter: self.clone(),
            // Otherwise a second vote that comes after the view's certificate leaves no proof.
            track_historical_votes: true,
            strategy: Sequential,
            partition: Journal::PARTITION.into(),
            mailbox_size: limits::ENGINE_MAILBOX,
            epoch: Epoch::zero(),
            floor: floor.map_or(genesis, Floor::Finalized),
            replay_buffer: limits::JOURNAL_BUFFER_BYTES,
            write_buffer: limits::JOURNAL_BUFFER_BYTES,
            page_cache: Journal::page_cache(),
            leader_timeout: view_timeout - 2 * step,
            certification_timeout: view_timeout - step,
            timeout_retry: limits::NULLIFY_RETRY,
            view_retention: ViewDelta::new(limits::VIEWS_RETAINED),
            skip: SkipPolicy::Enabled { timeout: view_timeout, budget: SkipBudget::Participants },
            fetch_timeout: NonZeroDuration::new_panic(limits::CERTIFICATE_FETCH_TIMEOUT),
            fetch_retry_delay: limits::FETCH_RETRY,
            forward: ForwardPolicy::Disabled,
        };
        let repairs = self.peers.take_inbox(Channel::Repairs);
        let repairs = channel(&self.peers, Channel::Repairs, repairs);
        let certificates = channel(&self.peers, Channel::Certificates, certificates);
        let votes = self.peers.take_inbox(Channel::Votes);
        let votes = filter.screen(host, spec, lanes.view(), votes);
        let mut votes = channel(&self.peers, Channel::Votes, votes);
        votes.0.last_vote = Some(self.last_vote.clone());
        let (storage, sent) = (context.child("last_vote"), votes.0.last_sent.clone());
        let (syncs, waits) = (self.freshness.sync.clone(), self.voter.standing.disk_waits.clone());
        host.spawn(
            "last_vote",
            Journal::keep_last_vote(storage, host.clone(), sent, syncs.clone()),
        );
        let oversight = self.oversight.clone();
        let context = Reclocked::with_few_files(context, syncs, waits).with_alarm(
            host.clone(),
            VOTER_LABEL,
            SLOWED_LABELS,
            oversight.pace.clone(),
            move || oversight.clone().alarm(),
        );
        Engine::new(context, config).start(votes, certificates, repairs)
    }

    /// Works on an answer for as long as the engine wants one. `None` declines to give any.
    fn answer<T: Send + 'static>(
        &self,
        label: &'static str,
        work: impl Future<Output = Option<T>> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (mut asker, answer) = oneshot::channel();
        self.voter.host.spawn(label, async move {
            let result = select! {
                _ = asker.closed() => None,
                result = work => result,
            };
            if let Some(result) = result {
                let _ = asker.send(result);
            }
        });
        answer
    }
}

impl Automaton for Consensus {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let (proposer, view) = (self.proposer.clone(), context.view().get());
        self.answer("propose", async move {
            (Term::of(view).0 > BLANK_TERMS).then_some(())?;
            let block = proposer.propose(view, context.parent.1.into()).await?;
            proposer.voter.standing.vouch().await;
            Some(block.into())
        })
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        let (voter, view, parent) = (self.voter.clone(), context.view().get(), context.parent.1);
        let leader = self.peers.directory().peer(&context.leader);
        self.answer("verify", async move {
            (Term::of(view).0 > BLANK_TERMS).then_some(())?;
            match voter
                .verify(Proposal { view, parent: parent.into(), block: payload.into() })
                .await
            {
                Ok(()) => {
                    voter.standing.vouch().await;
                    Some(true)
                }
                Err(objection) => {
                    tracing::warn!(view, ?leader, %objection, "not voting for a proposal");
                    voter.metrics.event("proposal_refused");
                    matches!(objection, Objection::Invalid(_)).then_some(false)
                }
            }
        })
    }
}

impl CertifiableAutomaton for Consensus {
    /// Never `false` and never declined: either could halt the chain for good.
    async fn certify(&mut self, _: Round, payload: Digest) -> oneshot::Receiver<bool> {
        let consensus = self.clone();
        self.answer("certify", async move {
            let block = consensus.voter.certify(payload.into()).await;
            consensus.freshness.voted.update(|voted| voted.raise(block.height()));
            consensus.oversight.note_saved(consensus.voter.host.clock());
            Some(true)
        })
    }
}

impl Relay for Consensus {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    /// A cut is sent as soon as it is made, and a node that misses one asks for it.
    fn broadcast(&mut self, _: Digest, _: Plan<PublicKey>) -> Feedback {
        Feedback::Ok
    }
}

/// The engine reports every vote and certificate that it handles.
impl Reporter for Consensus {
    type Activity = Activity<VoteScheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let Self { voter, witness, recorder, oversight, .. } = self;
        let Voter { host, spec, lanes, finalized, metrics, .. } = voter;
        witness.observe(&activity);
        if let Some((voter, accusation)) = Accusation::of_votes(spec, &activity) {
            recorder.report(voter, accusation);
        }
        let view = activity.view().get();
        let next_view = match &activity {
            Activity::Notarization(_) => {
                oversight.credence.update(|credence| credence.note_notarized(view, host.clock()));
                return Feedback::Ok;
            }
            Activity::Certification(_) => {
                oversight.note_synced(host.clock());
                view + 1
            }
            Activity::Nullification(_) => {
                metrics.event("view_skipped");
                Term::of(view).next().first_view()
            }
            Activity::Finalization(finalization) => {
                finalized.learn(finalization);
                oversight.credence.update(|credence| credence.note_finalized(view, host.clock()));
                view + 1
            }
            _ => return Feedback::Ok,
        };
        oversight.note_view(next_view);
        lanes.enter(next_view);
        Feedback::Ok
    }
}
