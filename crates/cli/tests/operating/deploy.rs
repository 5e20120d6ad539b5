//! What is in `deploy/` and `docs/operate/` must match what a node really serves.

use std::collections::BTreeSet;

use tempfile::tempdir;
use tollway_daemon::progress;
use tollway_datadir::share_folder;

use crate::{
    program::{running_network, succeed},
    traffic,
};

const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/grafana/tollway.json");
const GUIDE: &str = concat!(
    include_str!("../../../../docs/operate/setup.md"),
    include_str!("../../../../docs/operate/monitoring.md"),
    include_str!("../../../../docs/operate/backup.md"),
    include_str!("../../../../docs/operate/changes.md"),
    include_str!("../../../../docs/operate/disasters.md"),
);

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with("tollway_") || word.starts_with("process_")).collect()
}

#[tokio::test]
async fn every_metric_that_is_watched_or_documented_is_served() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "--followers 1").await;
    traffic::send(network.folder(), &traffic::client(network.folder(), 0..5), 20).await;
    let mut served = String::new();
    for node in network.started() {
        let text = network.probe(node).metrics().await.unwrap();
        served.extend(text.split_inclusive('\n').filter(|line| !line.starts_with('#')));
    }
    for alerted in ALERTS.split("increase(").filter_map(|rest| Some(rest.split_once("[10m]")?.0)) {
        if alerted.starts_with("tollway_events_total{kind=\"") {
            assert!(served.contains(&format!("{alerted} 0\n")), "{alerted} does not start at zero");
        }
    }
    let served = metric_names(&served);
    for text in [ALERTS, DASHBOARD, GUIDE] {
        let named = metric_names(text);
        assert!(!named.is_empty());
        assert_eq!(named.difference(&served).collect::<Vec<_>>(), Vec::<&&str>::new());
    }
    serde_json::from_str::<serde_json::Value>(DASHBOARD).unwrap();
}

#[test]
fn every_alert_is_explained() {
    let alerts: Vec<_> =
        ALERTS.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    assert!(!alerts.is_empty());
    for alert in alerts {
        assert!(GUIDE.contains(&format!("`{alert}`")), "{alert} is not in docs/operate/");
    }
}

#[test]
fn the_unit_awaits_and_may_write_each_folder_that_a_node_writes() {
    let unit = include_str!("../../../../deploy/systemd/tollway.service");
    for setting in ["RequiresMountsFor=", "ReadWritePaths="] {
        let paths = unit.lines().find_map(|line| line.strip_prefix(setting)).expect(setting);
        let names = Vec::from_iter(paths.split(' ').filter_map(|path| path.rsplit('/').next()));
        assert_eq!(names, ["data", share_folder::FOLDER, progress::FOLDER], "{setting}");
    }
}

#[tokio::test]
async fn the_timers_command_makes_a_backup() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let unit = include_str!("../../../../deploy/systemd/tollway-backup.service");
    let command = unit.lines().find_map(|it| it.strip_prefix("ExecStart=/usr/local/bin/tollway"));
    let command = command.unwrap().replace("/var/lib/tollway/node", "network/node-0");
    succeed(root.path(), &command.replace("$BACKUP", "saved"));
    let metrics = network.probe(0).metrics().await.unwrap();
    assert!(metrics.contains("\ntollway_last_backup_timestamp_seconds 1"), "{metrics}");
}
