//! The Rust client and the commands behind Debian's nginx and HAProxy, with their defaults.

use std::{
    fs,
    net::TcpStream,
    path::Path,
    process::Command,
    time::{Duration, SystemTime},
};

use tempfile::tempdir;
use tollway_client::{Answer, Attempt, Canceller, Client, OrderOutcome, Update};
use tollway_daemon::Config;
use tollway_protocol::{AccountId, Amount, Code, Order, Payee, SignedTransfer, stream::Row};
use tollway_rig::{
    folder::Folder,
    local::{self, Ports, Process, TIMEOUT},
};

use crate::program::{BALANCE, eventually, fail, network, running_network, succeed, tollway};

/// As long as a node will keep a request open.
const LONG_WAIT: Duration = Duration::from_secs(120);

struct Proxy {
    url: String,
    _process: Process,
    _ports: Ports,
}

impl Proxy {
    /// `flags` follow the address in `listen`.
    async fn nginx(root: &Path, node: &str, flags: &str) -> Self {
        let ports = Ports::claim(1).unwrap();
        let port = ports.first();
        let is_secure = flags.contains("ssl");
        let tls =
            if is_secure { "ssl_certificate cert.pem; ssl_certificate_key key.pem;" } else { "" };
        let server = format!(
            "server {{ listen 127.0.0.1:{port} {flags}; {tls} location / {{ proxy_pass {node}; }} }}"
        );
        Self::nginx_with(root, ports, &server).await
    }

    async fn nginx_with(root: &Path, ports: Ports, server: &str) -> Self {
        let (port, is_secure) = (ports.first(), server.contains("ssl"));
        let folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|kind| format!("{kind}_temp_path {kind};"))
            .concat();
        let config = format!(
            "daemon off; master_process off; pid {port}.pid; events {{}} http {{ access_log off; {folders}
             {server} }}"
        );
        fs::write(root.join(format!("{port}.conf")), config).unwrap();
        let mut nginx = program("nginx");
        nginx.arg("-p").arg(root).args(["-e", "stderr", "-c", &format!("{port}.conf")]);
        Self::start(root, nginx, ports, if is_secure { "https" } else { "http" }).await
    }

    /// `flags` follow the address of each `server`.
    async fn haproxy(root: &Path, nodes: &[String], flags: &str) -> Self {
        let ports = Ports::claim(1).unwrap();
        let port = ports.first();
        let mut config = format!(
            "listen api\nmode http\nbalance roundrobin\n\
             timeout connect 1m\ntimeout client 5m\ntimeout server 5m\nbind 127.0.0.1:{port}\n"
        );
        for (number, node) in nodes.iter().enumerate() {
            config += &format!("server n{number} {} {flags}\n", node.trim_start_matches("http://"));
        }
        Self::haproxy_with(root, ports, &config).await
    }

    async fn haproxy_with(root: &Path, ports: Ports, config: &str) -> Self {
        let file = root.join(format!("{}.cfg", ports.first()));
        fs::write(&file, format!("global\nmaxconn 400\nnbthread 1\n{config}")).unwrap();
        let mut haproxy = program("haproxy");
        haproxy.args(["-db", "-f"]).arg(file);
        Self::start(root, haproxy, ports, if config.contains("ssl") { "https" } else { "http" })
            .await
    }

    /// As `deploy/` has it, with no TLS and a `server` line for each node.
    async fn deployed_balancer(root: &Path, nodes: &[String]) -> Self {
        let ports = Ports::claim(1).unwrap();
        let server = |(number, node): (usize, &String)| {
            format!("server n{number} {} check\n", node.trim_start_matches("http://"))
        };
        let adapt = |line: &str| match line.split_whitespace().next() {
            Some("bind") => format!("bind 127.0.0.1:{}\n", ports.first()),
            Some("server") => nodes.iter().enumerate().map(server).collect(),
            _ => format!("{line}\n"),
        };
        let lines = include_str!("../../../../deploy/haproxy/tollway.cfg").lines();
        let config = String::from_iter(lines.map(adapt));
        Self::haproxy_with(root, ports, &config).await
    }

    /// Both as `deploy/` has them, but for their addresses and their certificate, which is `root/api-chain.pem`.
    async fn as_deployed(root: &Path, node: &str) -> [Self; 2] {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        let (chain, key) = (made.cert.pem(), made.signing_key.serialize_pem());
        for (name, text) in
            [("api.pem", format!("{chain}{key}")), ("api-chain.pem", chain), ("api-key.pem", key)]
        {
            fs::write(root.join(name), text).unwrap();
        }
        let adapt = |text: &str| {
            let ports = Ports::claim(1).unwrap();
            let own = format!(" 127.0.0.1:{} ", ports.first());
            let text = text.replace(" :443 ", &own).replace(" 443 ", &own);
            let text = text.replace("127.0.0.1:9001", node.trim_start_matches("http://"));
            (ports, text.replace("/etc/tollway", root.to_str().unwrap()))
        };
        let nginx = adapt(include_str!("../../../../deploy/nginx/tollway.conf"));
        let haproxy = adapt(include_str!("../../../../deploy/haproxy/tollway.cfg"));
        [
            Self::nginx_with(root, nginx.0, &nginx.1).await,
            Self::haproxy_with(root, haproxy.0, &haproxy.1).await,
        ]
    }

    async fn start(root: &Path, command: Command, ports: Ports, scheme: &str) -> Self {
        let address = format!("127.0.0.1:{}", ports.first());
        let log = root.join(format!("{}.log", ports.first()));
        let process = Process::spawn(command, &log).unwrap();
        eventually("the proxy listens", async || {
            assert_eq!(process.exit().unwrap(), None, "{}", fs::read_to_string(&log).unwrap());
            TcpStream::connect(&address).ok()
        })
        .await;
        Self { url: format!("{scheme}://{address}"), _process: process, _ports: ports }
    }

    fn client(&self, folder: &Folder) -> Client {
        Client::new(folder.spec().unwrap().into(), [&self.url]).unwrap()
    }
}

/// Debian puts both where only root's `PATH` looks.
fn program(name: &str) -> Command {
    let debians = Path::new("/usr/sbin").join(name);
    if debians.exists() { Command::new(debians) } else { Command::new(name) }
}

fn fare(folder: &Folder, client: &Client, from: u32) -> SignedTransfer {
    let unsigned = client.new_transfer(AccountId(from), Payee::Account(AccountId(0)), Amount(1));
    unsigned.sign(client.spec(), &folder.seed().unwrap().account_key(AccountId(from)))
}

async fn next_certified(attempt: &mut Attempt) -> Vec<Row> {
    loop {
        match attempt.next().await.unwrap().expect("the answer ended") {
            Answer::Certified { rows, .. } => return rows,
            Answer::Refused(refusals) if refusals.is_empty() => {}
            other => panic!("it said {other:?}"),
        }
    }
}

#[tokio::test]
async fn the_commands_work_through_nginx_and_haproxy_once_their_origins_are_listed() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--private").await;
    let folder = network.folder();
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(root.join("cert.pem"), made.cert.pem()).unwrap();
    fs::write(root.join("key.pem"), made.signing_key.serialize_pem()).unwrap();
    let proxies = [
        Proxy::nginx(root, folder.api(0), "").await,
        Proxy::nginx(root, folder.api(0), "ssl").await,
        Proxy::nginx(root, folder.api(0), "ssl http2").await,
        Proxy::haproxy(root, &folder.apis()[..1], "").await,
    ];
    fail(root, &format!("balance --dir network 2 --node {}", proxies[0].url), "access.origins");
    let mut config = Config::read(&folder.node_path(0)).unwrap();
    config.access.origins = proxies.iter().map(|it| it.url.clone().try_into().unwrap()).collect();
    config.write(&folder.node_path(0)).unwrap();

    for (Proxy { url, .. }, paid) in proxies.iter().zip(1..) {
        let run = |arguments: &str| {
            let mut command = tollway(root, &format!("{arguments} --node {url} --json"));
            command.env("SSL_CERT_FILE", "cert.pem").env_remove("SSL_CERT_DIR").output().unwrap()
        };
        let succeed = |arguments: &str| {
            let output = run(arguments);
            assert!(output.status.success(), "{url}: {}", String::from_utf8_lossy(&output.stderr));
            serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
        };
        let is_listed =
            || !String::from_utf8_lossy(&run("balance --dir network 2").stderr).contains("origin");
        eventually("the origins are taken up", async || is_listed().then_some(())).await;
        succeed("pay --dir network --from 1 --to 2 --amount 1");
        assert_eq!(succeed("balance --dir network 2")["balance"], (BALANCE + paid).to_string());
        let export = format!("export --credential network/credential.json --out {paid}");
        assert_eq!(succeed(&export)["transfers"], paid);
    }
}

#[tokio::test]
async fn an_owner_hears_enough_validators_through_one_balancer() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--private").await;
    let folder = network.folder();
    let proxy = Proxy::haproxy(root, &folder.apis(), "").await;
    for node in 0..4 {
        let mut config = Config::read(&folder.node_path(node)).unwrap();
        config.access.origins = vec![proxy.url.clone().try_into().unwrap()];
        config.write(&folder.node_path(node)).unwrap();
    }
    succeed(root, "credential issue --dir network --name till --scope account:7 --out till.json");
    let balance = format!("balance --dir network 7 --credential till.json --node {}", proxy.url);
    let read =
        async || Some(tollway(root, &balance).output().unwrap()).filter(|it| it.status.success());
    let said = String::from_utf8(eventually("the origin is taken up", read).await.stdout).unwrap();
    assert!(said.contains(&format!("holds {BALANCE} ")), "{said}");
}

/// The second transfer is sent only once the first's certificate has come.
#[tokio::test]
async fn nginx_passes_a_certificate_on_while_another_row_of_its_request_is_pending() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let folder = network.folder();
    let proxy = Proxy::nginx(root.path(), folder.api(0), "").await;
    let client = proxy.client(folder);
    let rows = [1, 2].map(|from| fare(folder, &client, from));
    let look_up = async || client.nodes()[0].look_up(rows.into(), LONG_WAIT).await.ok();
    let mut attempt = eventually("the look-up is taken", look_up).await;
    for (row, signed) in (0..).zip(rows) {
        assert!(client.deliver(&[signed], TIMEOUT).await[0].position().is_some());
        assert_eq!(next_certified(&mut attempt).await, [row]);
    }
}

/// No look-up ends before the transfer is paid, and that is sent only once all are open.
#[tokio::test]
async fn more_requests_than_haproxy_takes_on_a_connection_are_open_at_once() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let folder = network.folder();
    for flags in ["", "proto h2"] {
        let proxy = Proxy::haproxy(root.path(), &folder.apis(), flags).await;
        let client = proxy.client(folder);
        let (node, signed) = (&client.nodes()[0], fare(folder, &client, 1));
        let mut attempts = Vec::new();
        while attempts.len() < 150 {
            let look_up = async || node.look_up(vec![signed], LONG_WAIT).await.ok();
            attempts.push(eventually("a look-up is taken", look_up).await);
        }
        assert!(client.deliver(&[signed], TIMEOUT).await[0].position().is_some(), "{flags}");
        for attempt in &mut attempts {
            assert_eq!(next_certified(attempt).await, [0]);
        }
    }
}

#[tokio::test]
async fn the_proxies_in_deploy_name_each_client_by_its_own_address_whatever_it_claims() {
    let root = tempdir().unwrap();
    let named = async |headers: axum::http::HeaderMap| {
        format!("{:?}", Vec::from_iter(headers.get_all("x-forwarded-for")))
    };
    let echo = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = echo.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(echo, axum::Router::new().fallback(named)).into_future());
    let proxies = Proxy::as_deployed(root.path(), &address).await;

    let chain = fs::read(root.path().join("api-chain.pem")).unwrap();
    let https = reqwest::Client::builder().no_proxy().local_address("127.0.0.5".parse().ok());
    let https =
        https.tls_certs_only([reqwest::Certificate::from_pem(&chain).unwrap()]).build().unwrap();
    for Proxy { url, .. } in &proxies {
        let request = https.get(url).header("x-forwarded-for", "127.0.0.6");
        let answer =
            request.header("x-forwarded-for", "127.0.0.7, 127.0.0.8").send().await.unwrap();
        assert_eq!(answer.text().await.unwrap(), r#"["127.0.0.5"]"#, "{url}");
    }
}

#[tokio::test]
async fn a_private_node_with_the_settings_in_deploy_is_paid_through_each_proxy_there() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "--private").await);
    let dir = network.folder().node_path(0);
    let proxies = Proxy::as_deployed(root, network.folder().api(0)).await;
    let mut config = Config::read(&dir).unwrap();
    config.access.origins = proxies.iter().map(|it| it.url.clone().try_into().unwrap()).collect();
    let lines = include_str!("../../../../deploy/nginx/tollway.conf").lines();
    let listed = lines.filter_map(|line| line.strip_prefix("#   ")).nth(1).unwrap();
    fs::write(Config::path(&dir), config.to_string().replace("[api]", &format!("[api]\n{listed}")))
        .unwrap();
    assert!(Config::read(&dir).unwrap().api.proxies.is_some());
    network.kill(0);
    network.start(0).unwrap();

    for Proxy { url, .. } in &proxies {
        let mut pay =
            tollway(root, &format!("pay --dir network --from 1 --to 2 --amount 1 --node {url}"));
        let paid =
            pay.env("SSL_CERT_FILE", "api-chain.pem").env_remove("SSL_CERT_DIR").output().unwrap();
        assert!(paid.status.success(), "{url}: {paid:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gate_behind_the_deployed_balancer_declines_empty_cards_and_none_on_a_liars_word() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let rig = local::tollway().unwrap().with_file_name("tollway-rig");
    network.set_command(3, rig, &["node", "--lie", "refuse-all"]);
    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
    let folder = network.folder();
    // The liar gets most requests, and two in a row.
    let nodes = [0, 3, 3, 1, 3, 3, 2].map(|node| folder.api(node).to_owned());
    let proxy = Proxy::deployed_balancer(root.path(), &nodes).await;
    for rider in (10..40).map(AccountId) {
        let (client, key) = (proxy.client(folder), folder.seed().unwrap().account_key(rider));
        let order = |id, amount| {
            let to = Payee::Account(AccountId(2));
            Order::new(id, SystemTime::now().into(), rider, to, Amount(amount)).unwrap()
        };
        let answer =
            client.pay_within(&order("fare", 5), &key, Some(Canceller::Payer), TIMEOUT).await;
        assert!(matches!(answer, Update::Done(OrderOutcome::Paid(_))), "{answer:?}");
        let answer = client.pay_within(&order("dear", BALANCE), &key, None, TIMEOUT).await;
        assert_eq!(answer, Update::Declined(Code::InsufficientReserve));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_day_is_closed_through_a_balancer_with_one_follower_among_its_validators() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--followers 1").await;
    let (folder, nodes) = (network.folder(), network.folder().apis());
    let paid = succeed(root, "pay --dir network --from 1 --to 2 --amount 150 --reference trip");
    let deployed = Proxy::deployed_balancer(root, &nodes).await;
    // That one has HAProxy's defaults, so only the client looks for the follower.
    for proxy in [&deployed, &Proxy::haproxy(root, &nodes, "").await] {
        for command in ["report 2", "statement 2", "find 2 --reference trip"].repeat(3) {
            let rows = succeed(root, &format!("{command} --dir network --node {}", proxy.url));
            assert!(rows.to_string().contains(r#""received":"150""#), "{command}: {rows}");
        }
        let client = proxy.client(folder);
        for _ in 0..5 {
            let page = client.statement(AccountId(2), Default::default(), TIMEOUT).await.unwrap();
            assert_eq!(page.lines[0].position.height.0, paid["position"]["height"]);
        }
    }
    // A single request finds it too, once HAProxy has seen the follower ready.
    let client = deployed.client(folder);
    eventually("each of ten requests reaches the follower", async || {
        for _ in 0..10 {
            client.nodes()[0].statement(AccountId(2), Default::default()).await.ok()?;
        }
        Some(())
    })
    .await;

    let validators = Proxy::haproxy(root, &nodes[..4], "").await;
    let report = format!("report 2 --dir network --node {}", validators.url);
    fail(root, &report, "ask a follower that keeps statements");
}
