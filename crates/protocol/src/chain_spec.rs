//! A checked genesis: the one thing that a client has to trust.

use std::{
    sync::{
        Arc,
        atomic::{
            AtomicU32, AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
    time::Duration,
};

use crate::{
    Amount, Boundary, BoundaryError, Change, ChangeError, CompactBlock, Epoch, Finality, Genesis,
    GenesisError, Hash, Header, Height, Payee, Timestamp, Version, order::ListedOrders,
};

/// A network's identity, which never changes, and the epochs that are known so far.
pub struct ChainSpec {
    genesis: Genesis,
    id: Hash,
    transfer_namespace: Vec<u8>,
    /// Each links to the next. The list only grows, so reading it takes no lock.
    first_epoch: Arc<Epoch>,
    /// The epochs after this number have turned out to be another chain's, and are passed over.
    last_own_epoch: Arc<AtomicU32>,
    /// The highest block whose finality has been verified.
    proved_height: AtomicU64,
    /// The first height of [`Self::sitting`].
    sitting: AtomicU64,
    pub(crate) listed_orders: ListedOrders,
}

impl ChainSpec {
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        let id = Hash::tagged("tollway/genesis", &genesis);
        Self::with_id(genesis, id)
    }

    /// For reading a chain of an earlier protocol, whose id is the hash of other bytes.
    pub fn with_id(genesis: Genesis, id: Hash) -> Result<Self, GenesisError> {
        genesis.check()?;
        let first_epoch =
            Epoch::new(namespace(id, "vote"), genesis.rules, genesis.validators.clone())?.into();
        Ok(Self {
            transfer_namespace: namespace(id, "transfer"),
            genesis,
            id,
            first_epoch,
            last_own_epoch: Arc::new(u32::MAX.into()),
            proved_height: 0.into(),
            sitting: 0.into(),
            listed_orders: ListedOrders::default(),
        })
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The rules by which the block at this height is admitted and executed, and the validators that
    /// commit it.
    ///
    /// It is right only if every change up to that height is known. A node knows them up to the child of
    /// its last committed block. For any other block, see [`Self::agrees_with`].
    pub fn epoch_at(&self, height: Height) -> &Arc<Epoch> {
        self.last_epoch(|epoch| epoch.first_height() <= height)
    }

    /// The protocol version of the block at this height, on the terms of [`Self::epoch_at`].
    pub fn version_at(&self, height: Height) -> Version {
        self.epoch_at(height).rules().version
    }

    /// The last that is known, which may not have begun. It is for clients, which follow no chain and so
    /// have no height to ask by.
    pub fn newest_epoch(&self) -> &Arc<Epoch> {
        self.last_epoch(|_| true)
    }

    /// For a node: the first epoch of the committee that it works with.
    pub fn sitting(&self) -> &Arc<Epoch> {
        self.epoch_at(Height(self.sitting.load(Acquire)))
    }

    pub fn seat(&self, epoch: &Epoch) {
        self.sitting.store(epoch.first_height().0, Release);
    }

    /// A copy that shares all epochs, later ones too, but whose sitting committee stays that of `epoch`.
    pub fn pinned(&self, epoch: &Epoch) -> Self {
        let sitting = epoch.first_height().0.into();
        let (first_epoch, last_own_epoch) = (self.first_epoch.clone(), self.last_own_epoch.clone());
        Self { first_epoch, last_own_epoch, sitting, ..self.at_genesis() }
    }

    /// The first epoch of each committee.
    pub fn committees(&self) -> impl Iterator<Item = &Arc<Epoch>> {
        self.epochs()
            .filter(|epoch| epoch.boundary().is_none_or(|it| it.signed.change.is_handover()))
    }

    /// The epoch that follows this block, if another committee takes over with it.
    pub fn successors_of(&self, height: Height) -> Option<&Arc<Epoch>> {
        let next = self.epoch_at(height.next());
        (next.committee() != self.epoch_at(height).committee()).then_some(next)
    }

    /// The newest epoch that the chain had recorded by this height. It may begin later.
    pub fn recorded_by(&self, height: Height) -> &Arc<Epoch> {
        self.last_epoch(|epoch| epoch.recorded_at() <= height)
    }

    fn last_epoch(&self, is_reached: impl Fn(&Epoch) -> bool) -> &Arc<Epoch> {
        self.epochs().take_while(|epoch| is_reached(epoch)).last().unwrap_or(&self.first_epoch)
    }

    /// From epoch 0 up.
    pub fn epochs(&self) -> impl Iterator<Item = &Arc<Epoch>> {
        let last = self.last_own_epoch.load(Acquire);
        std::iter::successors(Some(&self.first_epoch), |epoch| epoch.next.get())
            .take_while(move |epoch| epoch.number() <= last)
    }

    /// For a halted node: drops the epochs that its `last_block` should have recorded and has not, with all later
    /// ones. None can be added afterwards. It does nothing if the sitting committee's is among them.
    pub fn forget_foreign_epochs(&self, last_block: &CompactBlock) {
        if let Some(own) = self.epochs().find(|epoch| epoch.mark() == last_block.mark())
            && own.number() >= self.sitting().number()
            && !self.agrees_with(last_block)
        {
            self.last_own_epoch.fetch_min(own.number(), Release);
        }
    }

    /// From that of epoch 1 up. With genesis they are all that it takes to check any proof offline.
    pub fn boundaries(&self) -> impl Iterator<Item = &Boundary> {
        self.epochs().filter_map(|epoch| epoch.boundary())
    }

    /// Those up to the last handover, which are all that it takes to check a validator's signature.
    pub fn boundaries_of_committees(&self) -> impl Iterator<Item = &Boundary> {
        let last = self.committees().last().map_or(0, |epoch| epoch.number());
        self.boundaries().take(last as usize)
    }

    /// Whether the changes that are known here, up to this block, are the ones that it has recorded.
    pub fn agrees_with(&self, block: &CompactBlock) -> bool {
        self.recorded_by(block.header.height).mark() == block.mark()
    }

    /// Whether the chain had recorded any change by this verified block, known here or not.
    pub fn is_marked(&self, header: &Header) -> bool {
        usize::from(header.lanes) > self.epoch_at(header.height).validators().len()
    }

    /// The epoch before the one that `change` begins.
    pub fn ended_by(&self, change: &Change) -> Result<&Arc<Epoch>, ChangeError> {
        let ended = self.epochs().find(|epoch| Some(epoch.number()) == change.epoch.checked_sub(1));
        ended.ok_or_else(|| ChangeError::Sequence(self.newest_epoch().number()))
    }

    /// Verifies the start of the next epoch, and adds that. One that is known already changes nothing.
    /// It takes a pairing.
    pub fn extend(&self, boundary: Boundary) -> Result<(), BoundaryError> {
        let (number, mark) = (boundary.signed.change.epoch, boundary.mark());
        let ended = self.ended_by(&boundary.signed.change)?;
        if ended.next.get().is_none() {
            boundary.verify(self)?;
        }
        if ended.next.get_or_init(|| ended.after(boundary).into()).mark() != Some(mark) {
            return Err(BoundaryError::Conflict(number));
        }
        Ok(())
    }

    /// The same network as known from genesis alone, without the cost of checking that again.
    pub fn at_genesis(&self) -> Self {
        Self {
            genesis: self.genesis.clone(),
            id: self.id,
            transfer_namespace: self.transfer_namespace.clone(),
            first_epoch: self.first_epoch.restart().into(),
            last_own_epoch: Arc::new(u32::MAX.into()),
            proved_height: 0.into(),
            sitting: 0.into(),
            listed_orders: ListedOrders::default(),
        }
    }

    /// The last epoch that a verified block shows to have begun.
    pub fn begun_epoch(&self) -> &Arc<Epoch> {
        self.epoch_at(Height(self.proved_height.load(Relaxed)))
    }

    /// For a client: the largest f of the epoch that has begun and any later one.
    pub fn faults(&self) -> usize {
        let open = self.epochs().skip(self.begun_epoch().number() as usize);
        open.map(|epoch| epoch.faults()).max().unwrap_or(0)
    }

    pub(crate) fn note_proved(&self, finality: &Finality) {
        let height = finality.header.height;
        self.epoch_at(height).proof.get_or_init(|| finality.clone());
        if self.proved_height.load(Relaxed) < height.0 {
            self.proved_height.fetch_max(height.0, Relaxed);
        }
    }

    /// The least fee limit that is admitted in every epoch that could order a transfer signed now. Only
    /// the fee that is then in force is charged.
    ///
    /// No rise makes its sum with `amount` overflow. A client would refuse that without asking any node, and
    /// so learn neither that its order is paid nor that the rise is repealed.
    pub fn fee_limit(&self, payee: &Payee, amount: Amount) -> Amount {
        let open = self.epochs().skip(self.begun_epoch().number() as usize);
        let fees =
            open.map(|epoch| epoch.rules().fees().of(payee).min(Amount(u64::MAX - amount.0)));
        fees.fold(self.genesis.rules.fees().of(payee), Amount::max)
    }

    /// How many blocks execution may trail ordering. It is the same in every epoch.
    pub fn k(&self) -> u64 {
        self.genesis.rules.k
    }

    /// The same in every epoch, or a proof of a fork could convict an honest gateway.
    pub fn batch_lifetime(&self) -> Duration {
        self.genesis.rules.batch_lifetime()
    }

    /// The longest lifetime of a transfer in any epoch, which bounds a search for one.
    pub fn longest_lifetime(&self) -> Duration {
        self.first_epoch.rules().lifetime_max()
    }

    /// The header of block 0, which is committed by definition.
    pub fn genesis_header(&self) -> Header {
        Header {
            height: Height::GENESIS,
            view: 0,
            parent: self.id,
            time: Timestamp(0),
            transfers: 0,
            entries: 0,
            entries_root: Hash::ZERO,
            lanes: 0,
            lanes_root: Hash::ZERO,
            carried: self.genesis.state,
        }
    }

    /// Keeps a signature from being used on another network or for another purpose.
    pub fn namespace(&self, purpose: &str) -> Vec<u8> {
        namespace(self.id, purpose)
    }

    pub fn transfer_namespace(&self) -> &[u8] {
        &self.transfer_namespace
    }
}

pub(crate) fn namespace(id: Hash, purpose: &str) -> Vec<u8> {
    [purpose.as_bytes(), &id.0].concat()
}
