//! Where a real node's API listens, with and without something that protects it.

use std::{fs, net::TcpStream};

use tempfile::tempdir;
use tollway_protocol::SecretKey;
use tollway_rig::local::{Ports, Process};

use crate::program::{eventually, shell, succeed, tollway};

/// Whether the API of a node that has joined with these options, and whose folder `script` has then edited, is
/// reached at another address than 127.0.0.1.
async fn listens_everywhere(options: &str, script: &str) -> bool {
    let (root, ports) = (tempdir().unwrap(), Ports::claim(1).unwrap());
    let (root, port) = (root.path(), ports.first() as u16);
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(root.join("chain.pem"), made.cert.pem()).unwrap();
    fs::write(root.join("key.pem"), made.signing_key.serialize_pem()).unwrap();
    let accounts = format!("key,balance\n{},0\n", SecretKey::generate().public());
    fs::write(root.join("accounts.csv"), accounts).unwrap();
    succeed(root, &format!("keygen --dir node --address 127.0.0.1:{}", port + 1));
    succeed(root, "genesis --dir network --name trial --accounts accounts.csv node/card.json");
    let join = "join --dir node --network network node/card.json";
    succeed(root, &format!("{join} --api 0.0.0.0:{port} {options}"));
    shell(&root.join("node"), script);

    let node = tollway(root, "node --dir node --threads 1");
    let _node = Process::spawn(node, &root.join("log")).unwrap();
    eventually("it listens", async || TcpStream::connect(("127.0.0.1", port)).ok()).await;
    TcpStream::connect(("127.0.0.2", port)).is_ok()
}

#[tokio::test]
async fn a_new_private_node_listens_on_loopback_until_it_has_tls_or_a_listed_proxy() {
    let no_proxy = r#"sed -i 's/^# proxies = .*/proxies = { addresses = [], header = "forwarded" }/' node.toml"#;
    for script in ["", no_proxy] {
        assert!(!listens_everywhere("", script).await, "{script}");
    }
    assert!(!listens_everywhere("--proxy 127.0.0.3", "").await);
    for (options, script) in [
        ("--tls-certificate chain.pem --tls-key key.pem", ""),
        ("--proxy 127.0.0.3 --proxy 192.0.2.1", ""),
        ("--plain-http", ""),
        (
            "",
            "cp ../chain.pem api-chain.pem; cp ../key.pem api-key.pem; sed -i 's/^# tls/tls/' node.toml",
        ),
        ("", "sed -i 's/^# private = true/private = false/' node.toml"),
        // As 0.3.0 wrote it.
        ("", "sed -i '/^plain_http/d' node.toml"),
    ] {
        assert!(listens_everywhere(options, script).await, "{options}{script}");
    }
}
