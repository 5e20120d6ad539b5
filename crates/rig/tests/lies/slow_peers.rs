//! A liar that sends or reads slowly holds neither an honest node's progress nor its memory.

use std::{fs, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    time::{Instant, MissedTickBehavior, interval, timeout_at},
};
use tollway_daemon::Config;
use tollway_p2p::limits::FETCH_TIMEOUT;
use tollway_rig::{
    lies::Lie::{self, *},
    tap::Disturbance,
};

use crate::{attack::Attack, joint::setup};

pub const LIES: [Lie; 2] = [Lure, Leech];

const MB: u64 = 1_000_000;

/// From a lured validator's healing until the chain moves again. The liar's snapshot would take four times as long.
const RECOVERY_MAX: Duration = Duration::from_secs(30);

/// The liar would take two minutes over this many accounts' chunks. Once it has a victim it casts no vote,
/// so no block commits without the victim.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_validator_lured_into_a_slow_snapshot_catches_up_by_blocks_once_it_can() -> Result<()> {
    let setup = setup(4, 100, &["--snapshot-interval=1h"]);
    let mut attack = Attack::start(Lure, &setup, 2_000_000).await?;
    // Only the liar has snapshots.
    let liar = attack.liars.start;
    let path = Config::path(&attack.network.folder().node_path(liar));
    let often = fs::read_to_string(&path)?.replace(r#"interval = "1h""#, r#"interval = "100ms""#);
    fs::write(path, often)?;
    attack.network.kill(liar);
    attack.network.start(liar)?;
    attack.network.wait_until_committing().await?;
    attack.pay(50, 1).await?;

    let network = &attack.network;
    let leader = network.probe(0).full_status().await?.leaders[0];
    let victim = attack.honest.clone().find(|&node| node != usize::from(leader)).unwrap();
    let others = attack.honest.clone().filter(|&node| node != victim).map(|node| node as u16);
    let deafness = Disturbance { deaf_to: others.collect(), ..Disturbance::default() };
    // It asks for snapshots only if it hears a quorum. So it has to heal while a request for a block is
    // timing out, which is most of the time.
    let mut attempt = 0;
    let deadline = loop {
        attempt += 1;
        ensure!(attempt <= 10, "the victim was never lured");
        let failures = || network.log(victim).matches("no peer supplied").count();
        let before = failures();
        attack.disturb(victim, deafness.clone())?;
        network.until("it is denied a block", async || failures() > before).await?;
        tokio::time::sleep(FETCH_TIMEOUT * 3 / 4).await;
        attack.disturb(victim, Disturbance::default())?;
        let deadline = Instant::now() + RECOVERY_MAX;
        let healed_at = network.probe(leader.into()).status().await?.ordered_height;
        let caught_up = network.wait_for(victim, |status| status.ordered_height >= healed_at);
        timeout_at(deadline, caught_up).await.context("the victim did not catch up in time")??;
        if attack.told().await? > 0 {
            break deadline;
        }
    };

    let stuck_at = network.probe(leader.into()).status().await?.ordered_height;
    let moved_on = network.wait_for(victim, |status| status.ordered_height > stuck_at.plus(5));
    timeout_at(deadline, moved_on).await.context("the chain did not move on in time")??;
    println!("it recovered with {:?} to spare", deadline - Instant::now());
    ensure!(!network.log(victim).contains("fetched a snapshot"), "it waited for the snapshot");
    Ok(())
}

/// Passes on all that goes to `target`. What goes to the liar is read at about 2.5 MB a second.
async fn relay_slowly(listener: TcpListener, target: String, is_target_the_liar: bool) {
    while let Ok((caller, _)) = listener.accept().await {
        let Ok(called) = TcpStream::connect(&target).await else { continue };
        let (victim, liar) = if is_target_the_liar { (caller, called) } else { (called, caller) };
        tokio::spawn(async move {
            let ((mut from_victim, mut to_victim), (mut from_liar, mut to_liar)) =
                (victim.into_split(), liar.into_split());
            let slowly = async {
                let (mut bytes, mut ticks) = (vec![0; 25_000], interval(Duration::from_millis(10)));
                ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
                while let Ok(length @ 1..) = from_victim.read(&mut bytes).await
                    && to_liar.write_all(&bytes[..length]).await.is_ok()
                {
                    ticks.tick().await;
                }
            };
            tokio::select! { () = slowly => {}, _ = copy(&mut from_liar, &mut to_victim) => {} }
        });
    }
}

/// Each answer is about 1 MB.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_liar_that_reads_its_answers_slowly_holds_little_of_its_victims_memory() -> Result<()> {
    let mut attack = Attack::start(Leech, &setup(4, 500, &[]), 2000).await?;
    let (victim, liar) = (0, attack.liars.start);
    for (node, peer) in [(victim, liar), (liar, victim)] {
        let folder = |node| attack.network.folder().node_path(node);
        let target = format!("127.0.0.1:{}", Config::read(&folder(peer))?.listen.port());
        let (path, relay) = (Config::path(&folder(node)), TcpListener::bind("127.0.0.1:0").await?);
        let text = fs::read_to_string(&path)?.replace(&target, &relay.local_addr()?.to_string());
        fs::write(path, text)?;
        tokio::spawn(relay_slowly(relay, target, peer == liar));
        attack.network.kill(node);
        attack.network.start(node)?;
        attack.network.wait_until_committing().await?;
    }
    attack.pay(50, 1).await?;
    let mut most = 0;
    for _ in 0..10 {
        attack.until_told(50).await?;
        let calm = attack.usage(1)?.private_bytes.min(attack.usage(2)?.private_bytes);
        most = most.max(attack.usage(victim)?.private_bytes.saturating_sub(calm));
    }
    println!("it cost {} MB", most / MB);
    ensure!(most <= 150 * MB, "the liar holds {} MB of its victim's memory", most / MB);
    Ok(())
}
