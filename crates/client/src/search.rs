//! Whether a transfer is in the ledger, where no validator will sign its absence: the chain has ended, or
//! nodes take the bytes for a stranger's.
//!
//! The chain is named by a block's hash, since it may have ended in a fork. Every block of it that
//! could hold the transfer is read, and each of its positions is proved by a certificate.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use tollway_protocol::{
    ChainSpec, Code, Hash, Header, Height, Order, Position, PublicKey, SignedTransfer, Timestamp,
    Transfer,
    api::{Block, Hex, Problem},
};

use crate::{Client, Error, Node, Outcome, Payment, limits::READ_TIMEOUT};

/// Why a transfer is certain never to be paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unpaid {
    /// It expired before its sender had an account.
    NoSender,
    /// It has expired, and no block of its life has it.
    InNoBlock,
}

/// The blocks up to `last`, on the chain of `anchor`, which is that block or a later one. If `anchor` is a final
/// slice, it stands for its block.
#[derive(Clone, Debug)]
pub struct Included {
    pub anchor: Header,
    pub last: Height,
}

#[derive(Clone, Copy, Debug)]
pub enum Sought {
    /// That transfer, with any fee limit, and whether or not it names its key.
    AnyVersion(Transfer),
    /// That transfer, or another with its sender and id that has ruled it out.
    HolderOfId(Transfer),
    /// Any of its attempts, on any terms.
    Order(Order),
}

impl Sought {
    /// The times of the blocks that could hold it.
    pub fn times(&self, spec: &ChainSpec) -> RangeInclusive<Timestamp> {
        let (first, last) = match self {
            Self::AnyVersion(transfer) => (transfer.expires_at, transfer.expires_at),
            Self::HolderOfId(Transfer { expires_at, .. }) => (
                expires_at.minus(spec.longest_lifetime()),
                expires_at.plus(spec.longest_lifetime()),
            ),
            Self::Order(order) => (order.attempt(spec, 0).expires_at, order.expires_at(spec)),
        };
        first.minus(spec.longest_lifetime())..=last
    }

    pub fn matches(&self, ordered: &Transfer, spec: &ChainSpec) -> bool {
        match self {
            Self::AnyVersion(transfer) => transfer.is_version_of(ordered),
            Self::HolderOfId(transfer) => {
                (transfer.from, transfer.id) == (ordered.from, ordered.id)
                    && transfer.overlaps(ordered.expires_at, spec.longest_lifetime())
            }
            Self::Order(order) => order.has_attempt(ordered),
        }
    }
}

impl Client {
    /// Settles a transfer that ends as [`Outcome::Unknown`] because its key is wrong or its sender does not
    /// exist. `None` if it is paid, or still may be. It says nothing of another signer's transfer with its id.
    ///
    /// `signer` is the key that signed it, and shows that the bytes are whole and of this network. If the sender
    /// exists this reads blocks, which on a private network takes the scope `ledger`.
    pub async fn prove_unpaid(
        &self,
        signed: &SignedTransfer,
        signer: &PublicKey,
        timeout: Duration,
    ) -> Result<Option<Unpaid>, Error> {
        let (began_at, transfer) = (Instant::now(), signed.transfer);
        if !signed.is_signed_by(self.spec(), signer) {
            return Err(Error::NotSigner);
        }
        let anchor = self.latest_block(timeout).await?;
        if anchor.time <= transfer.expires_at {
            return Ok(None);
        }
        if anchor.carried.accounts <= transfer.from.0 {
            return Ok(Some(Unpaid::NoSender));
        }
        let included = Included { last: anchor.height, anchor };
        // Another run may have paid another version of it.
        let search = self.search_blocks(Sought::AnyVersion(transfer), &included, timeout);
        let found = tokio::time::timeout(timeout.saturating_sub(began_at.elapsed()), search).await;
        match found.map_err(|_| Error::TimedOut)?? {
            Some(_) => Ok(None),
            None => Ok(Some(Unpaid::InNoBlock)),
        }
    }

    /// The payment, or `None` if it is in no included block. One node that has the blocks is enough.
    ///
    /// An old payment is very many blocks back, so `patience` is for each, and is at least one read's time.
    pub async fn search_blocks(
        &self,
        sought: Sought,
        Included { anchor, last }: &Included,
        patience: Duration,
    ) -> Result<Option<Payment>, Error> {
        let (times, patience) = (sought.times(self.spec()), patience.max(READ_TIMEOUT));
        let mut hash = anchor.hash();
        for height in (1..=anchor.height.0).rev().map(Height) {
            let read = |node| header_of_chain(node, height, hash);
            let block = match height == anchor.height && anchor.is_slice() {
                true => anchor.clone(),
                false => self.reader.any(patience, Some(Code::Pruned), read).await?,
            };
            if block.time < *times.start() {
                break;
            }
            if height <= *last && times.contains(&block.time) && block.count() > 0 {
                // Another of the listed nodes might answer for another chain.
                let read = |node| proved_transfers(self.through(&node), block.clone(), patience);
                let payments = self.reader.any(patience, Some(Code::Pruned), read).await?;
                let is_it = |it: &Payment| sought.matches(&it.signed.transfer, self.spec());
                if let Some(payment) = payments.into_iter().find(is_it) {
                    return Ok(Some(payment));
                }
            }
            hash = block.parent;
        }
        Ok(None)
    }
}

/// It says `pruned` if the node will never have that block.
async fn header_of_chain(node: Node, height: Height, hash: Hash) -> Result<Header, Error> {
    let (code, why) = match node.block(height).await {
        Ok(Block { finality: Some(Hex(proof)), .. }) if proof.header.hash() == hash => {
            return Ok(proof.header);
        }
        Ok(_) => (Code::Pruned, format!("its block {height} is of another chain")),
        Err(error) => match error.code() {
            Some(code @ (Code::Pruned | Code::NotFound | Code::NotReady)) => {
                (code, format!("it lacks block {height}: ask one that has it"))
            }
            _ => return Err(error),
        },
    };
    let detail = Some(format!("{} cannot tell: {why}", node.url()));
    Err(Error::Refused(Problem { detail, ..Problem::new(code, 0) }.into()))
}

/// `alone` lists one node.
async fn proved_transfers(
    alone: Client,
    block: Header,
    timeout: Duration,
) -> Result<Vec<Payment>, Error> {
    let (node, height, hash) = (&alone.nodes()[0], block.height, block.hash());
    let transfers = match block.is_slice() {
        true => node.slice_transfers(height).await?,
        false => node.block_transfers(height).await?,
    };
    let outcomes = alone.resolve(&transfers, timeout).await;
    let certified = |(signed, outcome)| match outcome {
        Outcome::Certified { position, certificate } => {
            Some(Payment { signed, position, certificate })
        }
        _ => None,
    };
    let payments = Vec::from_iter(transfers.into_iter().zip(outcomes).filter_map(certified));
    let expected = (0..block.count()).map(|index| (hash, Position { height, index }));
    if block.is_slice() && payments.iter().any(|payment| place(payment).0 != hash) {
        let detail =
            Some(format!("{} cannot tell: it has another part of block {height}", node.url()));
        return Err(Error::Refused(Problem { detail, ..Problem::new(Code::NotFound, 0) }.into()));
    }
    if !payments.iter().map(place).eq(expected) {
        return Err(Error::Contradiction("it does not prove all of a block"));
    }
    Ok(payments)
}

fn place(payment: &Payment) -> (Hash, Position) {
    (payment.certificate.inclusion.finality.header.hash(), payment.position)
}
