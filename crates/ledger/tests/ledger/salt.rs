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

/// Whether one who knows an opening, but not its signature, can work out the roots of balances and of keys.
fn confirms_a_guess(version: Version) -> [bool; 2] {
    let transfer = Transfer { to: Payee::New(key(1)), fee_limit: Amount(100), ..pay(1, 0, 5) };
    let rules = Rules { version, ..Rules::default() };
    let [real, guessed] = [1, 2].map(|byte| {
        let signed = SignedTransfer { transfer, signature: Signature([byte; 64]) };
        let state = genesis(&[1000; 2]).execute(&rules, NOW, &[&transfer]).unwrap();
        *state.salted_by(version, [&signed]).summary()
    });
    [real.balances_root == guessed.balances_root, real.keys_root == guessed.keys_root]
}

/// Only a new version could change a root: `journal/bugs/bug-roots-can-be-guessed.md`.
#[test]
#[should_panic(expected = "a root confirms a guess")]
fn known_bug_below_version_4_no_root_confirms_a_guess() {
    assert_eq!(confirms_a_guess(Version::GUARDED_KEYS), [false; 2]);
    let older = [Version(2), Version::SALTED].map(confirms_a_guess);
    assert_eq!(older, [[false; 2]; 2], "a root confirms a guess");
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
