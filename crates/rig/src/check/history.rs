//! What was sent, heard and signed during a run: plain values, with no clock or runtime of their own.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Genesis, Hash, Header, Height, Position, Question, Receipt,
    SignedTransfer, StateSummary, api, encode, test_seed::TestSeed,
};

use super::{FeedPage, StatementPage};

/// A validator's number in genesis. Followers come after the validators.
pub type NodeNumber = u16;

/// Microseconds on a clock that never goes back. Moments of different diaries are never compared.
pub type Moment = u64;

pub fn moment(since_start: Duration) -> Moment {
    since_start.as_micros() as Moment
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct History {
    pub genesis: Genesis,
    /// Gives the keys of the first accounts.
    pub seed: TestSeed,
    pub first_balances: Vec<Amount>,
    /// Each epoch after the first: its first height, its fee and its opening fee.
    pub fees: Vec<(Height, Amount, Amount)>,
    /// The validators of each later committee, by its first height.
    pub handovers: BTreeMap<Height, Vec<NodeNumber>>,
    /// The validators of genesis that have left.
    pub leavers: BTreeSet<NodeNumber>,
    /// Their word and their votes are not judged. Their certificates are.
    pub liars: BTreeSet<NodeNumber>,
    /// The nodes that are set to keep every block.
    pub archives: BTreeSet<NodeNumber>,
    /// Every committed block from 1 on, read after everything in the diaries was heard.
    pub ledger: Vec<LedgerBlock>,
    pub diaries: Vec<Diary>,
    pub vote_logs: Vec<VoteLog>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerBlock {
    pub header: Header,
    pub transfers: Vec<SignedTransfer>,
}

/// What the clients that share one clock sent and heard.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Diary {
    /// By [`Ticket`].
    pub sent: Vec<Sent>,
    /// In any order.
    pub exchanges: Vec<Exchange>,
    /// When the network owed progress: a quorum of honest validators was in touch, and these
    /// clients asked for no more than their share. What other clients sent is no excuse.
    pub calm: Vec<Range<Moment>>,
    /// When the last fault ended. Each honest validator must be seen to catch up after it.
    pub healed_at: Option<Moment>,
    /// Those that are known for certain, in any order. There may have been more.
    pub cuts: Vec<Cut>,
}

/// Nothing that `from` sent during this time reached `to` before its end. A node that is stopped or
/// paused sends nothing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    pub from: NodeNumber,
    pub to: NodeNumber,
    pub during: Range<Moment>,
}

/// A transfer's index in [`Diary::sent`].
pub type Ticket = u32;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sent {
    pub signed: SignedTransfer,
    /// When it was first sent.
    pub at: Moment,
    /// Until when its client went on offering it to any node that would take it, and it was
    /// unexpired. `None` if it was offered once.
    pub pursued_until: Option<Moment>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Exchange {
    /// `None` for what a client concluded from several nodes, which must be true whoever lies.
    pub node: Option<NodeNumber>,
    /// No later than the request left.
    pub began: Moment,
    /// No earlier than the answer arrived.
    pub ended: Moment,
    pub heard: Heard,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Heard {
    /// The node took these transfers in.
    Accepted(Vec<Ticket>),
    /// The client verified a certificate for each.
    Certified(Vec<(Ticket, Position)>),
    Refused {
        ticket: Ticket,
        code: Code,
        is_certain: bool,
        retry_after_ms: Option<u32>,
    },
    /// They expired unordered.
    Absent(Vec<Ticket>),
    Balance {
        account: AccountId,
        balance: Amount,
        height: Height,
        is_settled: bool,
        spendable: Amount,
    },
    Feed(FeedPage),
    Statement(Box<StatementPage>),
    /// How far a transfer had come after block `height`.
    Report {
        ticket: Ticket,
        height: Height,
        progress: Progress,
    },
    /// `contents` is [`contents_hash`] of the transfers that the node gave, if it was asked.
    Block {
        height: Height,
        hash: Hash,
        state_root: Option<Hash>,
        contents: Option<Hash>,
    },
    /// Every balance at once. `balances_root` is [`super::balances_root`] of those given.
    State {
        summary: StateSummary,
        balances_root: Hash,
    },
    Status {
        ordered: Height,
        executed: Height,
        is_voting: bool,
    },
    /// The node said that there is no such block.
    NoBlock(Height),
    /// The node was asked for their certificates, and finished with no word of them.
    Pending(Vec<Ticket>),
    /// A read was refused, as any may be.
    Declined(Code),
    /// The node was given time to catch up, and still could not show a block that it should keep.
    Lacks(Height),
    /// The client could tell by itself that the answer was false.
    Nonsense(String),
    /// The node's process ended though nobody ended it, or it halted for good.
    Stopped(String),
    /// What a client that asks any nodes returned as verified.
    ProvedBalance {
        account: AccountId,
        balance: Amount,
        height: Height,
    },
    /// The node had caught up, and still would not answer this kind of read.
    Withholds(String),
    /// They expired unordered, and so did every copy of their ids that would have been a duplicate.
    Vacant(Vec<Ticket>),
    /// The run ended the node's process. Noted before the next one starts.
    Killed,
}

impl Heard {
    /// The answer to `question` about transfers that are in no block.
    pub fn unordered(question: Question, tickets: Vec<Ticket>) -> Self {
        match question {
            Question::Absence => Self::Absent(tickets),
            Question::Vacancy => Self::Vacant(tickets),
        }
    }

    /// Another transfer was proved to hold its id.
    pub fn duplicate(ticket: Ticket) -> Self {
        Self::Refused { ticket, code: Code::Duplicate, is_certain: false, retry_after_ms: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Progress {
    Unordered,
    Ordered(Position),
    Executed { position: Position, fee: Amount, opened: Option<AccountId> },
}

/// All that one validator signed, over all its restarts and disks, in order.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct VoteLog {
    pub validator: NodeNumber,
    /// The moments are the validator's own, and may begin anew at each start.
    pub acts: Vec<(Moment, Act)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Act {
    /// It is not voting until it says so.
    Started,
    /// What its status says from now on. Look just before noting a *notarize*, too.
    Voting(bool),
    Notarize {
        view: u64,
        block: Hash,
    },
    Nullify {
        view: u64,
    },
    Finalize {
        view: u64,
        block: Hash,
    },
    /// A header that some vote may name. Those in the ledger need not be noted.
    Saw(Box<Header>),
    /// A vote to finalize that it sent sealed, noted when it could first be opened.
    Opened {
        view: u64,
        block: Hash,
    },
    /// The highest finalization that it has. Note it just before each vote to finalize.
    KnowsFinalized {
        view: u64,
    },
}

impl History {
    pub fn note_epochs(&mut self, spec: &ChainSpec) {
        let first = 0..self.genesis.validators.len() as NodeNumber;
        self.leavers = first.filter(|&it| spec.newest_epoch().numbered(it).is_none()).collect();
        self.handovers = spec
            .committees()
            .skip(1)
            .map(|epoch| (epoch.first_height(), epoch.numbers().to_vec()))
            .collect();
        let later = spec.epochs().skip(1).map(|epoch| (epoch.first_height(), epoch.rules()));
        self.fees = later.map(|(first, rules)| (first, rules.fee, rules.opening_fee)).collect();
    }

    pub fn new(genesis: Genesis, seed: TestSeed, first_balances: Vec<Amount>) -> Self {
        Self {
            genesis,
            seed,
            first_balances,
            fees: Vec::new(),
            handovers: BTreeMap::new(),
            leavers: BTreeSet::new(),
            liars: BTreeSet::new(),
            archives: BTreeSet::new(),
            ledger: Vec::new(),
            diaries: Vec::new(),
            vote_logs: Vec::new(),
        }
    }

    /// Adds another record of the same network. Where the two ledgers differ, the check says so.
    pub fn merge(&mut self, mut other: Self) -> anyhow::Result<()> {
        anyhow::ensure!(self.genesis == other.genesis, "the histories are of different networks");
        if other.ledger.len() > self.ledger.len() {
            std::mem::swap(&mut self.ledger, &mut other.ledger);
        }
        let as_heard = |LedgerBlock { header, transfers }: &LedgerBlock| {
            let (height, hash, contents) = (header.height, header.hash(), contents_hash(transfers));
            let heard = Heard::Block { height, hash, state_root: None, contents: Some(contents) };
            Exchange { node: None, began: 0, ended: 0, heard }
        };
        let exchanges = other.ledger.iter().map(as_heard).collect();
        self.diaries.push(Diary { exchanges, ..Diary::default() });
        self.diaries.append(&mut other.diaries);
        self.vote_logs.append(&mut other.vote_logs);
        self.liars.append(&mut other.liars);
        self.archives.append(&mut other.archives);
        Ok(())
    }

    /// Whether what this source says has to be true.
    pub(super) fn binds(&self, node: Option<NodeNumber>) -> bool {
        node.is_none_or(|node| !self.liars.contains(&node))
    }
}

impl VoteLog {
    /// Notes what the validator's status says, if the log has it saying otherwise.
    pub fn note_voting(&mut self, at: Moment, is_voting: bool) {
        let said = self.acts.iter().rfind(|(_, act)| matches!(act, Act::Started | Act::Voting(_)));
        if said.is_some_and(|(_, act)| *act == Act::Voting(true)) != is_voting {
            self.acts.push((at, Act::Voting(is_voting)));
        }
    }
}

impl Diary {
    pub fn send(&mut self, sent: Sent) -> Ticket {
        self.sent.push(sent);
        (self.sent.len() - 1) as Ticket
    }

    pub(super) fn signed(&self, ticket: Ticket) -> &SignedTransfer {
        &self.sent[ticket as usize].signed
    }
}

pub fn contents_hash(transfers: &[SignedTransfer]) -> Hash {
    Hash::of(&[&encode(&transfers)])
}

impl From<&api::Status> for Heard {
    fn from(status: &api::Status) -> Self {
        if status.conflicting_chain {
            return Self::Stopped("it has met a conflicting chain".into());
        }
        let (ordered, executed) = (status.ordered_height, status.executed_height);
        Self::Status { ordered, executed, is_voting: status.voting }
    }
}

impl From<&api::Account> for Heard {
    fn from(answer: &api::Account) -> Self {
        let api::Account { account, balance, height, settled, spendable, .. } = *answer;
        Self::Balance { account, balance, height, is_settled: settled, spendable }
    }
}

impl From<Receipt> for Progress {
    fn from(Receipt { position, fee, opened }: Receipt) -> Self {
        Self::Executed { position, fee, opened }
    }
}

impl From<&api::TransferReport> for Progress {
    fn from(report: &api::TransferReport) -> Self {
        match (report.receipt, report.position) {
            (Some(receipt), _) => receipt.into(),
            (None, Some(position)) => Self::Ordered(position),
            (None, None) => Self::Unordered,
        }
    }
}
