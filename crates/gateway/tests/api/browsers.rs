//! Pages of other origins, and queries that a path does not take.

use reqwest::Method;
use serde_json::Value;
use tollway_gateway::http::Server;
use tollway_protocol::Code;

use crate::served::*;

const LISTED: &str = "https://wallet.example";
const ALLOWED: &str = "access-control-allow-origin";

#[test]
fn only_a_page_of_a_listed_origin_may_call_the_api() {
    serve(async |unlisted| {
        let server = Server::new(unlisted.gateway.clone(), AMPLE);
        let address = listen(server.with_browser_origins(vec![LISTED.into()]));
        let served = Served { address, ..unlisted.clone() };
        for (node, origin, is_allowed) in [
            (&served, LISTED, true),
            (&served, "https://other.example", false),
            (&unlisted, LISTED, false),
        ] {
            let preflight = node
                .client
                .request(Method::OPTIONS, format!("http://{}/v1/transfers", node.address))
                .header("access-control-request-method", "POST")
                .header("access-control-request-headers", "authorization,content-type");
            // A page must be able to read a refusal too.
            for request in [preflight, node.get("/v1/status"), node.get("/v1/nothing")] {
                let response = request.header("origin", origin).send().await.unwrap();
                let allowed = response.headers().get(ALLOWED).map(|it| it.to_str().unwrap());
                assert_eq!(allowed, is_allowed.then_some(origin), "{response:?}");
            }
        }
        let url = format!("http://{address}/v1/accounts/1");
        let preflight = served.client.request(Method::OPTIONS, url).header("origin", LISTED);
        let response = preflight.send().await.unwrap().error_for_status().unwrap();
        let headers = response.headers()["access-control-allow-headers"].to_str().unwrap();
        assert!(headers.contains("authorization") && headers.contains("content-type"), "{headers}");
        let response = served.get("/v1/status").header("origin", LISTED).send().await.unwrap();
        let shown = response.headers()["access-control-expose-headers"].to_str().unwrap();
        assert!(shown.contains("tollway-epoch") && shown.contains("newest-epoch"), "{shown}");
    });
}

#[test]
fn every_documented_path_refuses_a_parameter_that_it_does_not_take() {
    serve(async |served| {
        let document: Value = served.read("/v1/openapi.json").await;
        for (template, methods) in document["paths"].as_object().unwrap() {
            let path = ["{height}", "{index}", "{number}", "{from}", "{payee}"]
                .iter()
                .fold(template.replace("{id}", &"0".repeat(32)), |path, it| path.replace(it, "1"));
            let path = format!("{path}?as_of=300");
            let request = match methods.get("get") {
                Some(_) => served.get(&path),
                None => served.post_json(&path, &[served.sign(unsigned(1, 2, 3))]),
            };
            let problem = problem(request).await;
            assert_eq!(problem.code, Code::Malformed, "{path}");
            assert!(problem.detail.unwrap().contains("as_of"), "{path}");
        }
    });
}

#[test]
fn an_unlisted_page_cannot_submit_by_a_request_that_needs_no_preflight() {
    serve(async |unlisted| {
        let server = Server::new(unlisted.gateway.clone(), AMPLE);
        let address = listen(server.with_browser_origins(vec![LISTED.into()]));
        let served = Served { address, ..unlisted.clone() };
        let fare = [served.sign(unsigned(1, 2, 3))];
        let from = |node: &Served, origin| {
            node.post_json("/v1/transfers?wait_ms=0", &fare).header("origin", origin)
        };
        for (node, origin) in
            [(&served, "https://other.example"), (&served, "null"), (&unlisted, LISTED)]
        {
            assert_eq!(problem(from(node, origin)).await.code, Code::Forbidden, "{origin}");
        }
        let own = from(&unlisted, "https://proxy.example").header("sec-fetch-site", "same-origin");
        for request in [from(&served, LISTED), own] {
            assert_eq!(served.with_retries(request).await.status(), 200);
        }
    });
}

#[test]
fn a_check_of_readiness_by_options_gets_the_answer_to_a_get() {
    serve(async |served| {
        let server = Server::new(served.gateway.clone(), AMPLE);
        for address in [served.address, listen(server.with_browser_origins(vec![LISTED.into()]))] {
            let check = |query| {
                served.client.request(Method::OPTIONS, format!("http://{address}/v1/ready{query}"))
            };
            let status: Value = served.with_retries(check("")).await.json().await.unwrap();
            assert!(status["network"].is_string(), "{status}");
            assert_eq!(problem(check("?refused")).await.code, Code::Malformed);
        }
    });
}
