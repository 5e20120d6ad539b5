//! A profile's bytes in the state.

use commonware_codec::{Write, varint::UInt};
use tollway_protocol::{
    AccountId, Amount, Height, Position, PublicKey, Timestamp,
    limits::{BLOCK_TRANSFERS_MAX, TAP_MEMORY},
};

use super::{Hold, HoldOrigin, Profile};
use crate::{
    GivenMandate, Taps,
    mandate::{ControllersKey, take_number},
};

const FROZEN: u8 = 1;
const HAS_KEY: u8 = 2;
const HAS_PREVIOUS_KEY: u8 = 4;
const HAS_CONTROLLER: u8 = 8;
const HAS_TAPS: u8 = 16;
const HAS_INHERITED_HOLDS: u8 = 32;
/// Or holds that were drawn. The mandates and each hold's origin then follow the holds.
const HAS_MANDATES: u8 = 64;
/// What version 7 has added comes last. See [`Profile::additions`].
const HAS_ADDITIONS: u8 = 128;

/// A position is one number, of which these low bits are the index.
const INDEX_BITS: u32 = 20;
const _: () = assert!(BLOCK_TRANSFERS_MAX <= 1 << INDEX_BITS);

const TIME_BYTES: usize = 6;

/// The encoding is part of the state root. It is packed so that a profile with one hold fits one cell.
impl Profile {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(64);
        bytes.extend([if self.is_frozen { FROZEN } else { 0 }, self.holds.len() as u8]);
        let mut put = |flag: u8, field: &[u8]| {
            bytes[0] |= flag;
            bytes.extend_from_slice(field);
        };
        if let Some(key) = self.key {
            put(HAS_KEY, &key.0);
        }
        if let Some(key) = self.previous_key {
            put(HAS_PREVIOUS_KEY, &key.0);
        }
        if let Some(controller) = self.controller {
            put(HAS_CONTROLLER, &controller.0.to_le_bytes());
        }
        if self.taps != Taps::default() {
            put(HAS_TAPS, &self.taps.highest.to_le_bytes());
            put(HAS_TAPS, &self.taps.paid.to_le_bytes());
        }
        if let inherited @ 1.. = self.holds.len() - self.own_holds() {
            put(HAS_INHERITED_HOLDS, &[inherited as u8]);
        }
        for Hold { position, payee, amount, until, .. } in &self.holds {
            bytes.extend(
                (position.height.0 << INDEX_BITS | u64::from(position.index)).to_le_bytes(),
            );
            bytes.extend(payee.0.to_le_bytes());
            bytes.extend(amount.0.to_le_bytes());
            bytes.extend(&until.0.to_le_bytes()[..TIME_BYTES]);
        }
        if !self.mandates.is_empty() || self.holds.iter().any(|it| it.origin != HoldOrigin::Payer) {
            bytes[0] |= HAS_MANDATES;
            bytes.push(self.mandates.len() as u8);
            self.mandates.iter().for_each(|mandate| mandate.encode(&mut bytes));
            bytes.extend(self.holds.iter().map(|hold| hold.origin as u8));
        }
        let additions = self.additions();
        if let Some(last) = additions.iter().rposition(|&number| number != 0) {
            bytes[0] |= HAS_ADDITIONS;
            additions[..=last].iter().for_each(|&number| UInt(number).write(&mut bytes));
        }
        bytes
    }

    /// They are written in LEB128, without the zeros at their end, so that a rider still fits one cell.
    fn additions(&self) -> Vec<u64> {
        let mut numbers = Vec::new();
        for mandate in &self.mandates {
            match mandate.controllers_key {
                Some(key) => numbers.extend([u64::from(key.controller.0) + 1, key.number]),
                None => numbers.push(0),
            }
        }
        numbers.push(self.key_number);
        for run in self.taps.passed.chunk_by(|one, next| one + 1 == *next) {
            numbers.extend([run.len() as u64, self.taps.highest - run[0]]);
        }
        numbers.push(0);
        for (height, payee) in &self.carried_names {
            numbers.extend([height.0, payee.0.into()]);
        }
        numbers
    }

    fn take_additions(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let mut number = || if bytes.is_empty() { Some(0) } else { take_number(bytes) };
        for mandate in &mut self.mandates {
            if let Some(controller) = number()?.checked_sub(1) {
                let controller = AccountId(controller.try_into().ok()?);
                mandate.controllers_key = Some(ControllersKey { controller, number: number()? });
            }
        }
        self.key_number = number()?;
        while let length @ 1.. = number().filter(|&length| length < TAP_MEMORY)? {
            let first = self.taps.highest.checked_sub(number()?)?;
            self.taps.passed.extend(first..first.checked_add(length)?);
        }
        while let height @ 1.. = number()? {
            self.carried_names.push((Height(height), AccountId(number()?.try_into().ok()?)));
        }
        Some(())
    }

    /// Zeros may follow.
    pub(crate) fn decode(mut bytes: &[u8]) -> Option<Self> {
        let bytes = &mut bytes;
        let [flags, holds] = take(bytes)?;
        let mut profile = Self { is_frozen: flags & FROZEN != 0, ..Self::default() };
        if flags & HAS_KEY != 0 {
            profile.key = Some(PublicKey(take(bytes)?));
        }
        if flags & HAS_PREVIOUS_KEY != 0 {
            profile.previous_key = Some(PublicKey(take(bytes)?));
        }
        if flags & HAS_CONTROLLER != 0 {
            profile.controller = Some(AccountId(u32::from_le_bytes(take(bytes)?)));
        }
        if flags & HAS_TAPS != 0 {
            profile.taps.highest = u64::from_le_bytes(take(bytes)?);
            profile.taps.paid = u128::from_le_bytes(take(bytes)?);
        }
        let [inherited] = if flags & HAS_INHERITED_HOLDS != 0 { take(bytes)? } else { [0] };
        for number in 0..holds {
            let position = u64::from_le_bytes(take(bytes)?);
            let (height, index) = (Height(position >> INDEX_BITS), position % (1 << INDEX_BITS));
            let payee = AccountId(u32::from_le_bytes(take(bytes)?));
            let amount = Amount(u64::from_le_bytes(take(bytes)?));
            let mut until = [0; size_of::<u64>()];
            until[..TIME_BYTES].copy_from_slice(&take::<TIME_BYTES>(bytes)?);
            profile.holds.push(Hold {
                position: Position { height, index: index as u32 },
                payee,
                amount,
                until: Timestamp(u64::from_le_bytes(until)),
                is_inherited: number < inherited,
                origin: HoldOrigin::Payer,
            });
        }
        if flags & HAS_MANDATES != 0 {
            let [mandates] = take(bytes)?;
            profile.mandates.reserve_exact(mandates.into());
            for _ in 0..mandates {
                profile.mandates.push(GivenMandate::decode(bytes)?);
            }
            for hold in &mut profile.holds {
                hold.origin = match take(bytes)? {
                    [0] => HoldOrigin::Payer,
                    [1] => HoldOrigin::DrawnThisPeriod,
                    _ => HoldOrigin::DrawnEarlier,
                };
            }
        }
        if flags & HAS_ADDITIONS != 0 {
            profile.take_additions(bytes)?;
        }
        Some(profile)
    }
}

fn take<const LENGTH: usize>(bytes: &mut &[u8]) -> Option<[u8; LENGTH]> {
    bytes.split_off(..LENGTH)?.try_into().ok()
}
