//! A transfer changes in the node's memory, after its batch was checked.

use std::{fs::File, os::unix::fs::FileExt};

use serde_json::Value;

use crate::served::{serve, unsigned};

#[test]
fn a_transfer_that_is_damaged_in_memory_is_read_from_the_disk_again() {
    serve(async |served| {
        let height = served.pay(served.sign(unsigned(1, 2, 321))).await.height;
        let node = &served.gateway.node;
        node.tip.until(|tip| tip.as_ref().is_some_and(|it| it.executed.height() > height)).await;
        for path in [
            format!("/v1/feed?height={height}"),
            format!("/v1/entries?height={height}"),
            format!("/v1/entries?height={height}&account=2"),
            format!("/v1/blocks/{height}/transfers"),
        ] {
            let block = node.store.block_at(height).await.unwrap();
            let amount = &raw const block.batches()[0].transfers()[0].transfer.amount;
            let memory = File::options().write(true).open("/proc/self/mem").unwrap();
            memory.write_all_at(&999_u64.to_le_bytes(), amount.addr() as u64).unwrap();

            let page = served.read::<Value>(&path).await.to_string();
            assert!(page.contains(r#""amount":"321""#), "{path} gives {page}");
        }
    });
}
