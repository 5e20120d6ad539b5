//! An account's key changes under a running validator, in its file or in its memory.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tollway_client::{Answer, Client};
use tollway_daemon::Config;
use tollway_protocol::{
    AccountId, Amount, Code, Payee, SecretKey, SignedTransfer, api::AccountQuery,
};

use crate::{
    divergence::{overwrite, repairs_itself},
    trial::{MARKED, Trial},
};

const PEERS_BATCHES: usize = 20;

/// How validator 0 comes to use the damaged key.
#[derive(Clone, Copy, Debug)]
enum Use {
    Submission,
    PeersBatch,
    Read,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_whose_key_file_is_damaged_blames_no_one_and_stops() -> Result<()> {
    let mut trial = Trial::prepare(3, &[]).await?;
    let keys = give_own_account_files(&trial)?;
    trial.network.start_all()?;
    trial.network.wait_until_committing().await?;
    let key = trial.network.folder().seed()?.account_key(MARKED);

    for way in [Use::Submission, Use::PeersBatch, Use::Read] {
        trial.recovers(0).await?;
        let at = 32 * u64::from(MARKED.0);
        keys.write_all_at(&[key.public().0[0] ^ 1], at)?;
        use_key(&trial, way, MARKED, &key).await.with_context(|| format!("{way:?}"))?;

        let stop = trial.network.until("the node stops", async || has_blamed(&trial)).await;
        ensure!(!has_blamed(&trial), "it blamed a peer ({way:?})");
        let stop = stop.err().context("it went on")?.to_string();
        ensure!(stop.starts_with("node 0 stopped") && stop.contains("accounts.keys"), "{stop}");
        trial.network.kill(0);
        fs::remove_file(trial.network.log_path(0))?;
        keys.write_all_at(&key.public().0, at)?;
        trial.network.start(0)?;
    }
    trial.is_needed(0).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_with_a_damaged_key_in_memory_blames_no_one_and_repairs_itself() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    let (client, key) = (others(&trial)?, SecretKey::generate());
    let unsigned = client.new_transfer(MARKED, Payee::New(key.public()), Amount(1000));
    let sponsor = trial.network.folder().seed()?.account_key(MARKED);
    let opened = AccountId(trial.spec.genesis().state.accounts);
    let opening = unsigned.sign(&trial.spec, &sponsor);
    ensure!(trial.clients.deliver(vec![opening]).await[0].position().is_some());

    for (divergences, way) in (1..).zip([Use::Submission, Use::PeersBatch, Use::Read]) {
        trial.certifies(30).await?;
        trial.recovers(0).await?;
        let word = *key.public().0.first_chunk().expect("a key has 32 bytes");
        overwrite(&trial, word, (u64::from_le_bytes(word) ^ 1).to_le_bytes())?;
        use_key(&trial, way, opened, &key).await.with_context(|| format!("{way:?}"))?;

        let has_noticed = async || {
            trial.events(0, "divergence").await.is_ok_and(|count| count >= divergences)
                || has_blamed(&trial)
        };
        trial.network.until("the node notices", has_noticed).await?;
        ensure!(!has_blamed(&trial), "it blamed a peer ({way:?})");
    }
    repairs_itself(&mut trial).await?;
    trial.audit().await
}

/// Fails if validator 0 says anything false of the account or its transfer.
async fn use_key(trial: &Trial, way: Use, account: AccountId, key: &SecretKey) -> Result<()> {
    let client = others(trial)?;
    let sign = || {
        let unsigned = client.new_transfer(account, Payee::Account(AccountId(2)), Amount(5));
        unsigned.sign(&trial.spec, key)
    };
    let pay = async |client: &Client, signed| {
        ensure!(trial.clients.deliver_through(client, vec![signed]).await[0].position().is_some());
        Ok(())
    };
    let signed = sign();
    match way {
        Use::Submission => {
            let refusal = refusal(trial, signed).await;
            ensure!(refusal.is_none_or(Code::is_retryable), "it refused with {refusal:?}");
        }
        // A validator that lags for a moment gets a block only once it is committed, and then checks no
        // signature. Nor does it check a batch that another has vouched for, outside the lane of its own duty.
        // So the account pays in several blocks, through each peer.
        Use::PeersBatch => {
            for api in &trial.network.folder().apis()[1..] {
                let peer = Client::new(trial.spec.clone(), [api])?;
                for _ in 0..PEERS_BATCHES {
                    pay(&peer, sign()).await?;
                }
            }
            return Ok(());
        }
        Use::Read => {
            let told = trial.nodes[0].account(account, AccountQuery::default()).await;
            ensure!(!told.is_ok_and(|told| told.key != key.public()), "it served a false key");
        }
    }
    pay(&client, signed).await
}

/// Why validator 0 does not accept the transfer.
pub async fn refusal(trial: &Trial, signed: SignedTransfer) -> Option<Code> {
    let mut attempt = match trial.nodes[0].submit(vec![signed], Duration::ZERO).await {
        Ok(attempt) => attempt,
        Err(error) => return error.code(),
    };
    match attempt.next().await {
        Ok(Some(Answer::Refused(refusals))) => refusals.first().map(|refusal| refusal.code),
        _ => None,
    }
}

fn has_blamed(trial: &Trial) -> bool {
    trial.network.log(0).contains("forged")
}

fn others(trial: &Trial) -> Result<Client> {
    Ok(Client::new(trial.spec.clone(), &trial.network.folder().apis()[1..])?)
}

/// The nodes of a test network share one copy. Returns validator 0's own `accounts.keys`.
fn give_own_account_files(trial: &Trial) -> Result<File> {
    let (shared, dir) = (trial.network.folder().path(), trial.network.folder().node_path(0));
    for name in ["genesis.json", "accounts.keys", "accounts.balances"] {
        fs::copy(shared.join(name), dir.join(name))?;
    }
    Config { network: ".".into(), ..Config::read(&dir)? }.write(&dir)?;
    Ok(File::options().write(true).open(dir.join("accounts.keys"))?)
}
