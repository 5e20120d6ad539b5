//! A transfer's `to` in JSON.
//!
//! It is read field by field. A derived reader would first copy all of it into a tree, of a hundred times
//! its size, and would drop any field that its kind lacks, such as a misspelt `controller`.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{Error, IntoDeserializer, MapAccess, Visitor, value::MapAccessDeserializer},
};
use utoipa::ToSchema;

use crate::{
    AccountId, Action, ActionKind, Amount, Legs, Mandate, Position, PublicKey, Reference,
    Signature, Terms, Timestamp,
};

/// An account's number, `{"new": KEY}` to open an account for that key, or the terms of another kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum Payee {
    Account(AccountId),
    New { new: PublicKey },
    Terms(Terms),
}

impl<'de> Deserialize<'de> for Payee {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(PayeeVisitor)
    }
}

struct PayeeVisitor;

impl<'de> Visitor<'de> for PayeeVisitor {
    type Value = Payee;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an account's number, or an object with `new` or `kind`")
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Payee, E> {
        u32::deserialize(number.into_deserializer()).map(AccountId).map(Payee::Account)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Payee, A::Error> {
        let mut fields = Fields::deserialize(MapAccessDeserializer::new(map))?;
        let (payee, form) = match fields.kind.take().flatten() {
            Some(kind) => {
                let action = fields.take_action(&kind)?;
                let (key, reference) = (
                    fields.key.take().flatten(),
                    or_default::<_, A::Error>(fields.reference.take(), "reference")?,
                );
                let terms = Terms { key, reference, action };
                (Payee::Terms(terms), "that `kind`")
            }
            None => {
                let new =
                    fields.new.take().flatten().ok_or_else(|| Error::missing_field("kind"))?;
                (Payee::New { new }, "`new`: give the `kind` \"open\", and an `owner`")
            }
        };
        match fields.first_left() {
            Some(field) => Err(Error::custom(format_args!("`{field}` does not go with {form}"))),
            None => Ok(payee),
        }
    }
}

/// `None` if the field is left out, and `Some(None)` if it is null.
type Given<T> = Option<Option<T>>;

fn given<'de, D: Deserializer<'de>, T: Deserialize<'de>>(field: D) -> Result<Given<T>, D::Error> {
    Option::deserialize(field).map(Some)
}

/// For a field that may be left out, and may not be null.
fn or_default<T: Default, E: Error>(field: Given<T>, name: &str) -> Result<T, E> {
    match field {
        None => Ok(T::default()),
        Some(value) => value.ok_or_else(|| E::custom(format_args!("`{name}` cannot be null"))),
    }
}

macro_rules! fields {
    ($($name:ident: $type:ty,)*) => {
        /// Those of every form together.
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Fields {
            $(#[serde(default, deserialize_with = "given")] $name: Given<$type>,)*
        }

        impl Fields {
            fn first_left(&self) -> Option<&'static str> {
                $(if matches!(self.$name, Some(Some(_))) {
                    return Some(stringify!($name));
                })*
                None
            }
        }
    };
}

fields! {
    new: PublicKey,
    kind: String,
    key: PublicKey,
    reference: Reference,
    to: AccountId,
    owner: PublicKey,
    controller: AccountId,
    legs: Legs,
    lasts_ms: u32,
    payer: AccountId,
    hold: Position,
    account: AccountId,
    by: AccountId,
    quoted_amount: Amount,
    quoted_fee_limit: Amount,
    sender_key: PublicKey,
    sender_signature: Signature,
    card: AccountId,
    counter: u64,
    valid_until: Timestamp,
    card_key: PublicKey,
    card_signature: Signature,
    cap: Amount,
    period_ms: u64,
    resets_at: Timestamp,
}

impl Fields {
    fn take_action<E: Error>(&mut self, kind: &str) -> Result<Action, E> {
        macro_rules! take {
            ($name:ident) => {
                self.$name.take().flatten().ok_or_else(|| E::missing_field(stringify!($name)))?
            };
        }
        macro_rules! take_mandate {
            () => {
                Mandate {
                    to: take!(to),
                    cap: take!(cap),
                    period_ms: or_default::<_, E>(self.period_ms.take(), "period_ms")?,
                    resets_at: self.resets_at.take().flatten(),
                }
            };
        }
        let kind: Result<_, E> = ActionKind::deserialize(kind.into_deserializer());
        Ok(match kind? {
            ActionKind::Pay => Action::Pay { to: take!(to) },
            ActionKind::Open => {
                Action::Open { owner: take!(owner), controller: self.controller.take().flatten() }
            }
            ActionKind::Split => Action::Split { legs: take!(legs) },
            ActionKind::Hold => Action::Hold { to: take!(to), lasts_ms: take!(lasts_ms) },
            ActionKind::Capture => Action::Capture {
                payer: take!(payer),
                hold: take!(hold),
                legs: or_default::<_, E>(self.legs.take(), "legs")?,
            },
            ActionKind::Freeze => Action::Freeze { account: take!(account) },
            ActionKind::Unfreeze => Action::Unfreeze { account: take!(account) },
            ActionKind::ReplaceKey => {
                Action::ReplaceKey { account: take!(account), owner: take!(owner) }
            }
            ActionKind::SetController => {
                Action::SetController { account: take!(account), controller: take!(controller) }
            }
            ActionKind::Cancel => Action::Cancel,
            ActionKind::Decline => Action::Decline {
                by: take!(by),
                quoted_amount: take!(quoted_amount),
                quoted_fee_limit: take!(quoted_fee_limit),
                lasts_ms: take!(lasts_ms),
                sender_key: self.sender_key.take().flatten(),
                sender_signature: take!(sender_signature),
            },
            ActionKind::Tap => Action::Tap {
                card: take!(card),
                counter: take!(counter),
                valid_until: take!(valid_until),
                card_key: self.card_key.take().flatten(),
                card_signature: take!(card_signature),
            },
            ActionKind::Mandate => {
                Action::Mandate { account: take!(account), mandate: take_mandate!() }
            }
            ActionKind::Draw => Action::Draw {
                payer: take!(payer),
                legs: or_default::<_, E>(self.legs.take(), "legs")?,
                lasts_ms: or_default::<_, E>(self.lasts_ms.take(), "lasts_ms")?,
            },
            ActionKind::OpenWithMandate => Action::OpenWithMandate {
                owner: take!(owner),
                controller: self.controller.take().flatten(),
                mandate: take_mandate!(),
            },
        })
    }
}
