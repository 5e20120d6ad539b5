//! Authenticated, encrypted connections to the peers in the configuration and on the chain.

use std::{
    future::ready,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    num::{NonZeroU32, NonZeroUsize},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, Ingress, Recipients, Sender,
    authenticated::lookup,
};
use commonware_runtime::Quota;
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZUsize, ordered::Map};
use futures::{StreamExt, stream};
use tollway_host::{Host, Watch};
use tollway_node::{Setup, reclocked::Reclocked};
use tollway_p2p::{Channel, Directory, Inbox, Link, bridge, inbox_of, limit_rate, read_at_once};
use tollway_protocol::{ChainSpec, SecretKey, Version, encode};

use super::{
    Config,
    introductions::Introductions,
    peer_list::{Listed, PeerList},
    refusals::{Refusals, Watched},
    silences::Silences,
    sockets::Sockets,
};
use crate::limits;

/// Handshakes cannot be replayed even without their timestamps, so a wrong clock need not keep a
/// node from connecting. That includes one that read 1970 at the start, since it is never set again.
const CLOCK_SKEW_MAX: Duration = Duration::from_hours(24 * 365 * 1000);

/// On which each node says the newest protocol version that its program has. Those below it that no
/// [`Channel`] uses are kept for later releases.
const VERSIONS_CHANNEL: u64 = 31;

/// Stands where the transport wants an address that it will not use.
const NOWHERE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// Keeps to the peers that `config` and the chain name, as either changes.
pub fn connect(
    context: Reclocked<commonware_runtime::tokio::Context, Sockets>,
    host: &Host,
    config: Watch<Arc<Config>>,
    setup: &Setup,
    refusals: Refusals,
) -> Result<Link> {
    let (spec, identity) = (setup.spec.clone(), &setup.secret.identity);
    let silences = Silences::new(host.clone(), refusals.dials.clone());
    let (dials, me) = (refusals.dials.clone(), identity.public());
    let introductions = Introductions::new(host.clone(), setup);
    let mut list = PeerList::new(config.clone(), setup, silences.clone(), introductions.clone());
    let first = list.if_changed(host.now()).expect("nothing has been listed before");
    let identities = Vec::from_iter(first.iter().map(|peer| peer.identity));
    let directory = Directory::new(&spec, &identities).context("a follower's key is invalid")?;
    let directory = directory.with_room_for(limits::PEERS_ADDED_MAX);

    let peer_count = NonZeroUsize::new(directory.capacity()).expect("genesis has a validator");
    let settings = settings(&config.get(), &spec, identity, peer_count, refusals, introductions);
    let (mut transport, oracle) = lookup::Network::new(context, settings);
    let (mut tracker, listed, mut sets) = (oracle.clone(), directory.clone(), 0..);
    let mut track = move |peers: Vec<Listed>| {
        listed.keep_only(&Vec::from_iter(peers.iter().map(|peer| peer.identity)));
        let others = peers.iter().filter(|peer| peer.identity != me);
        dials.list(others.map(|peer| (peer.identity, peer.address.clone())));
        let (mut dialed, mut awaited) = (Vec::new(), Vec::new());
        for Listed { identity, address, is_dialed } in peers {
            let peer = listed.add(&identity)?;
            // The transport closes a connection whose address changes, so it has that whoever dials.
            let ingress = address.map_or(Ingress::Socket(NOWHERE), |address| address.0);
            let entry = (listed.key(peer)?, Address::Asymmetric { ingress, egress: NOWHERE });
            if is_dialed { &mut dialed } else { &mut awaited }.push(entry);
        }
        let [dialed, awaited] = [dialed, awaited].map(Map::from_iter_dedup);
        tracker.track(sets.next()?, AddressableTrackedPeers::new(dialed, awaited));
        Some(())
    };
    track(first);
    let clock = host.clone();
    host.spawn("list_peers", async move {
        while list.if_changed(clock.now()).is_none_or(|peers| track(peers).is_some()) {
            clock.sleep(limits::REDIAL_PAUSE).await;
        }
        clock.fail(Directory::FULL);
    });

    let channels = Channel::ALL.map(|channel| transport.register(channel as u64, channel.quota()));
    // The transport closes a connection that uses a channel which it does not know. A later release may have more.
    let rarely =
        Quota::per_second(const { NonZeroU32::new(4096).unwrap() }).allow_burst(NonZeroU32::MIN);
    let spares = (Channel::ALL.len() as u64..VERSIONS_CHANNEL)
        .map(|spare| inbox_of(directory.clone(), transport.register(spare, rarely).1));
    let spares = stream::select_all(spares).boxed();
    let (sender, receiver) = transport
        .register(VERSIONS_CHANNEL, Quota::per_second(const { NonZeroU32::new(8).unwrap() }));
    let link = read_at_once(host, bridge(directory.clone(), channels, oracle));
    let [spares, versions] = [spares, inbox_of(directory.clone(), receiver)]
        .map(|inbox| limit_rate(host, inbox, directory.capacity(), link.outbox.clone()));
    host.spawn("drop_spares", spares.for_each(|_| ready(())));
    host.spawn("say_version", say_version(host.clone(), sender));
    host.spawn("hear_versions", hear_versions(directory, versions, silences));
    transport.start();
    Ok(link)
}

async fn say_version(host: Host, mut sender: impl Sender<PublicKey = ed25519::PublicKey>) {
    loop {
        sender.send(Recipients::All, Bytes::from(encode(&Version::NEWEST)), false);
        host.sleep(limits::COMPARISON_INTERVAL).await;
    }
}

/// A later release may say more after its version.
async fn hear_versions(directory: Directory, mut inbox: Inbox, silences: Silences) {
    while let Some((peer, bytes)) = inbox.next().await {
        silences.end(directory.identity_of(peer));
        if let Some(&version) = bytes.first_chunk() {
            directory.note_version(peer, Version(u16::from_le_bytes(version)));
        }
    }
}

pub fn signer(identity: &SecretKey) -> ed25519::PrivateKey {
    ed25519::PrivateKey::decode(Copying(&identity.seed()[..])).expect("any 32 bytes are a seed")
}

/// A node of another network, or with other rules for leaders, is turned away.
pub fn namespace(spec: &ChainSpec) -> Vec<u8> {
    spec.namespace(&format!("transport/{}", limits::PEER_PROTOCOL_VERSION))
}

fn settings(
    config: &Config,
    spec: &ChainSpec,
    identity: &SecretKey,
    peer_count: NonZeroUsize,
    refusals: Refusals,
    introductions: Introductions,
) -> lookup::Config<Cups<Watched, ChaCha20Poly1305>> {
    let handshake = Sake {
        signer: signer(identity),
        synchrony_bound: CLOCK_SKEW_MAX,
        max_handshake_age: CLOCK_SKEW_MAX,
        version: sake::Version::V1,
    };
    // Every peer may be behind one address, and all of them call when a node comes back.
    let handshake_rate = Quota::per_second(limits::HANDSHAKES_PER_SECOND);
    lookup::Config {
        handshake: Cups::new(Watched { handshake, refusals, introductions }, cups::Version::V1),
        namespace: namespace(spec),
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
