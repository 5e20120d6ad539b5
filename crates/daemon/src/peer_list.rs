//! Which nodes this one talks to, where they are, and which of them it dials.

use std::{collections::BTreeMap, sync::Arc};

use tollway_host::Watch;
use tollway_node::Setup;
use tollway_protocol::{Boundary, ChainSpec, Edit, Epoch, Finality, PublicKey, Timestamp};

use super::{Address, Config, introductions::Introductions, silences::Silences};
use crate::limits::{ADDRESS_TURN, LEAVER_KEPT};

pub struct Listed {
    pub identity: PublicKey,
    pub address: Option<Address>,
    pub is_dialed: bool,
}

pub struct PeerList {
    config: Watch<Arc<Config>>,
    spec: Arc<ChainSpec>,
    handover: Watch<Option<Finality>>,
    checkpoint: Vec<Boundary>,
    me: PublicKey,
    silences: Silences,
    introductions: Introductions,
    last: Option<Inputs>,
}

/// All that the list depends on.
#[derive(PartialEq)]
struct Inputs {
    config: Arc<Config>,
    newest_epoch: u32,
    sitting: u64,
    /// The members of earlier committees are no longer peers.
    first_kept: u64,
    /// Peers whose call is overdue.
    dialed_back: Vec<PublicKey>,
    fallbacks: BTreeMap<PublicKey, Fallback>,
    /// The validators of a later epoch than this node knows. They may call, as followers do.
    introduced: Vec<PublicKey>,
}

/// An address that is used in place of the one that the latest known change names.
#[derive(Clone, PartialEq)]
struct Fallback {
    replaces: Address,
    address: Address,
}

impl PeerList {
    pub fn new(
        config: Watch<Arc<Config>>,
        setup: &Setup,
        silences: Silences,
        introductions: Introductions,
    ) -> Self {
        let (spec, handover) = (setup.spec.clone(), setup.epochs.handover.clone());
        let checkpoint = setup.epochs.checkpoint.clone();
        Self {
            config,
            spec,
            handover,
            checkpoint,
            me: setup.secret.identity.public(),
            silences,
            introductions,
            last: None,
        }
    }

    pub fn if_changed(&mut self, now: Timestamp) -> Option<Vec<Listed>> {
        // Read first, so that no validator is unlisted for a moment while the node learns that epoch.
        let later = self.introductions.later_epoch();
        let (sitting, newest_epoch) = (self.spec.sitting(), self.spec.newest_epoch().number());
        let ended_at = self.handover.read(|last| last.as_ref().map(|last| last.header.time));
        let first_kept = match ended_at {
            Some(time) if now.since(time) < LEAVER_KEPT => sitting.committee().saturating_sub(1),
            _ => sitting.committee(),
        };
        let callers =
            sitting.validators().iter().map(|it| it.identity).filter(|it| dials(it, &self.me));
        let config = self.config.get();
        let callers = callers.filter(|&caller| self.silences.is_time_to_dial(caller));
        let followers = config.followers.iter().map(|follower| follower.identity);
        let followers = followers.filter(|&it| self.silences.is_time_to_dial_follower(it));
        let inputs = Inputs {
            introduced: later.iter().flat_map(|it| it.validators()).map(|it| it.identity).collect(),
            dialed_back: callers.chain(followers).collect(),
            fallbacks: self.fallbacks(),
            config,
            newest_epoch,
            sitting: sitting.committee(),
            first_kept,
        };
        if self.last.as_ref() == Some(&inputs) {
            return None;
        }
        let listed = self.list(&inputs, sitting);
        self.last = Some(inputs);
        Some(listed)
    }

    /// The validators may have moved again since the last change that this node knows of. While it hears from
    /// none, it tries in turn the checkpoint's addresses, its own chain's and those in node.toml.
    fn fallbacks(&self) -> BTreeMap<PublicKey, Fallback> {
        let Self { spec, silences, .. } = self;
        let validators = spec.newest_epoch().validators().iter();
        let silence = validators.map(|it| silences.length(it.identity)).min().unwrap_or_default();
        let config = self.config.get();
        let tried = match silence.as_secs() / ADDRESS_TURN.as_secs() % 3 {
            1 => addresses(&config, spec, &[]),
            2 => configured_addresses(&config),
            _ => {
                let mut kept =
                    self.last.as_ref().map(|it| it.fallbacks.clone()).unwrap_or_default();
                kept.retain(|&peer, _| silences.length(peer) < ADDRESS_TURN);
                return kept;
            }
        };
        let mut named = addresses(&config, spec, &self.checkpoint);
        let fallback = |(peer, address)| {
            let replaces = named.remove(&peer).filter(|named| *named != address)?;
            Some((peer, Fallback { replaces, address }))
        };
        tried.into_iter().filter_map(fallback).collect()
    }

    /// Validators dial only validators, once a chain has begun. A follower dials every node whose address it has, since it cannot
    /// know whether another follower has its own. A validator goes on dialing those that sat before it joined:
    /// one that missed the handover takes it for a follower, and would never call.
    fn list(
        &self,
        Inputs { config, first_kept, dialed_back, fallbacks, introduced, .. }: &Inputs,
        sitting: &Epoch,
    ) -> Vec<Listed> {
        let Self { spec, me, .. } = self;
        let kept = spec.committees().filter(|epoch| epoch.committee() >= *first_kept);
        let validators =
            Vec::from_iter(kept.flat_map(|epoch| epoch.validators()).map(|it| it.identity));
        let is_retired = |identity: &PublicKey| {
            !validators.contains(identity)
                && spec.committees().any(|it| it.index_of(identity).is_some())
        };
        let sat_without_me = |identity: &PublicKey| {
            let mut earlier = spec.committees().filter(|it| it.committee() < sitting.committee());
            earlier.any(|it| it.index_of(identity).is_some() && it.index_of(me).is_none())
        };
        let followers = config.followers.iter().map(|it| it.identity).chain(introduced.clone());
        let followers = followers.filter(|it| !is_retired(it));
        let (mut addresses, mut listed) =
            (addresses(config, spec, &self.checkpoint), Vec::<Listed>::new());
        for identity in followers.chain([*me]).chain(validators.iter().copied()) {
            if listed.iter().all(|earlier| earlier.identity != identity) {
                let address =
                    addresses.remove(&identity).map(|named| match fallbacks.get(&identity) {
                        Some(fallback) if fallback.replaces == named => fallback.address.clone(),
                        _ => named,
                    });
                let is_due = match sitting.index_of(me) {
                    Some(_) => {
                        dialed_back.contains(&identity)
                            || validators.contains(&identity)
                                && (dials(me, &identity) || sat_without_me(&identity))
                    }
                    None => identity != *me,
                };
                listed.push(Listed { identity, is_dialed: is_due && address.is_some(), address });
            }
        }
        listed
    }
}

fn configured_addresses(config: &Config) -> BTreeMap<PublicKey, Address> {
    let validators = config.validators.iter().map(|peer| (peer.identity, peer.address.clone()));
    let followers =
        config.followers.iter().filter_map(|it| Some((it.identity, it.address.clone()?)));
    validators.chain(followers).collect()
}

/// A change of address comes before node.toml, and that before the address with which a validator joined.
pub(super) fn addresses(
    config: &Config,
    spec: &ChainSpec,
    checkpoint: &[Boundary],
) -> BTreeMap<PublicKey, Address> {
    let mut addresses = configured_addresses(config);
    // A node that is behind can learn of the later changes only at the addresses that they name.
    let newest = spec.newest_epoch().mark();
    let later = checkpoint.iter().skip_while(|boundary| boundary.signed.change.replaces != newest);
    for edit in spec.boundaries().chain(later).flat_map(|boundary| &boundary.signed.change.edits) {
        match edit {
            Edit::Join(joiner) if !addresses.contains_key(&joiner.keys.identity) => {
                addresses.extend(joiner.address.parse().ok().map(|it| (joiner.keys.identity, it)));
            }
            Edit::Address { identity, address } => {
                addresses.extend(address.parse().ok().map(|it| (*identity, it)));
            }
            _ => {}
        }
    }
    addresses
}

/// Those under which clients may know this node: what node.toml and its card name, until it moves.
pub(super) fn own_addresses(config: &Config, spec: &ChainSpec, me: PublicKey) -> Vec<Address> {
    let mut own = Vec::from_iter(configured_addresses(config).remove(&me));
    for edit in spec.boundaries().flat_map(|boundary| &boundary.signed.change.edits) {
        match edit {
            Edit::Join(joiner) if joiner.keys.identity == me => own.extend(joiner.address.parse()),
            Edit::Address { identity, address } if *identity == me => {
                own = Vec::from_iter(address.parse());
            }
            _ => {}
        }
    }
    own
}

/// Of two validators that joined together exactly one dials, and each dials about half of the others.
///
/// A node that is dialing a peer turns that peer's own call away, so two that both dial can keep
/// each other out for several rounds.
fn dials(me: &PublicKey, peer: &PublicKey) -> bool {
    let is_even = (me.0[0] ^ peer.0[0]) & 1 == 0;
    me != peer && (me < peer) == is_even
}

#[cfg(test)]
mod tests {
    use tollway_protocol::SecretKey;

    use super::*;

    #[test]
    fn exactly_one_of_two_validators_dials() {
        let keys: Vec<_> = (0..40).map(|seed| SecretKey::from_seed([seed; 32]).public()).collect();
        for left in &keys {
            for right in &keys {
                let callers = u8::from(dials(left, right)) + u8::from(dials(right, left));
                assert_eq!(callers, u8::from(left != right));
            }
        }
    }
}
