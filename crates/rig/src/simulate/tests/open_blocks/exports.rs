//! `export-state` on what a power cut in mid-block leaves of a simulated disk.

use std::{fs, path::Path};

use anyhow::Result;
use tollway_datadir::{
    Folder,
    last_state::{self, LastState},
};
use tollway_host::{data_files, durable::Readers};
use tollway_node::Choice;
use tollway_protocol::{AccountId, Amount, ChainSpec, Change, Edit, Height, Limits};

use super::{FOLLOWER, PATIENCE, Paid, sliced};
use crate::simulate::{Plan, disk::Image, payers::first_balances, tests::scene::Scene};

/// Fares from one account to another, the last of them certified by a slice just before the power failed.
struct Outage {
    plan: Plan,
    spec: ChainSpec,
    keys: Vec<u8>,
    paid: Vec<Paid>,
    disks: Vec<Image>,
}

impl Outage {
    fn at(gateway: usize, plan: Plan) -> Self {
        Self::in_block(gateway, plan, async |_| Height(20))
    }

    /// `prepare` gives the height at which the power is to fail.
    fn in_block(gateway: usize, plan: Plan, prepare: impl AsyncFnOnce(&Scene) -> Height) -> Self {
        let mut outage = None;
        Scene::play(plan.clone(), async |scene @ Scene(world)| {
            let (height, mut paid) = (prepare(scene).await, Vec::<Paid>::new());
            while paid.last().is_none_or(|it| it.header.height < height) {
                paid.extend(scene.pay_into_slice(gateway, |number| number > 2).await);
            }
            assert_eq!(paid.last().map(|it| it.header.height), Some(height));
            let (spec, keys) = (world.spec.at_genesis(), world.genesis_keys.to_vec());
            outage = Some(Self { plan, spec, keys, paid, disks: scene.cut_all_power() });
        });
        outage.expect("it has been played")
    }

    fn last(&self) -> &Paid {
        self.paid.last().expect("there is one")
    }

    fn export(
        &self,
        disk: &Image,
        choice: Option<Choice>,
        through: Option<Height>,
    ) -> Result<LastState> {
        let dir = tempfile::tempdir()?;
        let balances = first_balances(&self.plan);
        Folder::new(dir.path()).write_genesis(
            self.spec.genesis(),
            &self.keys,
            &balances,
            Readers::Anyone,
        )?;
        for ((partition, name), bytes) in disk.all_files() {
            let folder = dir.path().join("data").join(partition);
            fs::create_dir_all(&folder)?;
            fs::write(folder.join(hex::encode(name)), [&data_files::header(), bytes].concat())?;
        }
        last_state::read(dir.path(), Path::new("."), choice, through)
    }

    fn has_every_fare(&self, last: &LastState) -> bool {
        let payee = AccountId(4);
        let due = first_balances(&self.plan)[payee.0 as usize].0 + self.paid.len() as u64;
        last.state.balance(payee) == Some(Amount(due))
    }
}

#[test]
fn an_export_after_a_power_cut_in_mid_block_has_every_certified_transfer() {
    for (seed, gateway) in [(0, 0), (1, 2), (2, FOLLOWER)] {
        let outage = Outage::at(gateway, sliced(seed));
        let (slice, disk) = (&outage.last().header, &outage.disks[gateway]);
        let settled = outage.export(disk, None, None).unwrap();
        assert_eq!((settled.committed_height, settled.lacks_later_block), (slice.height, false));
        assert_eq!(settled.later_blocks.last(), Some(&(slice.height, slice.count())));
        assert!(!outage.has_every_fare(&settled));

        let without_proof = disk.clone().without("open").without("votes");
        for disk in [disk, &without_proof] {
            let last = outage.export(disk, None, Some(slice.height)).unwrap();
            assert!(outage.has_every_fare(&last), "seed {seed}");
            assert!(last.later_blocks.is_empty() && !last.lacks_later_block);
            assert_eq!(last.block.unwrap().verify_prefix(&outage.spec), Ok(slice));
            assert_eq!(last.open_slice.as_ref(), Some(slice));
        }
    }
}

#[test]
fn an_export_from_a_log_that_has_lost_its_slice_says_that_it_falls_short() {
    let outage = Outage::at(FOLLOWER, sliced(0));
    let (slice, disk) = (&outage.last().header, &outage.disks[FOLLOWER]);
    let disk = disk.clone().cut_before("blocks", &tollway_protocol::encode(slice));
    let found = outage.export(&disk, None, None).unwrap();
    assert_eq!(found.committed_height, slice.height);
    let (held, _) = *found.later_blocks.last().expect("some blocks are not settled");
    let last = outage.export(&disk, None, Some(held)).unwrap();
    assert!(!outage.has_every_fare(&last) && last.lacks_later_block);
}

#[test]
fn an_export_under_a_choice_that_gives_up_the_slice_is_refused() {
    let outage = Outage::at(0, sliced(0));
    let (slice, disk) = (&outage.last().header, &outage.disks[0]);
    let (number, height, hash) = (std::num::NonZeroU8::MIN, slice.height.minus(1), slice.parent);
    let choice = Choice { number, height, hash, slice: None, handover_view: None };
    let refusal = outage.export(disk, Some(choice), None).err().expect("it gives up fares");
    assert!(refusal.to_string().contains("gives up"), "{refusal}");
    let choice = Choice { slice: Some(slice.hash()), ..choice };
    let last = outage.export(disk, Some(choice), Some(slice.height)).unwrap();
    assert!(outage.has_every_fare(&last) && !last.lacks_later_block);
}

/// The old validators sign the slices of their last block, and the new ones those after their empty first.
#[test]
fn an_export_has_the_slice_on_either_side_of_a_handover() {
    for blocks_after in [0, 2] {
        let outage = Outage::in_block(0, sliced(0), async |scene @ Scene(world)| {
            scene.change(0, Vec::new()).await;
            let spec = scene.gateway(0).node.spec.clone();
            let ended = spec.newest_epoch();
            let edits = vec![Edit::Limits(Limits::from(ended.rules()))];
            let change = Change::ending(ended, 16, world.now().plus(PATIENCE), edits);
            world.machines[0].offer(world, world.seed.approve(&spec, ended, change)).await;
            assert!(scene.within(PATIENCE, || spec.newest_epoch().number() > ended.number()).await);
            world.learn_epochs(&spec);
            spec.newest_epoch().first_height().minus(1).plus(blocks_after)
        });
        let slice = &outage.last().header;
        let last = outage.export(&outage.disks[0], None, Some(slice.height)).unwrap();
        assert!(outage.has_every_fare(&last) && !last.lacks_later_block, "{blocks_after}");
        assert_eq!(last.spec.epoch_at(slice.height).committee(), blocks_after / 2);
        assert_eq!(last.block.unwrap().verify_prefix(&last.spec), Ok(slice));
    }
}

/// The journal syncs a finalization only with the next vote, so this is of the slice before the last.
#[test]
fn a_validators_journal_alone_proves_a_slice_that_its_log_has() {
    let outage = Outage::at(0, sliced(0));
    let earlier = outage.paid.iter().rev().skip(1).find(|paid| paid.header.is_slice());
    let slice = &earlier.expect("most fares are in slices").header;
    let start_of_proof = tollway_protocol::encode(&(slice, 0_u32));
    let disk = outage.disks[0].clone().without("open").cut_before("blocks", &start_of_proof);
    let open_in = |disk: &Image| outage.export(disk, None, None).unwrap().open_slice;
    assert_eq!(open_in(&disk).as_ref(), Some(slice));
    assert_ne!(open_in(&disk.without("votes")).as_ref(), Some(slice));
}
