//! Whether the validators can be reached from here, and whether the running node hears from them.

use std::io;

use futures::{StreamExt, future::select_ok, stream};
use tokio::{
    net::{TcpStream, lookup_host},
    time::{sleep, timeout},
};
use tollway_daemon::{
    Address,
    checkup::Checked,
    limits::{HANDSHAKE_TIMEOUT, REDIAL_PAUSE},
};
use tollway_protocol::PublicKey;

use super::{
    live::Live,
    report::{Level, Report},
    status::Summary,
};

/// Well below the usual limit of 1,024 open files.
const DIALS_AT_ONCE: usize = 128;

/// Nodes that are started together do not all listen at once.
const STARTING_SECONDS: u64 = 5;

pub fn check(node: &Checked, running: Option<(&Live, &Summary)>, report: &mut Report) {
    let mut validators = node.validators();
    validators.retain(|(_, identity, _)| report.is_running() || *identity != node.identity);
    // A peer takes no second connection from a running node, which says itself whom it hears.
    let outcomes = dial_all(&validators, Some(node).filter(|_| !report.is_running()));
    let (mut reached, mut mute) = (usize::from(node.is_validator()), 0);
    for ((number, identity, address), outcome) in validators.iter().zip(outcomes) {
        let address = address.as_ref().map_or("no address".into(), ToString::to_string);
        let is_heard = running.map(|(_, summary)| !summary.silent_validators.contains(number));
        let is_heard = is_heard.or(outcome.as_ref().ok().copied().flatten());
        let trouble = match (outcome.map(drop), is_heard) {
            (Ok(()), _) if *identity == node.identity => continue,
            (Err(error), _) if *identity == node.identity => format!(
                "this node listens on {}, and cannot be reached from here at its listed address, \
                 {address}: {error}. Compare the two, and look at the firewall",
                node.config.listen
            ),
            (Ok(()), None | Some(true)) => {
                reached += 1;
                continue;
            }
            (Ok(()), Some(false)) => {
                (reached, mute) = (reached + 1, mute + 1);
                format!(
                    "validator {number} takes connections at {address}, but says nothing. It may be \
                     starting or hung, have another genesis or release, or not list this node. Or \
                     something else has that address"
                )
            }
            (Err(error), Some(true)) => {
                reached += 1;
                format!(
                    "validator {number} is heard, but cannot be reached at {address}: {error}. Check \
                     that address in node.toml, and its firewall"
                )
            }
            (Err(error), _) => format!(
                "validator {number} cannot be reached at {address}: {error}. It is down, or that \
                 address in node.toml is wrong, or a firewall is in the way"
            ),
        };
        report.warn("peers", trouble);
    }
    if let Some((live, _)) = running {
        let refusing = live.metric("tollway_peers_refusing").unwrap_or(0) as usize;
        if refusing > 0 {
            report.warn(
                "peers",
                format_args!(
                    "{refusing} refuse the handshake. Check the addresses in node.toml, compare the \
                     network's id and the release, and have each list a follower under \
                     `[[followers]]` in its node.toml"
                ),
            );
        }
        let (usable, quorum) = (reached - refusing.min(mute), node.spec.newest_epoch().quorum());
        if usable < quorum {
            let is_new = live.metric("tollway_uptime_seconds") < Some(STARTING_SECONDS);
            report.add(
                "peers",
                if is_new { Level::Warning } else { Level::Fault },
                format_args!(
                    "the node can work with {usable} validator(s), and it takes {quorum}. Start or \
                     reach the others, and wipe nothing"
                ),
            );
        }
    }
    report.pass("peers", "every validator can be reached");
}

/// For each validator that can be reached: whether it answers a handshake with `greeting`, if that is given.
fn dial_all(
    validators: &[(u16, PublicKey, Option<Address>)],
    greeting: Option<&Checked>,
) -> Vec<io::Result<Option<bool>>> {
    let dial = async |(_, identity, address): &(u16, PublicKey, Option<Address>)| {
        let address = address.as_ref().ok_or(io::Error::other("no change or setting names one"))?;
        let dial = timeout(HANDSHAKE_TIMEOUT, connect(address)).await;
        let mut stream = dial.unwrap_or(Err(io::ErrorKind::TimedOut.into()))?;
        let Some(node) = greeting else { return Ok(None) };
        // A peer refuses for as long as it is dialing this node itself.
        let greet = async {
            while !node.greeter.is_answered_by(*identity, stream).await {
                sleep(REDIAL_PAUSE).await;
                stream = connect(address).await.ok()?;
            }
            Some(())
        };
        Ok(Some(timeout(HANDSHAKE_TIMEOUT, greet).await.is_ok_and(|it| it.is_some())))
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("a runtime of one thread needs only a few files");
    let outcomes =
        runtime.block_on(stream::iter(validators).map(dial).buffered(DIALS_AT_ONCE).collect());
    // A lookup that hangs is not waited for.
    runtime.shutdown_background();
    outcomes
}

async fn connect(address: &Address) -> io::Result<TcpStream> {
    let sockets = Vec::from_iter(lookup_host((address.host(), address.port())).await?);
    if sockets.is_empty() {
        return Err(io::Error::other("its name has no address"));
    }
    Ok(select_ok(sockets.into_iter().map(|it| Box::pin(TcpStream::connect(it)))).await?.0)
}
