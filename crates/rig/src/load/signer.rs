//! Turns lines into signed transfers, well before they are due.

use std::{
    sync::{Arc, mpsc::SyncSender},
    time::{Duration, Instant},
};

use anyhow::Result;
use rayon::prelude::*;
use tollway_protocol::{
    AccountId, ChainSpec, Hash, Payee, SecretKey, SignedTransfer, Timestamp, Transfer, TransferId,
    test_seed::TestSeed,
};

use super::script::{Line, Lines, Part, Slot};
use crate::{
    limits::{LIFETIME, SIGNING_ROWS},
    trace::Terms,
};

/// A row ready to leave.
pub struct Signed {
    pub at_us: u64,
    pub slot: Slot,
    pub part: Part,
    pub transfer: SignedTransfer,
}

#[derive(Clone)]
pub struct Signer {
    spec: Arc<ChainSpec>,
    seed: TestSeed,
    /// Keeps this run's ids apart from any other's.
    nonce: [u8; 16],
}

impl Signer {
    pub fn new(spec: Arc<ChainSpec>, seed: TestSeed) -> Self {
        Self { spec, seed, nonce: rand::random() }
    }

    pub fn id(&self, slot: Slot) -> TransferId {
        let Hash(hash) = Hash::of(&[&self.nonce, &slot.to_le_bytes()]);
        TransferId(*hash.first_chunk().expect("a hash is longer than an id"))
    }

    /// The same arguments give the same bytes, so a repeat needs no copy of its original.
    fn sign(&self, terms: Terms, id: TransferId, due: Timestamp) -> SignedTransfer {
        let Terms { from, to, amount, fee_limit } = terms;
        let to = Payee::Account(to);
        self.renew(Transfer { from, to, amount, fee_limit, id, expires_at: due }, due)
    }

    /// Signs `transfer` with an expiry that fits `due`.
    pub fn renew(&self, transfer: Transfer, due: Timestamp) -> SignedTransfer {
        self.sign_until(transfer, due.plus(self.lifetime()))
    }

    pub fn sign_until(&self, transfer: Transfer, expires_at: Timestamp) -> SignedTransfer {
        Transfer { expires_at, ..transfer }.sign(&self.spec, &self.key(transfer.from))
    }

    pub fn key(&self, account: AccountId) -> SecretKey {
        self.seed.account_key(account)
    }

    pub fn lifetime(&self) -> Duration {
        LIFETIME.min(self.spec.newest_epoch().rules().lifetime_max() / 2)
    }

    /// About how long `rows` would take to sign, by a trial.
    pub fn time_for(&self, rows: usize) -> Duration {
        let (trial, start) = (rows.clamp(1, 4 * SIGNING_ROWS), Instant::now());
        (0..trial).into_par_iter().for_each(|slot| {
            let terms = Terms::new(slot as u32, 0, 1, 1);
            std::hint::black_box(self.sign(terms, self.id(slot), Timestamp(0)));
        });
        start.elapsed().mul_f64(rows as f64 / trial as f64)
    }

    /// Signs every line, pausing whenever `ready` is full.
    pub fn sign_all(
        &self,
        mut lines: Lines,
        zero: Timestamp,
        ready: SyncSender<Vec<Signed>>,
    ) -> Result<()> {
        let mut read = || lines.by_ref().take(SIGNING_ROWS).collect::<Result<Vec<_>>>();
        let mut next = read()?;
        while !next.is_empty() {
            let sign = || next.par_iter().map(|line| self.sign_line(line, zero)).collect();
            let (following, signed) = rayon::join(&mut read, sign);
            if ready.send(signed).is_err() {
                break;
            }
            next = following?;
        }
        Ok(())
    }

    fn sign_line(&self, line: &Line, zero: Timestamp) -> Signed {
        let &Line { slot, row, part, id_of, .. } = line;
        let due_us = part.original().map_or(row.at_us, |(_, at_us)| at_us);
        let due = zero.plus(Duration::from_micros(due_us));
        let mut transfer = self.sign(row.terms, self.id(id_of), due);
        if part == Part::Forgery {
            // A low bit of the scalar: the signature stays well formed, and costs a full check.
            transfer.signature.0[32] ^= 1;
        }
        Signed { at_us: row.at_us, slot, part, transfer }
    }
}
