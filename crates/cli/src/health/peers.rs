//! Whether the validators can be reached from here, and whether the running node hears from them.

use std::io;

use futures::{StreamExt, future::select_ok, stream};
use tokio::{
    net::{TcpStream, lookup_host},
    time::timeout,
};
use tollway_daemon::{Address, checkup::Checked, limits::HANDSHAKE_TIMEOUT};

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
    let outcomes = dial_all(validators.iter().map(|(.., address)| address.as_ref()));
    let (mut reached, mut mute) = (usize::from(node.is_validator()), 0);
    for ((number, identity, address), outcome) in validators.iter().zip(outcomes) {
        let address = address.as_ref().map_or("no address".into(), ToString::to_string);
        let is_heard = running.map(|(_, summary)| !summary.silent_validators.contains(number));
        let trouble = match (outcome, is_heard) {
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

fn dial_all<'a>(addresses: impl Iterator<Item = Option<&'a Address>>) -> Vec<io::Result<()>> {
    let dial = async |address: Option<&Address>| {
        let address = address.ok_or(io::Error::other("no change or setting names one"))?;
        let dial = async {
            let sockets = Vec::from_iter(lookup_host((address.host(), address.port())).await?);
            if sockets.is_empty() {
                return Err(io::Error::other("its name has no address"));
            }
            select_ok(sockets.into_iter().map(|it| Box::pin(TcpStream::connect(it))))
                .await
                .map(drop)
        };
        timeout(HANDSHAKE_TIMEOUT, dial).await.unwrap_or(Err(io::ErrorKind::TimedOut.into()))
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("a runtime of one thread needs only a few files");
    let outcomes =
        runtime.block_on(stream::iter(addresses).map(dial).buffered(DIALS_AT_ONCE).collect());
    // A lookup that hangs is not waited for.
    runtime.shutdown_background();
    outcomes
}
