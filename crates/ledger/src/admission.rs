//! The admission rule. Gateways, proposers and voters all decide by this one function.
//!
//! What grants counts only from the base, which is the state after block n - k. What takes away counts at once.

use tollway_protocol::{
    AccountId, Action, Amount, Code, Rules, Timestamp, Transfer, Version,
    limits::{ACCOUNTS_MAX, DRAWN_HOLDS_MAX, HOLDS_MAX, MANDATES_MAX, TAP_LIFETIME_MAX},
};

use crate::{Profile, summary::MandateNote};

/// When the block that holds a transfer is dated. A gateway knows only a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockTime {
    /// A deadline has passed only if it is before this, so no clock may move it.
    pub earliest: Timestamp,
    /// A deadline is too far off only if it is so from this.
    pub latest: Timestamp,
}

impl From<Timestamp> for BlockTime {
    fn from(time: Timestamp) -> Self {
        Self { earliest: time, latest: time }
    }
}

/// What the chain before a transfer in block n says about it. "Before" takes in the block's own
/// ancestors, committed or not, and the transfers admitted earlier in the block.
#[derive(Clone, Debug)]
pub(crate) struct Facts {
    /// Its own [`Transfer::worst_case_debit`].
    pub debit: Result<Amount, Code>,
    /// How many accounts exist after block n - k.
    pub accounts: u32,
    /// The latest expiry of any earlier transfer with this sender and id.
    pub id_taken_until: Option<Timestamp>,
    /// Whether it makes a hold that could get the name of one which came from an earlier network.
    pub is_name_taken: bool,
    pub signer: Party,
    pub subject: Option<Box<Subject>>,
}

/// An account that has signed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Party {
    /// After block n - k.
    pub balance: Amount,
    /// What it had on hold then, and its worst-case debits since. Credits since then never count.
    pub reserved: Amount,
    /// How many holds it had open then, inherited ones aside, and has made since.
    pub holds: u32,
    /// Whether it was frozen then, or has been since.
    pub is_frozen: bool,
    pub key: KeyStatus,
}

/// Of the key that a signature is by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyStatus {
    Current,
    Replaced,
    /// For all that is known, it is a stranger's.
    Unknown,
}

/// The account that a transfer acts on: the payer of a hold, a tap or a draw, the sender of what is declined,
/// or the one that is controlled.
#[derive(Clone, Debug)]
pub(crate) struct Subject {
    pub party: Party,
    /// After block n - k.
    pub profile: Profile,
    /// Whether a transfer since then has made the same [`Claim`](tollway_protocol::Claim). From version 7, also
    /// whether the transfer [is overruled](crate::Reserve::is_overruled).
    pub is_claimed: bool,
    /// Whether its key or its controller has been replaced since then, and how many mandates it has given.
    pub is_key_replaced: bool,
    pub is_controller_replaced: bool,
    pub grants: u32,
    /// Whether a key that may have given its mandate for a draw's signer, as a controller's, has been replaced since then.
    pub is_givers_key_replaced: bool,
    /// What has happened since then to its mandate for a draw's signer.
    pub mandate: MandateNote,
}

/// The signer's worst-case debit if a block of this `time` may hold the transfer, or else the first reason
/// why not. Only the signatures are checked elsewhere.
#[inline]
pub(crate) fn decide(
    rules: &Rules,
    time: BlockTime,
    transfer: &Transfer,
    facts: &Facts,
) -> Result<Amount, Code> {
    let debit = facts.debit?;
    if transfer.expires_at < time.earliest {
        return Err(Code::Expired);
    }
    if transfer.expires_at.0.saturating_sub(time.latest.0) > rules.lifetime_max_ms {
        return Err(Code::ExpiryTooFar);
    }
    if transfer.action().is_some_and(|action| rules.version < action.version()) {
        return Err(Code::NotEnabled);
    }
    if transfer.last_account().0 >= facts.accounts {
        return Err(Code::UnknownAccount);
    }
    if transfer.opens_account() && facts.accounts >= ACCOUNTS_MAX {
        return Err(Code::AccountsFull);
    }
    // Anyone can sign with a key that they name, so this comes before all that tells of an account.
    let cosigner = facts.subject.as_ref().filter(|_| transfer.cosignatory().is_some());
    if facts.signer.key == KeyStatus::Unknown
        || cosigner.is_some_and(|cosigner| cosigner.party.key == KeyStatus::Unknown)
    {
        return Err(Code::WrongKey);
    }
    if facts.id_taken_until.is_some_and(|expiry| transfer.overlaps(expiry, rules.lifetime_max())) {
        return Err(Code::Duplicate);
    }
    // The rest is after `Duplicate`, since the same bytes may have been ordered before it came to be so.
    // A free revocation comes this far with less than the least limit, since a later version may admit it.
    let price = rules.fees().of(&transfer.to).max(rules.least_fee_limits().of(&transfer.to));
    let is_fee_waived = transfer.fee_limit < price;
    if is_fee_waived && !(transfer.is_free() && rules.version >= Version::IN_ORDER) {
        return Err(Code::FeeRaised);
    }
    facts.signer.may_sign()?;
    if let Some(action) = transfer.action() {
        decide_action(time, transfer, action, facts)?;
        require(!is_fee_waived || facts.has_mandate_of(action), Code::NoMandate)?;
        require(!facts.is_name_taken, Code::ControlPending)?;
    }
    facts.signer.can_pay(debit).map(|()| debit)
}

/// What each kind needs besides.
fn decide_action(
    time: BlockTime,
    transfer: &Transfer,
    action: &Action,
    facts: &Facts,
) -> Result<(), Code> {
    let Some(subject @ Subject { party, profile, is_claimed, .. }) = facts.subject.as_deref()
    else {
        let is_hold = matches!(action, Action::Hold { .. });
        return require(!is_hold || facts.signer.has_room_for_hold(), Code::TooManyHolds);
    };
    let signer = transfer.signer();
    let is_controller = profile.controller == Some(signer);
    let control = |is_allowed| {
        require(is_allowed, Code::NotController)?;
        require(!is_claimed, Code::ControlPending)
    };
    match *action {
        Action::Capture { hold, .. } => {
            let hold = profile.place_of_hold(hold, signer).map(|at| &profile.holds[at]);
            let hold = hold.filter(|hold| hold.until >= time.earliest && !is_claimed);
            require(transfer.amount <= hold.ok_or(Code::UnknownHold)?.amount, Code::OverHold)
        }
        Action::Tap { counter, valid_until, .. } => {
            require(!is_claimed && !profile.taps.is_used(counter), Code::TapUsed)?;
            require(valid_until >= time.earliest, Code::TapExpired)?;
            require(valid_until.since(time.latest) <= TAP_LIFETIME_MAX, Code::TapTooEarly)?;
            require(profile.taps.is_within_reach(counter), Code::TapTooEarly)?;
            party.may_sign()?;
            party.can_pay(transfer.amount)
        }
        Action::Draw { lasts_ms, .. } => {
            // Any account can sign a draw, so this comes before all else that tells of the payer.
            let left = subject.left_to_draw(signer).ok_or(Code::NoMandate)?;
            require(!party.is_frozen, Code::Frozen)?;
            require(transfer.amount <= left, Code::OverCap)?;
            if lasts_ms > 0 {
                let drawn = profile.drawn_holds(signer) + subject.mandate.holds as usize;
                require(party.has_room_for_hold() && drawn < DRAWN_HOLDS_MAX, Code::TooManyHolds)?;
            }
            party.can_pay(transfer.amount)
        }
        Action::Mandate { account, mandate } => {
            // A controller that has handed on is barred from the other changes by its claim.
            control((is_controller && !subject.is_controller_replaced) || signer == account)?;
            let is_new = !mandate.is_revocation() && profile.mandate(mandate.to).is_none();
            let live = profile.mandates.iter().filter(|given| given.is_live()).count();
            require(
                !is_new || live + (subject.grants as usize) < MANDATES_MAX,
                Code::TooManyMandates,
            )
        }
        Action::Decline { .. } => require(party.key == KeyStatus::Current, Code::WrongKey),
        Action::Freeze { account } => {
            control(is_controller || (signer == account && profile.unfreezer() != account))
        }
        Action::Unfreeze { .. } => control(is_controller),
        Action::ReplaceKey { account, .. } => control(is_controller || signer == account),
        Action::SetController { account, .. } => {
            control(signer == profile.controller.unwrap_or(account))
        }
        Action::Pay { .. }
        | Action::Open { .. }
        | Action::OpenWithMandate { .. }
        | Action::Split { .. }
        | Action::Hold { .. }
        | Action::Cancel => unreachable!("it has no subject"),
    }
}

impl Facts {
    /// Whether the base has the mandate that `action` changes.
    fn has_mandate_of(&self, action: &Action) -> bool {
        let Action::Mandate { mandate, .. } = action else { return false };
        self.subject.as_ref().is_some_and(|subject| subject.profile.mandate(mandate.to).is_some())
    }
}

impl Subject {
    /// `None` without a mandate. A new key stops all draws until the base shows which mandates it has ended.
    ///
    /// A period that has begun since the base does not count yet, so the draws of two periods may be held
    /// to one cap. Those of one period never exceed it.
    #[inline]
    pub fn left_to_draw(&self, payee: AccountId) -> Option<Amount> {
        let is_paused = self.is_key_replaced || self.is_givers_key_replaced;
        let given = self.profile.mandate(payee).filter(|_| !is_paused)?;
        let cap = given.cap.min(self.mandate.lowest_cap);
        let used = given.used.saturating_add(self.mandate.drawn);
        (cap > Amount::ZERO).then(|| cap.checked_sub(used).unwrap_or_default())
    }
}

impl Party {
    #[inline]
    fn has_room_for_hold(&self) -> bool {
        (self.holds as usize) < HOLDS_MAX
    }

    #[inline]
    fn may_sign(&self) -> Result<(), Code> {
        require(self.key == KeyStatus::Current, Code::WrongKey)?;
        require(!self.is_frozen, Code::Frozen)
    }

    #[inline]
    fn can_pay(&self, debit: Amount) -> Result<(), Code> {
        require(self.balance.checked_sub(self.reserved) >= Some(debit), Code::InsufficientReserve)
    }
}

#[inline]
fn require(condition: bool, otherwise: Code) -> Result<(), Code> {
    if condition { Ok(()) } else { Err(otherwise) }
}
