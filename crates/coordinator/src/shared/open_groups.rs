//! How many decision groups should take new ids.
//!
//! A busy group costs a wave to every shard and a sync on every member, however little is in them. So
//! new ids go to the first few groups only, which are called *open*. Any id is still served by its own
//! group, so a wrong count costs time and never an answer.
//!
//! Nobody is in charge of the count. Each working leader works out from its own load how many groups
//! are needed, and tells every coordinator. The count is the highest that anyone has lately asked for.
//! So all agree on it, one leader that is short of room raises it at once, and it falls only when
//! all of them have had room for a while. `journal/open-groups.md` has the measurements.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::Moment;

/// With two, a client has somewhere to turn the moment that one stops answering.
const FEWEST: u16 = 2;
/// A request for groups counts for this long, and is repeated this often while it holds.
const HOLD: Duration = Duration::from_secs(2);
const REPEAT_AFTER: Duration = Duration::from_millis(500);
/// By now clients have heard of a new count, and a whole period has shown its effect.
const SETTLED_AFTER: Duration = Duration::from_millis(400);

/// Groups are closed only as far as would leave a leader with this load...
const EASY: f64 = 0.65;
/// ...and are opened above this one, where queues begin to form.
const HEAVY: f64 = 0.8;
/// This load says only that the demand is higher still, so the count is doubled.
const SATURATED: f64 = 0.95;

/// A disk that takes this long for a sync is short of bandwidth or of operations, and each group would add to both.
const SLOW_SYNC: Duration = Duration::from_millis(15);
/// A thread that queues for a core for this share of its time has none to spare for a rival.
const SHORT_OF_CORES: f64 = 0.05;
/// On such a machine, full feeds open no more groups than this. That gives slow shards some seconds to catch up.
const MOST_FOR_FEEDS: u16 = 4;
/// Where coordinators have machines of their own, a group costs only cores that would be idle. So more open once a
/// thread runs for [`HEAVY`] times this share of its time: its turns are then long enough to delay every step of a commit.
const ROOMY_BUSY: f64 = 0.75;
/// A thread with time to spare takes smaller turns. So its CPU time counts only up to so many times its metered work.
const MOST_ABOVE_THE_METER: f64 = 2.5;

/// How near a leader is to its group's bounds. At one, transactions wait or are refused.
#[derive(Clone, Copy, Default)]
pub struct Fullness {
    /// Its log's window and its attempts.
    pub queues: f64,
    pub feeds: f64,
    /// Its latest.
    pub sync: Duration,
}

impl Fullness {
    pub fn max(self, other: Self) -> Self {
        let (queues, feeds) = (self.queues.max(other.queues), self.feeds.max(other.feeds));
        Self { queues, feeds, sync: self.sync.max(other.sync) }
    }
}

/// What a node that leads has measured in a period.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub fullness: Fullness,
    /// The thread's [metered work](super::thread_load), where one is all that it can bear.
    pub work: f64,
    /// The shares of its time for which it has run, and queued for a core.
    pub busy: f64,
    pub contention: f64,
    /// Other coordinators run on this machine, so their groups would take the same cores.
    pub has_rivals: bool,
}

#[derive(Default)]
pub struct OpenGroups {
    /// When each count was last asked for, by anyone.
    wanted: BTreeMap<u16, Moment>,
    /// The count before its latest rise, and when that was.
    risen: Option<(u16, Moment)>,
    /// What this node last asked for.
    asked: (u16, Moment),
    /// Of the last few periods.
    loads: [f64; 3],
    /// When the machine was last short of cores or disk.
    strained: Option<Moment>,
    /// How many of the latest periods in a row have ended on a slow sync.
    slow_periods: usize,
}

impl OpenGroups {
    /// It may be more than there are.
    pub fn count(&self, now: Moment) -> u16 {
        let highest = self.wanted.iter().rfind(|&(_, &at)| now - at < HOLD);
        highest.map_or(FEWEST, |(&count, _)| count.max(FEWEST))
    }

    pub fn handle_wanted(&mut self, count: u16, now: Moment) {
        let before = self.count(now);
        if count > before {
            self.risen = Some((before, now));
        }
        self.wanted.insert(count, now);
    }

    /// Returns a count to tell every coordinator.
    ///
    /// On a machine that is short of cores or disk every queue is long, and more groups would make them longer. So
    /// they then open one at a time, and only for a thread that runs all the time, or a few for full feeds.
    pub fn handle_period(&mut self, load: Load, groups: u16, now: Moment) -> Option<u16> {
        let Load { fullness: Fullness { queues, feeds, sync }, work, busy, contention, .. } = load;
        self.slow_periods = if sync >= SLOW_SYNC { self.slow_periods + 1 } else { 0 };
        let (is_short, running) = match load.has_rivals {
            true => (self.slow_periods > 0 || contention >= SHORT_OF_CORES, 0.0),
            // Any disk has a slow sync now and then, and here no other member shares it.
            false => (
                self.slow_periods >= self.loads.len(),
                (busy / ROOMY_BUSY).min(work * MOST_ABOVE_THE_METER),
            ),
        };
        if is_short {
            self.strained = Some(now);
        }
        let (sharing, thread) = (self.sharing(now), work.min(busy));
        let (load, most) = match self.strained.is_some_and(|at| now - at < HOLD) {
            false => (work.max(running).max(queues).max(feeds), groups),
            true if feeds > thread && sharing <= MOST_FOR_FEEDS => (feeds, MOST_FOR_FEEDS),
            true => (thread, sharing + 1),
        };
        let load = self.lasting(load);
        self.handle_load(load, most.min(groups), now)
    }

    /// How many groups have shared the load that is now being measured.
    fn sharing(&self, now: Moment) -> u16 {
        let unsettled = self.risen.filter(|&(_, at)| now - at < SETTLED_AFTER);
        unsettled.map_or(self.count(now), |(before, _)| before)
    }

    /// Takes a period's load, and returns how much of that has lasted. One slow sync fills a leader's queues,
    /// and it works flat out after any pause. Among many leaders there is always one that has just had either.
    fn lasting(&mut self, load: f64) -> f64 {
        self.loads = [self.loads[1], self.loads[2], load];
        self.loads.into_iter().fold(load, f64::min)
    }

    /// Takes a leader's load, where one is all that it can bear. Returns a count to tell every coordinator.
    fn handle_load(&mut self, load: f64, groups: u16, now: Moment) -> Option<u16> {
        let sharing = self.sharing(now);
        let at_ease = (f64::from(sharing) * load / EASY).ceil() as u16;
        let needed = match load {
            SATURATED.. => sharing.saturating_mul(2),
            HEAVY.. => at_ease,
            _ => at_ease.min(sharing),
        };
        let needed = needed.min(groups);
        let is_news = needed > self.asked.0 || now - self.asked.1 >= REPEAT_AFTER;
        (needed > FEWEST && is_news).then(|| {
            self.asked = (needed, now);
            needed
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shared::thread_load::PERIOD;

    /// Eleven groups, whose clients follow the count two periods late.
    #[derive(Default)]
    struct Model {
        open: OpenGroups,
        now: Moment,
        counts: Vec<u16>,
    }

    impl Model {
        /// `demand` is in leaders' worth of work. Each also has a fixed cost. Returns each period's count.
        fn run(&mut self, demand: f64, periods: usize) -> &[u16] {
            for _ in 0..periods {
                self.now = self.now + PERIOD;
                let used = self.counts.iter().nth_back(2).map_or(FEWEST, |&it| it);
                let load = (0.15 + demand / f64::from(used)).min(1.0);
                if let Some(count) = self.open.handle_load(load, 11, self.now) {
                    self.open.handle_wanted(count, self.now);
                }
                self.counts.push(self.open.count(self.now));
            }
            &self.counts[self.counts.len() - periods..]
        }
    }

    #[test]
    fn any_steady_demand_settles_on_one_count_that_bears_it_without_waste() {
        for demand in (0..70).map(|tenths| f64::from(tenths) / 10.0) {
            let mut model = Model::default();
            model.run(demand, 150);
            let counts = model.run(demand, 100);
            assert!(counts.iter().all(|&it| it == counts[0]), "{demand}: {counts:?}");
            let load = 0.15 + demand / f64::from(counts[0]);
            assert!(load <= HEAVY && (counts[0] == FEWEST || load > 0.4), "{demand}: {load}");
        }
    }

    #[test]
    fn a_surge_opens_groups_in_its_first_period_and_a_lull_closes_none() {
        let mut model = Model::default();
        assert_eq!(model.run(0.1, 50), [FEWEST; 50]);
        let surge = model.run(9.0, 10);
        assert_eq!((surge[0], surge[9]), (2 * FEWEST, 11));
        assert_eq!(model.run(0.1, 10), [11; 10]);
        assert_eq!(model.run(0.1, 50).last(), Some(&FEWEST));
    }

    /// The count after ten seconds of such periods, with so many groups open.
    fn count_under(load: impl Fn(u16) -> Load) -> u16 {
        let (mut open, mut now) = (OpenGroups::default(), Moment(0));
        for _ in 0..100 {
            now = now + PERIOD;
            if let Some(count) = open.handle_period(load(open.count(now)), 11, now) {
                open.handle_wanted(count, now);
            }
        }
        open.count(now)
    }

    #[test]
    fn long_queues_open_groups_only_on_a_machine_with_cores_and_disk_to_spare() {
        let full = Fullness { queues: 1.0, ..Fullness::default() };
        let roomy = Load { fullness: full, work: 1.0, busy: 0.6, ..Load::default() };
        let slow_disk = Load { fullness: Fullness { sync: 3 * SLOW_SYNC, ..full }, ..roomy };
        let crowded = Load { contention: 0.15, ..roomy };
        let loads = [roomy, slow_disk, crowded, Load { has_rivals: true, ..crowded }];
        assert_eq!(loads.map(|load| count_under(|_| load)), [11, FEWEST, 11, FEWEST]);
    }

    /// A leader's costs are those that were measured on virtual machines with TLS, in seconds.
    #[test]
    fn machines_of_their_own_open_groups_long_before_a_thread_is_full_and_none_for_a_light_load() {
        let count_at = |rate: f64, has_rivals| {
            count_under(|count| {
                let led = rate / f64::from(count);
                let (work, busy) = ((led * 11.4e-6 + rate * 1e-6) / 0.57, 0.3 + led * 24e-6);
                Load { work, busy: busy.min(1.0), has_rivals, ..Load::default() }
            })
        };
        let rates = [1_000.0, 20_000.0, 82_000.0, 200_000.0];
        assert_eq!(rates.map(|it| count_at(it, false)), [2, 2, 8, 11]);
        assert_eq!(rates.map(|it| count_at(it, true)), [2, 2, 4, 11]);
    }

    #[test]
    fn a_strained_machine_still_relieves_a_full_thread_and_gives_full_feeds_some_room() {
        let fullness = Fullness { queues: 1.0, feeds: 0.0, sync: SLOW_SYNC };
        let of_threads = |count| {
            let busy = (2.2 / f64::from(count)).min(1.0);
            Load { fullness, work: 1.0, busy, ..Load::default() }
        };
        assert_eq!(count_under(of_threads), 3);
        let fullness = Fullness { feeds: 1.0, ..fullness };
        assert_eq!(count_under(|_| Load { fullness, ..Load::default() }), MOST_FOR_FEEDS);
    }

    #[test]
    fn a_full_queue_counts_only_if_it_stays_full() {
        let mut open = OpenGroups::default();
        let lasting = [0.1, 1.0, 0.1, 1.0, 0.9, 1.0, 0.2].map(|it| open.lasting(it));
        assert_eq!(lasting, [0.0, 0.0, 0.1, 0.1, 0.1, 0.9, 0.2]);
    }

    #[test]
    fn the_neediest_leader_sets_the_count_until_it_falls_silent() {
        let (mut open, start) = (OpenGroups::default(), Moment(0));
        open.handle_wanted(7, start);
        open.handle_wanted(3, start + HOLD / 2);
        assert_eq!([1, 2, 3].map(|halves| open.count(start + HOLD / 2 * halves)), [7, 3, FEWEST]);
    }
}
