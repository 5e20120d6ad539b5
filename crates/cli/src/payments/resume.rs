//! The code that 0.4.0 printed before it sent, which finds that payment where none of its files are.

use std::str::FromStr;

use anyhow::{Result, anyhow, ensure};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Hash, Payee, SecretKey, Timestamp, Transfer, TransferId, decode,
};

use super::{describe::Paid, options::Options, saved::finish, single};

/// A transfer's id and expiry. The ledger takes at most one transfer that has both, whoever signs it again.
#[derive(Clone, Copy)]
pub struct ResumeCode {
    id: TransferId,
    expires_at: Timestamp,
    /// Covers the network, the terms and the key too. A mistyped code would name a new payment, and a run with
    /// another key could call this one unpaid.
    checksum: [u8; 4],
}

pub async fn look_up(
    (to, amount): (Payee, Amount),
    ResumeCode { id, expires_at, checksum }: ResumeCode,
    options: &Options,
) -> Result<Paid> {
    // Every run that has the code signs the same expiry.
    let client = options.connection.client()?.as_sole_signer();
    let (spec, timeout) = (client.spec(), *options.connection.timeout);
    let key = options.key(&client).await?;
    let secret = key.secret().map_or(key.public().0, SecretKey::seed);
    let seal = Some(seal(secret, spec, options.signer, (to, amount)));
    ensure!(
        Hash::tagged("tollway/resume", &(id, expires_at, seal)).0.starts_with(&checksum),
        "this run sent nothing: that code is mistyped, or of a command with another network, key, \
         payer, payee or amount"
    );
    // A key is named only if the version allows that.
    _ = client.learn_epochs(timeout / 10).await;
    // Exit code 3 would call the earlier payment unpaid.
    let new = single::draw_up(&client, (to, amount), options).await;
    let transfer = Transfer { id, expires_at, ..new.map_err(|error| anyhow!("{error:#}"))? };
    let file = options.default_file(id);
    let record = single::sign(&client, transfer, options).await?.create_or_read(&file, spec)?;
    let signed = [record.signed()];
    let errand = async { client.resolve(&signed, timeout).await.remove(0) };
    finish(&client, file, record, timeout, errand).await
}

/// By this 0.4.0 knew equal payments. For a signing command, `secret` is the public key.
pub fn seal(
    secret: [u8; 32],
    spec: &ChainSpec,
    signer: AccountId,
    (to, amount): (Payee, Amount),
) -> Hash {
    Hash::tagged("tollway/seal", &(secret, spec.id(), signer, to.with_key(None), amount))
}

impl FromStr for ResumeCode {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let parts = hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok());
        let (id, expires_at, checksum) =
            parts.ok_or_else(|| anyhow!("give the whole code that the interrupted run printed"))?;
        Ok(Self { id, expires_at, checksum })
    }
}
