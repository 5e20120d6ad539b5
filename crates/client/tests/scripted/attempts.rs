//! One attempt at one node lets nothing false through.

use std::time::Duration;

use tollway_client::{Answer, Attempt, Error};
use tollway_protocol::{ChainSpec, Code, Inclusion, ProofError, stream::Event};

use crate::server::{PLENTY, Script, Stage};

/// Reads an attempt to its end.
async fn answers(attempt: Result<Attempt, Error>) -> Result<Vec<Answer>, Error> {
    let (mut attempt, mut answers) = (attempt?, vec![]);
    while let Some(answer) = attempt.next().await? {
        answers.push(answer);
    }
    Ok(answers)
}

fn edit(event: &mut Event, change: impl Fn(&mut Vec<u32>, &mut Inclusion)) {
    if let Event::Certified { rows, inclusion } = event {
        change(rows, inclusion);
    }
}

fn spoil_finalization(event: &mut Event) {
    edit(event, |_, proof| {
        let mut bytes = proof.finality.finalization.0.to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        proof.finality.finalization.0 = bytes.into();
    });
}

#[tokio::test]
async fn an_attempt_sends_a_forgery_as_it_is_and_answers_each_row() {
    let stage = Stage::new(&[Script::Honest]).await;
    let mut transfers = stage.payments(2);
    transfers[0].signature.0[0] ^= 1;
    let attempt = stage.client().nodes()[0].submit(transfers.clone(), PLENTY).await;
    let answers = answers(attempt).await.unwrap();

    let [Answer::Refused(refusals), Answer::Certified { rows, positions, .. }] = &answers[..]
    else {
        panic!()
    };
    assert_eq!((refusals.len(), refusals[0].row, refusals[0].code), (1, 0, Code::BadSignature));
    assert_eq!((rows, Some(positions[0])), (&vec![1], stage.world().chain.position(&transfers[1])));
}

#[tokio::test]
async fn every_kind_of_false_certificate_is_caught() {
    let lies: [fn(&mut Event); 7] = [
        spoil_finalization,
        |event| edit(event, |_, proof| proof.finality.header.height.0 += 1),
        |event| edit(event, |_, proof| proof.entry.first_index += 1),
        |event| edit(event, |rows, _| rows[0] ^= 1),
        |event| edit(event, |rows, _| rows[0] = 2),
        |event| edit(event, |rows, _| rows.push(rows[0])),
        |event| edit(event, |rows, _| rows.clear()),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let stage = Stage::new(&[Script::Tamper(lie)]).await;
        let transfers = vec![stage.payment(1, PLENTY), stage.payment(2, PLENTY)];
        let attempt = stage.client().nodes()[0].submit(transfers, PLENTY).await;
        assert!(answers(attempt).await.is_err_and(|error| error.is_lie()), "lie {number}");
    }
}

#[tokio::test]
async fn an_absence_signed_for_another_validator_is_caught() {
    let impersonate = |event: &mut Event| {
        if let Event::Expired { absence: Some(absence), .. } = event {
            absence.validator += 1;
        }
    };
    let stage = Stage::new(&[Script::Tamper(impersonate), Script::Honest]).await;
    let expired = vec![stage.payment(1, Duration::ZERO)];
    let mut attempt = stage.client().nodes()[0].look_up(expired, PLENTY).await.unwrap();
    assert_eq!(attempt.next().await.unwrap(), Some(Answer::Refused(vec![])));
    assert!(matches!(attempt.next().await, Err(Error::Proof(ProofError::Signer))));
}

#[tokio::test]
async fn a_certificate_is_sound_to_keep_even_when_its_own_finalization_went_unchecked() {
    let stage = Stage::new(&[Script::Honest, Script::Tamper(spoil_finalization)]).await;
    let (client, transfers) = (stage.client(), stage.payments(1));
    answers(client.nodes()[0].submit(transfers.clone(), PLENTY).await).await.unwrap();

    let mut spoiled = answers(client.nodes()[1].look_up(transfers, PLENTY).await).await.unwrap();
    let Answer::Certified { positions, certificate, .. } = spoiled.remove(1) else { panic!() };
    let stranger = ChainSpec::new(client.spec().genesis().clone()).unwrap();
    assert_eq!(certificate.verify(&stranger), Ok(positions));
}
