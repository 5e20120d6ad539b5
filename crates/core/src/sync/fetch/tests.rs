//! The machine against a model of one capped link, with honest and lying peers behind it.

use std::collections::VecDeque;

use super::*;

const MBIT: f64 = 125_000.0;
const STEP: Duration = Duration::from_millis(1);
const PIECE_BYTES_MAX: usize = 1 << 20;
const START: SystemTime = SystemTime::UNIX_EPOCH;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Peer {
    Honest,
    Silent,
    Refusing,
    /// It is next door, and refuses at once.
    NearRefusing,
    /// Its answers have the right length.
    False,
    /// It answers truly, so many round trips and queues late.
    Slow(u32),
    /// It is next door and answers at once, but stalls in every other second.
    Fickle,
}

#[derive(Clone, Copy, Debug)]
enum Sharing {
    /// One queue, as at a router.
    InOrder,
    /// Equally among the peers that are sending, as TCP does.
    ByPeer,
}

#[derive(Clone, Debug)]
struct Model {
    peers: Vec<Peer>,
    bytes_a_second: f64,
    round_trip: Duration,
    sharing: Sharing,
    /// `None` leaves it to the machine.
    piece_bytes: Option<usize>,
    /// From this second on the link has this speed.
    change: Option<(u64, f64)>,
}

struct Answer {
    ask: Ask,
    asked_at: SystemTime,
    bytes: usize,
    unsent: f64,
}

#[derive(Debug, Default)]
struct Outcome {
    /// The parts of the link's time that brought pieces to a reader that takes them in order, and
    /// that brought second copies or lies.
    used: f64,
    wasted: f64,
    longest_wait: Duration,
}

impl Model {
    fn new(peers: usize, mbit: u32, round_trip_ms: u64, sharing: Sharing) -> Self {
        Self {
            peers: vec![Peer::Honest; peers],
            bytes_a_second: f64::from(mbit) * MBIT,
            round_trip: Duration::from_millis(round_trip_ms),
            sharing,
            piece_bytes: None,
            change: None,
        }
    }

    fn round_trip_to(&self, peer: usize) -> Duration {
        if matches!(self.peers[peer], Peer::Fickle | Peer::NearRefusing) {
            STEP
        } else {
            self.round_trip
        }
    }

    /// Runs for 60 s, and measures the last 40. The reader always wants more, up to 8 windows ahead.
    fn run(&self) -> Outcome {
        let (nodes, measured_from) = (self.peers.len(), START + Duration::from_secs(20));
        let holders = Vec::from_iter((0..nodes as u16).map(PeerId));
        let mut fetcher = Fetcher::new(nodes, 1, START);
        let mut unread: BTreeMap<PieceId, (usize, bool)> = BTreeMap::new();
        let mut travelling: BTreeMap<(SystemTime, RequestId), Answer> = BTreeMap::new();
        let mut queues: Vec<VecDeque<Answer>> = holders.iter().map(|_| VecDeque::new()).collect();
        let (mut outcome, mut capacity, mut ahead, mut wake_at) =
            (Outcome::default(), 0.0, 0, None);
        for step in 0..60_000 {
            let (now, second) = (START + STEP * step, u64::from(step) / 1000);
            let changed = self.change.filter(|&(from, _)| second >= from);
            let speed = changed.map_or(self.bytes_a_second, |(_, speed)| speed);
            if step % 500 == 0 {
                let queued: f64 = queues.iter().flatten().map(|answer| answer.unsent).sum();
                for &peer in &holders {
                    let took = self.round_trip_to(peer.index()).as_secs_f64() + queued / speed;
                    fetcher.note_round_trip(peer, Duration::from_secs_f64(took));
                }
            }
            if now == measured_from {
                (outcome, capacity) = (Outcome::default(), 0.0);
            }
            while let Some(first) = travelling.first_entry().filter(|first| first.key().0 <= now) {
                let answer = first.remove();
                let queue = match self.sharing {
                    Sharing::InOrder => 0,
                    Sharing::ByPeer => answer.ask.peer.index(),
                };
                queues[queue].push_back(answer);
            }
            capacity += speed * STEP.as_secs_f64();
            let arrived = deliver(&mut queues, speed * STEP.as_secs_f64());
            let is_due = step == 0 || !arrived.is_empty() || wake_at.is_some_and(|at| at <= now);
            for Answer { ask, asked_at, bytes, .. } in arrived {
                fetcher.answered(ask, bytes, now);
                let peer = self.peers[ask.peer.index()];
                match unread.get_mut(&ask.piece) {
                    _ if matches!(peer, Peer::Refusing | Peer::NearRefusing | Peer::False) => {
                        fetcher.failed(ask);
                        outcome.wasted += bytes as f64;
                    }
                    Some((_, is_here @ false)) => {
                        *is_here = true;
                        fetcher.supplied(ask, now.duration_since(asked_at).unwrap());
                    }
                    _ => outcome.wasted += bytes as f64,
                }
                let waited = now.duration_since(asked_at).unwrap();
                outcome.longest_wait = outcome.longest_wait.max(waited);
            }
            if !is_due {
                continue;
            }
            while let Some(first) = unread.first_entry().filter(|first| first.get().1) {
                let (bytes, _) = first.remove();
                (outcome.used, ahead) = (outcome.used + bytes as f64, ahead - bytes);
            }
            let bytes = self.piece_bytes.unwrap_or(fetcher.piece_bytes().min(PIECE_BYTES_MAX));
            while ahead < 8 * fetcher.link.window().max(bytes) {
                let (purpose, holders) = (Purpose::NewBlocks, holders.clone());
                unread.insert(
                    fetcher.add(Piece { purpose, rank: 0, bytes, holders }),
                    (bytes, false),
                );
                ahead += bytes;
            }
            for action in fetcher.poll(now, |_| false) {
                let Action::Ask(ask) = action else { panic!("a piece was given up: {self:?}") };
                let (bytes, round_trip) =
                    (unread[&ask.piece].0, self.round_trip_to(ask.peer.index()));
                let (bytes, delay) = match self.peers[ask.peer.index()] {
                    Peer::Silent => continue,
                    Peer::Fickle if second % 2 == 1 => continue,
                    Peer::Refusing | Peer::NearRefusing => (9, round_trip),
                    Peer::Slow(times) => (bytes, (2 * round_trip + QUEUE_TIME) * times),
                    Peer::Honest | Peer::False | Peer::Fickle => (bytes, round_trip),
                };
                let answer = Answer { ask, asked_at: now, bytes, unsent: bytes as f64 };
                travelling.insert((now + delay, ask.request), answer);
            }
            wake_at = fetcher.wake_at();
            assert!(wake_at.is_some_and(|at| at > now), "it would spin or sleep for good");
        }
        Outcome { used: outcome.used / capacity, wasted: outcome.wasted / capacity, ..outcome }
    }
}

/// Shares `room` bytes equally among the queues, and returns the answers that are then whole.
fn deliver(queues: &mut [VecDeque<Answer>], mut room: f64) -> Vec<Answer> {
    let mut arrived = Vec::new();
    loop {
        let heads = || queues.iter().filter_map(|queue| Some(queue.front()?.unsent));
        let senders = heads().count() as f64;
        if senders == 0.0 || room < 1.0 {
            return arrived;
        }
        let each = heads().fold(room / senders, f64::min);
        room -= each * senders;
        for queue in queues.iter_mut() {
            queue.front_mut().into_iter().for_each(|answer| answer.unsent -= each);
            arrived.extend(queue.pop_front_if(|answer| answer.unsent <= 0.0));
        }
    }
}

fn links(peers: usize) -> impl Iterator<Item = Model> {
    let links = [10, 100, 1000].into_iter().flat_map(|mbit| [2, 100, 1000].map(|ms| (mbit, ms)));
    links.flat_map(move |(mbit, round_trip_ms)| {
        [Sharing::InOrder, Sharing::ByPeer].map(|it| Model::new(peers, mbit, round_trip_ms, it))
    })
}

/// Runs them all, and shows every one that fails.
fn check(models: impl Iterator<Item = Model>, is_good: impl Fn(&Model, &Outcome) -> bool) {
    let mut failures = 0;
    for model in models {
        let (outcome, Model { peers, bytes_a_second, round_trip, sharing, .. }) =
            (model.run(), &model);
        let verdict = if is_good(&model, &outcome) { "good" } else { "BAD" };
        failures += usize::from(verdict == "BAD");
        let (count, first, mbit) = (peers.len(), peers[0], bytes_a_second / MBIT);
        println!(
            "{verdict}: {count} peers, {first:?}, {mbit} Mbit/s, {round_trip:?}, {sharing:?}: {outcome:.3?}"
        );
    }
    assert_eq!(failures, 0);
}

#[test]
fn honest_peers_fill_any_link_with_few_second_copies_and_a_short_queue() {
    check(links(3).chain(links(99)), |model, outcome| {
        let wait_max = 5 * model.round_trip + Duration::from_secs(1);
        outcome.used > 0.9 && outcome.wasted < 0.03 && outcome.longest_wait < wait_max
    });
}

#[test]
fn pieces_that_are_longer_than_the_window_fill_the_link_too() {
    let models = links(3).chain(links(99)).map(|it| Model { piece_bytes: Some(512 << 10), ..it });
    // Three peers take too few requests for such pieces to fill the longest and fastest link.
    let is_possible = |model: &Model| {
        let most = (model.peers.len() * REQUESTS_A_PEER_MAX * (512 << 10)) as f64;
        most > model.bytes_a_second * model.round_trip.as_secs_f64()
    };
    check(models.filter(is_possible), |_, outcome| outcome.used > 0.8 && outcome.wasted < 0.1);
}

#[test]
fn a_third_of_the_peers_cost_no_more_than_their_share_however_they_lie() {
    let lies = [
        Peer::Silent,
        Peer::Refusing,
        Peer::NearRefusing,
        Peer::False,
        Peer::Slow(1),
        Peer::Slow(5),
        Peer::Fickle,
    ];
    let with_liars = |model: Model| {
        lies.map(|lie| {
            let mut model = model.clone();
            let liars = model.peers.len() / 3;
            model.peers[..liars].fill(lie);
            model
        })
    };
    check(links(3).chain(links(12)).flat_map(with_liars), |_, outcome| {
        outcome.used > 0.9 * 2.0 / 3.0
    });
}

#[test]
fn the_window_follows_a_link_that_changes_its_speed() {
    let models = [(100, 10), (10, 100), (1000, 100)].into_iter().flat_map(|(before, after)| {
        let change = Some((5, f64::from(after) * MBIT));
        [Sharing::InOrder, Sharing::ByPeer]
            .map(|it| Model { change, ..Model::new(30, before, 50, it) })
    });
    check(models, |_, outcome| outcome.used > 0.9 && outcome.longest_wait < Duration::from_secs(2));
}

fn piece(purpose: Purpose, rank: u64, holders: &[u16]) -> Piece {
    Piece { purpose, rank, bytes: 1 << 20, holders: holders.iter().copied().map(PeerId).collect() }
}

fn asks(fetcher: &mut Fetcher, now: SystemTime) -> Vec<Ask> {
    let ask = |action| if let Action::Ask(ask) = action { ask } else { panic!("{action:?}") };
    fetcher.poll(now, |peer| peer == PeerId(0)).into_iter().map(ask).collect()
}

#[test]
fn a_piece_is_given_up_once_each_holder_has_failed_and_a_silent_one_is_asked_last() {
    let mut fetcher = Fetcher::new(4, 1, START);
    let id = fetcher.add(piece(Purpose::OldBlocks, 0, &[0, 2]));
    let [first] = asks(&mut fetcher, START)[..] else { panic!("one holder is enough") };
    fetcher.answered(first, 9, START);
    assert_eq!(asks(&mut fetcher, START), [], "the answer is still being checked");
    fetcher.failed(first);
    let [second] = asks(&mut fetcher, START)[..] else { panic!("the other is asked") };
    assert_eq!([first.peer, second.peer], [PeerId(2), PeerId(0)]);
    assert_eq!(asks(&mut fetcher, START + ANSWER_TIMEOUT), []);
    let long_after = START + ANSWER_TIMEOUT + CROSSING_MAX;
    assert_eq!(fetcher.poll(long_after, |_| false), [Action::GiveUp(id)]);
    assert_eq!(fetcher.wake_at(), None);
}

#[test]
fn a_quick_refusal_makes_no_other_request_late_but_a_quick_true_answer_does() {
    for is_true in [false, true] {
        let mut fetcher = Fetcher::new(4, 1, START);
        (1..4).for_each(|peer| fetcher.note_round_trip(PeerId(peer), Duration::from_secs(1)));
        let short = |holders| Piece { bytes: 100, ..piece(Purpose::NewBlocks, 0, holders) };
        fetcher.add(short(&[1, 2]));
        fetcher.add(short(&[3]));
        let [_, near] = asks(&mut fetcher, START)[..] else { panic!("both fit the window") };
        fetcher.answered(near, 100, START + STEP);
        if is_true {
            fetcher.supplied(near, STEP)
        } else {
            fetcher.failed(near)
        }
        let actions = fetcher.poll(START + Duration::from_millis(900), |_| false);
        assert_eq!(actions.iter().any(|action| matches!(action, Action::Ask(_))), is_true);
    }
}

#[test]
fn low_ranks_go_first_and_a_stalled_snapshot_holds_up_no_block() {
    let mut fetcher = Fetcher::new(4, 1, START);
    let chunks = [3, 2, 1].map(|rank| fetcher.add(piece(Purpose::Snapshot, rank, &[1])));
    let asked =
        |fetcher: &mut Fetcher| Vec::from_iter(asks(fetcher, START).iter().map(|it| it.piece));
    assert_eq!(asked(&mut fetcher), [chunks[2], chunks[1]]);
    let block = fetcher.add(piece(Purpose::NewBlocks, 9, &[1, 2, 3]));
    assert_eq!(asked(&mut fetcher), [block]);
}
