//! What a client or an operator hands a node, and the checks that it then goes through.

use std::sync::Arc;

use tollway_ledger::Reserve;
use tollway_protocol::{
    Amount, Genesis, Height, SignedTransfer, Timestamp, Transfer, api, encode, stream,
};

use super::{Samples, decode_exactly, fuzz, is_one_in};
use crate::process::Config;

/// Judges transfers as a gateway does, and now and then as a block.
fn gateway(samples: &Samples) -> impl Fn(&[SignedTransfer], &[u8]) {
    let Samples { network, key, before, .. } = samples;
    let rules = network.rules();
    let reserve = Reserve::new(*rules, Height(1), before.clone(), Vec::new(), Arc::default());
    let (time, key, genuine) = (Timestamp(1000), key.public(), samples.transfers());
    move |transfers, bytes| {
        let terms: Vec<&Transfer> = transfers.iter().map(|signed| &signed.transfer).collect();
        terms.iter().for_each(|transfer| _ = reserve.judge(transfer, time, Amount::ZERO));
        if is_one_in(64, bytes) {
            let are_signed =
                SignedTransfer::are_signed_by(network, transfers.iter().zip([key; 64]));
            assert_eq!(are_signed, transfers.iter().take(64).all(|t| genuine.contains(t)));
        }
        if is_one_in(1024, bytes) && reserve.admit(time, &terms).refused.is_empty() {
            before.execute(rules, &terms).expect("what is admitted can pay");
        }
    }
}

#[test]
fn binary_submissions() {
    let samples = Samples::new();
    let judge = gateway(&samples);
    let valid =
        stream::Submission { network: samples.network.id(), transfers: samples.transfers() };
    fuzz("binary submissions", &[encode(&valid)], |bytes| {
        let submission = decode_exactly::<stream::Submission>(bytes);
        submission.inspect(|submission| judge(&submission.transfers, bytes)).is_some()
    });
}

#[test]
fn json_submissions() {
    let samples = Samples::new();
    let judge = gateway(&samples);
    let transfers = samples.transfers().into_iter().map(Into::into).collect();
    let valid = api::Submission { network: samples.network.id(), transfers };
    fuzz("JSON submissions", &[serde_json::to_vec(&valid).unwrap()], |bytes| {
        let Ok(api::Submission { transfers, .. }) = serde_json::from_slice(bytes) else {
            return false;
        };
        judge(&transfers.into_iter().map(Into::into).collect::<Vec<_>>(), bytes);
        true
    });
}

#[test]
fn genesis_files() {
    let mut genesis = Samples::new().network.genesis().clone();
    genesis.validators.truncate(1);
    fuzz("genesis files", &[serde_json::to_vec(&genesis).unwrap()], |bytes| {
        let Ok(genesis) = serde_json::from_slice::<Genesis>(bytes) else { return false };
        !is_one_in(256, bytes) || tollway_protocol::ChainSpec::new(genesis).is_ok()
    });
}

#[test]
fn configuration_files() {
    let samples = Samples::new();
    let identity = samples.network.validators()[0].identity;
    let valid = format!(
        r#"network = ".."
key = "k"
listen = "127.0.0.1:1"
api.listen = "[::1]:2"
history = {{ retention = "7d", snapshot_interval = "16s" }}
validators = [{{ identity = "{identity}", address = "a.example:3" }}]"#
    );
    fuzz("configuration files", &[valid.into()], |bytes| {
        let config = toml::from_slice::<Config>(bytes);
        config.inspect(|config| _ = config.check(&samples.network, identity)).is_ok()
    });
}
