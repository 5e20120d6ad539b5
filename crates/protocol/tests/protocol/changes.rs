use tollway_protocol::{
    AccountId, Amount, Appointment, Approval, ApprovalProof, Attestation, Block, Boundary,
    BoundaryError, ChainSpec, Change, ChangeError, Code, Edit, Finality, Genesis, Header, Height,
    Joiner, LaneTip, Limits, Nonce, Order, Payee, ProofError, SecretKey, Signature, SignedChange,
    SignedHeight, StateSummary, Survey, Tally, Timestamp, Transfer, TransferId, ValidatorSecret,
    Version, api, decode, encode,
    limits::{CHANGE_BYTES_MAX, CHANGE_EDITS_MAX, VALIDATORS_MAX},
};

use crate::committee::Committee;

const PAYEE: Payee = Payee::Account(AccountId(2));

fn operator(validator: u16) -> SecretKey {
    SecretKey::from_seed([100 + validator as u8; 32])
}

impl Committee {
    fn identity(&self, validator: u16) -> SecretKey {
        self.secrets[usize::from(validator)].identity.clone()
    }

    fn appointment(&self, validator: u16) -> Appointment {
        Appointment::sign(&self.spec, &self.identity(validator), &operator(validator))
    }

    /// With a notice of 10 blocks, and approved by whoever can.
    fn approved(&self, edits: Vec<Edit>) -> SignedChange {
        let ended = self.spec.newest_epoch();
        let change = Change::ending(ended, 10, Timestamp(u64::MAX), edits);
        let approvals =
            change.approvals_by(&self.spec, ended, |it| [operator(it), self.identity(it)]);
        SignedChange { change, approvals }
    }

    fn recorded(&self, signed: SignedChange, height: u64) -> Boundary {
        let mut parent = self.spec.genesis_header();
        parent.height = Height(height - 1);
        let mut lanes = vec![LaneTip::default(); self.secrets.len()];
        lanes.push(signed.mark(Height(height)).to_tip());
        let block = Block::seal(&parent, height, Timestamp(1), parent.carried, Vec::new(), lanes);
        Boundary::new(signed, block.compact(), self.finality(block.header().clone())).unwrap()
    }

    fn make(&self, edits: Vec<Edit>, height: u64) {
        self.spec.extend(self.recorded(self.approved(edits), height)).unwrap();
    }

    fn judge(&self, signed: &SignedChange) -> Result<(), ChangeError> {
        signed.verify(&self.spec, self.spec.newest_epoch())
    }

    fn prove_height(&self, height: u64) {
        let mut header = self.spec.genesis_header();
        header.height = Height(height);
        self.finality(header).verify(&self.spec).unwrap();
    }
}

/// Its operators are in force from block 11.
fn with_operators() -> Committee {
    let network = Committee::new(0, 4);
    network.make((0..4).map(|it| Edit::Operator(network.appointment(it))).collect(), 1);
    network
}

#[test]
fn identities_can_appoint_operators_and_do_nothing_else() {
    let network = Committee::new(0, 4);
    let mut signed = network.approved(vec![Edit::Fee(Amount(2))]);
    let sign = |validator| {
        let namespace = network.spec.namespace("change");
        let signature = network.identity(validator).sign(&namespace, &signed.change.id().0);
        Approval { validator, signature }
    };
    signed.approvals = (0..4).map(sign).collect();
    assert_eq!(network.judge(&signed), Err(ChangeError::NoOperator(0)));

    // Three are enough, so a validator that is down or lying holds nothing up.
    network.make((0..3).map(|it| Edit::Operator(network.appointment(it))).collect(), 1);
    assert_eq!(network.judge(&network.approved(vec![Edit::Fee(Amount(2))])), Ok(()));
    let change = network.approved(Vec::new()).change;
    let ended = network.spec.newest_epoch();
    assert_eq!(change.approvals_by(&network.spec, ended, |it| [network.identity(it)]).len(), 1);
}

#[test]
fn a_change_needs_a_quorum_of_distinct_approvals_of_its_every_byte() {
    let network = with_operators();
    let judge = |spoil: fn(&mut SignedChange)| {
        let mut signed = network.approved(vec![Edit::Fee(Amount(2))]);
        spoil(&mut signed);
        network.judge(&signed).err()
    };
    use ChangeError::{Approval, Edits, NoOperator, Notice, Sequence, TooFew};
    assert_eq!(judge(|it| it.approvals.truncate(3)), None);
    assert_eq!(judge(|it| it.approvals.truncate(2)), Some(TooFew { approvals: 2, needed: 3 }));
    assert_eq!(judge(|it| it.approvals = vec![it.approvals[0].clone(); 3]), Some(Approval));
    assert_eq!(judge(|it| it.approvals[3].signature.0[0] ^= 1), Some(Approval));
    assert_eq!(judge(|it| it.approvals[3].validator = 4), Some(NoOperator(4)));
    assert_eq!(judge(|it| it.change.edits[0] = Edit::Fee(Amount(3))), Some(Approval));
    assert_eq!(judge(|it| it.change.expires_at.0 -= 1), Some(Approval));
    assert_eq!(judge(|it| it.change.edits.push(Edit::Fee(Amount(3)))), Some(Edits));
    assert_eq!(judge(|it| it.change.notice_blocks = 0), Some(Notice(172_800)));
    assert_eq!(judge(|it| it.change.epoch = 0), Some(Sequence(1)));
    assert_eq!(judge(|it| it.change.replaces = None), Some(Sequence(1)));
}

#[test]
fn a_change_is_good_once_and_on_one_network() {
    let network = with_operators();
    let signed = network.approved(vec![Edit::Fee(Amount(2))]);
    network.spec.extend(network.recorded(signed.clone(), 20)).unwrap();
    assert_eq!(network.judge(&signed), Err(ChangeError::Sequence(2)));
    let first = Committee::new(0, 4).approved(Vec::new());
    assert_eq!(Committee::new(1, 4).judge(&first), Err(ChangeError::Approval));
}

#[test]
fn no_quorum_can_appoint_an_operator_that_its_validator_did_not_choose() {
    let (network, thief) = (with_operators(), SecretKey::from_seed([9; 32]));
    let genuine = Appointment::sign(&network.spec, &network.identity(0), &thief);
    let unconsented = Appointment { consent: genuine.possession, ..genuine.clone() };
    let unheld = Appointment { possession: genuine.consent, ..genuine.clone() };
    let strangers = Appointment::sign(&network.spec, &operator(7), &thief);
    for appointment in [unconsented, unheld, strangers] {
        let verdict = network.judge(&network.approved(vec![Edit::Operator(appointment)]));
        assert_eq!(verdict, Err(ChangeError::Appointment(thief.public())));
    }
    network.make(vec![Edit::Operator(genuine)], 20);
    assert_eq!(network.approved(vec![Edit::Fee(Amount(2))]).approvals[0].validator, 1);
}

#[test]
fn neither_the_vote_keys_nor_the_operators_can_begin_an_epoch_alone() {
    let network = with_operators();
    let signed = network.approved(vec![Edit::Fee(Amount(2))]);
    let unapproved = SignedChange { approvals: Vec::new(), ..signed.clone() };
    let extended = network.spec.extend(network.recorded(unapproved, 20));
    assert!(matches!(extended, Err(BoundaryError::Change(ChangeError::TooFew { .. }))));

    let genuine = network.recorded(signed.clone(), 20);
    let early = Boundary { first_height: Height(21), ..genuine.clone() };
    assert_eq!(network.spec.extend(early), Err(ProofError::Path.into()));
    let mut uncommitted = network.recorded(signed.clone(), 21);
    uncommitted.finality.finalization = genuine.finality.finalization.clone();
    assert_eq!(network.spec.extend(uncommitted), Err(ProofError::Headers.into()));

    assert_eq!([(); 2].map(|()| network.spec.extend(genuine.clone())), [Ok(()); 2]);
    assert_eq!(network.spec.extend(network.recorded(signed, 21)), Err(BoundaryError::Conflict(2)));
}

#[test]
fn a_client_signs_the_higher_fee_limit_until_it_has_proof_that_the_notice_is_over() {
    let network = with_operators();
    network.make(vec![Edit::Fee(Amount(5))], 20);
    let fees = [29, 30].map(|height| network.spec.epoch_at(Height(height)).rules().fee.0);
    assert_eq!((fees, network.spec.fee_limit(&PAYEE, Amount(7))), ([1, 5], Amount(5)));
    network.make(vec![Edit::Fee(Amount(0))], 40);
    network.prove_height(49);
    assert_eq!(network.spec.fee_limit(&PAYEE, Amount(7)), Amount(5));
    network.prove_height(50);
    assert_eq!(network.spec.fee_limit(&PAYEE, Amount(7)), Amount(1));
}

/// A client would call the order refused, though it may have been paid before the rise.
#[test]
fn no_rise_makes_an_orders_attempts_certain_to_be_refused() {
    let network = with_operators();
    network.make(vec![Edit::Fee(Amount(u64::MAX))], 20);
    let order = Order::new("1", Timestamp(1_800_000_000_000), AccountId(1), PAYEE, Amount(7));
    let attempt = order.unwrap().attempts(&network.spec).next().unwrap();
    assert_eq!(attempt.worst_case_debit(network.spec.newest_epoch().rules()), Ok(Amount(u64::MAX)));
}

#[test]
fn only_a_fee_limit_below_that_of_genesis_is_refused_for_certain_in_any_epoch() {
    let network = with_operators();
    network.make(vec![Edit::Fee(Amount(5))], 20);
    network.make(vec![Edit::Fee(Amount(0))], 40);
    for epoch in network.spec.epochs() {
        let flaw = |fee_limit| {
            let (from, id, expires_at) = (AccountId(1), TransferId([0; 16]), Timestamp(0));
            let transfer =
                Transfer { from, to: PAYEE, amount: Amount(1), fee_limit, id, expires_at };
            transfer.worst_case_debit(epoch.rules()).err()
        };
        assert_eq!([0, 1].map(Amount).map(flaw), [Some(Code::FeeLimitTooLow), None]);
    }
    assert!(!Code::FeeRaised.is_certain());
}

#[test]
fn a_state_commits_to_its_fees_unless_they_are_those_of_genesis() {
    let network = with_operators();
    for (height, fee) in [(20, 5), (40, 6), (60, 1)] {
        network.make(vec![Edit::Fee(Amount(fee))], height);
    }
    let hashes = network.spec.epochs().map(|it| StateSummary::hash_receipts(it.rules(), &[]));
    let [first, appointed, five, six, restored] = Vec::from_iter(hashes)[..] else { panic!() };
    assert_eq!([first, appointed, restored], [StateSummary::hash_openings(&[]); 3]);
    assert!(five != first && six != first && five != six);
}

#[test]
fn the_longest_change_has_the_stated_length() {
    let network = with_operators();
    let edits = vec![Edit::Operator(network.appointment(0)); CHANGE_EDITS_MAX];
    let mut signed = network.approved(edits);
    signed.approvals = vec![signed.approvals[0].clone(); VALIDATORS_MAX];
    assert_eq!(encode(&signed).len(), CHANGE_BYTES_MAX);
}

#[test]
fn the_version_rises_at_a_boundary_and_never_falls() {
    let (network, now) = (with_operators(), Version::default());
    for stale in [Version::FIRST, now] {
        let signed = network.approved(vec![Edit::Version(stale)]);
        assert_eq!(network.judge(&signed), Err(ChangeError::Version(now)));
    }
    let next = Version(now.0 + 1);
    network.make(vec![Edit::Version(next)], 20);
    assert_eq!([29, 30].map(|height| network.spec.version_at(Height(height))), [now, next]);
}

#[test]
fn the_name_in_genesis_gives_the_first_version_and_is_saved_as_it_was_read() {
    let mut saved = serde_json::to_value(Committee::new(0, 1).spec.genesis()).unwrap();
    for (name, version) in [
        ("metro", 1),
        ("metro; tollway-version=2", 2),
        ("metro; tollway-version=2; tollway-version=3", 3),
        ("metro; tollway-version=02", 1),
        ("metro; tollway-version=1", 1),
        ("metro; tollway-version=0", 1),
    ] {
        saved["name"] = name.into();
        let genesis: Genesis = serde_json::from_value(saved.clone()).unwrap();
        assert_eq!(serde_json::to_value(&genesis).unwrap(), saved);
        assert_eq!(decode(&encode(&genesis)), Ok(genesis.clone()));
        assert_eq!(ChainSpec::new(genesis).unwrap().version_at(Height(1)), Version(version));
    }
}
impl Committee {
    fn leaver(&self, validator: u16) -> Edit {
        Edit::Leave(self.identity(validator).public())
    }

    fn joiner(&self, seed: u8) -> Joiner {
        let secret = ValidatorSecret::from_seed([seed; 32]);
        Joiner::sign(&self.spec, &secret, String::new(), &operator(seed.into()))
    }
}

/// Validator 4 replaces validator 3 from block 30.
fn with_a_replacement() -> Committee {
    let network = with_operators();
    network.make(vec![network.leaver(3), Edit::Join(network.joiner(4).into())], 20);
    network
}

#[test]
fn a_joiner_needs_keys_of_its_own_and_at_most_f_leave_at_once() {
    let network = with_operators();
    let judge = |edits| network.judge(&network.approved(edits));
    assert_eq!(judge(vec![network.leaver(0), network.leaver(1)]), Err(ChangeError::Leavers(1)));
    let mut copier = network.joiner(4);
    copier.keys.vote_key = network.joiner(5).keys.vote_key;
    let misdirected = Joiner { address: "elsewhere:1".into(), ..network.joiner(4) };
    for joiner in [copier, misdirected, network.joiner(0)] {
        let refusal = ChangeError::Joiner(joiner.keys.identity);
        assert_eq!(judge(vec![Edit::Join(joiner.into())]), Err(refusal));
    }
}

#[test]
fn a_retired_committee_proves_its_own_blocks_and_no_later_one() {
    let (network, retired) = (with_a_replacement(), with_operators());
    let at = |height| Header { height: Height(height), ..network.spec.genesis_header() };
    assert!(retired.finality(at(29)).verify(&network.spec).is_ok());
    assert_eq!(retired.finality(at(30)).verify(&network.spec), Err(ProofError::Finalization));
    let child = retired.finality(Header { parent: at(30).hash(), ..at(29) });
    let by_child = Finality { header: at(30), descendants: [child.header.clone()].into(), ..child };
    assert_eq!(by_child.verify(&network.spec), Err(ProofError::Headers));
}

/// Only hashes from a later block could show which of the two is the chain's.
#[test]
#[should_panic(expected = "a forged block is proved")]
fn known_bug_retired_keys_forge_no_old_block_for_a_client_with_a_checkpoint() {
    let (mut network, retired) = (with_a_replacement(), with_operators());
    network.secrets[3] = ValidatorSecret::from_seed([4; 32]);
    let last = Header { height: Height(29), ..network.spec.genesis_header() };
    let checkpoint = Header { height: Height(30), parent: last.hash(), ..last.clone() };
    network.finality(checkpoint).verify(&network.spec).unwrap();
    let forged = retired.finality(Header { transfers: 1, ..last });
    assert!(forged.verify(&network.spec).is_err(), "a forged block is proved");
}

#[test]
fn a_retired_committee_proves_nothing_fresh_to_a_client_that_has_seen_a_later_block() {
    let (mut network, nonce) = (with_a_replacement(), Nonce([1; 16]));
    let survey = |height| {
        let sign = |it| {
            SignedHeight::sign(
                &network.spec,
                it,
                &network.identity(it),
                nonce.leaf(),
                Height(height),
            )
        };
        Survey {
            nonces: 1,
            nonce_number: 0,
            siblings: Vec::new(),
            heights: (1..4).map(sign).collect(),
        }
    };
    let [own, later] = [28, 30].map(survey);
    assert_eq!(own.verify(&network.spec, nonce), Ok(Height(28)));
    assert_eq!(later.verify(&network.spec, nonce), Err(ProofError::Signer));
    network.secrets[3] = ValidatorSecret::from_seed([4; 32]);
    network.prove_height(30);
    assert_eq!(own.verify(&network.spec, nonce), Err(ProofError::Stale));
}

#[test]
fn a_leaver_and_a_joiner_do_not_agree_on_a_balance_between_them() {
    let (network, balance) = (with_a_replacement(), (Height(29), Amount(99)));
    let mut tally = Tally::new(&network.spec, Height(5));
    let mut add = |validator| {
        tally.add(&Attestation {
            validator,
            balances: vec![balance],
            signature: Signature([0; 64]),
        })
    };
    assert_eq!(add(3), None);
    let mut successors = with_a_replacement();
    successors.secrets[3] = ValidatorSecret::from_seed([4; 32]);
    let header = Header { height: Height(30), ..network.spec.genesis_header() };
    successors.finality(header).verify(&network.spec).unwrap();
    assert_eq!(add(4), None);
    assert_eq!(add(0), Some(balance));
}

#[test]
fn a_retired_key_never_joins_again_and_limits_keep_to_their_ranges() {
    let network = with_a_replacement();
    let (ended, retired) = (network.spec.newest_epoch(), network.joiner(3));
    let check =
        |edit| Change::ending(ended, 1, Timestamp(0), vec![edit]).check(&network.spec, ended);
    let refusal = ChangeError::Joiner(retired.keys.identity);
    assert_eq!(check(Edit::Join(retired.into())), Err(refusal));
    let limits = Limits::from(ended.rules());
    assert_eq!(check(Edit::Limits(limits)), Ok(()));
    let too_few = Edit::Limits(Limits { block_batches_max: 3, ..limits });
    assert_eq!(check(too_few), Err(ChangeError::Range("block_batches_max")));
}

#[test]
fn saved_epochs_show_which_committee_has_begun() {
    let mut network = with_a_replacement();
    network.secrets[3] = ValidatorSecret::from_seed([4; 32]);
    network.prove_height(30);
    let restored = network.spec.at_genesis();
    api::Epochs::known_to(&network.spec).add_to(&restored).unwrap();
    assert_eq!(restored.begun_epoch().committee(), 1);
}

#[test]
fn the_proof_of_an_approval_takes_a_genuine_one_and_holds_only_for_its_change() {
    let network = with_operators();
    let [signed, other] = [2, 3].map(|fee| network.approved(vec![Edit::Fee(Amount(fee))]));
    let holds = |proof: &ApprovalProof, signed: &SignedChange| {
        proof.verify(&network.spec, network.spec.newest_epoch(), &signed.change).is_ok()
    };
    let approval = &signed.approvals[1];
    let proof = ApprovalProof::new(&signed.change, approval);
    assert!(holds(&proof, &signed) && !holds(&proof, &other));
    assert!(!holds(&ApprovalProof::new(&other.change, approval), &other));
    let anothers = Approval { validator: 0, ..approval.clone() };
    assert!(!holds(&ApprovalProof::new(&signed.change, &anothers), &signed));

    let (bytes, secret) = (encode(&proof), &approval.signature.0[32..]);
    assert!(bytes.windows(secret.len()).all(|part| part != secret));
    assert_ne!(proof, ApprovalProof::new(&signed.change, approval), "each has its own nonce");
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        assert!(!holds(&decode(&altered).unwrap(), &signed), "byte {index}");
    }
}

#[test]
fn from_version_7_no_block_records_a_handover_with_a_notice_of_k_blocks() {
    let network = with_operators();
    let judge = |edit, notice_blocks| {
        let ended = network.spec.newest_epoch();
        let change = Change::ending(ended, notice_blocks, Timestamp(u64::MAX), vec![edit]);
        let approvals = change.approvals_by(&network.spec, ended, |it| [operator(it)]);
        network.judge(&SignedChange { change, approvals })
    };
    let (leave, k) = (|| Edit::Leave(network.identity(3).public()), network.spec.k() as u32);
    assert_eq!(judge(leave(), k), Ok(()));
    network.make(vec![Edit::Version(Version::IN_ORDER)], 20);
    assert_eq!(judge(leave(), k), Err(ChangeError::ShortNotice(u64::from(k) + 1)));
    assert_eq!(judge(leave(), k + 1), Ok(()));
    assert_eq!(judge(Edit::Fee(Amount(0)), 1), Ok(()));
}
