//! What the alert `ExecutionLagging` sees.

use std::time::Duration;

use tollway_protocol::Rules;

use super::{calm_network, scene::Scene};

/// The alert fires on a mean above k - 1. That takes blocks which smaller budgets do not make quicker.
#[test]
fn execution_trails_by_nearly_k_blocks_only_once_a_block_takes_it_over_an_interval() {
    let rules = Rules::default();
    for (delay_ms, is_lagging) in [(450, false), (700, true)] {
        Scene::play(calm_network(0, rules), async |scene| {
            for machine in &scene.0.machines {
                machine.ailments.lock().execution_delay = Duration::from_millis(delay_ms);
            }
            scene.0.sleep(Duration::from_secs(10)).await;
            let mut lags = Vec::new();
            for _ in 0..100 {
                scene.0.sleep(Duration::from_millis(97)).await;
                let status = scene.status(0);
                lags.push(status.ordered_height.above(status.executed_height));
            }
            let is_over = lags.iter().sum::<u64>() > (rules.k - 1) * lags.len() as u64;
            assert_eq!(is_over, is_lagging, "with {delay_ms} ms: {lags:?}");
        });
    }
}
