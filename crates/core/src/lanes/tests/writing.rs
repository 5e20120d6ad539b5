//! Where and how fast a gateway writes its lane.

use super::*;

#[test]
fn a_restarted_gateway_writes_only_a_lifetime_after_the_last_block_that_it_may_have_seen() {
    let mut network = Network::new(4, 1);
    network.pass_blocks(20);
    // It saw block 10 before it stopped. These are the blocks that it is shown first afterwards.
    for (shown, first_open) in
        [([10, 11], 18), ([3, 4], 18), ([3, 12], 20), ([12, 13], 20), ([10, 13], 18)]
    {
        let mut writer = network.start(0, network.blocks[10].header().view).writer;
        let open = shown.into_iter().chain(shown[1] + 1..).find(|&height| {
            writer.follow(network.blocks[height].compact());
            writer.next_place().is_some()
        });
        assert_eq!(open, Some(first_open), "{shown:?}");
    }
}

#[test]
fn a_gateway_learns_which_batches_were_cut_and_which_dropped_even_if_it_skips_blocks() {
    let mut network = Network::new(4, 1);
    let mut writer =
        Writer::new(network.node.spec.genesis().rules, network.limits, ValidatorIndex(1), 0);
    network.blocks.iter().for_each(|block| _ = writer.follow(block.compact()));
    let batches = network.batches(1, 4, 1);
    (1..)
        .zip(&batches[..3])
        .for_each(|(number, batch)| writer.write(batch.signed.header, number).unwrap());
    network.send(1, 0, &batches);
    network.run(50);
    network.commit(0, &network.cut_to(&[(1, tip(&batches[1]))]));
    network.pass_blocks(LIFETIME_BLOCKS - 1);
    let Ended { cut, dropped } = writer.follow(network.top().compact());
    assert_eq!((cut, dropped), (vec![1, 2], vec![3]));
    assert_eq!(writer.write(batches[3].signed.header, 4), Err(4));
    assert_eq!(writer.next_place(), Some((tip(&batches[1]), network.top().header().time)));
}

#[test]
fn a_gateway_that_no_block_names_stops_short_of_what_others_keep() {
    for (length, written) in [(LONGEST, 3 * WINDOW / 2 / LONGEST as u64), (1, BATCHES_KEPT * 3 / 4)]
    {
        let mut network = Network::new(4, 2);
        for _ in 0..100 {
            network.write(1, length);
            network.run(20);
        }
        assert_eq!(network.kept(0, 1), written);
    }
}

#[test]
fn a_lane_has_room_for_what_all_are_short_of_the_allowance_or_it_of_its_equal_part() {
    let limits = Network::new(4, 0).limits;
    for (budget, intervals, own, others, room) in [
        (400, 0.0, 0, 0, 100),
        (400, 1.0, 100, 150, 250),
        (400, 9.0, 0, 0, 600),
        (400, 1.0, 25, 50_000, 100),
        (400, 1.0, 200, 50_000, 0),
        (100_000, 1.0, 60, 0, 900),
    ] {
        let (time, next_frame_in) = (Timestamp(0), Duration::ZERO);
        let load = Load {
            limits,
            budget,
            executable: budget,
            sharers: limits.lanes,
            is_budget_a_guess: false,
            own,
            others,
            rivals: others,
            time,
            intervals,
            intervals_max: 1.0 + HEAD_START_INTERVALS,
            head_start: HEAD_START_INTERVALS,
            usual_wait: Duration::ZERO,
            next_frame_in,
            gathering: Duration::ZERO,
            is_crowded: false,
            is_wasteful: false,
            is_closed: false,
        };
        assert_eq!(load.room(), room, "{load:?}");
    }
}

#[test]
fn a_lane_is_filled_as_far_ahead_as_its_batches_take_to_become_ready() {
    let mut network = Network::new(4, 1);
    let head_start_ms = |network: &Network| {
        let load = network.peers[0].machine.load(network.now());
        (load.head_start * load.limits.interval.as_secs_f64() * 1000.0).round() as u64
    };
    let batch = network.write(0, 1).unwrap();
    assert_eq!(head_start_ms(&network), 125);
    network.run(200);
    assert_eq!(head_start_ms(&network), 240, "its wait so far, and the pause before a frame");
    network.run(600);
    assert_eq!(head_start_ms(&network), 500);

    (1..3).for_each(|from| network.claim(from, 0, tip(&batch), 0));
    network.run(50);
    assert_eq!(head_start_ms(&network), 125);
}

#[test]
fn a_lane_shares_what_the_rest_leave_with_one_that_a_liar_has_filled() {
    // The allowance is 900, and the equal part of it 300.
    for (own_batches, has_room) in [(5, true), (7, false)] {
        let mut network = Network::with_floor(4, 1, 0, 400);
        network.apply(0, Event::Budget(400));
        let liars = network.batches(1, 16, LONGEST);
        network.send(1, 0, &liars);
        for sent in network.batches(0, own_batches, LONGEST) {
            let batch = Batch::decode(sent.transfers.clone()).unwrap();
            network.apply(0, Event::Written(sent, batch.into()));
        }
        network.run(800);
        let load = network.peers[0].machine.load(network.now());
        assert_eq!((load.others, load.spare(), load.room() > 0), (1024, 0, has_room), "{load:?}");
    }
}
