//! An id stays taken after its transfer has expired.

use std::time::Duration;

use tollway_protocol::{Code, Rules, Transfer};

use super::{
    calm_network,
    scene::{Said, Scene},
};
use crate::simulate::Plan;

#[test]
fn restarted_validators_refuse_a_copy_that_outlives_the_holder_of_its_id() {
    let rules = Rules { lifetime_max_ms: 20_000, ..Rules::default() };
    let plan = Plan { snapshot_interval: 4, ..calm_network(0, rules) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let (lifetime, limit) = (rules.lifetime_max(), Duration::from_secs(40));
        assert!(scene.pays_within(limit, 0).await);
        let first = Transfer { expires_at: world.now().plus(lifetime), ..scene.fare().transfer };
        assert_eq!(scene.submit(0, world.sign(first)).await, Said::Certified);
        assert!(scene.within(limit, || world.now() > first.expires_at.plus(lifetime / 5)).await);

        for machine in &world.machines {
            let image = machine.stop(world, false);
            machine.start(world, image);
        }
        assert!(scene.pays_within(limit, 0).await);
        let later = |by| world.sign(Transfer { expires_at: first.expires_at.plus(by), ..first });
        assert_eq!(scene.submit(0, later(lifetime)).await, Said::Refused(Code::Duplicate));
        let reuse = later(lifetime + Duration::from_millis(1));
        assert_eq!(scene.submit(0, reuse).await, Said::Certified);
    });
}
