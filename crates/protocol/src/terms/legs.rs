//! The parts of a split.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, Malformed, limits::LEGS_MAX};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Leg {
    pub to: AccountId,
    pub amount: Amount,
}

/// Up to [`LEGS_MAX`] legs, off the heap and without padding. The unused places are zero.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "Vec<Leg>", try_from = "Vec<Leg>")]
pub struct Legs {
    count: u8,
    payees: [AccountId; LEGS_MAX],
    amounts: [Amount; LEGS_MAX],
}

const TOO_MANY: Malformed = Malformed("split: it may have 8 legs at most");

impl Legs {
    pub const NONE: Self = Self { count: 0, payees: [AccountId(0); _], amounts: [Amount::ZERO; _] };

    pub fn new(legs: impl IntoIterator<Item = Leg>) -> Result<Self, Malformed> {
        let mut all = Self::NONE;
        legs.into_iter().try_for_each(|leg| all.push(leg))?;
        Ok(all)
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Leg> {
        (0..usize::from(self.count)).map(|at| Leg { to: self.payees[at], amount: self.amounts[at] })
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// `None` if it overflows.
    pub fn total(&self) -> Option<Amount> {
        self.iter().try_fold(Amount::ZERO, |total, leg| total.checked_add(leg.amount))
    }

    pub(super) fn pays(&self, account: AccountId) -> bool {
        self.iter().any(|leg| leg.to == account)
    }

    pub(super) fn has_zero(&self) -> bool {
        self.iter().any(|leg| leg.amount == Amount::ZERO)
    }

    fn push(&mut self, Leg { to, amount }: Leg) -> Result<(), Malformed> {
        let at = usize::from(self.count);
        *self.payees.get_mut(at).ok_or(TOO_MANY)? = to;
        self.amounts[at] = amount;
        self.count += 1;
        Ok(())
    }
}

impl From<Legs> for Vec<Leg> {
    fn from(legs: Legs) -> Self {
        legs.iter().collect()
    }
}

impl TryFrom<Vec<Leg>> for Legs {
    type Error = Malformed;

    fn try_from(legs: Vec<Leg>) -> Result<Self, Malformed> {
        Self::new(legs)
    }
}

impl fmt::Debug for Legs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

impl BorshSerialize for Legs {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.count])?;
        self.iter().try_for_each(|leg| BorshSerialize::serialize(&leg, writer))
    }
}

impl BorshDeserialize for Legs {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut legs = Self::NONE;
        for _ in 0..u8::deserialize_reader(reader)? {
            legs.push(Leg::deserialize_reader(reader)?).map_err(io::Error::other)?;
        }
        Ok(legs)
    }
}

impl ToSchema for Legs {}

impl utoipa::PartialSchema for Legs {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        utoipa::openapi::ArrayBuilder::new().items(Leg::schema()).max_items(Some(LEGS_MAX)).into()
    }
}
