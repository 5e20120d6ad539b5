use tollway_core::Source;

use super::*;

fn connection(source: u64) -> Holder {
    Holder { caller: Caller::new(Source::from_key(source), 0), closer: Some(Closer::default()) }
}

fn is_closed(holder: &Holder) -> bool {
    holder.closer.as_ref().unwrap().is_closed()
}

fn grab(quota: &Quota, holder: &Holder) -> Vec<Permit> {
    std::iter::from_fn(|| quota.take(holder, 1).ok()).collect()
}

#[test]
fn each_greedy_source_gets_half_of_what_is_left_and_gives_it_back() {
    let quota = Quota::new(Limit::Reads, 64);
    let holder = |source| Holder { closer: None, ..connection(source) };
    let permits = [1, 2, 3].map(|source| grab(&quota, &holder(source)));
    assert_eq!(permits.each_ref().map(Vec::len), [32, 16, 8]);
    drop(permits);
    assert_eq!(quota.0.lock().sources.largest(), None);
    assert_eq!(quota.take(&holder(1), usize::MAX).err(), Some(Limit::Reads));
    assert!(quota.take(&holder(1), 32).is_ok());
}

#[test]
fn nobody_is_closed_while_there_is_room_and_then_the_largest_is() {
    let quota = Quota::new(Limit::Reads, 64);
    let holders = [1, 2, 3, 4].map(connection);
    let mut permits: Vec<_> = holders[..3].iter().map(|holder| grab(&quota, holder)).collect();
    assert_eq!(permits.iter().map(Vec::len).collect::<Vec<_>>(), [32, 16, 16]);
    assert!(!holders.iter().any(is_closed));

    permits.push(vec![quota.take(&holders[3], 1).unwrap()]);
    assert_eq!(holders.each_ref().map(is_closed), [true, false, false, false]);
    assert!(quota.take(&holders[0], 1).is_err());
    drop(permits);
    let usage = quota.0.lock();
    assert_eq!((usage.free, usage.closing, usage.sources.largest()), (64, 0, None));
}

#[test]
fn a_credential_gets_and_keeps_its_part_beside_any_number_of_addresses() {
    for (weight, anonymous_weight, expected) in [(1, 1, 40), (4, 1, 80), (1, 2, 24)] {
        let quota = Quota::with_grace(Limit::Reads, 120, Duration::ZERO);
        let name = Source::named(tollway_protocol::Hash::of(&[b"tills"]), weight, anonymous_weight);
        let (named, mut open) = (connection(name.key()), Vec::new());
        let mut take = |holder: Holder| {
            open.retain(|(holder, _): &(Holder, Permit)| !is_closed(holder));
            quota.take(&holder, 1).map(|permit| open.push((holder, permit))).is_ok()
        };
        assert!((0..200).all(|address| take(connection(address))));
        assert_eq!((0..200).filter(|_| take(named.clone())).count(), expected);
        assert!((200..400).all(|address| take(connection(address))));
        assert!(!is_closed(&named));
    }
}

#[test]
fn a_connection_gives_way_to_a_smaller_one_of_its_address() {
    let quota = Quota::new(Limit::Reads, 64);
    let [greedy, as_large, till] = [1, 1, 1].map(connection);
    let _held = quota.take(&greedy, 30).unwrap();
    assert!(quota.take(&as_large, 16).is_err() && !is_closed(&greedy));
    assert!(quota.take(&till, 3).is_ok() && is_closed(&greedy));
}

#[test]
fn holders_that_come_faster_than_others_close_overdraw_it_only_a_little() {
    let quota = Quota::new(Limit::Connections, 64);
    let take_twice = |source| [(); 2].map(|()| quota.take(&connection(source), 1).ok());
    let permits: Vec<_> = (0..1000).flat_map(take_twice).flatten().collect();
    assert_eq!(permits.len(), 64 + 64 / OVERDRAFT_ONE_IN);
}

#[test]
fn a_holder_that_makes_progress_outlasts_a_newer_one_that_does_not() {
    let quota = Quota::with_grace(Limit::Downloads, 4, Duration::ZERO);
    let [reading, stalled, newcomer] = [1, 1, 1].map(connection);
    let permits = [&reading, &stalled].map(|holder| quota.take(holder, 1).unwrap());
    permits[0].renew();
    assert!(quota.take(&newcomer, 1).is_ok());
    assert_eq!([&reading, &stalled].map(is_closed), [false, true]);
}

#[test]
fn idle_payers_do_not_leave_each_newcomer_to_be_closed_by_the_next() {
    let quota = Quota::with_grace(Limit::Connections, 64, Duration::ZERO);
    let mut open = Vec::new();
    let mut connect = |source| {
        open.retain(|(holder, _): &(Holder, Permit)| !is_closed(holder));
        let holder = connection(source);
        open.push((holder.clone(), quota.take(&holder, 1).unwrap()));
        holder
    };
    for source in 0..200 {
        quota.favour(&connect(source), Duration::from_secs(3600));
    }
    let newcomers = Vec::from_iter((200..216).map(connect));
    assert!(!newcomers.iter().any(is_closed));
}

/// Fills a quota with single connections. Then 16 come from one address, and others between them.
/// Returns how many of the 16 are left, and of the single ones after 100 more from that address.
fn router_at_the_bound(old: Duration) -> [usize; 2] {
    let quota = Quota::of_connections(256, old);
    let mut open = Vec::new();
    let mut connect = |source| {
        open.retain(|(holder, _): &(Holder, Permit)| !is_closed(holder));
        let holder = connection(source);
        open.push((holder.clone(), quota.take(&holder, 1).unwrap()));
        holder
    };
    let left = |holders: &[Holder]| holders.iter().filter(|it| !is_closed(it)).count();
    let mut singles = Vec::from_iter((1..=256).map(&mut connect));
    let mut tills = Vec::new();
    for source in 300..316 {
        tills.push(connect(0));
        singles.push(connect(source));
    }
    let tills = left(&tills);
    (0..100).for_each(|_| _ = connect(0));
    [tills, left(&singles)]
}

#[test]
fn tills_behind_one_router_displace_a_few_old_connections_and_not_one_another() {
    assert_eq!(router_at_the_bound(Duration::ZERO), [16, 240]);
    let [tills, singles] = router_at_the_bound(Duration::MAX);
    assert!(tills <= 1 && singles >= 255, "new connections gave way to a larger address");
}

#[test]
#[should_panic(expected = "tills closed one another")]
fn known_bug_tills_behind_one_router_get_in_though_no_connection_has_been_idle_for_long() {
    let [tills, _] = router_at_the_bound(Duration::MAX);
    assert!(tills > 1, "tills closed one another");
}

#[test]
fn a_connection_is_as_old_as_it_has_been_idle_and_keeps_its_favour() {
    let quota = Quota::of_connections(64, Duration::ZERO);
    let holders = Vec::from_iter((0..64).map(connection));
    let _permits = Vec::from_iter(holders.iter().map(|holder| quota.take(holder, 1).unwrap()));
    let [busy, payer, lately_busy, ..] = &holders[..] else { unreachable!() };
    [busy, payer, lately_busy].iter().for_each(|holder| quota.set_idle(holder, false));
    quota.favour(payer, Duration::from_secs(3600));
    [payer, lately_busy].iter().for_each(|holder| quota.set_idle(holder, true));
    let _first = quota.take(&connection(100), 1).unwrap();
    assert_eq!(holders.iter().position(is_closed), Some(3));

    // A closed connection's requests end after it.
    holders[4..].iter().for_each(|holder| quota.set_idle(holder, false));
    quota.set_idle(&holders[3], true);
    assert!(quota.0.lock().ages.as_ref().unwrap().idle.get(holders[3].number()).is_none());
    let _second = quota.take(&connection(100), 1).unwrap();
    assert_eq!([busy, payer, lately_busy].map(is_closed), [false, false, true]);
}
