//! A balance or a profile changes in a running validator's memory.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use anyhow::{Context, Result, ensure};
use procfs::process::{MMPermissions, MMapPath, Process};
use tollway_client::{Answer, Client};
use tollway_protocol::{AccountId, Action, Amount, Code, Payee, SecretKey, stream::Refusal};

use crate::trial::{MARKED, Trial, files_under, opening_balance};

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_spends_from_a_corrupted_balance_repairs_itself() -> Result<()> {
    for (k, false_balance) in [(3, Amount(1 << 60)), (3, Amount(0)), (0, Amount(1 << 60))] {
        let mut trial = Trial::begin(k, &[]).await?;
        trial.certifies(30).await?;
        corrupt(&trial, false_balance)?;
        let spend = async || {
            let transfer = trial.clients.sign(MARKED, AccountId(2), 500);
            trial.clients.deliver(vec![transfer]).await[0].position().is_some()
        };
        trial.network.until("the account has paid", spend).await?;
        repairs_itself(&mut trial).await?;
        trial.audit().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_asked_for_a_corrupted_balance_repairs_itself() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    corrupt(&trial, Amount(1 << 60))?;
    for proof in [false, true] {
        trial.clients.read(0, &trial.nodes[0], MARKED, proof).await;
    }
    repairs_itself(&mut trial).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_does_not_refuse_a_transfer_for_a_corrupted_balance() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    corrupt(&trial, Amount(0))?;
    let transfer = trial.clients.sign(MARKED, AccountId(2), 500);
    let refusal = crate::keys::refusal(&trial, transfer).await;
    ensure!(refusal != Some(Code::InsufficientReserve), "it called a funded sender short of money");
    trial.clients.deliver(vec![transfer]).await;
    repairs_itself(&mut trial).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupted_balance_is_noticed_behind_many_senders_that_are_rightly_refused() -> Result<()>
{
    const REQUESTS_MAX: usize = 40;
    let mut trial = Trial::begin(3, &[]).await?;
    corrupt(&trial, Amount(0))?;
    // Each request proves 8 of its 10 accounts.
    let (mut others, mut refusals) = ((1..).map(AccountId).filter(|&it| it != MARKED), 0);
    let senders = Vec::from_iter(others.by_ref().take(9).chain([MARKED]));
    let payee = others.next().expect("numbers never end");
    while trial.events(0, "divergence").await? == 0 {
        let amount = |from| if from == MARKED { 500 } else { opening_balance(from).0 * 1000 };
        let rows = senders.iter().map(|&from| trial.clients.sign(from, payee, amount(from)));
        if let Ok(mut attempt) = trial.nodes[0].submit(rows.collect(), Duration::ZERO).await
            && let Ok(Some(Answer::Refused(refused))) = attempt.next().await
        {
            let is_false = |it: &Refusal| (it.row, it.code) == (9, Code::InsufficientReserve);
            refusals += refused.iter().filter(|it| is_false(it)).count();
        }
        ensure!(refusals < REQUESTS_MAX, "it goes on calling a funded sender short of money");
    }
    repairs_itself(&mut trial).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_does_not_refuse_a_transfer_for_a_corrupted_profile() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    let client = Client::new(trial.spec.clone(), trial.network.folder().apis())?;
    let (first, key) = (trial.network.folder().seed()?.account_key(MARKED), SecretKey::generate());
    let replace = Action::ReplaceKey { account: MARKED, owner: key.public() };
    let replace =
        client.new_transfer(MARKED, replace.into(), Amount::ZERO).sign(&trial.spec, &first);
    let replaced =
        trial.clients.deliver(vec![replace]).await[0].position().context("it is unpaid")?;
    trial.network.wait_for(0, |status| status.executed_height > replaced.height.plus(8)).await?;

    // In its cell the key follows a link and two bytes.
    let word = *key.public().0[2..].first_chunk().expect("a key has 32 bytes");
    overwrite(&trial, word, (u64::from_le_bytes(word) ^ 1).to_le_bytes())?;
    let to = Payee::Account(AccountId(2)).with_key(key.public());
    let transfer = client.new_transfer(MARKED, to, Amount(5)).sign(&trial.spec, &key);
    let has_judged = async || {
        let refusal = crate::keys::refusal(&trial, transfer).await;
        assert_ne!(refusal, Some(Code::WrongKey), "it called the account's key wrong");
        trial.events(0, "divergence").await.is_ok_and(|count| count > 0)
    };
    trial.network.until("the node notices", has_judged).await?;
    repairs_itself(&mut trial).await
}

pub async fn repairs_itself(trial: &mut Trial) -> Result<()> {
    let evidence = trial.network.data_path(0).join("evidence");
    let has_evidence = async || files_under(&evidence).is_ok_and(|files| !files.is_empty());
    trial.network.until("the node saves evidence", has_evidence).await?;
    trial.is_needed(0).await?;
    ensure!(trial.events(0, "divergence").await? > 0, "it counted no divergence");
    for other in 1..4 {
        let evidence = trial.network.data_path(other).join("evidence");
        ensure!(!evidence.exists(), "node {other} took itself for the one that diverged");
    }
    Ok(())
}

fn corrupt(trial: &Trial, false_balance: Amount) -> Result<()> {
    overwrite(trial, opening_balance(MARKED).0.to_le_bytes(), false_balance.0.to_le_bytes())
}

/// Replaces every aligned copy of `old` in the private memory of validator 0.
pub fn overwrite(trial: &Trial, old: [u8; 8], new: [u8; 8]) -> Result<()> {
    let id = trial.network.process(0)?.id();
    trial.network.pause(0)?;
    let memory = File::options().read(true).write(true).open(format!("/proc/{id}/mem"))?;
    let mut copies = 0;
    for region in Process::new(id.try_into()?)?.maps()? {
        let is_private = matches!(region.pathname, MMapPath::Heap | MMapPath::Anonymous);
        if !is_private || !region.perms.contains(MMPermissions::WRITE) {
            continue;
        }
        let mut page = [0; 4096];
        for start in (region.address.0..region.address.1).step_by(page.len()) {
            // A thread that had not stopped yet may have unmapped it.
            if memory.read_exact_at(&mut page, start).is_err() {
                continue;
            }
            for (word, address) in page.as_chunks().0.iter().zip((start..).step_by(8)) {
                if *word == old {
                    memory.write_all_at(&new, address)?;
                    copies += 1;
                }
            }
        }
    }
    ensure!(copies > 0, "the value is not in the node's memory");
    trial.network.resume(0)
}
