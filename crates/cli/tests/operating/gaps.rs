//! A follower that was away for longer than validators keep blocks.

use std::{fs, path::Path, time::Duration};

use tempfile::tempdir;
use tollway_client::{Answer, Error, Node};
use tollway_daemon::Config;
use tollway_protocol::{
    AccountId, Code, Height, Payee, Position, SignedTransfer, api::StatementQuery,
};
use tollway_rig::local::LocalNetwork;

use crate::{
    program::{eventually, running_network, succeed},
    traffic::{self, Ledger},
};

const OTHER: usize = 4;
const AWAY: usize = 5;
/// A third follower, for validators to prune behind while the other two are stopped.
const SPARE: usize = 6;
const ACCOUNT: AccountId = AccountId(1);
const MISSING: &str = "tollway_history_missing_blocks";

struct Trial {
    network: LocalNetwork,
    nodes: Vec<Node>,
    /// Paid before [`AWAY`] stopped, and after.
    early: Ledger,
    missed: Ledger,
}

impl Trial {
    /// Leaves [`AWAY`] stopped, and [`OTHER`] running with every payment.
    async fn begin(root: &Path, followers: usize) -> Self {
        let brief = "--retention 1s --snapshot-interval 100ms --lifetime-ms 5000";
        let mut network = running_network(root, &format!("--followers {followers} {brief}")).await;
        let nodes = traffic::client(network.folder(), 0..6).nodes().to_vec();
        let client = traffic::client(network.folder(), 0..4);
        let early = traffic::send(network.folder(), &client, 60).await;
        // A block's commit may take a moment to reach the disk, and is synced with the next ones.
        reaches(&nodes[AWAY], last(&early).plus(5)).await;
        network.kill(AWAY);
        let missed = traffic::send(network.folder(), &client, 60).await;
        reaches(&nodes[OTHER], last(&missed).plus(10)).await;
        Self { network, nodes, early, missed }
    }

    async fn validators_prune(&self, height: Height) {
        for node in &self.nodes[..4] {
            let is_pruned =
                async || (code(node.block(height).await)? == Code::Pruned).then_some(());
            eventually("the validators have pruned", is_pruned).await;
        }
    }

    async fn start(&mut self, node: usize) {
        self.network.start(node).unwrap();
        eventually("the follower is ready", async || self.nodes[node].ready().await.ok()).await;
    }

    /// Waits for the statement of [`ACCOUNT`]. No answer on the way may lack a line or be `pruned`.
    async fn shows(&self, query: StatementQuery, ledgers: &[&Ledger]) {
        let answer = async || match self.nodes[AWAY].statement(ACCOUNT, query).await {
            Err(error) if error.code() == Some(Code::NotReady) => None,
            answer => Some(answer.unwrap()),
        };
        let lines = eventually("the statement is given", answer).await.lines;
        let entries = ledgers.iter().flat_map(|ledger| ledger.iter());
        let concerns = |(&position, signed): (&Position, &SignedTransfer)| {
            let unsigned = signed.transfer;
            (unsigned.from == ACCOUNT || unsigned.to == Payee::Account(ACCOUNT)).then_some(position)
        };
        let expected: Vec<_> = entries.filter_map(concerns).collect();
        assert!(!expected.is_empty());
        assert_eq!(lines.iter().map(|line| line.position).collect::<Vec<_>>(), expected);
    }

    async fn missing_blocks(&self) -> u64 {
        self.network.probe(AWAY).count(MISSING).await.unwrap()
    }

    async fn has_no_gap(&self) {
        let is_whole =
            async || self.nodes[AWAY].status().await.ok().filter(|it| it.gaps.is_empty());
        eventually("the gap is filled", is_whole).await;
        assert_eq!(self.missing_blocks().await, 0);
    }
}

fn last(ledger: &Ledger) -> Height {
    ledger.keys().last().unwrap().height
}

fn code<T>(answer: Result<T, Error>) -> Option<Code> {
    answer.err()?.code()
}

/// The codes with which `/v1/certificates` refuses the transfer. None if it is left pending.
async fn look_up_refusals(node: &Node, signed: SignedTransfer, wait: Duration) -> Vec<Code> {
    let mut attempt = match node.look_up(vec![signed], wait).await {
        Ok(attempt) => attempt,
        Err(error) => return error.code().into_iter().collect(),
    };
    let mut codes = Vec::new();
    while let Some(answer) = attempt.next().await.unwrap() {
        let Answer::Refused(refusals) = answer else { panic!("the node lacks the block") };
        codes.extend(refusals.iter().map(|refusal| refusal.code));
    }
    codes
}

fn until(height: Height) -> StatementQuery {
    StatementQuery { until_height: Some(height), ..Default::default() }
}

async fn reaches(follower: &Node, height: Height) {
    let page = async || follower.statement(ACCOUNT, StatementQuery::default()).await.ok();
    let reached = async || page().await.filter(|page| page.last_height >= height);
    eventually("the statements are up to date", reached).await;
}

#[tokio::test]
async fn a_follower_says_that_it_has_a_gap_until_another_follower_fills_it() {
    let root = tempdir().unwrap();
    let mut trial = Trial::begin(root.path(), 2).await;
    let (&position, &signed) = trial.missed.last_key_value().unwrap();
    trial.validators_prune(position.height.plus(10)).await;
    trial.network.kill(OTHER);

    for _crash in 0..2 {
        trial.network.kill(AWAY);
        trial.start(AWAY).await;
        let (away, unsigned) = (&trial.nodes[AWAY], signed.transfer);
        let newest_first = StatementQuery { newest_first: true, ..Default::default() };
        let refusals = [
            code(away.block(position.height).await),
            code(away.block_transfers(position.height).await),
            code(away.feed(position, None).await),
            code(away.transfer(unsigned.from, unsigned.id, Some(unsigned.expires_at)).await),
            code(away.transfer(unsigned.from, unsigned.id, None).await),
            code(away.statement(ACCOUNT, StatementQuery::default()).await),
            code(away.statement(ACCOUNT, newest_first).await),
        ];
        assert_eq!(refusals, [Some(Code::NotReady); 7]);
        for wait in [Duration::ZERO, Duration::from_millis(300)] {
            assert_eq!(look_up_refusals(away, signed, wait).await, [Code::NotReady], "{wait:?}");
        }
        let gap = away.status().await.unwrap().gaps[0];
        assert!((gap.first_height..=gap.last_height).contains(&position.height), "{gap}");
        assert!(trial.missing_blocks().await > 0);
        trial.shows(until(last(&trial.early)), &[&trial.early]).await;
    }

    trial.start(OTHER).await;
    trial.shows(StatementQuery::default(), &[&trial.early, &trial.missed]).await;
    trial.has_no_gap().await;
    let export = format!("export --node {} --out", trial.nodes[AWAY].url());
    assert_eq!(succeed(root.path(), &format!("{export} first"))["transfers"], 120);

    // Only the other follower can replace these blocks, and the statements come from them.
    trial.network.kill(AWAY);
    let data = trial.network.data_path(AWAY);
    let files = fs::read_dir(data.join("blocks")).unwrap().map(|entry| entry.unwrap().path());
    fs::write(files.min().unwrap(), "not what was written").unwrap();
    fs::remove_dir_all(data.join("statements")).unwrap();
    trial.start(AWAY).await;
    trial.shows(StatementQuery::default(), &[&trial.early, &trial.missed]).await;
    trial.has_no_gap().await;
    assert_eq!(succeed(root.path(), &format!("{export} second"))["transfers"], 120);
}

#[tokio::test]
async fn a_follower_fetches_what_lies_below_blocks_that_no_node_has() {
    let root = tempdir().unwrap();
    let mut trial = Trial::begin(root.path(), 3).await;
    trial.network.kill(OTHER);
    let lost = trial.nodes[0].ready().await.unwrap().ordered_height.plus(10);
    trial.validators_prune(lost).await;
    trial.network.kill(SPARE);
    trial.start(AWAY).await;
    trial.start(OTHER).await;

    let missed = last(&trial.missed);
    trial.shows(until(missed), &[&trial.early, &trial.missed]).await;
    let away = trial.nodes[AWAY].clone();
    assert_eq!(code(away.block(lost).await), Some(Code::NotReady));
    assert_eq!(code(away.statement(ACCOUNT, Default::default()).await), Some(Code::NotReady));

    let folder = trial.network.folder().node_path(AWAY);
    let mut config = Config::read(&folder).unwrap();
    config.history.first_height = away.status().await.unwrap().earliest_height.unwrap();
    config.write(&folder).unwrap();
    trial.network.kill(AWAY);
    trial.start(AWAY).await;
    trial.has_no_gap().await;
    reaches(&away, config.history.first_height).await;
    let from_the_start = StatementQuery { height: Some(Height(1)), ..Default::default() };
    assert_eq!(code(away.block(lost).await), Some(Code::Pruned));
    // With no end, the answer also needs a round with a quorum, which crowded cores can miss.
    let answer = async || {
        Some(code(away.statement(ACCOUNT, from_the_start).await))
            .filter(|&it| it != Some(Code::NotReady))
    };
    assert_eq!(eventually("the follower answers", answer).await, Some(Code::Pruned));
    trial.shows(until(missed), &[&trial.early, &trial.missed]).await;
    assert!(away.block_transfers(missed).await.is_ok());

    // The roots of the last blocks below the gap were carried by blocks in it.
    let mut last_kept = missed;
    while away.block_transfers(last_kept.next()).await.is_ok() {
        last_kept = last_kept.next();
    }
    away.block(last_kept).await.unwrap();
    away.feed(Position { height: last_kept, index: 0 }, None).await.unwrap();
    let statement = async || away.statement(ACCOUNT, until(last_kept)).await.ok();
    eventually("the statements reach the gap", statement).await;
}
