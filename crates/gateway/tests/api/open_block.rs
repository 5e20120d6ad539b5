//! Every route, asked straight after a certificate and again once its block is settled.

use futures::future::join_all;
use serde_json::Value;
use tollway_protocol::{Position, Rules, Version};

use crate::served::{eventually, serve_with, unsigned};

/// What a certificate decides. The rest of an answer may lag, and says which block it is of.
const DECIDED: [&str; 5] = ["spendable", "position", "transfer", "transfers", "hash"];

#[test]
fn every_route_answers_in_an_open_block_as_it_does_after_the_close() {
    let rules =
        Rules { version: Version::NEWEST, block_interval_ms: 1000, k: 1, ..Rules::default() };
    serve_with(rules, 1, async |served| {
        served.until_ready().await;
        let document: Value = served.read("/v1/openapi.json").await;
        let routes = document["paths"].as_object().unwrap().iter();
        let routes =
            Vec::from_iter(routes.filter(|(_, it)| it.get("get").is_some()).map(|it| it.0));
        let (signed, Position { height, index }) = eventually(async || {
            let signed = served.sign(unsigned(1, 2, 5));
            let position = served.pay(signed).await;
            (served.gateway.status().ordered_height < position.height).then_some((signed, position))
        })
        .await;
        let ask = async |route: &&String| {
            let query = match route.as_str() {
                "/v1/feed" | "/v1/entries" => format!("?height={height}"),
                "/v1/freshness" => format!("?nonce={}", "00".repeat(16)),
                "/v1/accounts" => "?numbers=1,2".into(),
                _ => String::new(),
            };
            let path = (route.replace("{height}", &height.to_string()))
                .replace("{index}", &index.to_string())
                .replace("{id}", &signed.transfer.id.to_string())
                .replace("{number}", "1")
                .replace("{from}", "1")
                .replace("{payee}", "2");
            let answer = served.with_retries(served.get(&(path + &query))).await;
            let (status, body) = (answer.status(), answer.bytes().await.unwrap());
            let fields: Value = serde_json::from_slice(&body).unwrap_or_default();
            let contents = route.ends_with("/slice").then_some(body);
            (route.to_string(), status, DECIDED.map(|name| fields[name].clone()), contents)
        };
        let while_open = join_all(routes.iter().map(ask)).await;
        let is_settled = || served.gateway.status().executed_height > height.plus(rules.k);
        eventually(async || is_settled().then_some(())).await;
        for (route, earlier) in routes.iter().zip(while_open) {
            assert_eq!(ask(route).await, earlier);
        }
    });
}
