//! What one transfer says.

use tollway_protocol::{
    AccountId, Action, Amount, ChainSpec, Mandate, Payee, PublicKey, SignedTransfer, Terms,
    Transfer, encode,
};

/// A transfer's meaning, as far as it needs no state.
pub struct Reading {
    pub signer: AccountId,
    pub key: Option<PublicKey>,
    pub action: Action,
    /// Who pays the credits.
    pub payer: AccountId,
    /// `None` is the account that it opens.
    pub credits: Vec<(Option<AccountId>, Amount)>,
    /// What it takes from accounts' reserves.
    pub reserved: Vec<(AccountId, u128)>,
    /// The account that it is kept under.
    pub subject: AccountId,
    pub amount: Amount,
}

impl Reading {
    pub fn of(transfer: &Transfer) -> Self {
        let Transfer { from, amount, fee_limit, .. } = *transfer;
        let (key, action) = match transfer.to {
            Payee::Account(to) => (None, Action::Pay { to }),
            Payee::New(owner) => (None, Action::Open { owner, controller: None }),
            Payee::Terms(Terms { key, action, .. }) => (key, action),
        };
        let (signer, payer, subject) = match action {
            Action::Decline { by, .. } => (by, from, from),
            Action::Capture { payer, .. }
            | Action::Tap { card: payer, .. }
            | Action::Draw { payer, .. } => (from, payer, payer),
            Action::Mandate { account, .. } => (from, from, account),
            _ => (from, from, controlled(&action).unwrap_or(from)),
        };
        let credits = match action {
            Action::Pay { to } => vec![(Some(to), amount)],
            Action::Open { .. } | Action::OpenWithMandate { .. } => vec![(None, amount)],
            Action::Split { legs } | Action::Capture { legs, .. } | Action::Draw { legs, .. }
                if !legs.is_empty() =>
            {
                legs.iter().map(|leg| (Some(leg.to), leg.amount)).collect()
            }
            Action::Capture { .. } | Action::Tap { .. } | Action::Draw { lasts_ms: 0, .. }
                if amount.0 > 0 =>
            {
                vec![(Some(from), amount)]
            }
            _ => Vec::new(),
        };
        let mut reserved = vec![(signer, fee_limit.0.into())];
        if !matches!(action, Action::Capture { .. }) {
            reserved.push((payer, amount.0.into()));
        }
        Self { signer, key, action, payer, credits, reserved, subject, amount }
    }

    pub fn reserved_of(&self, account: AccountId) -> u128 {
        self.reserved.iter().filter(|(of, _)| *of == account).map(|(_, amount)| amount).sum()
    }

    pub fn opened_key(&self) -> Option<PublicKey> {
        match self.action {
            Action::Open { owner, .. } | Action::OpenWithMandate { owner, .. } => Some(owner),
            _ => None,
        }
    }

    /// A block judges the lower turns first.
    pub fn turn(&self) -> u8 {
        match self.action {
            Action::Mandate { account, mandate }
                if account == self.signer && mandate.cap.0 == 0 =>
            {
                0
            }
            Action::Draw { .. } => 1,
            Action::Tap { .. } | Action::Decline { .. } | Action::Mandate { .. } => 2,
            ref action if controlled(action).is_some() => 2,
            _ => 0,
        }
    }

    pub fn accounts(&self) -> impl Iterator<Item = AccountId> {
        let other = match self.action {
            Action::Hold { to, .. } | Action::SetController { controller: to, .. } => Some(to),
            Action::Open { controller, .. } | Action::OpenWithMandate { controller, .. } => {
                controller
            }
            _ => None,
        };
        let drawer = mandate_in(&self.action).map(|mandate| mandate.to);
        let payees = self.credits.iter().filter_map(|&(payee, _)| payee);
        payees.chain([self.signer, self.subject]).chain(other).chain(drawer)
    }

    /// Why no block may hold it, its fee aside.
    pub fn flaw(&self) -> Option<&'static str> {
        let Self { signer, payer, amount, action, ref credits, .. } = *self;
        let credited: u128 = credits.iter().map(|(_, amount)| u128::from(amount.0)).sum();
        let (is_to_self, is_contrary) = match action {
            Action::Hold { to, lasts_ms } => (to == payer, lasts_ms == 0 || amount.0 == 0),
            Action::Split { legs } => (false, legs.is_empty()),
            Action::Tap { .. } => (signer == payer, amount.0 == 0),
            Action::Capture { .. } | Action::Decline { .. } => (signer == payer, false),
            Action::SetController { account, controller } => (false, account == controller),
            Action::Draw { legs, lasts_ms, .. } => {
                (signer == payer, amount.0 == 0 || (lasts_ms > 0 && !legs.is_empty()))
            }
            Action::Mandate { account, mandate: Mandate { to, cap, period_ms, resets_at } } => {
                let is_timed = period_ms > 0 || resets_at.is_some();
                (to == account, if cap.0 == 0 { is_timed } else { period_ms == 0 })
            }
            Action::OpenWithMandate { mandate, .. } => {
                (false, mandate.cap.0 == 0 || mandate.period_ms == 0)
            }
            _ => (false, false),
        };
        let is_weak = matches!(
            action,
            Action::Open { owner, .. }
            | Action::OpenWithMandate { owner, .. }
            | Action::ReplaceKey { owner, .. } if owner.is_weak()
        );
        let adds_up = credited == amount.0.into()
            || matches!(action, Action::Hold { .. } | Action::Draw { lasts_ms: 1.., .. });
        first([
            (is_to_self || credits.iter().any(|(to, _)| *to == Some(payer)), "pays its own sender"),
            (credits.iter().any(|(to, amount)| to.is_some() && amount.0 == 0), "moves nothing"),
            (is_weak, "opens an account with a weak key"),
            (is_contrary || !adds_up, "has terms that contradict each other"),
            (self.reserved_of(signer) > u64::MAX.into(), "overflows"),
        ])
    }
}

pub(super) fn controlled(action: &Action) -> Option<AccountId> {
    match *action {
        Action::Freeze { account }
        | Action::Unfreeze { account }
        | Action::ReplaceKey { account, .. }
        | Action::SetController { account, .. } => Some(account),
        _ => None,
    }
}

pub(super) fn mandate_in(action: &Action) -> Option<Mandate> {
    match *action {
        Action::Mandate { mandate, .. } | Action::OpenWithMandate { mandate, .. } => Some(mandate),
        _ => None,
    }
}

pub(super) fn first<const COUNT: usize>(
    flaws: [(bool, &'static str); COUNT],
) -> Option<&'static str> {
    flaws.into_iter().find(|(is_so, _)| *is_so).map(|(_, flaw)| flaw)
}

/// Whether each signature on a transfer with terms holds. `None` if a key is unknown.
pub fn is_signed(
    spec: &ChainSpec,
    signed: &SignedTransfer,
    first_key: impl Fn(AccountId) -> Option<PublicKey>,
) -> Option<bool> {
    let (transfer, reading) = (signed.transfer, Reading::of(&signed.transfer));
    let is_signed = signed.is_signed_by(spec, &reading.key.or_else(|| first_key(reading.signer))?);
    let Payee::Terms(Terms { reference, .. }) = transfer.to else { return Some(is_signed) };
    let is_cosigned = match reading.action {
        Action::Tap { card, counter, valid_until, card_key, card_signature } => {
            let tap =
                (card, transfer.from, transfer.amount, counter, valid_until, card_key, reference);
            let key = card_key.or_else(|| first_key(card))?;
            key.verify(&spec.namespace("tap"), &encode(&tap), &card_signature)
        }
        Action::Decline {
            by: to,
            quoted_amount: amount,
            quoted_fee_limit: fee_limit,
            lasts_ms,
            sender_key: key,
            sender_signature: signature,
        } => {
            let to = match lasts_ms {
                0 if key.is_none() && reference.is_empty() => Payee::Account(to),
                0 => Payee::Terms(Terms { key, reference, action: Action::Pay { to } }),
                _ => Payee::Terms(Terms { key, reference, action: Action::Hold { to, lasts_ms } }),
            };
            let quoted = SignedTransfer {
                transfer: Transfer { to, amount, fee_limit, ..transfer },
                signature,
            };
            quoted.is_signed_by(spec, &key.or_else(|| first_key(transfer.from))?)
        }
        _ => true,
    };
    Some(is_signed && is_cosigned)
}
