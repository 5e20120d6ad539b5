//! Transfers by keys and accounts that the state does not know.

use tollway_gateway::Privacy;
use tollway_protocol::{
    AccountId, Action, Amount, Code, Payee, SecretKey, SignedTransfer, Transfer,
};

use crate::served::{SEED, eventually, from_now, refusal, rules, serve, serve_as, unsigned};

const CARD: AccountId = AccountId(1);

#[test]
fn paid_bytes_stay_a_duplicate_however_often_their_key_is_replaced() {
    for privacy in [Privacy::Public, Privacy::Private] {
        serve_as(privacy, rules(), 1, async |served| {
            served.until_ready().await;
            let sign = |transfer: Transfer, key: &SecretKey| {
                Transfer { to: transfer.to.with_key(key.public()), ..transfer }
                    .sign(&served.spec, key)
            };
            let submit =
                async |signed: SignedTransfer| refusal(&served.submit(&[signed]).await.results[0]);
            let insist = async |signed| {
                eventually(async || submit(signed).await.is_none().then_some(signed)).await
            };
            let (mut key, mut paid) = (SEED.account_key(CARD), Vec::new());
            for _ in 0..3 {
                let next = SecretKey::generate();
                let to = Payee::from(Action::ReplaceKey { account: CARD, owner: next.public() });
                insist(sign(Transfer { to, amount: Amount::ZERO, ..unsigned(1, 2, 5) }, &key))
                    .await;
                paid.push(insist(sign(unsigned(1, 2, 5), &next)).await);
                key = next;
            }
            // This fills the node's index of keys, which a submission waits for only briefly.
            let by_stranger = sign(paid[0].transfer, &SecretKey::generate());
            let expired = sign(
                Transfer { expires_at: from_now(0), ..paid[0].transfer },
                &SecretKey::generate(),
            );
            let is_judged = async || {
                refusal(&served.look_up(&[expired]).await.results[0])
                    .filter(|&code| code != Code::NotReady)
            };
            eventually(is_judged).await;

            for signed in paid {
                assert_eq!(submit(signed).await, Some(Code::Duplicate), "{privacy:?}");
            }
            if privacy == Privacy::Private {
                assert_eq!(submit(by_stranger).await, Some(Code::WrongKey));
            }
        });
    }
}

#[test]
fn a_decline_by_an_account_that_does_not_exist_is_never_called_expired() {
    serve(async |served| {
        let fare = served.sign(Transfer { expires_at: from_now(0), ..unsigned(1, 5000, 5) });
        let decline =
            fare.decline(&served.spec).unwrap().sign(&served.spec, &SecretKey::generate());
        let answer = served.look_up(&[decline]).await;
        assert_eq!(refusal(&answer.results[0]), Some(Code::UnknownAccount));
    });
}
