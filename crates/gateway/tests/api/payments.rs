use futures::future::join_all;
use tollway_protocol::{
    Absence, Code, Rules, Timestamp, Transfer, TransferId, api::Outcome, stream::Event,
};

use crate::served::{
    ACCOUNTS, BALANCE, events, eventually, forge, from_now, refusal, rules, serve, serve_with,
    unsigned,
};

#[test]
fn each_transfer_of_a_batch_gets_its_own_result() {
    serve(async |served| {
        let batch =
            [unsigned(1, 2, 5), unsigned(3, 3, 5), unsigned(4, 5, 6)].map(|t| served.sign(t));
        let answer = served.submit(&batch).await;
        assert_eq!(refusal(&answer.results[1]), Some(Code::SelfTransfer));
        assert_ne!(served.proved(&answer, 0, &batch[0]), served.proved(&answer, 2, &batch[2]));
    });
}

#[test]
fn the_same_bytes_are_ordered_once_however_they_are_sent() {
    serve(async |served| {
        let signed = served.sign(unsigned(1, 2, 5));
        let twice = [signed, signed];
        let answers = join_all((0..4).map(|_| served.submit(&twice))).await;
        let later = served.ask("/v1/certificates?wait_ms=0", &twice).await;
        let position = served.proved(&later, 0, &signed);
        assert_eq!(served.proved(&later, 1, &signed), position);
        for answer in &answers {
            for row in 0..2 {
                match refusal(&answer.results[row]) {
                    Some(code) => assert_eq!(code, Code::Duplicate),
                    None => assert_eq!(served.proved(answer, row, &signed), position),
                }
            }
        }
        let again = served.submit(&[signed]).await.results.remove(0);
        let Outcome::Refused { problem, position: told, certificate: None } = again else {
            panic!("{again:?}")
        };
        assert_eq!((problem.code, problem.certain, told), (Code::Duplicate, false, Some(position)));
    });
}

#[test]
fn a_forgery_takes_neither_the_id_nor_the_reserve_of_the_real_transfer() {
    serve(async |served| {
        let real = served.sign(unsigned(1, 2, BALANCE - 1));
        let answer = served.submit(&[forge(real), real]).await;
        assert_eq!(refusal(&answer.results[0]), Some(Code::BadSignature));
        served.proved(&answer, 1, &real);
    });
}

#[test]
fn forgeries_among_concurrent_requests_cost_no_honest_transfer_its_place() {
    serve(async |served| {
        let request = async |from: u32| {
            let mut batch: Vec<_> = (0..5).map(|_| served.sign(unsigned(from, 0, 1))).collect();
            let forged = from.is_multiple_of(7).then_some(from as usize % 5);
            forged.inspect(|&row| batch[row] = forge(batch[row]));
            let answer = served.submit(&batch).await;
            for (row, signed) in batch.iter().enumerate() {
                if Some(row) == forged {
                    assert_eq!(refusal(&answer.results[row]), Some(Code::BadSignature));
                } else {
                    served.proved(&answer, row, signed);
                }
            }
        };
        join_all((1..ACCOUNTS).map(request)).await;
    });
}

#[test]
fn a_sender_funded_to_the_unit_gets_all_but_the_one_too_many() {
    serve(async |served| {
        let batch: Vec<_> =
            (0..101).map(|_| served.sign(unsigned(1, 2, BALANCE / 100 - 1))).collect();
        let answer = served.submit(&batch).await;
        (0..100).for_each(|row| _ = served.proved(&answer, row, &batch[row]));
        assert_eq!(refusal(&answer.results[100]), Some(Code::InsufficientReserve));
    });
}

#[test]
fn a_transfer_stays_accepted_when_its_request_does_not_wait() {
    serve(async |served| {
        let signed = served.sign(unsigned(1, 2, 5));
        let answer = served.ask("/v1/transfers?wait_ms=0", &[signed]).await;
        assert_eq!(refusal(&answer.results[0]), None);
        served.proved(&served.look_up(&[signed]).await, 0, &signed);
    });
}

#[test]
fn a_flood_is_partly_refused_with_hints_and_all_that_is_accepted_is_certified() {
    serve_with(Rules { block_transfers_max: 1024, ..rules() }, 1, async |served| {
        served.until_ready().await;
        let flood: Vec<_> =
            (0..6000).map(|row| served.sign(unsigned(1 + row % 50, 0, 1))).collect();
        let request = served.post_binary("/v1/transfers?wait_ms=60000", &flood);
        let mut events = events(served.with_retries(request).await).await.into_iter();
        let Some(Event::Refused(refused)) = events.next() else { panic!("refusals come first") };
        assert!(refused.iter().all(|r| r.code == Code::Overloaded && r.retry_after_ms > 0));
        assert!((flood.len() / 3..flood.len()).contains(&refused.len()), "{}", refused.len());

        let mut told: Vec<_> = refused.iter().map(|refusal| refusal.row).collect();
        for event in events {
            let Event::Certified { rows, inclusion } = event else { panic!("{event:?}") };
            let transfers: Vec<_> = rows.iter().map(|&row| flood[row as usize]).collect();
            inclusion.verify(&served.spec, &transfers).unwrap();
            told.extend(rows);
        }
        told.sort_unstable();
        assert!(told.into_iter().eq(0..flood.len() as u32));
    });
}

#[test]
fn only_a_transfer_that_expired_unordered_is_declared_absent() {
    serve(async |served| {
        let expires_at = from_now(5000);
        let paid = served.sign(Transfer { expires_at, ..unsigned(1, 2, 5) });
        let position = served.pay(paid).await;
        let unsent = served.sign(Transfer { expires_at, ..unsigned(1, 2, 5) });
        let namesake = served.sign(Transfer { id: paid.transfer.id, ..unsent.transfer });
        let namesake = served.sign(Transfer { to: unsigned(1, 3, 5).to, ..namesake.transfer });

        let answer = served.look_up(&[unsent]).await;
        assert!(from_now(served.spec.genesis().rules.clock_tolerance_ms) >= expires_at);
        assert_eq!(answer.results, [Outcome::Expired { absence: Some(0) }]);
        let word = &answer.absences[0];
        let absence = Absence { validator: word.validator, signature: word.signature };
        absence.verify(&served.spec, &[unsent]).unwrap();

        let answer = served.look_up(&[namesake, forge(namesake)]).await;
        let Outcome::Refused { position: told, certificate: Some(number), .. } = answer.results[0]
        else {
            panic!("{answer:?}")
        };
        let holder = &answer.certificates[number].0;
        assert_eq!((&holder.transfers[..], told), (&[paid][..], Some(position)));
        assert_eq!(holder.verify(&served.spec).unwrap(), [position]);
        let codes = [0, 1].map(|row| refusal(&answer.results[row]));
        assert_eq!(codes, [Some(Code::Duplicate), Some(Code::BadSignature)]);
        assert_eq!((answer.certificates.len(), answer.absences.len()), (1, 0));

        let answer = served.look_up(&[paid, forge(paid)]).await;
        assert_eq!(served.proved(&answer, 0, &paid), position);
        assert_eq!(refusal(&answer.results[1]), Some(Code::Duplicate));
    });
}

/// Both signers give nearly the longest lifetime, so the holder is in a block too early for the copy.
#[test]
fn a_holder_is_named_long_afterwards_but_an_earlier_use_of_the_id_is_not() {
    const LIFETIME_MS: u64 = 6000;
    serve_with(Rules { lifetime_max_ms: LIFETIME_MS, ..rules() }, 1, async |served| {
        served.until_ready().await;
        let expires_at = from_now(LIFETIME_MS - 500);
        let paid = served.sign(Transfer { expires_at, ..unsigned(1, 2, 5) });
        let position = served.pay(paid).await;
        let later = |ms| Timestamp(expires_at.0 + ms);
        let [copy, reuse] = [LIFETIME_MS, LIFETIME_MS + 1]
            .map(|ms| served.sign(Transfer { expires_at: later(ms), ..paid.transfer }));
        eventually(async || {
            let answer = served.look_up(&[reuse]).await;
            assert_eq!(refusal(&answer.results[0]), None);
            (answer.results == [Outcome::Expired { absence: Some(0) }]).then_some(())
        })
        .await;

        let answer = served.look_up(&[copy]).await;
        let Outcome::Refused { certificate: Some(number), .. } = answer.results[0] else {
            panic!("{answer:?}")
        };
        let holder = &answer.certificates[number].0;
        assert_eq!(holder.transfers, [paid]);
        assert_eq!(holder.verify(&served.spec).unwrap(), [position]);
    });
}

/// `journal/paying-twice.md`
#[test]
fn a_copy_that_outlives_the_holder_of_its_id_is_not_paid() {
    serve(async |served| {
        let first = Transfer { expires_at: from_now(5000), ..unsigned(1, 2, 5) };
        let copy = served.sign(Transfer { expires_at: from_now(50_000), ..first });
        served.pay(served.sign(first)).await;
        // A look-up waits until the chain has passed the expiry.
        served.look_up(&[served.sign(Transfer { id: TransferId::random(), ..first })]).await;
        let answer = served.submit(&[copy]).await;
        assert_eq!(refusal(&answer.results[0]), Some(Code::Duplicate), "one id was paid twice");
    });
}

/// They may be a payment that another network has made, and there is no key to tell by.
#[test]
fn bytes_of_an_unknown_sender_are_never_declared_absent() {
    serve(async |served| {
        let expired = |from| Transfer { expires_at: from_now(0), ..unsigned(from, 2, 5) };
        let rows = [ACCOUNTS, 1].map(|from| served.sign(expired(from)));
        let answer = served.look_up(&rows).await;
        assert_eq!(refusal(&answer.results[0]), Some(Code::UnknownAccount));
        assert_eq!(answer.results[1], Outcome::Expired { absence: Some(0) });
    });
}
