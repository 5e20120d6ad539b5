//! The ledger done the slow and obvious way: everything is worked out from genesis, every time, in
//! integers too wide to overflow.

use std::collections::BTreeMap;

use tollway_protocol::{Code, Hash, Payee, Rules, Timestamp, Transfer};

pub struct Model<'a> {
    pub rules: Rules,
    pub genesis: &'a [u64],
    /// Block 1 first.
    pub blocks: Vec<&'a [Transfer]>,
}

impl Model<'_> {
    pub fn balances_after(&self, blocks: usize) -> Vec<u64> {
        let mut balances: Vec<i128> = self.genesis.iter().map(|&amount| amount.into()).collect();
        for transfer in self.blocks[..blocks].iter().copied().flatten() {
            let (to, fee) = match transfer.to {
                Payee::Account(to) => (to.index(), self.rules.fee),
                Payee::Terms(_) => unreachable!("only plain transfers are sent"),
                Payee::New(_) => {
                    balances.push(0);
                    (balances.len() - 1, self.rules.opening_fee)
                }
            };
            balances[transfer.from.index()] -= i128::from(transfer.amount.0) + i128::from(fee.0);
            balances[to] += i128::from(transfer.amount.0);
            balances[0] += i128::from(fee.0);
        }
        balances.into_iter().map(|balance| balance.try_into().unwrap()).collect()
    }

    /// What each account can spend in the next block.
    pub fn available(&self) -> Vec<u64> {
        let base = (self.blocks.len() + 1).saturating_sub(self.rules.k.max(1) as usize);
        let mut available = self.balances_after(base);
        for transfer in self.blocks[base..].iter().copied().flatten() {
            available[transfer.from.index()] -= transfer.amount.0 + transfer.fee_limit.0;
        }
        available
    }

    /// What the next block must leave out of `offered`.
    pub fn refused(&self, time: Timestamp, offered: &[Transfer]) -> Vec<(usize, Code)> {
        let mut available = self.available();
        let earlier = self.blocks.iter().copied().flatten();
        let mut taken: BTreeMap<_, _> = earlier.map(|t| ((t.from, t.id), t)).collect();
        let mut refused = Vec::new();
        for (index, transfer) in offered.iter().enumerate() {
            let (to, fee) = match transfer.to {
                Payee::Account(to) => (Some(to), self.rules.fee),
                Payee::Terms(_) => unreachable!("only plain transfers are sent"),
                Payee::New(_) => (None, self.rules.opening_fee),
            };
            let debit = u128::from(transfer.amount.0) + u128::from(transfer.fee_limit.0);
            let funds = available.get(transfer.from.index()).copied();
            let holder = taken.get(&(transfer.from, transfer.id));
            let free_after = holder.map(|holder| holder.expires_at.0 + self.rules.lifetime_max_ms);
            let faults = [
                (to == Some(transfer.from), Code::SelfTransfer),
                (to.is_some() && transfer.amount.0 == 0, Code::ZeroAmount),
                (transfer.fee_limit < fee, Code::FeeLimitTooLow),
                (debit > u64::MAX.into(), Code::Overflow),
                (transfer.expires_at < time, Code::Expired),
                (transfer.expires_at.0 > time.0 + self.rules.lifetime_max_ms, Code::ExpiryTooFar),
                (funds.is_none(), Code::UnknownAccount),
                (to.is_some_and(|to| to.index() >= available.len()), Code::UnknownAccount),
                (Some(transfer.expires_at.0) <= free_after, Code::Duplicate),
                (debit > funds.unwrap_or(0).into(), Code::InsufficientReserve),
            ];
            if let Some((_, code)) = faults.into_iter().find(|(applies, _)| *applies) {
                refused.push((index, code));
            } else {
                available[transfer.from.index()] -= debit as u64;
                taken.insert((transfer.from, transfer.id), transfer);
            }
        }
        refused
    }
}

/// The root of a tree whose leaves are `bytes`, padded with zeros.
pub fn root(bytes: &[u8]) -> Hash {
    let hash = |chunk: &[u8]| Hash::of(&[chunk, &vec![0; 128 - chunk.len()]]).0;
    let level: Vec<u8> = bytes.chunks(128).flat_map(hash).collect();
    match level.len() {
        0 => Hash::ZERO,
        32 => Hash(level.try_into().unwrap()),
        _ => root(&level),
    }
}

pub fn balances_root(balances: &[u64]) -> Hash {
    root(&balances.iter().flat_map(|balance| balance.to_le_bytes()).collect::<Vec<u8>>())
}
