//! The blocks that a lying leader makes of its node's honest one.

use std::{sync::Arc, time::Duration};

use tollway_node::{
    lanes::Proposal,
    limits::{LEADER_GRACE, PROPOSAL_WAIT, VOTING_GRACE},
    p2p::PeerId,
};
use tollway_protocol::{
    Batch, Block, CompactBlock, Entry, Hash, Header, SignedTransfer, Transfer,
    limits::{BATCH_TRANSFERS_MAX, BLOCK_OMISSIONS_FREE},
};

use super::{Liar, Lie, deadlines::MARGIN, leader::Supply, liar::is_victim, minority_block};

const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone)]
pub struct Draft {
    header: Header,
    /// Each batch with the slots to leave out of it.
    parts: Vec<(Arc<Batch>, Vec<u16>)>,
}

/// A block, and who gets how much of it, when.
pub struct Showing {
    pub block: Arc<Block>,
    pub audience: Vec<PeerId>,
    pub delay: Duration,
    pub supply: Supply,
}

impl Draft {
    pub fn recall(liar: &Liar, mut proposal: Proposal) -> Option<Self> {
        let part = |(number, short): (u32, &[u8; _])| {
            let bytes = liar.memory.lock().starting_with(short)?;
            let omitted = proposal.omitted.remove(&number).unwrap_or_default();
            Some((Arc::new(Batch::decode(bytes).ok()?), omitted))
        };
        let parts = (0..).zip(&proposal.batches).map(part).collect::<Option<_>>()?;
        Some(Self { header: proposal.header, parts })
    }

    pub fn falsify(mut self, liar: &Liar, lie: Lie) -> Vec<Showing> {
        let (rules, time) = (liar.spec.rules(), self.header.time);
        let (mut delay, mut supply) = (Duration::ZERO, Supply::Everything);
        match lie {
            Lie::Stall => return Vec::new(),
            Lie::Equivocate => return self.double(liar),
            Lie::MinorityBlock => return self.for_a_minority(liar),
            Lie::Late => delay = (LEADER_GRACE + VOTING_GRACE) * 3 / 4,
            Lie::SlowProposal => {
                self.parts.clear();
                delay = PROPOSAL_WAIT - MARGIN;
            }
            Lie::SlowQuorum => return self.for_a_bare_quorum(liar),
            Lie::Censor => self.omit(is_victim),
            Lie::Smother => self.omit(|_| true),
            Lie::Withhold => {
                self.add(liar.unpayable());
                self.omit_last();
                supply = Supply::CompactBlock;
            }
            // What the reserve has just refused is the nearest miss that there is.
            Lie::Unpayable => {
                match self.parts.iter_mut().find(|(_, omitted)| !omitted.is_empty()) {
                    Some((_, omitted)) => drop(omitted.remove(0)),
                    None => self.add(liar.unpayable()),
                }
            }
            Lie::Repeated => self.repeat(liar),
            Lie::Expired => {
                let expires_at = time.minus(Duration::from_millis(1));
                self.add(liar.sign(Transfer { expires_at, ..liar.payment() }));
            }
            Lie::Forged => self.add(liar.forgery(liar.unpayable().signature)),
            Lie::FalseRoot => self.header.carried.balances_root = Hash(liar.noise()),
            Lie::PastTime => self.header.time = time.minus(HOUR),
            Lie::FutureTime => self.header.time = time.plus(HOUR),
            Lie::HastyTime => self.header.time = time.minus(rules.block_interval() / 2),
            Lie::Oversized => {
                self.pad(liar, rules.block_transfers_max as usize + BATCH_TRANSFERS_MAX)
            }
            Lie::Bloated => {
                let valid = 2 * self.header.transfers + BLOCK_OMISSIONS_FREE;
                let size = if liar.times_told(lie).is_multiple_of(2) { valid } else { u32::MAX };
                self.pad(liar, size.min(rules.block_transfers_max) as usize)
            }
            _ => unreachable!("{lie} is not a leader's lie"),
        }
        let audience = [liar.honest.as_slice(), &liar.allies].concat();
        vec![Showing { block: self.seal(), audience, delay, supply }]
    }

    /// The honest validators that are not shown it time out, and then may not vote to finalize it.
    fn for_a_bare_quorum(mut self, liar: &Liar) -> Vec<Showing> {
        self.parts.clear();
        let mut audience = liar.honest.clone();
        audience.sort_by_cached_key(|_| liar.host.random());
        audience.truncate(liar.spec.quorum().saturating_sub(1 + liar.allies.len()));
        let (block, delay, supply) = (self.seal(), Duration::ZERO, Supply::Everything);
        vec![Showing { block, audience, delay, supply }]
    }

    /// The allies and the larger half of the honest validators are just a quorum.
    fn double(self, liar: &Liar) -> Vec<Showing> {
        let mut twin = self.clone();
        twin.header.time = twin.header.time.plus(Duration::from_millis(1));
        twin.parts.reverse();
        let mut honest = liar.honest.clone();
        honest.sort_by_cached_key(|_| liar.host.random());
        let smaller = honest.split_off(honest.len().div_ceil(2));
        let show = |(draft, audience): (Self, _)| Showing {
            block: draft.seal(),
            audience,
            delay: Duration::ZERO,
            supply: Supply::Everything,
        };
        [(twin, honest), (self, smaller)].map(show).into()
    }

    fn for_a_minority(mut self, liar: &Liar) -> Vec<Showing> {
        let batches = std::mem::take(&mut liar.memory.lock().sent_ahead);
        self.parts = batches.into_iter().map(|batch| (batch, Vec::new())).collect();
        let (block, audience) = (self.seal(), minority_block::victims(liar));
        vec![Showing { block, audience, delay: Duration::ZERO, supply: Supply::Everything }]
    }

    /// Adds a transfer from some recent batch, twice if that batch may not have been ordered yet.
    fn repeat(&mut self, liar: &Liar) {
        let oldest = liar.memory.lock().newest_first().take(256).last().cloned();
        match oldest.and_then(|(_, bytes)| Batch::decode(bytes).ok()) {
            Some(batch) if liar.roll(2) == 0 => self.add(batch.transfers()[0]),
            _ => {
                let signed = liar.sign(liar.payment());
                self.parts.push((Arc::new(Batch::new(&[signed, signed])), Vec::new()));
            }
        }
    }

    fn omit(&mut self, is_unwanted: impl Fn(&SignedTransfer) -> bool) {
        for (batch, omitted) in &mut self.parts {
            let slots = (0..).zip(batch.transfers());
            let out = slots.filter(|(slot, t)| is_unwanted(t) || omitted.contains(slot));
            *omitted = out.map(|(slot, _)| slot).collect();
        }
    }

    fn omit_last(&mut self) {
        if let Some((batch, omitted)) = self.parts.last_mut() {
            *omitted = (0..batch.transfers().len() as u16).collect();
        }
    }

    fn add(&mut self, signed: SignedTransfer) {
        self.parts.push((Arc::new(Batch::new(&[signed])), Vec::new()));
    }

    /// Adds batches, wholly left out, until the block carries `transfers`.
    fn pad(&mut self, liar: &Liar, transfers: usize) {
        let carried: usize = self.parts.iter().map(|(batch, _)| batch.transfers().len()).sum();
        let mut junk = vec![liar.unpayable(); BATCH_TRANSFERS_MAX];
        for start in (carried..transfers).step_by(BATCH_TRANSFERS_MAX) {
            junk[0].transfer = liar.payment();
            junk.truncate(transfers - start);
            self.parts.push((Arc::new(Batch::new(&junk)), Vec::new()));
            self.omit_last();
        }
    }

    fn seal(self) -> Arc<Block> {
        let entries = Entry::list(self.parts.iter().map(|(batch, out)| (&**batch, out.clone())));
        let header = Header {
            transfers: entries.iter().map(Entry::transfers).sum(),
            entries: entries.len() as u32,
            entries_root: Entry::tree(&entries).root(),
            ..self.header
        };
        let batches = self.parts.into_iter().map(|(batch, _)| batch).collect();
        Arc::new(
            Block::new(CompactBlock { header, entries }, batches).expect("it was made of these"),
        )
    }
}
