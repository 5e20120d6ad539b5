//! Changes and boundaries, which come from clients, peers, files and the node's own disk.

use tollway_fuzz::{decode_exactly, fuzz, is_one_in};
use tollway_host::testing::Testbed;
use tollway_protocol::{
    Appointment, Block, Boundary, ChainSpec, Change, Edit, Height, LaneTip, SecretKey,
    SignedChange, Timestamp, ValidatorSecret, api, encode,
};

/// The network at genesis, and the start of its next epoch.
pub fn sample() -> (ChainSpec, Boundary) {
    let mut sample = None;
    Testbed::run(4, 1, async |testbed| {
        let (spec, genesis) = (testbed.spec.at_genesis(), testbed.spec.genesis_header());
        let identity = |validator| ValidatorSecret::from_seed([validator as u8; 32]).identity;
        let appointment = Appointment::sign(&spec, &identity(0), &SecretKey::from_seed([7; 32]));
        let ended = spec.epoch_at(Height::GENESIS);
        let change = Change::ending(ended, 5, Timestamp(9), vec![Edit::Operator(appointment)]);
        let mut approvals = change.approvals_by(&spec, ended, |validator| [identity(validator)]);
        approvals.truncate(ended.quorum());
        let signed = SignedChange { change, approvals };
        let lanes = vec![LaneTip::default(), signed.mark(Height(1)).to_tip()];
        let block = Block::seal(&genesis, 1, Timestamp(1), genesis.carried, Vec::new(), lanes);
        let finality = testbed.finality(block.header().clone());
        sample = Boundary::new(signed, block.compact(), finality).map(|it| (spec, it));
    });
    sample.expect("the testbed ran")
}

#[test]
fn signed_changes() {
    let (spec, Boundary { signed: genuine, .. }) = sample();
    let ended = spec.epoch_at(Height::GENESIS);
    let judge = |bytes: &[u8], signed: Option<SignedChange>| {
        if let Some(signed) = signed.as_ref().filter(|_| is_one_in(8, bytes)) {
            assert_eq!(signed.verify(&spec, ended).is_ok(), *signed == genuine);
        }
        signed.is_some()
    };
    fuzz("changes", &[encode(&genuine)], |bytes| judge(bytes, decode_exactly(bytes)));
    let json = serde_json::to_vec(&genuine).unwrap();
    fuzz("changes in JSON", &[json], |bytes| judge(bytes, serde_json::from_slice(bytes).ok()));
}

#[test]
fn boundaries() {
    let (spec, genuine) = sample();
    fuzz("boundaries", &[encode(&genuine)], |bytes| {
        let Some(boundary) = decode_exactly::<Boundary>(bytes) else { return false };
        if is_one_in(16, bytes) {
            let is_genuine = boundary == genuine;
            assert_eq!(spec.at_genesis().extend(boundary).is_ok(), is_genuine);
        }
        true
    });
    spec.extend(genuine.clone()).unwrap();
    let json = serde_json::to_vec(&api::Epochs::known_to(&spec)).unwrap();
    fuzz("lists of epochs", &[json], |bytes| {
        let Ok(epochs) = serde_json::from_slice::<api::Epochs>(bytes) else { return false };
        let spec = spec.at_genesis();
        let is_added = epochs.add_to(&spec).is_ok();
        assert!(spec.boundaries().all(|boundary| *boundary == genuine));
        is_added
    });
}
