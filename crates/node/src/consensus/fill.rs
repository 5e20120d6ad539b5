//! Which batches a leader names, and what of them it leaves out.
//!
//! What is left out pays no fee, yet every node stores it. A batch with more of that than its lane
//! is allowed is passed over, and what then happens to it is in `lanes/sweep.rs`.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use tollway_ledger::{Reserve, Summary};
use tollway_protocol::{AccountId, Amount, Batch, Entry, Rules, Timestamp, Transfer, TransferId};

use super::allowances::Allowances;
use crate::{
    lanes::{Candidates, Pooled},
    limits,
    p2p::PeerId,
};

/// A block without its header.
pub struct Body {
    pub entries: Vec<Entry>,
    pub batches: Vec<Arc<Batch>>,
}

pub struct Filling<'a> {
    pub rules: &'a Rules,
    pub reserve: &'a Reserve,
    pub time: Timestamp,
    /// One for each node, since a follower has a gateway too.
    pub lanes: usize,
}

type Offer = (PeerId, Arc<Batch>);

/// A transfer that the reserve admits if its sender has nothing else in the block.
struct Claim {
    from: AccountId,
    id: TransferId,
    debit: Amount,
    available: Amount,
}

/// What the transfers in the block so far have used.
#[derive(Default)]
struct Taken {
    debits: HashMap<AccountId, u64>,
    ids: HashSet<(AccountId, TransferId)>,
}

impl Filling<'_> {
    /// Unless much is refused, this is one pass of the admission rule.
    pub fn fill(
        &self,
        Candidates { room, fitting, spare }: Candidates,
        is_sound: impl Fn(&Pooled) -> bool + Sync,
    ) -> (Body, Summary) {
        let sound = |candidates: Vec<(PeerId, Pooled)>| -> Vec<Offer> {
            let sound = candidates.into_par_iter().filter(|(_, pooled)| is_sound(pooled));
            sound.map(|(lane, pooled)| (lane, pooled.batch)).collect()
        };
        let mut offers = sound(fitting);
        let (omissions, summary) = self.admit(&offers);

        let omitted: u64 = omissions.iter().map(|places| places.len() as u64).sum();
        let is_displacing = !spare.is_empty() && omitted > room / limits::REFILL_ONE_IN;
        let mut allowances = Allowances::new(self.lanes);
        let is_allowed = |((lane, batch), places): (&Offer, &Vec<u16>)| {
            let ordered = batch.transfers().len() - places.len();
            ordered == 0 || allowances.take(*lane, ordered, places.len())
        };
        if !is_displacing && offers.iter().zip(&omissions).all(is_allowed) {
            return (Body::new(offers, omissions), summary);
        }

        offers.extend(sound(spare));
        let offers = self.sift(offers, room);
        let (omissions, summary) = self.admit(&offers);
        (Body::new(offers, omissions), summary)
    }

    /// The places that the reserve refuses in each batch, and the block of all the rest.
    fn admit(&self, offers: &[Offer]) -> (Vec<Vec<u16>>, Summary) {
        let offered = offers.iter().flat_map(|(_, batch)| batch.transfers());
        let offered: Vec<&Transfer> = offered.map(|signed| &signed.transfer).collect();
        let admission = self.reserve.admit(self.time, &offered);

        let mut refused = admission.refused.iter().map(|&(number, _)| number).peekable();
        let mut end = 0;
        let places = |(_, batch): &Offer| {
            let start = end;
            end += batch.transfers().len();
            let omitted = std::iter::from_fn(|| refused.next_if(|&number| number < end));
            omitted.map(|number| (number - start) as u16).collect()
        };
        (offers.iter().map(places).collect(), admission.summary)
    }

    /// The batches worth naming, until they order `room` transfers.
    ///
    /// Each is judged after those that are kept, and no others. Otherwise copies in a batch of
    /// junk would get their originals passed over too, block after block, for nothing.
    fn sift(&self, offers: Vec<Offer>, room: u64) -> Vec<Offer> {
        let claims: Vec<_> = offers.par_iter().map(|(_, batch)| self.claims(batch)).collect();
        let (mut taken, mut allowances) = (Taken::default(), Allowances::new(self.lanes));
        let (mut kept, mut ordered, mut carried) = (Vec::new(), 0, 0);
        for ((lane, batch), mut claims) in offers.into_iter().zip(claims) {
            let length = batch.transfers().len();
            claims.retain(|claim| taken.take(claim));
            if claims.is_empty() || !allowances.take(lane, claims.len(), length - claims.len()) {
                claims.iter().for_each(|claim| taken.give_back(claim));
                continue;
            }
            ordered += claims.len() as u64;
            carried += length;
            let fits = ordered <= room
                && carried <= self.rules.block_transfers_max as usize
                && kept.len() < self.rules.block_batches_max as usize;
            if !fits && !kept.is_empty() {
                break;
            }
            kept.push((lane, batch));
        }
        kept
    }

    fn claims(&self, batch: &Batch) -> Vec<Claim> {
        let claim = |transfer: &Transfer| {
            // Junk is free, and a leader has no time to check the key of every opening in it.
            (!self.reserve.plainly_refuses(transfer, self.time)).then_some(())?;
            let available = self.reserve.available(transfer.from)?;
            let debit = self.reserve.judge(transfer, self.time, Amount::ZERO).ok()?;
            Some(Claim { from: transfer.from, id: transfer.id, debit, available })
        };
        batch.transfers().iter().filter_map(|signed| claim(&signed.transfer)).collect()
    }
}

impl Taken {
    fn take(&mut self, claim: &Claim) -> bool {
        let spent = self.debits.entry(claim.from).or_default();
        let fits =
            claim.debit.0 <= claim.available.0 - *spent && self.ids.insert((claim.from, claim.id));
        if fits {
            *spent += claim.debit.0;
        }
        fits
    }

    fn give_back(&mut self, claim: &Claim) {
        self.debits.entry(claim.from).and_modify(|spent| *spent -= claim.debit.0);
        self.ids.remove(&(claim.from, claim.id));
    }
}

impl Body {
    /// A batch that is wholly refused is dropped, which changes no other's verdict.
    fn new(offers: Vec<Offer>, omissions: Vec<Vec<u16>>) -> Self {
        let parts = offers.into_iter().map(|(_, batch)| batch).zip(omissions);
        let (batches, omissions): (Vec<_>, Vec<_>) =
            parts.filter(|(batch, omitted)| omitted.len() < batch.transfers().len()).unzip();
        let entries = Entry::list(batches.iter().map(|batch| &**batch).zip(omissions));
        Self { entries, batches }
    }

    pub fn terms(&self) -> Vec<&Transfer> {
        let parts = self.entries.iter().zip(&self.batches);
        parts.flat_map(|(entry, batch)| entry.kept(batch)).map(|signed| &signed.transfer).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::{RngExt, SeedableRng, rngs::ChaCha20Rng};
    use tollway_ledger::State;
    use tollway_protocol::{
        Height, Payee, Signature, SignedTransfer, limits::BLOCK_OMISSIONS_FREE,
    };

    use super::*;

    const LANES: usize = 100;
    const BALANCE: u64 = 1000;

    fn payment(from: u32, id: u32, debit: u64) -> SignedTransfer {
        let transfer = Transfer {
            from: AccountId(from),
            to: Payee::Account(AccountId(0)),
            amount: Amount(debit - 1),
            fee_limit: Amount(1),
            id: TransferId(u128::from(id).to_le_bytes()),
            expires_at: Timestamp(1),
        };
        SignedTransfer { transfer, signature: Signature([0; 64]) }
    }

    fn fares(senders: Range<u32>) -> Vec<SignedTransfer> {
        senders.map(|from| payment(from, 0, 2)).collect()
    }

    fn junk(ids: Range<u32>) -> Vec<SignedTransfer> {
        ids.map(|id| payment(1, id, BALANCE + 1)).collect()
    }

    /// Each batch has a lane of its own. Returns how many each entry orders and leaves out.
    fn fill(room: u64, batches: &[Vec<SignedTransfer>], fitting: usize) -> Vec<(u32, usize)> {
        let (rules, accounts) = (Rules::default(), 1000);
        let base = State::genesis(&vec![Amount(BALANCE); accounts], vec![0; 32 * accounts].into());
        let reserve = Reserve::new(rules, Height(1), base, Vec::new(), Arc::default());
        let pooled = |batch: &Vec<_>| Pooled { batch: Batch::new(batch).into(), checked_below: 0 };
        let mut all: Vec<_> = (0..).map(PeerId).zip(batches.iter().map(pooled)).collect();
        let candidates = Candidates { room, spare: all.split_off(fitting), fitting: all };
        let filling =
            Filling { rules: &rules, reserve: &reserve, time: Timestamp(0), lanes: LANES };
        let (body, summary) = filling.fill(candidates, |_| true);

        let verdict = reserve.admit(Timestamp(0), &body.terms());
        assert!(verdict.refused.is_empty() && verdict.summary.transfers() == summary.transfers());
        body.entries.iter().map(|entry| (entry.transfers(), entry.omitted.len())).collect()
    }

    #[test]
    fn junk_and_copies_are_not_named_and_paying_batches_take_their_room() {
        let batches =
            [fares(1..101), junk(0..100), fares(1..101), fares(101..201), fares(201..301)];
        assert_eq!(fill(300, &batches, 3), [(100, 0); 3]);
    }

    #[test]
    fn copies_in_a_batch_that_is_passed_over_do_not_count_against_their_originals() {
        let batches = [[fares(1..11), junk(0..900)].concat(), fares(1..11)];
        assert_eq!(fill(1000, &batches, 2), [(10, 0)]);
    }

    #[test]
    fn no_mix_of_copies_and_overspending_makes_an_invalid_block() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        for _ in 0..100 {
            let (senders, ids) = (rng.random_range(2..200), rng.random_range(1..20));
            let batch = |_| {
                let (length, debit_max) = (rng.random_range(1..100), rng.random_range(3..BALANCE));
                let mut draw = |limit: u64| rng.random_range(1..=limit);
                let transfer =
                    |_| payment(draw(senders) as u32, draw(ids) as u32, 1 + draw(debit_max));
                (0..length).map(transfer).collect()
            };
            let batches: Vec<_> = (0..60).map(batch).collect();
            let entries = fill(6000, &batches, 50);
            let ordered: u32 = entries.iter().map(|entry| entry.0).sum();
            let omitted: usize = entries.iter().map(|entry| entry.1).sum();
            assert!(omitted <= (ordered + BLOCK_OMISSIONS_FREE) as usize);
        }
    }
}
