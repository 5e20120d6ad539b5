//! Authenticated, encrypted connections to the peers in the configuration.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    time::Duration,
};

use anyhow::{Context, Result};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, Ingress, authenticated::lookup,
};
use commonware_runtime::Quota;
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZUsize, ordered::Map};
use tollway_protocol::{ChainSpec, Height, PublicKey, SecretKey};

use super::{
    Config,
    refusals::{Refusals, Watched},
    sockets::Sockets,
};
use crate::{
    Setup, limits,
    p2p::{Channel, Directory, Link, bridge},
    reclocked::Reclocked,
};

/// Handshakes cannot be replayed even without their timestamps, so a wrong clock need not keep a
/// node from connecting. That includes one that read 1970 at the start, since it is never set again.
const CLOCK_SKEW_MAX: Duration = Duration::from_hours(24 * 365 * 1000);

/// Stands where the transport wants an address that it will not use.
const NOWHERE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

pub fn connect(
    context: Reclocked<commonware_runtime::tokio::Context, Sockets>,
    config: &Config,
    setup: &Setup,
    refusals: Refusals,
) -> Result<Link> {
    let (spec, identity) = (&setup.spec, &setup.secret.identity);
    let me = identity.public();
    let mut followers: Vec<_> = config.followers.iter().map(|follower| follower.identity).collect();
    let is_validator = spec
        .epoch_at(Height::GENESIS)
        .validators()
        .iter()
        .any(|validator| validator.identity == me);
    if !is_validator && !followers.contains(&me) {
        followers.push(me);
    }
    let directory = Directory::new(spec, &followers).context("a follower's key is invalid")?;

    let peer_count = NonZeroUsize::new(directory.keys().len()).expect("genesis has a validator");
    let settings = settings(config, spec, identity, peer_count, refusals);
    let (mut transport, mut oracle) = lookup::Network::new(context, settings);
    let to_dial = peers_to_dial(config, me, is_validator);
    let (mut dialed, mut awaited) = (Vec::new(), Vec::new());
    for key in directory.keys() {
        let entry = |ingress| (key.clone(), Address::Asymmetric { ingress, egress: NOWHERE });
        match to_dial.iter().find(|(peer, _)| peer.0 == key.as_ref()) {
            Some((_, address)) => dialed.push(entry(address.0.clone())),
            None => awaited.push(entry(Ingress::Socket(NOWHERE))),
        }
    }
    let [dialed, awaited] = [dialed, awaited].map(Map::from_iter_dedup);
    oracle.track(0, AddressableTrackedPeers::new(dialed, awaited));
    let channels = Channel::ALL.map(|channel| transport.register(channel as u64, channel.quota()));
    transport.start();
    Ok(bridge(directory, channels, oracle))
}

/// A follower dials every node whose address it has, since it cannot know whether another follower
/// has its own. Validators dial only validators.
fn peers_to_dial(
    config: &Config,
    me: PublicKey,
    is_validator: bool,
) -> Vec<(PublicKey, &super::Address)> {
    let validators = config.validators.iter().map(|peer| (peer.identity, &peer.address));
    if is_validator {
        return validators.filter(|(peer, _)| dials(&me, peer)).collect();
    }
    let others = config.followers.iter().filter(|follower| follower.identity != me);
    validators.chain(others.filter_map(|it| Some((it.identity, it.address.as_ref()?)))).collect()
}

/// Of two validators exactly one dials, and each dials about half of the others.
///
/// A node that is dialing a peer turns that peer's own call away, so two that both dial can keep
/// each other out for several rounds.
fn dials(me: &PublicKey, peer: &PublicKey) -> bool {
    let is_even = (me.0[0] ^ peer.0[0]) & 1 == 0;
    me != peer && (me < peer) == is_even
}

fn settings(
    config: &Config,
    spec: &ChainSpec,
    identity: &SecretKey,
    peer_count: NonZeroUsize,
    refusals: Refusals,
) -> lookup::Config<Cups<Watched, ChaCha20Poly1305>> {
    let signer = ed25519::PrivateKey::decode(Copying(&identity.seed()[..]));
    let handshake = Sake {
        signer: signer.expect("any 32 bytes are a seed"),
        synchrony_bound: CLOCK_SKEW_MAX,
        max_handshake_age: CLOCK_SKEW_MAX,
        version: sake::Version::V1,
    };
    // Every peer may be behind one address, and all of them call when a node comes back.
    let handshake_rate = Quota::per_second(limits::HANDSHAKES_PER_SECOND);
    lookup::Config {
        handshake: Cups::new(Watched { handshake, refusals }, cups::Version::V1),
        // A node of another network, or with other rules for leaders, is turned away.
        namespace: spec.namespace(&format!("transport/{}", limits::PEER_PROTOCOL_VERSION)),
        listen: config.listen,
        allow_private_ips: true,
        allow_dns: true,
        // A peer is known by its key. Behind a name or a NAT, its source address is not known in advance.
        bypass_ip_check: true,
        max_message_size: limits::MESSAGE_BYTES_MAX as u32,
        max_peers_per_set: peer_count,
        tracked_peer_sets: NZUsize!(1),
        mailbox_size: limits::PEER_QUEUE_MESSAGES_MAX,
        send_batch_size: limits::PEER_WRITE_MESSAGES_MAX,
        handshake_timeout: limits::HANDSHAKE_TIMEOUT,
        dial_timeout: limits::LOOKUP_WAIT + limits::CONNECT_TIMEOUT + limits::HANDSHAKE_TIMEOUT,
        peer_connection_cooldown: limits::REDIAL_PAUSE,
        dial_frequency: limits::DIAL_SPACING,
        // The transport's own bound is first come, first served. `Sockets` keeps a fair one.
        max_concurrent_handshakes: NonZeroU32::MAX,
        allowed_handshake_rate_per_ip: handshake_rate,
        allowed_handshake_rate_per_subnet: handshake_rate,
        ping_frequency: limits::PING_INTERVAL,
        block_duration: limits::PEER_BAN,
    }
}

#[cfg(test)]
mod tests {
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
