//! What a private node tells whom.

use std::{sync::Arc, time::Duration};

use axum::{Extension, Json, routing::get};
use reqwest::RequestBuilder;
use serde_json::Value;
use tollway_core::access::Policy;
use tollway_gateway::{Holder, Privacy, Source, http::Server};
use tollway_host::Watch;
use tollway_ledger::State;
use tollway_protocol::{
    AccountId, Action, Amount, Code, Payee, Reference, Rules, SecretKey, SignedTransfer, Tap,
    Timestamp, Transfer, Version,
    access::{Credential, Grant, SHOWN_TRANSFER_HEADER, Token},
    api::{Answer, AttestedAccount, Block, Outcome, Stage, Status, TransferReport},
    encode,
};

use crate::served::*;

const ORIGIN: &str = "https://pay.example";

/// All other paths that can be read must refuse a stranger.
const PUBLIC_PATHS: [&str; 6] = [
    "/v1/epochs",
    "/v1/blocks/{height}",
    "/v1/freshness",
    "/v1/genesis",
    "/v1/ready",
    "/v1/status",
];

struct Private {
    served: Served,
    policy: Watch<Arc<Policy>>,
    issuer: SecretKey,
    holder: SecretKey,
}

fn serve_private(test: impl AsyncFnOnce(Private)) {
    serve_as(Privacy::Private, Rules { version: Version::SALTED, ..rules() }, 1, async |served| {
        served.until_ready().await;
        let (issuer, holder) = (SecretKey::generate(), SecretKey::generate());
        let (origins, issuers) = ([ORIGIN.into()].into(), [issuer.public()].into());
        let policy = Watch::new(Arc::new(Policy { origins, issuers, ..Policy::default() }));
        let address =
            listen(Server::new(served.gateway.clone(), AMPLE).with_policy(policy.clone()));
        test(Private { served: Served { address, ..served }, policy, issuer, holder }).await;
    });
}

impl Private {
    fn grant(&self, scopes: &str) -> Grant {
        let scopes = scopes.split(' ').map(|scope| scope.parse().unwrap()).collect();
        let (name, holder) = ("audit".into(), self.holder.public());
        Grant { name, holder, scopes, expires_at: from_now(3_600_000) }
    }

    fn token(&self, key: &SecretKey, credential: Option<Credential>) -> Token {
        Token::sign(&self.served.spec, key, credential, ORIGIN.into(), from_now(600_000))
    }

    fn of_owner(&self, account: u32) -> Token {
        self.token(&SEED.account_key(AccountId(account)), None)
    }

    fn with_scopes(&self, scopes: &str) -> Token {
        self.token(&self.holder, Some(self.grant(scopes).issue(&self.served.spec, &self.issuer)))
    }

    fn get(&self, path: &str, token: &Token) -> RequestBuilder {
        self.served.get(path).bearer_auth(token.to_text())
    }

    async fn status_of(&self, path: &str, token: &Token) -> u16 {
        self.served.with_retries(self.get(path, token)).await.status().as_u16()
    }

    fn showing(&self, signed: &SignedTransfer) -> RequestBuilder {
        let Transfer { from, id, .. } = signed.transfer;
        let request = self.served.get(&format!("/v1/transfers/{from}/{id}"));
        request.header(SHOWN_TRANSFER_HEADER, hex::encode(encode(signed)))
    }

    async fn report_on(&self, signed: &SignedTransfer) -> TransferReport {
        self.served.with_retries(self.showing(signed)).await.json().await.unwrap()
    }
}

#[test]
fn a_request_is_charged_to_its_credentials_name_and_to_its_address_if_the_token_is_not_accepted() {
    serve_private(async |node| {
        let server =
            Server::new(node.served.gateway.clone(), AMPLE).with_policy(node.policy.clone());
        let who = async |Extension(Holder { caller, .. })| Json(caller.source().key());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}/who", listener.local_addr().unwrap());
        let router = server.router().route("/who", get(who));
        tokio::spawn(server.serve(router, listener));
        let source = async |token: Token| {
            let response = node.served.client.get(&url).bearer_auth(token.to_text()).send().await;
            Source::from_key(response.unwrap().json().await.unwrap())
        };
        let address = source(node.of_owner(1)).await;
        let [plain, heavy] = ["ledger", "weight:6"].map(|scopes| node.with_scopes(scopes));
        let plain = source(plain).await;
        assert!(plain.is_named() && !address.is_named());
        assert_eq!(plain.weight(), address.weight());
        assert_eq!(source(node.with_scopes("metrics")).await, plain, "one name, one share");
        assert_eq!(source(heavy.clone()).await.weight(), 6 * address.weight());

        let policy = Policy { anonymous_weight: 2.try_into().ok(), ..(*node.policy.get()).clone() };
        node.policy.set(policy.clone().into());
        assert_eq!(source(heavy.clone()).await.weight(), 3 * address.weight());
        node.policy.set(Policy { revoked: [node.holder.public().0].into(), ..policy }.into());
        assert_eq!(source(heavy).await, address);
    });
}

#[test]
fn every_documented_read_but_the_public_ones_refuses_a_stranger_and_says_so() {
    serve_private(async |node| {
        let document: Value = node.served.read("/v1/openapi.json").await;
        let stranger = node.token(&SecretKey::generate(), None);
        let mut refused = 0;
        for (template, methods) in document["paths"].as_object().unwrap() {
            let Some(read) = methods.get("get") else { continue };
            let is_public = PUBLIC_PATHS.contains(&template.as_str());
            assert_eq!(read["security"].is_null(), is_public, "{template}");
            let path = ["{height}", "{index}", "{number}", "{from}", "{payee}"]
                .iter()
                .fold(template.replace("{id}", &"0".repeat(32)), |path, it| path.replace(it, "1"))
                .replace("freshness", &format!("freshness?nonce={}", "0".repeat(32)))
                .replace("feed", "feed?height=1")
                .replace("sum", "sum?height=1&until_height=1")
                .replace("entries", "entries?height=1");
            let path = if path == "/v1/accounts" { path + "?numbers=1" } else { path };
            let response = node.served.with_retries(node.served.get(&path)).await;
            assert_eq!(response.headers()["cache-control"], "no-store");
            if is_public {
                assert_eq!(response.status(), 200, "{path}");
                continue;
            }
            assert_eq!(response.status(), 401, "{path}");
            assert_eq!(response.headers()["www-authenticate"], "Bearer");
            assert_eq!(node.status_of(&path, &stranger).await, 403, "{path}");
            refused += 1;
        }
        assert_eq!(refused, 15);
    });
}

#[test]
fn an_owner_and_each_scope_read_what_they_name_and_no_more() {
    serve_private(async |node| {
        let signed = node.served.sign(unsigned(5, 6, 10));
        let height = node.served.pay(signed).await.height;
        let tokens = [
            node.of_owner(5),
            node.of_owner(6),
            node.with_scopes("account:4-5"),
            node.with_scopes("account:4 account:6-99"),
            node.with_scopes("ledger"),
            node.with_scopes("metrics"),
        ];
        let of_account = |status| [status, 403, status, 403, status, 403];
        let of_ledger = [403, 403, 403, 403, 200, 403];
        for (path, expected) in [
            ("/v1/accounts/5".into(), of_account(200)),
            ("/v1/accounts/5/attestation".into(), of_account(200)),
            ("/v1/accounts/5/mandates/0".into(), of_account(200)),
            ("/v1/accounts/0/mandates/5".into(), of_account(200)),
            // Only a follower keeps statements.
            ("/v1/accounts/5/statement".into(), of_account(404)),
            (format!("/v1/transfers/5/{}", signed.transfer.id), of_account(200)),
            ("/v1/accounts/5?proof=true".into(), of_ledger),
            (format!("/v1/blocks/{height}/transfers"), of_ledger),
            (format!("/v1/feed?height={height}"), of_ledger),
            (format!("/v1/entries?height={height}"), of_ledger),
            (format!("/v1/entries?height={height}&account=5"), of_account(200)),
            ("/v1/accounts/5/statement/sum?height=1&until_height=1".into(), of_account(404)),
            ("/v1/accounts?numbers=5".into(), of_account(200)),
            ("/v1/accounts?numbers=5,4".into(), [403, 403, 200, 403, 200, 403]),
            ("/v1/accounts?numbers=5&proof=true".into(), of_ledger),
            ("/v1/balances".into(), of_ledger),
            ("/v1/activity".into(), of_ledger),
            ("/metrics".into(), [403, 403, 403, 403, 403, 200]),
        ] {
            for (number, (token, expected)) in tokens.iter().zip(expected).enumerate() {
                assert_eq!(node.status_of(&path, token).await, expected, "{path}, token {number}");
            }
        }
        for path in ["/v1/status", "/v1/ready"] {
            assert_eq!(node.served.read::<Status>(path).await.peers, []);
            for (token, peers) in [(&tokens[4], 0), (&tokens[5], 1)] {
                let status = node.served.with_retries(node.get(path, token)).await;
                assert_eq!(status.json::<Status>().await.unwrap().peers.len(), peers);
            }
        }

        let path = format!("/v1/accounts/5/attestation?min_height={height}");
        let answer = node.served.with_retries(node.get(&path, &tokens[0])).await;
        let AttestedAccount { account, attestation } = answer.json().await.unwrap();
        let spec = &node.served.spec;
        assert!(attestation.0.verify(spec, AccountId(5)).is_ok());
        assert!(attestation.0.verify(spec, AccountId(6)).is_err());
        assert_eq!(attestation.0.balances.last(), Some(&(account.height, Amount(BALANCE - 11))));
    });
}

#[test]
fn a_token_with_anything_wrong_is_refused_with_the_reason() {
    serve_private(async |node| {
        let Private { served: Served { spec, .. }, issuer, holder, .. } = &node;
        let good = node.grant("ledger").issue(spec, issuer);
        let held = |credential| node.token(holder, Some(credential));
        let signed_for = |origin: &str, expires_at| {
            Token::sign(spec, holder, Some(good.clone()), origin.into(), expires_at)
        };
        let mut moved = signed_for("https://liar.example", from_now(600_000));
        let elsewhere = moved.clone();
        moved.claim.origin = ORIGIN.into();
        let mut widened = node.grant("account:7").issue(spec, issuer);
        widened.grant.scopes = good.grant.scopes.clone();
        let lapsed = Grant { expires_at: Timestamp(1), ..node.grant("ledger") };
        let just_past = from_now(0).minus(Duration::from_secs(1));
        for (token, reason) in [
            (elsewhere, "access.origins"),
            (moved, "not signed by its key"),
            (signed_for(ORIGIN, just_past), "token has expired"),
            (signed_for(ORIGIN, from_now(7_200_000)), "over an hour"),
            (node.token(&SecretKey::generate(), Some(good.clone())), "credential's holder"),
            (held(widened), "not signed by its issuer"),
            (held(node.grant("ledger").issue(spec, holder)), "access.issuers"),
            (held(lapsed.issue(spec, issuer)), "credential has expired"),
        ] {
            let problem = problem(node.get("/v1/accounts/1", &token)).await;
            assert_eq!(problem.code, Code::Unauthorized);
            assert!(problem.detail.as_ref().unwrap().contains(reason), "{reason}: {problem:?}");
        }
        for text in ["", "00", "zz", &"0".repeat(10_000)] {
            let request = node.served.get("/v1/accounts/1").bearer_auth(text);
            assert_eq!(problem(request).await.code, Code::Unauthorized);
        }

        // The node has seen this token's signatures, and must still judge it anew.
        let token = held(good.clone());
        for revoked in [good.id().0, holder.public().0, issuer.public().0] {
            let policy = node.policy.get();
            assert_eq!(node.status_of("/v1/accounts/1", &token).await, 200);
            node.policy.set(Policy { revoked: [revoked].into(), ..(*policy).clone() }.into());
            assert_eq!(node.status_of("/v1/accounts/1", &token).await, 401);
            node.policy.set(policy);
        }
    });
}

#[test]
fn forgeries_get_one_answer_whatever_their_sender_holds_or_has_paid() {
    serve_private(async |node| {
        let served = &node.served;
        let paid = served.sign(unsigned(1, 2, 10));
        served.pay(paid).await;
        let other_terms = Transfer { amount: Amount(11), ..paid.transfer };
        let guesses = [
            forge(served.sign(unsigned(1, 2, 1))),
            forge(served.sign(unsigned(1, 2, BALANCE))),
            forge(paid),
            SignedTransfer { transfer: other_terms, ..paid },
        ];
        for path in ["/v1/transfers?wait_ms=0", "/v1/certificates?wait_ms=0"] {
            let answer = served.ask(path, &guesses).await;
            assert_eq!(refusal(&answer.results[0]), Some(Code::BadSignature), "{path}");
            assert!(answer.results.iter().all(|it| *it == answer.results[0]), "{answer:?}");
            assert_eq!(answer.certificates, []);
        }
        for guess in guesses {
            assert_eq!(problem(node.showing(&guess)).await.code, Code::BadSignature);
        }
    });
}

#[test]
fn a_stranger_who_signs_with_a_key_of_its_own_learns_nothing_of_an_account() {
    serve_private(async |node| {
        let (served, stranger) = (&node.served, SecretKey::generate());
        let paid = served.sign(unsigned(1, 2, 10));
        served.pay(paid).await;
        let guesses = [unsigned(1, 2, 1), unsigned(1, 2, BALANCE), paid.transfer].map(|guess| {
            Transfer { to: guess.to.with_key(stranger.public()), ..guess }
                .sign(&served.spec, &stranger)
        });
        let payee = SEED.account_key(AccountId(2));
        let declines =
            guesses.map(|it| it.decline(&served.spec).unwrap().sign(&served.spec, &payee));
        let guesses = [guesses, declines].concat();
        let answer = served.ask("/v1/transfers?wait_ms=0", &guesses).await;
        assert!(answer.results.iter().all(|it| refusal(it) == Some(Code::WrongKey)), "{answer:?}");
        assert_eq!(answer.certificates, []);
        // The key may yet become the account's.
        let answer = served.ask("/v1/certificates?wait_ms=0", &guesses).await;
        assert!(answer.results.iter().all(|it| *it == Outcome::Pending), "{answer:?}");
        assert_eq!(answer.certificates, []);
        let brief = Transfer { expires_at: from_now(5000), ..unsigned(1, 2, 10) };
        served.pay(served.sign(brief)).await;
        let expiring = [brief.id, unsigned(1, 2, 1).id].map(|id| {
            Transfer { id, to: brief.to.with_key(stranger.public()), ..brief }
                .sign(&served.spec, &stranger)
        });
        let declines =
            expiring.map(|it| it.decline(&served.spec).unwrap().sign(&served.spec, &payee));
        let answer = served.look_up(&[expiring, declines].concat()).await;
        let is_unknown = |result| refusal(result) == Some(Code::UnknownAccount);
        assert!(answer.results.iter().all(is_unknown), "{answer:?}");
        assert_eq!(answer.certificates, []);
        for guess in guesses {
            assert_eq!(problem(node.showing(&guess)).await.code, Code::UnknownAccount);
        }
    });
}

/// Any reader that a card has touched knows its public key.
#[test]
fn a_forgery_that_names_a_key_does_not_tell_whose_key_that_is() {
    serve_private(async |node| {
        let (served, card) = (&node.served, SEED.account_key(AccountId(1)).public());
        let guesses = [unsigned(1, 2, 1), unsigned(3, 2, 1)].map(|guess| {
            Transfer { to: guess.to.with_key(card), ..guess }
                .sign(&served.spec, &SecretKey::generate())
        });
        for path in ["/v1/transfers?wait_ms=0", "/v1/certificates?wait_ms=0"] {
            let answer = served.ask(path, &guesses).await;
            let codes = Vec::from_iter(answer.results.iter().map(refusal));
            assert_eq!(codes, [Some(Code::BadSignature); 2], "{path}");
        }
        for guess in guesses {
            assert_eq!(problem(node.showing(&guess)).await.code, Code::BadSignature);
        }
    });
}

#[test]
fn a_forgery_that_is_looked_up_before_its_sender_exists_is_refused_once_it_does() {
    serve_private(async |node| {
        let served = &node.served;
        let guess = forge(served.sign(unsigned(ACCOUNTS, 2, 10)));
        let request = served.post_json("/v1/certificates?wait_ms=100000", &[guess]);
        let waiting = served.with_retries(request).await;
        let to = Payee::New(SEED.account_key(AccountId(ACCOUNTS)).public());
        let fee_limit = rules().opening_fee;
        served.pay(served.sign(Transfer { to, fee_limit, ..unsigned(1, 2, 100) })).await;
        let paid = served.sign(guess.transfer);
        eventually(async || served.submit(&[paid]).await.certificates.pop()).await;
        let answer: Answer = waiting.json().await.unwrap();
        assert_eq!(refusal(&answer.results[0]), Some(Code::BadSignature));
    });
}

#[test]
fn whoever_shows_a_signed_transfer_learns_its_fate_and_nothing_of_its_neighbours() {
    serve_private(async |node| {
        let served = &node.served;
        let fares = [served.sign(unsigned(1, 2, 10)), served.sign(unsigned(3, 4, 20))];
        let paid = served.submit(&fares).await;
        let position = served.proved(&paid, 0, &fares[0]);

        let looked_up = served.look_up(&fares[..1]).await;
        assert_eq!(looked_up.certificates[0].0.transfers, fares[..1]);
        let settled = async || Some(node.report_on(&fares[0]).await.receipt_proof?.0);
        let proof = eventually(settled).await;
        assert_eq!(proof.certificate.transfers, fares[..1]);
        assert_eq!(proof.verify(&served.spec).unwrap()[0].position, position);

        // The sender has used the id twice.
        let rival = served.sign(Transfer { id: fares[0].transfer.id, ..unsigned(1, 9, 30) });
        let rival =
            served.sign(Transfer { expires_at: fares[0].transfer.expires_at, ..rival.transfer });
        let report = node.report_on(&rival).await;
        assert_eq!((report.status, report.transfer, report.position), (Stage::Unknown, None, None));
        // A look-up must name the holder all the same, or the client would send its transfer again.
        assert_eq!(served.look_up(&[rival]).await.certificates[0].0.transfers, fares[..1]);
    });
}

#[test]
fn the_operators_listener_serves_the_metrics_and_the_peers_and_no_account() {
    serve_private(async |node| {
        let server = Server::new(node.served.gateway.clone(), AMPLE);
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, router) = (listener.local_addr().unwrap(), server.monitoring_router());
        tokio::spawn(server.serve(router, listener));
        let operators = Served { address, ..node.served };
        let metrics = operators.get("/metrics").send().await.unwrap().text().await.unwrap();
        assert!(metrics.contains("tollway_gateway_pending"));
        assert_eq!(operators.read::<Status>("/v1/status").await.peers.len(), 1);
        assert_eq!(problem(operators.get("/v1/accounts/1")).await.code, Code::NotFound);
    });
}

#[test]
fn a_stranger_who_knows_the_opening_balances_finds_no_payment_from_the_root() {
    serve_private(async |node| {
        let paid_at = node.served.pay(node.served.sign(unsigned(5, 6, 10))).await.height;
        let path = format!("/v1/blocks/{}", paid_at.plus(rules().k));
        let read = async || node.served.get(&path).send().await.ok()?.json::<Block>().await.ok();
        let root = eventually(read).await.finality.unwrap().0.header.carried.balances_root;

        let keys = bytes::Bytes::from(vec![0; 32 * ACCOUNTS as usize]);
        let fits = |&(from, to, amount): &(usize, usize, u64)| {
            let mut balances = [Amount(BALANCE); ACCOUNTS as usize];
            balances[from].0 -= amount + rules().fee.0;
            balances[to].0 += amount;
            balances[0].0 += rules().fee.0;
            State::genesis(&balances, keys.clone().into()).summary().balances_root == root
        };
        let pairs = (1..10).flat_map(|from| (1..10).map(move |to| (from, to)));
        let mut guesses =
            pairs.flat_map(|(from, to)| (1..20).map(move |amount| (from, to, amount)));
        assert_eq!(guesses.find(fits), None, "the public root gave the payment away");
    });
}

#[test]
fn a_replaced_key_is_told_neither_its_successors_taps_nor_where_its_payments_are() {
    serve_private(async |node| {
        let (served, card) = (&node.served, AccountId(1));
        let (old, new) = (SEED.account_key(card), SecretKey::generate());
        let to = Action::ReplaceKey { account: card, owner: new.public() }.into();
        let replacement = served.sign(Transfer { to, ..unsigned(1, 2, 0) });
        served.pay(replacement).await;
        let tap = |secret: &SecretKey, key, counter| {
            let (to, amount, valid_until) = (AccountId(2), Amount(1), from_now(600_000));
            let reference = Reference::new("trip").unwrap();
            let tap = Tap { card, to, amount, counter, valid_until, key, reference };
            served.sign(Transfer {
                to: tap.sign(&served.spec, secret).present(),
                ..unsigned(2, 1, 1)
            })
        };
        let guess = unsigned(1, 2, 5);
        let paid =
            Transfer { to: guess.to.with_key(new.public()), ..guess }.sign(&served.spec, &new);
        for signed in [paid, tap(&new, Some(new.public()), 1)] {
            let is_ordered = async || {
                let answer = served.submit(&[signed]).await;
                matches!(answer.results[0], Outcome::Ordered { .. }).then_some(())
            };
            eventually(is_ordered).await;
        }

        let probes = [tap(&old, None, 1), tap(&old, None, 2), served.sign(guess), replacement];
        let results = served.submit(&probes).await.results;
        assert_eq!([&results[0], &results[1]].map(refusal), [Some(Code::WrongKey); 2]);
        assert!(matches!(results[2], Outcome::Refused { position: None, .. }), "{results:?}");
        assert_eq!(refusal(&results[2]), Some(Code::WrongKey), "as for a free id");
        assert_eq!(refusal(&results[3]), Some(Code::Duplicate), "those very bytes are ordered");
        let look_up = async |token: Token| {
            let request = served.post_json("/v1/certificates?wait_ms=0", &[served.sign(guess)]);
            let response = served.with_retries(request.bearer_auth(token.to_text())).await;
            response.json::<Answer>().await.unwrap()
        };
        for token in [node.token(&old, None), node.with_scopes("account:2")] {
            let Answer { results, certificates, .. } = look_up(token).await;
            assert_eq!((results, certificates), (vec![Outcome::Pending], vec![]));
        }
        for token in [node.token(&new, None), node.with_scopes("account:1")] {
            assert_eq!(look_up(token).await.certificates[0].0.transfers, [paid]);
        }
    });
}
