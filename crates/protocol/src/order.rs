//! An order: one payment, however many programs make it and however often.

use std::sync::OnceLock;

use quick_cache::sync::Cache;

use crate::{
    AccountId, Amount, ChainSpec, Hash, Payee, PerProcess, PublicKey, Timestamp, Transfer,
    TransferId,
    limits::{ORDER_ATTEMPTS, ORDER_TIMES_MS, ORDERS_REMEMBERED},
};

/// The signer, the order's id and its time say which order it is. The payee and amount are its terms.
///
/// The signer is `from`, which for a draw, a capture or a tap is the account that is paid. So a payment and a draw
/// are two orders, whatever their ids, and a payee needs another id for each account that it draws from.
///
/// The ledger forgets an id when its transfer expires, so an id alone cannot prevent a second payment.
/// An order therefore fixes the expiries too. It has [`ORDER_ATTEMPTS`] attempts, which share an id and
/// expire one after another.
///
/// **Sign an attempt, even for a look-up, only after f + 1 validators have signed the absence of each
/// earlier one,** or once a committed block's time is past its expiry. Until then, any node that is shown
/// the signed bytes can have them ordered.
///
/// An absence covers every transfer with that sender, id and expiry, whatever its terms and signature.
/// So if an attempt is in the ledger, nobody can get its absence, and nobody signs a later one in time. If
/// an attempt is absent, it has expired, and a copy that a liar kept is useless. Two versions of one
/// attempt expire together, so the ledger takes only one. None of this depends on a signer's clock or
/// memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    transfer_id: TransferId,
    placed_at: Timestamp,
    from: AccountId,
    to: Payee,
    amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error("an order's id must not be empty")]
    EmptyId,
    #[error("an order's time must be in milliseconds since 1970, which has 13 digits, and is {0}")]
    Time(Timestamp),
    #[error(
        "rows {0} and {1} have the same key, which is a row's id: open its other accounts under another batch id"
    )]
    RepeatedKey(usize, usize),
}

impl Order {
    /// `placed_at` must come from the order's own record. Another time makes another order, so a
    /// caller that read its clock for each try would pay each time.
    pub fn new(
        order_id: &str,
        placed_at: Timestamp,
        from: AccountId,
        to: Payee,
        amount: Amount,
    ) -> Result<Self, OrderError> {
        if order_id.is_empty() {
            return Err(OrderError::EmptyId);
        }
        if !ORDER_TIMES_MS.contains(&placed_at.0) {
            return Err(OrderError::Time(placed_at));
        }
        let hash = Hash::tagged("tollway/order", &(from, placed_at, order_id));
        let transfer_id = TransferId(*hash.0.first_chunk().expect("a hash is longer than an id"));
        // Only the shortest form is valid, and naming a key would make a longer one valid too.
        Ok(Self { transfer_id, placed_at, from, to: to.terms().into(), amount })
    }

    /// The same order, for a signer that has to [name its key](Payee::with_key).
    pub fn with_key(self, key: impl Into<Option<PublicKey>>) -> Self {
        Self { to: self.to.with_key(key), ..self }
    }

    /// Another order, with the same time and terms.
    pub fn with_id(&self, order_id: &str) -> Result<Self, OrderError> {
        Self::new(order_id, self.placed_at, self.from, self.to, self.amount)
    }

    /// The id of every attempt, and so of the payment in the ledger.
    pub fn transfer_id(&self) -> TransferId {
        self.transfer_id
    }

    /// The account that signs it and pays its fee. A draw, a capture or a tap takes the amount from another.
    pub fn payer(&self) -> AccountId {
        self.from
    }

    /// The transfers that may be signed for it, each only once all before it are proved absent.
    ///
    /// `spec` remembers that they are an order's, which their bytes do not show. So a client with that spec
    /// calls each expired at its expiry, in time for the next. Any other must be a sole signer to do so.
    pub fn attempts(&self, spec: &ChainSpec) -> impl Iterator<Item = Transfer> {
        spec.listed_orders.insert(self);
        (0..ORDER_ATTEMPTS).map(move |index| self.attempt(spec, index))
    }

    /// One of [`Self::attempts`], counted from 0. `spec` remembers nothing of it.
    ///
    /// # Panics
    /// If the order has no such attempt.
    pub fn attempt(&self, spec: &ChainSpec, index: u64) -> Transfer {
        assert!(index < ORDER_ATTEMPTS, "a later attempt could pay an order that has expired");
        let Self { transfer_id: id, from, to, amount, placed_at } = *self;
        let expires_at = expiry(spec, placed_at, index);
        Transfer { from, to, amount, fee_limit: spec.fee_limit(&to, amount), id, expires_at }
    }

    /// The latest block time at which it can be paid.
    pub fn expires_at(&self, spec: &ChainSpec) -> Timestamp {
        expiry(spec, self.placed_at, ORDER_ATTEMPTS - 1)
    }

    /// Whether `transfer` pays this order on its terms. The fee limit and the key are no terms, since both may change.
    pub fn is_paid_by(&self, transfer: &Transfer) -> bool {
        self.has_attempt(transfer)
            && (transfer.to.with_key(None), transfer.amount)
                == (self.to.with_key(None), self.amount)
    }

    /// Whether `transfer` is for this order, on any terms.
    pub fn has_attempt(&self, transfer: &Transfer) -> bool {
        (transfer.from, transfer.id) == (self.from, self.transfer_id)
    }
}

/// It goes by genesis and never by an epoch: signers with different expiries could both pay.
fn expiry(spec: &ChainSpec, placed_at: Timestamp, index: u64) -> Timestamp {
    Timestamp(placed_at.0 + (index + 1) * (spec.genesis().rules.lifetime_max_ms / 2))
}

/// When each order was placed whose attempts have lately been listed. Most programs list none.
#[derive(Default)]
pub(crate) struct ListedOrders(OnceLock<PerProcess<Cache<(AccountId, TransferId), Timestamp>>>);

impl ListedOrders {
    fn insert(&self, order: &Order) {
        let times = self.0.get_or_init(|| PerProcess::new(|| Cache::new(ORDERS_REMEMBERED)));
        times.insert((order.from, order.transfer_id), order.placed_at);
    }
}

impl ChainSpec {
    /// Whether `transfer` is a version of an attempt that [`Order::attempts`] has listed for this spec.
    pub fn knows_as_attempt(&self, transfer: &Transfer) -> bool {
        let Some(times) = self.listed_orders.0.get() else { return false };
        let Some(placed_at) = times.get(&(transfer.from, transfer.id)) else { return false };
        (0..ORDER_ATTEMPTS).any(|index| expiry(self, placed_at, index) == transfer.expires_at)
    }
}
