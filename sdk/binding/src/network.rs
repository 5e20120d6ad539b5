//! The operations that need genesis and no node: signing, and checking proofs.

use std::sync::Arc;

use futures::FutureExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tollway_client::Client;
use tollway_protocol::{
    Absence, AccountId, Amount, BalanceProof, Certificate, ChainSpec, ForkProof, GenesisError,
    PublicKey, ReceiptProof, SignedTap, SignedTransfer, Tap, Timestamp, Transfer, api, decode,
};

use crate::{
    Failure, answer,
    keys::{KeyFields, Keys},
    parse,
    values::{Bytes, OrderFields, Seed, SignerFields, Unsigned, payee},
};

pub struct Network(Arc<ChainSpec>);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Operation {
    Id {},
    Epochs {},
    /// A forked process may ask it of its parent's network.
    SavedEpochs {},
    AddEpochs {
        epochs: Value,
    },
    FeeLimit {
        to: api::Payee,
        amount: Amount,
    },
    Sign {
        transfer: Unsigned,
        key: Seed,
    },
    Attempts {
        order: OrderFields,
    },
    Cancel {
        transfer: Unsigned,
    },
    Decline {
        transfer: api::Transfer,
    },
    SignTap {
        tap: Tap,
        key: Seed,
    },
    VerifyTap {
        tap: SignedTap,
        key: PublicKey,
    },
    CheckClient(Options),
    Token {
        signer: SignerFields,
        url: String,
        expires_at: Option<Timestamp>,
    },
    VerifyCertificate {
        bytes: Bytes,
    },
    VerifyAbsence {
        bytes: Bytes,
        transfers: Vec<api::Transfer>,
    },
    VerifyBalance {
        bytes: Bytes,
        account: AccountId,
    },
    VerifyReceipts {
        bytes: Bytes,
    },
    VerifyFork {
        bytes: Bytes,
    },
}

#[derive(Deserialize)]
pub(crate) struct Options {
    urls: Vec<String>,
    signer: Option<SignerFields>,
}

impl Network {
    pub fn new(genesis: &str) -> Result<Self, Failure> {
        let genesis = serde_json::from_str(genesis).map_err(Failure::malformed)?;
        match ChainSpec::new(genesis) {
            Ok(spec) => Ok(Self(spec.into())),
            Err(error @ GenesisError::Possession(_)) => Err(Failure::proof(error)),
            Err(error) => Err(Failure::malformed(error)),
        }
    }

    pub fn call(&self, request: &str) -> Result<String, Failure> {
        let spec = &*self.0;
        match parse(request)? {
            Operation::Id {} => answer(spec.id()),
            Operation::Epochs {} => answer(Vec::from_iter(spec.epochs().map(|epoch| {
                json!({
                    "number": epoch.number(),
                    "first_height": epoch.first_height(),
                    "rules": epoch.rules(),
                    "version": epoch.rules().version.0,
                    "identities": Vec::from_iter(epoch.validators().iter().map(|it| it.identity)),
                    "faults": epoch.faults(),
                })
            }))),
            Operation::SavedEpochs {} => answer(api::Epochs::known_to(spec)),
            Operation::AddEpochs { epochs } => {
                api::Epochs::deserialize(epochs).map_err(Failure::malformed)?.add_to(spec)?;
                answer(())
            }
            Operation::FeeLimit { to, amount } => answer(spec.fee_limit(&payee(to), amount)),
            Operation::Sign { transfer, key } => {
                answer(api::Transfer::from(Transfer::from(transfer).sign(spec, &key.secret())))
            }
            Operation::Attempts { order } => {
                answer(Vec::from_iter(order.checked()?.attempts(spec).map(Unsigned::from)))
            }
            Operation::Cancel { transfer } => {
                answer(Unsigned::from(Transfer::from(transfer).cancel(spec)))
            }
            Operation::Decline { transfer } => match SignedTransfer::from(transfer).decline(spec) {
                Some(decline) => answer(Unsigned::from(decline)),
                None => Err(Failure::value("only a payment or a hold can be declined")),
            },
            Operation::SignTap { tap, key } => answer(tap.sign(spec, &key.secret())),
            Operation::VerifyTap { tap, key } => {
                answer(SignedTap::are_signed_by(spec, [(tap, key)]))
            }
            Operation::CheckClient(options) => {
                self.client(options, &Keys::without_loop()).and_then(|_| answer(()))
            }
            Operation::Token { signer, url, expires_at } => {
                if !matches!(signer.key, KeyFields::Seed(_)) {
                    return Err(Failure::value(
                        "only a client can have a key outside sign a token",
                    ));
                }
                let options = Options { urls: vec![url], signer: Some(signer) };
                let client = self.client(options, &Keys::without_loop())?;
                let node = &client.nodes()[0];
                let token = async {
                    match expires_at.zip(node.signer()) {
                        Some((expiry, signer)) => {
                            Ok(Some(signer.token(spec, node.origin(), expiry).await?.to_text()))
                        }
                        None => node.token().await,
                    }
                };
                let token = token.now_or_never().expect("a secret key signs at once");
                answer(token.map_err(Failure::value)?)
            }
            Operation::VerifyCertificate { bytes } => {
                answer(decode::<Certificate>(&bytes.0)?.verify(spec)?)
            }
            Operation::VerifyAbsence { bytes, transfers } => {
                let absence: Absence = decode(&bytes.0)?;
                absence.verify(spec, &signed(transfers))?;
                answer(absence.validator)
            }
            Operation::VerifyBalance { bytes, account } => {
                answer(decode::<BalanceProof>(&bytes.0)?.verify(spec, account)?)
            }
            Operation::VerifyReceipts { bytes } => {
                answer(decode::<ReceiptProof>(&bytes.0)?.verify(spec)?)
            }
            Operation::VerifyFork { bytes } => answer(decode::<ForkProof>(&bytes.0)?.verify(spec)?),
        }
    }

    pub(crate) fn client(
        &self,
        Options { urls, signer }: Options,
        keys: &Arc<Keys>,
    ) -> Result<Client, Failure> {
        let signer = signer.map(|signer| signer.checked(keys)).transpose()?;
        Ok(Client::new(self.0.clone(), urls)?.with_signer(signer))
    }
}

pub(crate) fn signed(transfers: Vec<api::Transfer>) -> Vec<SignedTransfer> {
    transfers.into_iter().map(Into::into).collect()
}
