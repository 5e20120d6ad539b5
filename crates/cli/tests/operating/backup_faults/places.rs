//! A backup that exits with 0 is seen to be in a place that will outlast the node.

use std::{future::ready, os::unix::fs::symlink};

use axum::http::{Method, StatusCode};

use super::{
    COPIES, PARTS, assert_restores_from,
    past::{DIR, Past},
    server::{Request, Server},
};
use crate::program::{fail, shell, succeed};

type Harm = fn(&mut Vec<u8>);

/// Has the server acknowledge so many writes to this folder, and keep them damaged.
fn spoil(server: &std::sync::Arc<Server>, folder: &'static str, mut writes: usize, harm: Harm) {
    let keeper = server.clone();
    server.hook(move |request| {
        if request.is(Method::PUT, folder) && writes > 0 {
            writes -= 1;
            let mut body = request.body.to_vec();
            harm(&mut body);
            keeper.apply(Request { body: body.into(), ..request });
            return ready(Some(StatusCode::OK));
        }
        ready(None)
    });
}

#[tokio::test]
async fn a_part_that_the_store_keeps_damaged_is_sent_again() {
    let mut past = Past::of(1, "forever").await;
    let (flip, cut): (Harm, Harm) = (|it| it[9] ^= 1, |it| it.truncate(9));
    for (harm, option) in [(flip, ""), (cut, ""), (cut, "--no-read-back")] {
        let server = Server::start().await;
        past.return_to(0);
        spoil(&server, PARTS, 3, harm);
        assert!(server.run(past.root(), "backup", &format!("{DIR} {option}")).await);
        assert_restores_from(&server, &mut past, 0).await;
    }
}

#[tokio::test]
async fn a_store_that_keeps_nothing_new_fails_a_backup_and_the_last_one_stays() {
    let (mut past, server) = (Past::of(2, "forever").await, Server::start().await);
    past.return_to(0);
    assert!(server.run(past.root(), "backup", DIR).await);
    past.return_to(1);
    spoil(&server, PARTS, usize::MAX, |it| it[9] ^= 1);
    assert!(!server.run(past.root(), "backup", DIR).await);
    assert_restores_from(&server, &mut past, 0).await;

    past.return_to(1);
    spoil(&server, COPIES, 1, |it| it[99] ^= 1);
    assert!(!server.run(past.root(), "backup", DIR).await);
    server.heal();
    assert!(server.run(past.root(), "backup", DIR).await);
    assert_restores_from(&server, &mut past, 1).await;
}

#[tokio::test]
async fn a_place_inside_the_node_is_refused_however_it_is_spelled() {
    let past = Past::of(1, "forever").await;
    shell(past.root(), "mv network/node-0/data volume; ln -s ../../volume network/node-0/data");
    symlink(past.path(""), past.root().join("link")).unwrap();
    for place in [
        "network/node-0",
        "network/node-0/data/blocks",
        "volume/saved",
        "link/saved",
        "none/../link/a/b",
    ] {
        fail(past.root(), &format!("backup {place} {DIR}"), "inside the node's own folder");
    }
    assert!(!past.path("saved").exists() && !past.path("tollway-parts").exists());
    succeed(past.root(), &format!("backup network/node-0/../saved {DIR}"));
}

#[tokio::test]
async fn a_node_whose_data_is_not_mounted_has_no_backup() {
    let mut past = Past::of(0, "forever").await;
    let is_finished = |share: &std::path::PathBuf| !share.with_extension("unfinished").exists();
    past.go_on(|past| past.files("shares").first().is_some_and(is_finished)).await;
    past.lose(&["data"]);
    symlink("unmounted", past.path("data")).unwrap();
    fail(past.root(), &format!("backup shares {DIR}"), "block 1 is damaged or missing");
    past.lose(&["shares"]);
    fail(past.root(), &format!("backup none {DIR}"), "the node has no blocks");
    assert!(!past.root().join("none").exists());
}
