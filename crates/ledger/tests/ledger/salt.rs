//! Which roots each version salts.

use tollway_ledger::{Restore, State};
use tollway_protocol::{
    AccountId, Amount, Payee, Rules, Signature, SignedTransfer, Transfer, Version,
};

use crate::chain::{NOW, genesis, genesis_keys, id, key, pay};

fn open(state: &State, version: Version, number: u8) -> State {
    let (to, id) = (Payee::New(key(number.into())), id(0));
    let transfer = Transfer { to, id, fee_limit: Amount(100), ..pay(1, 0, 5) };
    let signed = SignedTransfer { transfer, signature: Signature([number; 64]) };
    let rules = Rules { version, ..Rules::default() };
    state.execute(&rules, NOW, &[&transfer]).unwrap().salted_by(version, [&signed])
}

/// Headers carry these roots for ever, so no later program may compute others.
#[test]
fn the_salted_roots_are_pinned() {
    let root = |version| open(&genesis(&[1000; 2]), version, 1).summary().root().to_string();
    assert_eq!(
        [Version::SALTED, Version::GUARDED_KEYS].map(root),
        [
            "d55a00061fc029b06fd13d5962cb75e813aceda1e7966ba8c4320ad950827061",
            "a8b55b9690f13ba01711a730c9e093c392286ea16d0b19c1f9fa96956c3803bb"
        ]
    );
}

#[test]
fn from_version_4_the_keys_do_not_give_their_root_and_a_state_is_still_restored_and_adopted() {
    let version = Version::GUARDED_KEYS;
    let before = open(&genesis(&[1000; 2]), Version::SALTED, 1);
    assert_eq!(before.summary().keys_root, State::keys_root(&key(1).0));
    let opened = open(&before, version, 2);
    let idle = opened.execute(&Rules { version, ..Rules::default() }, NOW, &[]).unwrap();
    for (parent, state) in [(&before, &opened), (&opened, &idle)] {
        let summary = *state.summary();
        assert_ne!(summary.keys_root, State::keys_root(&[key(1).0, key(2).0].concat()));
        let restore = Restore::new(summary, version, genesis_keys(2));
        let check = |number| restore.check(number, state.chunk(number).unwrap()).unwrap();
        let restored = restore.finish((0..state.chunks()).map(check).collect()).unwrap();
        let adopted = parent.adopt(version, summary.root(), &state.write_set(parent), &|| ());
        for copy in [state.clone(), restored, adopted.unwrap()] {
            assert_eq!(copy.key(AccountId(3)), Ok(Some(key(2))));
            assert_eq!(open(&copy, version, 3).summary(), open(state, version, 3).summary());
        }
    }
}
