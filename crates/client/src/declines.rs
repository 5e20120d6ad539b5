//! The one place that judges the refusals of a caller's transfer: whether they decline it, and on whose word.
//!
//! [`Code::ground`] says what each is about, and a [`Tally`] counts the nodes that give it.

mod age;
mod tally;

use std::sync::{Arc, Mutex, MutexGuard};

use tollway_protocol::{Claim, Code, Ground, Transfer};

pub(crate) use self::tally::DECLINING_NODES;
pub use self::tally::Word;
use self::{age::AwaitedGrant, tally::Tally};
use crate::Client;

/// What a caller does with a decline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stakes {
    /// It has signed the transfer itself, so a rise in the fee declines it too.
    Signed,
    /// It is told of an order's decline, and the retries go on.
    Order,
    /// A rider is turned away, or let through if the answer is late.
    Gate,
    /// The order is cancelled for good.
    Cancel,
}

/// How many nodes give a decline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Backing {
    /// Too few to act on. At a gate this is the first refusal. Elsewhere it comes from two nodes, or from the
    /// only one that answers however often the client asks.
    Short,
    /// Two nodes, or for a cancel f + 1, which include an honest one. At a gate that lists one address, also
    /// the only node that answers there.
    Enough,
}

/// What the caller hears before the outcome. Each backing comes at most once, and never after a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Declined(Code, Backing),
    /// A node says that the order needs a higher fee limit.
    FeeRaised,
}

/// Judges one transfer's refusals.
pub(crate) struct DeclineWatch {
    client: Arc<Client>,
    stakes: Stakes,
    /// Most transfers are never refused.
    case: Option<Box<Case>>,
}

struct Case {
    /// Shared with the tests of age that are under way.
    tally: Arc<Mutex<Tally>>,
    grant: Option<Arc<AwaitedGrant>>,
    /// The newest epoch when a rise was last passed on.
    rise_told_in: Option<u32>,
    /// The opinions that were asked for after a refusal which does not count, and have not come.
    stray_opinions: usize,
    has_gone_round: bool,
}

impl DeclineWatch {
    pub fn new(client: Arc<Client>, stakes: Stakes) -> Self {
        Self { client, stakes, case: None }
    }

    /// Whether the caller has yet to hear of a decline, and may still.
    pub fn is_waiting(&self) -> bool {
        self.case.as_ref().is_none_or(|case| lock(&case.tally).is_waiting())
    }

    /// Whether another node's word can change what the caller has heard.
    pub fn is_counting(&self) -> bool {
        self.case.as_ref().is_none_or(|case| !lock(&case.tally).is_decided())
    }

    pub fn on_acceptance(&self) {
        self.case.iter().for_each(|case| lock(&case.tally).dispute());
    }

    /// The address cannot be reached, or its node is out of touch with the chain.
    pub fn on_down(&mut self, transfer: &Transfer, address: usize, tell: impl FnOnce(Verdict)) {
        let case = self.case.get_or_insert_with(|| Case::open(&self.client, self.stakes, transfer));
        if let Some((code, backing)) = lock(&case.tally).add_down(address) {
            tell(Verdict::Declined(code, backing));
        }
    }

    /// Returns how many more nodes to ask at once. For a capture or a tap, `tell` may be called a moment later,
    /// even after its outcome.
    pub fn on_refusal(
        &mut self,
        transfer: &Transfer,
        word: Word,
        tell: impl FnOnce(Verdict) + Send + 'static,
    ) -> usize {
        let (ground, stakes) = (word.code.ground(), self.stakes);
        let is_in_passing = matches!(ground, Ground::Node | Ground::Moment);
        if let (Code::Overloaded, Some(case)) = (word.code, &self.case) {
            lock(&case.tally).note_no_room();
        }
        if !self.is_counting() || (is_in_passing && stakes != Stakes::Gate) {
            return 0;
        }
        let case = self.case.get_or_insert_with(|| Case::open(&self.client, stakes, transfer));
        lock(&case.tally).follow(self.client.spec());
        match ground {
            Ground::Node | Ground::Moment => case.go_round(stakes),
            Ground::Fee if stakes != Stakes::Signed => {
                let newest = Some(self.client.spec().newest_epoch().number());
                if std::mem::replace(&mut case.rise_told_in, newest) != newest {
                    tell(Verdict::FeeRaised);
                }
                case.go_round(stakes)
            }
            Ground::Age => match case.grant.clone().filter(|grant| grant.refusal == word.code) {
                None => case.go_round(stakes),
                Some(grant) if grant.is_overdue() => case.count(word, tell),
                Some(grant) => {
                    let (client, tally) = (self.client.clone(), case.tally.clone());
                    tokio::spawn(async move {
                        if grant.would_have_counted(&client).await
                            && let Some(backing) = lock(&tally).add(word)
                        {
                            tell(Verdict::Declined(word.code, backing));
                        }
                    });
                    case.pair_up()
                }
            },
            Ground::Fee | Ground::Signature | Ground::Key | Ground::Account | Ground::Payment => {
                case.count(word, tell)
            }
        }
    }
}

impl Case {
    fn open(client: &Client, stakes: Stakes, transfer: &Transfer) -> Box<Self> {
        Box::new(Self {
            tally: Arc::new(Mutex::new(Tally::new(client.spec(), client.nodes().len(), stakes))),
            grant: Claim::of(transfer).and_then(AwaitedGrant::of).map(Arc::new),
            rise_told_in: None,
            stray_opinions: 0,
            has_gone_round: false,
        })
    }

    fn count(&self, word: Word, tell: impl FnOnce(Verdict)) -> usize {
        let mut tally = lock(&self.tally);
        if let Some(backing) = tally.add(word) {
            tell(Verdict::Declined(word.code, backing));
        }
        tally.opinions_to_ask()
    }

    /// A gate cannot wait out the pause that a liar asks for, so it tries one other node at once.
    fn go_round(&mut self, stakes: Stakes) -> usize {
        if stakes == Stakes::Gate && !std::mem::replace(&mut self.has_gone_round, true) {
            1
        } else {
            0
        }
    }

    /// Asks for a second opinion while the first is tested for its age, unless this is one.
    fn pair_up(&mut self) -> usize {
        if self.stray_opinions > 0 {
            self.stray_opinions -= 1;
            return 0;
        }
        self.stray_opinions = lock(&self.tally).second_opinions();
        self.stray_opinions
    }
}

fn lock(tally: &Mutex<Tally>) -> MutexGuard<'_, Tally> {
    tally.lock().expect("nothing panics under it")
}
