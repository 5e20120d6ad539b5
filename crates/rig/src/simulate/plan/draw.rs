//! How a seed draws its plan. The order of the draws matters: one more changes every later choice of every seed.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use rand::{
    RngExt, SeedableRng,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use tollway_core::{history::least_retention, lanes::limits::HEARTBEAT};
use tollway_p2p::Channel;
use tollway_protocol::{Rules, Version, limits::BATCH_TRANSFERS_MAX};

use super::{Aim, Episode, Fate, Fault, Plan, Workload, light_flood};
use crate::{
    lies::{Lie, Part},
    simulate::{
        overload::{Bulk, Overload},
        process::{Fuse, Step},
        wires::{Group, Traffic},
    },
};

/// Four seeds in five run the newest version, as new networks do. The fifth runs an older one, as
/// a network does until its operators raise it.
fn version_of(seed: u64) -> Version {
    if seed % 5 != 1 {
        return Version::NEWEST;
    }
    // A stream of its own, so that a new version changes nothing else in a plan.
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(1);
    Version(rng.random_range(Version::FIRST.0..Version::NEWEST.0))
}

struct Draw {
    rng: ChaCha8Rng,
    machines: usize,
    interval: Duration,
}

impl Plan {
    pub fn draw(seed: u64) -> Self {
        match seed % OVERLOADED_ONE_IN == OVERLOADED_ONE_IN - 1 {
            true => Self::draw_overloaded(seed),
            false => Self::draw_at(seed, None, None).with_liars_placed().with_lies_about_slices(),
        }
    }

    /// Half of these have faults, which the backlog often outlasts.
    pub fn draw_overloaded(seed: u64) -> Self {
        // Not the stream that draws the rest of the plan, or the two would be correlated.
        let mut draw = Draw::new(!seed);
        let mut plan = Self::draw_at(seed, None, Some(draw.one_of([500, 500, 1000])));
        let interval = plan.rules.block_interval();
        plan.rules.block_transfers_max = BATCH_TRANSFERS_MAX as u32;
        // Longer than the largest backlog takes to drain.
        plan.rules.lifetime_max_ms = 120 * plan.rules.block_interval_ms;
        plan.workload.rides = 6;
        let mut start = plan.storm - draw.up_to(interval * 20);
        if draw.rng.random() {
            (plan.twins, plan.liars, plan.lies, plan.episodes) = Default::default();
            (plan.storm, start) = (WARM_UP, WARM_UP + interval * 2 + draw.up_to(interval));
        }
        // No client is owed more than half of a block.
        let addresses = draw.one_of([&[0, 1][..], &[0, 1, 2], &[0, 0, 1], &[0, 0, 1, 2]]);
        let client = |address| Bulk {
            address,
            senders: draw.one_of([1, 40, 2000]),
            rate: plan.rules.block_transfers_max * draw.one_of([3, 4, 6]) / 4,
        };
        let clients = addresses.iter().copied().map(client).collect();
        plan.overload = Some(Overload { during: start..start + interval * 10, clients });
        plan.with_liars_placed().with_lies_about_slices()
    }

    /// A majority is less than a quorum at these sizes, and the validators beyond one are slow, so they follow.
    /// Any liars also vote, and say that they have saved each block, as early as they can.
    pub fn with_slow_voters(seed: u64) -> Self {
        let mut draw = Draw::new(!seed);
        let validators = draw.one_of([5, 6, 7, 7, 7, 10]);
        let mut plan = Self::draw_at(seed, Some(validators), None);
        (draw.machines, draw.interval) = (plan.identities().len(), plan.rules.block_interval());
        if plan.twins.is_empty() && plan.liars.is_empty() && draw.rng.random_bool(0.3) {
            plan.add_liars(&mut draw);
        }
        if !plan.liars.is_empty() {
            use Lie::*;
            let as_leader = draw.one_of([FalseRoot, Unpayable, Withhold, Equivocate, BareMajority]);
            plan.lies.extend([as_leader, EarlyVotes, draw.one_of([IgnoreRequests, NoFinalize])]);
            plan.lies.sort();
            plan.lies.dedup();
        }
        let count = draw.rng.random_range(1..validators - validators / 2);
        let slow = Group::from_iter((0..validators).sample(&mut draw.rng, count));
        let (to_derive, to_sync) = (draw.up_to(draw.interval / 2), draw.up_to(draw.interval / 16));
        let faults = [
            Fault::SlowDerivation { machines: slow.clone(), delay: to_derive },
            Fault::SlowDisk { machines: slow, delay: to_sync },
        ];
        let during = Duration::ZERO..plan.storm;
        plan.episodes.extend(faults.map(|fault| Episode { during: during.clone(), fault }));
        // Power fails just after a vote, when a block is on the fewest disks.
        let fuse = Fuse { step: Step::SentVote, spared: draw.rng.random_range(0..4) };
        let start = WARM_UP + draw.up_to(plan.storm - WARM_UP - draw.interval);
        let fault = Fault::CrashAll { fuse: Some(fuse), loses_power: true };
        plan.episodes.push(Episode { during: start..start + draw.interval, fault });
        plan.episodes.sort_by_key(|episode| episode.during.start);
        plan.with_liars_placed().with_lies_about_slices()
    }

    fn draw_at(seed: u64, validators: Option<usize>, block_interval_ms: Option<u64>) -> Self {
        let mut draw = Draw::new(seed);
        // A vote's signature is most of a run's cost, so most networks are small.
        let validators = validators.unwrap_or_else(|| match draw.rng.random_range(0..20) {
            0 => draw.one_of([8, 9, 10, 10]),
            1..=4 => draw.one_of([5, 6, 7, 7]),
            _ => 4,
        });
        let twins = if draw.rng.random_bool(0.15) { (validators - 1) / 3 } else { 0 };
        let twins = (0..validators).sample(&mut draw.rng, twins).into_iter().collect();
        let rules = Rules {
            k: draw.one_of([0, 1, 1, 2, 2, 3, 3, 3, 4, 5, 6, 7, 8]),
            block_interval_ms: block_interval_ms
                .unwrap_or_else(|| draw.one_of([50, 200, 500, 500, 1000, 1000, 2000])),
            lifetime_max_ms: draw.one_of([4000, 4000, 8000, 15_000, 60_000]),
            ..Rules::default()
        };
        let mut plan = Self {
            seed,
            validators,
            has_follower: draw.rng.random_bool(0.15),
            twins,
            liars: BTreeSet::new(),
            lies: Vec::new(),
            lies_from: None,
            flood_rate: light_flood(),
            version: version_of(seed),
            rules,
            snapshot_interval: draw.one_of([1, 2, 3, 4, 8, 32]),
            segment_heights: (seed % 4 == 3).then_some(8),
            retention: draw.one_of([None, Some(Duration::ZERO), Some(Duration::ZERO)]),
            latency: Duration::from_millis(draw.one_of([1, 5, 15, 40])),
            workload: Workload {
                fares: 0,
                accounts: draw.one_of([16, 60, 300]),
                rides: draw.one_of([0, 2, 6]),
                hot_debits: draw.one_of([0, 4, 4, 16]),
                reads: draw.one_of([1, 3]),
                stunts: draw.one_of([0, 1, 2]),
            },
            overload: None,
            notice_max: (seed % CHANGING_ONE_IN == 2)
                .then(|| 1 + (seed / CHANGING_ONE_IN % 6) as u32),
            joiners: 0,
            has_second_signers: false,
            storm: rules.block_interval() * draw.rng.random_range(20..=50) + WARM_UP,
            episodes: Vec::new(),
            wait_max: None,
        };
        (draw.machines, draw.interval) = (plan.identities().len(), rules.block_interval());
        let episodes = draw.rng.random_range(1..=8);
        plan.episodes = (0..episodes).map(|_| draw.episode(plan.storm)).collect();
        plan.episodes.extend(plan.parting_of_twins(&mut draw));
        if plan.twins.is_empty() && draw.rng.random_bool(0.3) {
            plan.add_liars(&mut draw);
        }
        plan.episodes.extend(plan.aftershock(&mut draw));
        plan.episodes.extend(plan.late_wipe(&mut draw));
        plan.episodes.extend(plan.successions(&mut draw));
        if !plan.liars.is_empty() && draw.rng.random() {
            plan.lies_from = Some(draw.up_to(plan.storm / 2));
        }
        plan.episodes.extend(plan.late_starts(&mut draw));
        plan.episodes.extend(plan.unheard_votes_forgotten(&mut draw));
        plan.add_slow_executors(&mut draw);
        plan.episodes.sort_by_key(|episode| episode.during.start);
        plan
    }

    /// The seed's usual plan, but with validators that come and go.
    pub fn with_handovers(seed: u64) -> Self {
        Self::draw(seed).among_joiners()
    }

    pub fn among_joiners(self) -> Self {
        Self { joiners: 3, notice_max: Some(1 + (self.seed % 6) as u32), ..self }
    }

    pub fn at_version(mut self, version: Version) -> Self {
        // The liars' places follow from genesis, which has the version.
        let leading = BTreeSet::from_iter(self.leaders().take(self.liars.len()));
        let do_liars_lead = self.liars == leading;
        self.version = version;
        if do_liars_lead {
            self.liars = self.leaders().take(self.liars.len()).collect();
        }
        self.with_lies_about_slices()
    }

    /// A plan that bounds waits names all of its lies itself.
    fn with_lies_about_slices(mut self) -> Self {
        let has_some = self.lies.iter().any(|lie| Lie::about_slices().contains(lie));
        if self.may_slice() && !self.liars.is_empty() && self.wait_max.is_none() && !has_some {
            let mut draw = Draw::new(self.seed.rotate_left(32));
            self.lies.extend(Lie::about_slices().sample(&mut draw.rng, 2));
        }
        self
    }

    /// Lies to clients are left out, since they are told over HTTP.
    fn add_liars(&mut self, draw: &mut Draw) {
        let liars =
            draw.one_of([1, self.validators, self.validators]).min((self.validators - 1) / 3);
        self.liars = (0..self.validators).sample(&mut draw.rng, liars).into_iter().collect();
        let lies = Lie::all().iter().copied();
        let lies = lies.filter(|lie| !matches!(lie.part(), Part::Client | Part::Joint));
        let count = draw.rng.random_range(1..=5);
        self.lies = lies.sample(&mut draw.rng, count);
        // Some lies fill a block.
        self.rules.block_transfers_max = BATCH_TRANSFERS_MAX as u32;
    }

    /// In one seed of four some machines have to adopt states, and any liars try to mislead them.
    fn add_slow_executors(&mut self, draw: &mut Draw) {
        if !draw.rng.random_bool(0.25) {
            return;
        }
        let fault =
            Fault::SlowBurn { machines: draw.group(), delay: draw.up_to(draw.interval * 4) };
        self.episodes.push(Episode { during: draw.up_to(self.storm / 2)..self.storm, fault });
        if !self.liars.is_empty() {
            let lies = [Lie::FalseEndorsements, Lie::FalseWriteSets, Lie::StallWriteSets];
            self.lies.push(draw.one_of(lies));
        }
    }

    /// In three seeds of four the liars are the first leaders. A run is far shorter than a term, so
    /// otherwise few would ever lead. The order depends on all of genesis, so this has to come last.
    fn with_liars_placed(mut self) -> Self {
        if !self.liars.is_empty() && !self.seed.is_multiple_of(4) {
            self.liars = self.leaders().take(self.liars.len()).collect();
        }
        self
    }

    /// Up to f machines miss the launch, by a moment or by several blocks.
    fn late_starts(&self, draw: &mut Draw) -> Vec<Episode> {
        let count = draw.one_of([0, 0, 0, 1, (self.validators - 1) / 3]);
        let late = (0..draw.machines).sample(&mut draw.rng, count);
        let episode = |machine| Episode {
            during: Duration::ZERO..draw.up_to(WARM_UP + draw.interval * 4),
            fault: Fault::LateStart(machine),
        };
        late.into_iter().map(episode).collect()
    }

    /// Faults of whoever leads, most of them long enough to cost it the term. With liars there are
    /// more, so that the order comes round to them again.
    fn successions(&self, draw: &mut Draw) -> Vec<Episode> {
        let most = if self.liars.is_empty() { 2 } else { 5 };
        let count = draw.rng.random_range(0..=most);
        let succession = |_| {
            let (victim, is_deaf) = (Aim::NextLeader, draw.rng.random());
            let fault = match draw.rng.random_range(0..3) {
                0 => Fault::Pause(victim),
                1 => Fault::Isolate { victim, is_deaf, is_mute: true },
                _ => Fault::Crash {
                    victim,
                    fuse: draw.fuse(),
                    loses_power: true,
                    disk: Fate::Intact,
                },
            };
            let length = HEARTBEAT + draw.up_to(Duration::from_secs(1));
            let start = draw.up_to(self.storm - length);
            Episode { during: start..start + length, fault }
        };
        (0..count).map(succession).collect()
    }

    /// A power cut just as the network gets over something else, when most is in the air.
    fn aftershock(&self, draw: &mut Draw) -> Option<Episode> {
        let start = self.episodes.choose(&mut draw.rng)?.during.end + draw.up_to(draw.interval);
        let fault = Fault::CrashAll { fuse: draw.fuse(), loses_power: true };
        let during = start..start + draw.up_to(draw.interval);
        draw.rng.random_bool(0.3).then_some(Episode { during, fault })
    }

    /// Pruning begins late in a run, where few other faults would send a node for a snapshot.
    fn late_wipe(&self, draw: &mut Draw) -> Option<Episode> {
        let pruning = self.retention?.max(least_retention(self.rules.lifetime_max())) + WARM_UP;
        let end = pruning + draw.up_to(self.storm.checked_sub(pruning)?);
        let fault =
            Fault::Crash { victim: draw.aim(), fuse: None, loses_power: true, disk: Fate::Wiped };
        draw.rng.random_bool(0.7).then_some(Episode { during: end - draw.interval..end, fault })
    }

    /// While no view is finalized, a validator casts votes that nobody hears, and is put back on a disk
    /// from before them. It then learns nothing from the engines for long enough to time out.
    fn unheard_votes_forgotten(&self, draw: &mut Draw) -> Vec<Episode> {
        let age = draw.interval + draw.up_to(draw.interval);
        let deafness = draw.up_to(draw.interval * 2 + Duration::from_secs(4));
        let room = self.storm.checked_sub(WARM_UP + age + deafness);
        let Some(room) = room.filter(|_| draw.rng.random_bool(0.25)) else { return Vec::new() };
        let copied_at = WARM_UP + draw.up_to(room);
        let (lost_at, end) = (copied_at + age, copied_at + age + deafness);
        let number = draw.rng.random_range(0..self.validators);
        let (victim, everyone) = (Group::from([number]), Group::from_iter(0..draw.machines));
        let lose = |during, from: &Group, to: &Group, traffic| {
            let (from, to, delay) = (from.clone(), to.clone(), Duration::ZERO);
            Episode { during, fault: Fault::Hinder { from, to, traffic, loss: 1.0, delay } }
        };
        let (aim, disk) = (Aim::Machine(number), Fate::Old(age));
        let fault = Fault::Crash { victim: aim, fuse: None, loses_power: false, disk };
        let mut episodes = vec![
            lose(copied_at..end, &everyone, &everyone, Traffic::FinalizeVotes),
            Episode { during: lost_at..lost_at, fault },
        ];
        for traffic in [Channel::Votes, Channel::Certificates, Channel::Repairs].map(Traffic::On) {
            episodes.push(lose(copied_at..lost_at, &victim, &everyone, traffic));
            episodes.push(lose(lost_at..end, &everyone, &victim, traffic));
        }
        episodes
    }

    /// Twins do their worst when each has half of the honest validators to itself.
    fn parting_of_twins(&self, draw: &mut Draw) -> Option<Episode> {
        let honest = (0..self.validators).filter(|number| !self.twins.contains(number));
        let half = honest.sample(&mut draw.rng, (self.validators - self.twins.len()) / 2);
        let side = half.into_iter().chain(self.twins.iter().copied()).collect();
        let fault = Fault::Partition { side, is_one_way: false };
        (!self.twins.is_empty()).then(|| Episode { during: draw.span(self.storm), fault })
    }
}

/// About what a new network takes to commit its first block.
const WARM_UP: Duration = Duration::from_secs(2);

/// A run under overload costs several ordinary ones.
const OVERLOADED_ONE_IN: u64 = 20;

const CHANGING_ONE_IN: u64 = 4;

impl Draw {
    fn new(seed: u64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), machines: 0, interval: Duration::ZERO }
    }

    fn episode(&mut self, storm: Duration) -> Episode {
        Episode { during: self.span(storm), fault: self.fault() }
    }

    fn span(&mut self, storm: Duration) -> Range<Duration> {
        let longest = self.one_of([self.interval, storm / 8, storm / 3, storm * 3 / 4]);
        let length = self.up_to(longest);
        let start = self.up_to(storm - length);
        start..start + length
    }

    fn fault(&mut self) -> Fault {
        let (victim, loses_power) = (self.aim(), self.rng.random_bool(0.7));
        let (everyone, never) = ((0..self.machines).collect::<Group>(), Duration::ZERO);
        match self.rng.random_range(0..22) {
            0..=2 => Fault::Crash { victim, fuse: self.fuse(), loses_power, disk: Fate::Intact },
            3..=6 => {
                let age = self.up_to(self.interval * 20);
                let disk = self.one_of([Fate::Wiped, Fate::Old(age), Fate::Corrupt]);
                Fault::Crash { victim, fuse: self.fuse(), loses_power, disk }
            }
            7..=8 => Fault::CrashAll { fuse: self.fuse(), loses_power },
            9 => Fault::Pause(victim),
            10..=11 => {
                let (is_deaf, is_mute) = self.one_of([(true, true), (true, false), (false, true)]);
                Fault::Isolate { victim, is_deaf, is_mute }
            }
            12 => Fault::Partition { side: self.group(), is_one_way: self.rng.random() },
            13 => {
                let (loss, delay) = (self.one_of([0.0, 0.05, 0.3]), self.up_to(self.interval * 2));
                let (from, to) = (self.group(), everyone);
                Fault::Hinder { from, to, traffic: Traffic::All, loss, delay }
            }
            14..=15 => {
                let traffic = self.one_of([Traffic::NotarizeVotes, Traffic::FinalizeVotes]);
                let (loss, to) = (self.one_of([0.5, 1.0, 1.0]), everyone.clone());
                Fault::Hinder { from: everyone, to, traffic, loss, delay: never }
            }
            16..=17 => {
                let traffic = Traffic::On(self.one_of(Channel::ALL));
                let (from, to, loss) = (self.group(), self.group(), self.one_of([0.5, 1.0]));
                Fault::Hinder { from, to, traffic, loss, delay: never }
            }
            18 => {
                let delay = self.up_to(self.interval * 4);
                Fault::SlowExecution { machines: self.group(), delay }
            }
            19 => Fault::SlowDisk { machines: self.group(), delay: self.up_to(self.interval) },
            20 => {
                let most = self.one_of([300, 3000, 100_000]);
                Fault::Skew { victim, ahead_ms: self.rng.random_range(-most..=most) }
            }
            _ => Fault::Diverge(victim),
        }
    }

    fn aim(&mut self) -> Aim {
        let machine = Aim::Machine(self.rng.random_range(0..self.machines));
        self.one_of([machine, Aim::NextLeader])
    }

    fn fuse(&mut self) -> Option<Fuse> {
        let on_disk = Fuse { step: Step::ChangedDisk, spared: self.rng.random_range(0..20) };
        let on_vote = Fuse { step: Step::SentVote, spared: self.rng.random_range(0..3) };
        self.one_of([None, Some(on_disk), Some(on_vote)])
    }

    fn group(&mut self) -> Group {
        let size = self.rng.random_range(1..=self.machines);
        (0..self.machines).sample(&mut self.rng, size).into_iter().collect()
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_millis(self.rng.random_range(0..=most.as_millis() as u64))
    }

    fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        *choices.choose(&mut self.rng).expect("there is a choice")
    }
}
