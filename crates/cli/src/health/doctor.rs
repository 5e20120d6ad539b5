//! `tollway doctor`. Where an alert watches the same thing, this has that alert's threshold.

use std::{
    io::{self, ErrorKind},
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use indicatif::HumanDuration;
use tollway_daemon::{
    Config,
    checkup::{self, Checked},
    notes,
};
use tollway_datadir::secret_file;
use tollway_protocol::Timestamp;

use super::{
    Options, disks,
    live::Live,
    owners, peers,
    report::{Level, Report},
    status::{Summary, list},
};
use crate::output::Output;

const CERTIFICATE_NOTICE: Duration = Duration::from_hours(14 * 24);
const BACKUP_AGE_MAX: Duration = Duration::from_hours(2 * 24);
const BLOCK_AGE_MAX: Duration = Duration::from_secs(2);

/// A block is dated by its leader's clock.
const BLOCK_DATE_SLACK: Duration = Duration::from_secs(60);

pub fn doctor(Options { dir }: &Options, output: Output) -> Result<()> {
    let mut report = Report::default();
    examine(dir, &mut report);
    output.print(&report)?;
    ensure!(report.count(Level::Fault) == 0, "the node in {} is not sound", dir.display());
    Ok(())
}

fn examine(dir: &Path, report: &mut Report) {
    let is_running = checkup::is_running(dir);
    report.running = report.require("owners", is_running, owners::ADVICE);
    owners::look_as_nodes_user(dir, report);
    let config = Config::read(dir);
    let advice = match io_cause(&config) {
        Some(ErrorKind::NotFound) => {
            "Check `--dir`. If the file is lost, run `tollway join` again."
        }
        _ => "Mend that before the node's next start.",
    };
    let config = require_readable(report, "settings", config, advice);
    owners::check(dir, config.as_ref(), report);
    let Some(config) = config else { return };
    let advice = "Check `key` in node.toml, or put back the key's backup. A validator that has lost its \
        key must be replaced: see docs/operate/changes.md.";
    let key = secret_file::read(&dir.join(&config.key));
    let Some(_) = require_readable(report, "settings", key, advice) else { return };
    let advice = "Mend that before the node's next start. If the network's folder has moved, correct \
        `network` in node.toml. If it is lost or damaged, any operator has a copy.";
    let node = require_readable(report, "settings", Checked::new(dir, &config), advice);
    let Some(node) = node else { return };

    check_files(&node, report);
    check_tls(&node, report);
    disks::check(&node, report);
    let live = report.is_running().then(|| report.require("node", Live::ask(dir), "")).flatten();
    check_clock(&node, live.as_ref(), report);
    let last_backup = notes::last_backup(dir);
    let summary = live.as_ref().map(|live| Summary::of(live, last_backup));
    let running = live.as_ref().zip(summary.as_ref());
    peers::check(&node, running, report);
    if let Some((live, summary)) = running {
        check_running(live, summary, report);
    }
    match last_backup.map(|time| Timestamp::from(SystemTime::now()).since(time)) {
        Some(age) if age > BACKUP_AGE_MAX => report.warn(
            "backup",
            format_args!("the last good one is {} old. Run `tollway backup`", HumanDuration(age)),
        ),
        Some(age) => report.pass("backup", format_args!("{} old", HumanDuration(age))),
        None if config.test_network => {}
        None => report.warn("backup", "none is on record. Schedule `tollway backup`"),
    }
}

fn io_cause<T>(outcome: &Result<T>) -> Option<ErrorKind> {
    let mut causes = outcome.as_ref().err()?.chain();
    causes.find_map(|cause| Some(cause.downcast_ref::<io::Error>()?.kind()))
}

/// As [`Report::require`], but a file that is only closed to the node needs no replacing.
fn require_readable<T>(
    report: &mut Report,
    check: &'static str,
    outcome: Result<T>,
    advice: &str,
) -> Option<T> {
    let advice = match io_cause(&outcome) {
        Some(ErrorKind::PermissionDenied) => {
            "The node's user must be able to read it. Mend its owner or mode, or those of its folder."
        }
        _ => advice,
    };
    report.require(check, outcome, advice)
}

fn check_files(node: &Checked, report: &mut Report) {
    report.require("settings", node.check_network_folder(), "");
    let advice = "A running node goes by its old list, and would not start again. Mend the file.";
    require_readable(report, "settings", node.check_revoked(), advice);
    report.pass("settings", "node.toml, the key and the network's folder go together");
    report.require("folders", node.check_own_folders(), "");
    match node.check_fit_for_validator() {
        Ok(()) => {}
        Err(flaw) if node.is_validator() => report.fault("folders", flaw),
        Err(flaw) => report.warn("folders", format_args!("it could not be a validator: {flaw}")),
    }
    // A running node stops for such a loss, and may still be filling a folder that it found empty.
    let emptied = if report.is_running() { Vec::new() } else { node.emptied_folders() };
    for name in emptied {
        report.warn(
            "folders",
            format_args!(
                "`{name}` is missing or empty. If the node has used it, mount it or put it back, or the \
                 next start counts as a wipe"
            ),
        );
    }
    report.pass("folders", "in reach, and this node's");
    if report.running == Some(false) {
        let ports = node.check_ports();
        let advice = match io_cause(&ports) {
            Some(ErrorKind::AddrInUse) => "Stop the program that has the port, or name another.",
            Some(ErrorKind::PermissionDenied) => "Name a port from 1024 up.",
            _ => "Name an address of this machine.",
        };
        // The node itself may have started meanwhile.
        if !checkup::is_running(node.dir).unwrap_or_default() {
            report.require("ports", ports, advice);
        }
        report.pass("ports", "free");
    }
}

fn check_tls(node: &Checked, report: &mut Report) {
    let advice =
        "Put a current certificate and its key there. A running node takes them up by itself.";
    if let Some(Some(expiry_s)) = require_readable(report, "tls", node.check_tls(), advice) {
        let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_s);
        let left = expiry.duration_since(SystemTime::now()).unwrap_or_default();
        let message = format!("the certificate expires in {}", HumanDuration(left));
        if left < CERTIFICATE_NOTICE {
            report.warn("tls", format_args!("{message}. Renew it"));
        }
        report.pass("tls", message);
    }
    if node.config.would_serve_in_the_clear() {
        let effect = if node.config.api.plain_http {
            "serves a private ledger in the clear"
        } else {
            "listens only on 127.0.0.1"
        };
        report.warn("tls", format_args!("the API {effect}. Set `api.tls`, or `api.proxies`"));
    }
    report.pass("tls", "not set");
}

fn check_clock(node: &Checked, live: Option<&Live>, report: &mut Report) {
    const ADVICE: &str = "Set it, and run NTP";
    let metric = |name| Duration::from_millis(live.and_then(|it| it.metric(name)).unwrap_or(0));
    let lead = node.last_header.as_ref().map(|last| last.time.since(SystemTime::now().into()));
    let behind = metric("tollway_clock_behind_ms")
        .max(lead.filter(|&lead| lead > BLOCK_DATE_SLACK).unwrap_or_default());
    let block_age = metric("tollway_gateway_block_age_ms");
    if !behind.is_zero() {
        let behind = HumanDuration(behind);
        report.fault("clock", format_args!("it is {behind} behind the last block. {ADVICE}"));
    } else if block_age > BLOCK_AGE_MAX {
        report.warn(
            "clock",
            format_args!(
                "the last block seemed {} old when it came, so the clock may be ahead. {ADVICE}. If it \
                 is right, blocks are arriving late",
                HumanDuration(block_age)
            ),
        );
    } else if !is_clock_disciplined() && !node.config.test_network {
        report.warn("clock", "the kernel says that nothing keeps it right. Run NTP");
    }
    report.pass("clock", "no sign that it is wrong");
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no dependency wraps this call")]
fn is_clock_disciplined() -> bool {
    // SAFETY: the struct holds only integers, and with `modes` at zero the call only fills it in.
    unsafe { libc::adjtimex(&mut std::mem::zeroed()) != libc::TIME_ERROR }
}

#[cfg(not(target_os = "linux"))]
fn is_clock_disciplined() -> bool {
    true
}

fn check_running(live: &Live, summary: &Summary, report: &mut Report) {
    let Summary { activity, gaps, .. } = summary;
    if live.status.conflicting_chain {
        let advice = "Wipe nothing, and see docs/operate/disasters.md";
        report.fault("node", format_args!("it has met a second chain, and has halted. {advice}"));
    } else if summary.validator.is_some() && !summary.voting {
        report.warn("node", format_args!("it does not vote: {activity}"));
    }
    if live.metric("tollway_reloads_failing") > Some(0) {
        report.warn(
            "node",
            "it could not use a changed file, and goes by the old one. Its log says why",
        );
    }
    if !gaps.is_empty() {
        report.warn("node", format_args!("it lacks {}, and is asking its peers", list(gaps)));
    }
    match &summary.coming_change {
        Some(change) if change.is_supported => {
            report.warn("node", format_args!("{change}. `tollway change list` shows it"));
        }
        Some(change) => report.fault("node", format_args!("{change}. Upgrade before then")),
        None => {}
    }
    report.pass("node", activity);
}
