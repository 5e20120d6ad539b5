use std::{fs, path::Path};

use tempfile::tempdir;
use tollway_protocol::{Height, Payee};

use crate::{
    program::{ACCOUNTS, BALANCE, eventually, fail, running_network, succeed},
    traffic,
};

fn table(path: &Path, header: &str) -> Vec<Vec<String>> {
    let text = fs::read_to_string(path).unwrap();
    assert_eq!(text.lines().next(), Some(header));
    text.lines().skip(1).map(|line| line.split(',').map(String::from).collect()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn exported_transfers_add_up_to_the_exported_balances_while_the_chain_moves() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let (folder, client) = (network.folder().clone(), traffic::client(network.folder(), 0..4));
    let certified = traffic::send(&folder, &client, 300).await;
    let last = certified.keys().last().unwrap().height;
    let more = tokio::spawn(async move {
        loop {
            traffic::send(&folder, &client, 50).await;
        }
    });
    network.wait_for(0, |status| status.executed_height > last.plus(5)).await.unwrap();
    let exported =
        succeed(root.path(), &format!("export --node {} --out o", network.folder().api(0)));
    more.abort();

    let out = root.path().join("o");
    let blocks =
        table(&out.join("blocks.csv"), "height,hash,time_ms,transfers,carried_root,state_root");
    let transfers =
        table(&out.join("transfers.csv"), "height,index,id,from,to,amount,fee_limit,fee");
    let balances = table(&out.join("balances.csv"), "account,balance");
    let number = |text: &String| text.parse::<u64>().unwrap();
    assert!(
        blocks
            .iter()
            .map(|block| number(&block[0]))
            .eq(1..=exported["last_height"].as_u64().unwrap())
    );
    assert!(blocks.iter().zip(&blocks[3..]).all(|(block, carrier)| block[5] == carrier[4]));
    assert_eq!(blocks.iter().map(|block| number(&block[3])).sum::<u64>(), transfers.len() as u64);

    let mut opened = ACCOUNTS..;
    for (row, (position, signed)) in transfers.iter().zip(&certified) {
        let to = match signed.transfer.to {
            Payee::Account(account) => account.0,
            Payee::Terms(_) => unreachable!("only plain transfers are sent"),
            Payee::New(_) => opened.next().unwrap(),
        };
        let (id, from) = (signed.transfer.id, signed.transfer.from);
        assert_eq!(
            row[..5].join(","),
            format!("{},{},{id},{from},{to}", position.height, position.index)
        );
    }
    let mut replayed = vec![BALANCE; ACCOUNTS as usize];
    replayed.resize(balances.len(), 0);
    for row in &transfers {
        let [from, to, amount, fee] = [3, 4, 5, 7].map(|column| number(&row[column]));
        replayed[from as usize] -= amount + fee;
        replayed[to as usize] += amount;
        replayed[0] += fee;
    }
    assert_eq!(balances.iter().map(|row| number(&row[1])).collect::<Vec<_>>(), replayed);
}

#[tokio::test]
async fn what_is_pruned_is_said_to_be_and_is_never_passed_over() {
    let root = tempdir().unwrap();
    let network =
        running_network(root.path(), "--retention 1s --snapshot-interval 1s --lifetime-ms 1000")
            .await;
    let client = traffic::client(network.folder(), [0]);
    let node = &client.nodes()[0];
    let status = eventually("the node prunes", async || {
        node.status().await.ok().filter(|status| status.earliest_height > Some(Height(1)))
    });
    status.await;
    fail(root.path(), &format!("export --node {} --out o", node.url()), "pruned the blocks below");
    assert!(!root.path().join("o/blocks.csv").exists());
    let page = node.feed(tollway_protocol::Position { height: Height(1), index: 0 }, None).await;
    assert_eq!(page.unwrap_err().code(), Some(tollway_protocol::Code::Pruned));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_is_never_replaced_and_can_be_made_in_parts() {
    let folder = tempdir().unwrap();
    let (root, network) = (folder.path(), running_network(folder.path(), "").await);
    let client = traffic::client(network.folder(), [0]);
    let certified = traffic::send(network.folder(), &client, 40).await;
    let last = certified.keys().last().unwrap().height;
    network.wait_for(0, |status| status.executed_height > last).await.unwrap();
    let export = format!("export --node {}", network.folder().api(0));
    succeed(root, &format!("{export} --out all"));
    let read = |name: &str| fs::read_to_string(root.join(name)).unwrap();
    let archive = read("all/transfers.csv");
    assert_eq!(archive.lines().count(), 41);

    fail(root, &format!("{export} --out all --from {}", last.next()), "give another --out");
    assert_eq!(read("all/transfers.csv"), archive);

    let part = succeed(root, &format!("{export} --out part --through {last}"));
    assert_eq!(part["last_height"], last.0);
    assert_eq!(read("part/transfers.csv"), archive);
    assert!(read("all/blocks.csv").starts_with(&read("part/blocks.csv")));
    assert!(!root.join("part/balances.csv").exists());
}
