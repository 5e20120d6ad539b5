//! What goes on around a node: its log's reader, its disk, its clock, signals and renewed certificates.

use std::{
    fs,
    io::{Write, pipe},
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::Path,
    process::{Child, Command, Stdio},
};

use rcgen::{CertificateParams, KeyPair, date_time_ymd};
use tempfile::tempdir;
use tollway_daemon::{Config, TlsFiles};
use tollway_protocol::Height;
use tollway_rig::local::LocalNetwork;

use crate::program::{eventually, exit_of, network, preload, running_network, tollway};

/// Starts node 0 with a full pipe for its log, which the node itself keeps open.
fn start_with_unread_log(root: &Path) -> Child {
    let (reader, writer) = pipe().unwrap();
    // Opened anew, so that the node's end still blocks.
    let mut filler = fs::File::options();
    filler.write(true).custom_flags(libc::O_NONBLOCK);
    let mut filler = filler.open(format!("/proc/self/fd/{}", writer.as_raw_fd())).unwrap();
    while filler.write(b"\n").is_ok() {}
    let mut node = tollway(root, "node --dir network/node-0 --threads 1 --until-stdin-closes");
    node.env("TOLLWAY_LOG", "trace").stdin(Stdio::piped()).stdout(reader).stderr(writer);
    node.spawn().unwrap()
}

async fn exit_code(node: &mut Child) -> Option<i32> {
    eventually("the node ends", async || node.try_wait().unwrap()).await.code()
}

#[tokio::test]
async fn a_node_whose_log_is_not_read_votes_counts_the_lines_lost_and_stops_on_sigterm() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let mut node = start_with_unread_log(root.path());
    // With three of four, every block needs its votes.
    (1..3).for_each(|other| network.start(other).unwrap());
    let dropped = async || network.probe(0).count("tollway_log_lines_dropped_total").await;
    network.until("lines are lost", async || dropped().await.is_ok_and(|n| n > 0)).await.unwrap();
    let height = network.wait_for(1, |status| status.voting).await.unwrap().ordered_height;
    network.wait_for(1, |status| status.ordered_height > height.plus(10)).await.unwrap();
    assert!(Command::new("kill").arg(node.id().to_string()).status().unwrap().success());
    assert_eq!(exit_code(&mut node).await, Some(0));
}

#[tokio::test]
async fn a_node_that_fails_exits_though_its_log_is_not_read() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    (1..4).for_each(|other| network.start(other).unwrap());
    let mut node = start_with_unread_log(root.path());
    eventually("it is ready", async || network.probe(0).get("/v1/ready").await.ok()).await;
    fs::write(network.folder().path().join("accounts.keys"), "").unwrap();
    assert!(network.probe(0).get("/v1/accounts/1").await.is_err());
    assert_eq!(exit_code(&mut node).await, Some(1), "from the handler of SIGBUS");
    assert_eq!(exit_code(&mut start_with_unread_log(root.path())).await, Some(1), "at its start");
}

#[tokio::test]
async fn a_disk_that_fails_its_first_sync_ends_the_node_as_a_failure_and_not_as_a_panic() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let mut command = network.command(0);
    command.env("LD_PRELOAD", preload(root.path(), "fail_syncfs"));
    network.start_as(0, command).unwrap();
    assert_eq!(exit_of(network.process(0).unwrap()).await.code(), Some(1));
    assert!(network.log(0).contains("Is the disk full or failing?"), "{}", network.log(0));
}

#[tokio::test]
async fn a_node_that_starts_with_a_clock_decades_wrong_takes_part_once_that_is_mended() {
    let root = tempdir().unwrap();
    let (mut network, is_wrong) = (network(root.path(), ""), root.path().join("wrong"));
    fs::write(&is_wrong, "").unwrap();
    let mut command = network.command(0);
    command.env("LD_PRELOAD", preload(root.path(), "wrong_clock")).env("WRONG_CLOCK", &is_wrong);
    network.start_as(0, command).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
    fs::remove_file(is_wrong).unwrap();
    network.start_all().unwrap();
    network.wait_for(0, |status| status.voting && status.ordered_height > Height(5)).await.unwrap();
}

#[tokio::test]
async fn sighup_is_logged_and_the_node_goes_on() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    network.process(0).unwrap().hang_up().unwrap();
    until_logged(&network, "SIGHUP").await;
    network.wait_for(0, |status| status.ordered_height > Height(20)).await.unwrap();
}

async fn until_logged(network: &LocalNetwork, words: &str) {
    network.until(words, async || network.log(0).contains(words)).await.unwrap();
}

const EXPIRY: &str = "tollway_tls_expiry_timestamp_seconds";

struct Issued {
    certificate: rcgen::Certificate,
    key: KeyPair,
}

impl Issued {
    fn valid_until(year: i32) -> Self {
        let mut terms = CertificateParams::new(["127.0.0.1".into()]).unwrap();
        terms.not_after = date_time_ymd(year, 1, 1);
        let key = KeyPair::generate().unwrap();
        Self { certificate: terms.self_signed(&key).unwrap(), key }
    }

    fn install(&self, dir: &Path) {
        fs::write(dir.join("chain.pem"), self.certificate.pem()).unwrap();
        fs::write(dir.join("key.pem"), self.key.serialize_pem()).unwrap();
    }

    async fn is_shown(&self, config: &Config) -> bool {
        self.get(config, "/v1/status").await.is_ok()
    }

    async fn metric(&self, config: &Config, name: &str) -> f64 {
        let text = self.get(config, "/metrics").await.unwrap().text().await.unwrap();
        text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).expect(name)
    }

    async fn get(&self, config: &Config, path: &str) -> reqwest::Result<reqwest::Response> {
        let root = reqwest::Certificate::from_der(self.certificate.der()).unwrap();
        let https = reqwest::Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
        https.get(format!("https://{}{path}", config.api.listen)).send().await
    }
}

#[tokio::test]
async fn a_renewed_certificate_is_picked_up_and_a_bad_one_leaves_the_old_in_use() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let dir = network.folder().node_path(0);
    let mut config = Config::read(&dir).unwrap();
    config.api.tls = Some(TlsFiles { certificate: "chain.pem".into(), key: "key.pem".into() });
    config.write(&dir).unwrap();
    let [old, new, expired] = [3000, 4000, 2000].map(Issued::valid_until);
    old.install(&dir);
    network.start(0).unwrap();
    network.until("the old one is shown", async || old.is_shown(&config).await).await.unwrap();

    assert_eq!(
        old.metric(&config, EXPIRY).await,
        date_time_ymd(3000, 1, 1).unix_timestamp() as f64
    );

    let write = |name, text: String| fs::write(dir.join(name), text).unwrap();
    let mistakes: [(&dyn Fn(), _); 4] = [
        (&|| write("chain.pem", new.certificate.pem()), "key.pem does not go with"),
        (&|| write("chain.pem", String::new()), "chain.pem is not the PEM"),
        (&|| expired.install(&dir), "chain.pem has expired"),
        (&|| fs::remove_file(dir.join("chain.pem")).unwrap(), "No such file"),
    ];
    for (make, reason) in mistakes {
        make();
        network.process(0).unwrap().hang_up().unwrap();
        until_logged(&network, reason).await;
        assert!(old.is_shown(&config).await, "{reason}");
    }
    let failing = async |shown: &Issued| shown.metric(&config, "tollway_reloads_failing").await;
    network.until("the failure is counted", async || failing(&old).await == 1.0).await.unwrap();
    new.install(&dir);
    network.until("the new one is shown", async || new.is_shown(&config).await).await.unwrap();
    assert_eq!(
        new.metric(&config, EXPIRY).await,
        date_time_ymd(4000, 1, 1).unix_timestamp() as f64
    );
    network.until("no failure is counted", async || failing(&new).await == 0.0).await.unwrap();
}
