//! Whatever a peer reports, or the vote journal holds.

use commonware_codec::Encode;
use tollway_fuzz::{fuzz, is_one_in};
use tollway_host::testing::{Testbed, block_in};

use super::evidence::{Artifact, Evidence};

#[test]
fn evidence_of_votes() {
    Testbed::run(4, 1, async |testbed| {
        let valid = [
            Artifact::Notarize(testbed.notarize(0, 3)),
            Artifact::Nullify(testbed.nullify(0, 3)),
            Artifact::Finalize(testbed.finalize(0, 3)),
            Artifact::Notarization(testbed.notarization(&[0, 1, 2], 3)),
            Artifact::Nullification(testbed.nullification(&[0, 1, 2], 3)),
            Artifact::Finalization(testbed.finalization(3, block_in(3))),
        ];
        let (valid, mut rng) = (valid.map(|one| one.encode().to_vec()), testbed.context());
        fuzz("evidence of votes", &valid, |bytes| {
            let evidence = Evidence::decode(&testbed.spec, bytes.to_vec().into());
            let Some(evidence) = evidence else { return false };
            if is_one_in(256, bytes) {
                let was_signed = valid.iter().any(|valid| valid == bytes);
                assert_eq!(evidence.is_genuine(&testbed.spec, &mut rng), was_signed);
            }
            evidence.signers().count() > 0
        });
    });
}
