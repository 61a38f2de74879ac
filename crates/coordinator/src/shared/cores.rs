//! Whether the machine has cores to spare, which decides what a coordinator spends them on.
//!
//! Other threads shorten a leader's turns only if they find a core at once. Where threads queue for cores, each
//! step of a commit waits in that queue, and only less work in all helps. See `journal/a-lighter-leader.md`.

use std::time::Duration;

use ledgerline_protocol::{Moment, Tuning};

/// A group is busy if it decides so many ids in a [period](super::thread_load::PERIOD). Guessed.
const BUSY_OUTCOMES: usize = 30;
/// The leaders of the first groups have no seats in each other's. So this many busy groups on one node mean
/// that ids are spread over most groups, as an application's own are. Where every node is in every group, any
/// heavy load has that effect.
const MANY_GROUPS: usize = 3;
/// A thread that queues for a core for less than this share of its time may leave work to others.
const ROOMY: f64 = 0.08;
/// A node that is alone on a machine of so many cores has one idle, however long its thread queues: whoever that wakes
/// tends to take its core. See `journal/long-ticks-on-separate-machines.md`.
const CORES_FOR_LOANS: u32 = 4;
/// On machines of four, such a thread made the waits longer: `journal/a-thread-for-the-network.md`.
const CORES_FOR_A_NETWORK_THREAD: u32 = 6;
/// The sockets move to their own thread, and back, once that has been better for so long without a break. A burst of
/// queueing lasts a second or two, and the core thread would be full the moment that it had them again.
const SOCKETS_LEAVE_AFTER: Duration = Duration::from_millis(300);
const SOCKETS_RETURN_AFTER: Duration = Duration::from_secs(5);
/// If their thread has made the queue for cores too long, it would do so again.
const SOCKETS_STAY_FOR: Duration = Duration::from_secs(30);
/// A turn begins no sooner than this after the last, where cores are [`Cores::Contested`].
pub const TURN_GAP: Duration = Duration::from_micros(700);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cores {
    /// Long work is left to other threads. That is also so where the core thread has no time for it.
    #[default]
    Spare,
    /// The core thread does it.
    Scarce,
    /// They are scarce, and many groups' leaders and followers take turns on them. Ticks and turns are then
    /// fewer, and small groups pack entries quickly, though that makes them a quarter larger.
    Contested,
}

impl Cores {
    /// `contention` is the share of its time that the thread spends queueing for a core. Each remedy
    /// lowers that, so it ends at a lower share than it began at. `outcomes` has each group's, in the last period.
    pub fn after(self, contention: f64, outcomes: impl Iterator<Item = usize>) -> Self {
        let limit = match self {
            Self::Spare => 0.25,
            Self::Scarce => 0.15,
            Self::Contested => 0.05,
        };
        match busy_groups(outcomes) {
            _ if contention < limit => Self::Spare,
            MANY_GROUPS.. => Self::Contested,
            _ => Self::Scarce,
        }
    }

    /// Whether a thread that is `busy` for this share of its time has none for the long work, however scarce cores are.
    /// That work is a third of a leader's, so a thread that has given it away takes it back only at a lower share.
    pub fn must_share_the_work(self, busy: f64) -> bool {
        busy >= if self == Self::Spare { 0.45 } else { 0.7 }
    }
}

/// `outcomes` has each group's, in the last period.
pub fn busy_groups(outcomes: impl Iterator<Item = usize>) -> usize {
    outcomes.filter(|&it| it >= BUSY_OUTCOMES).count()
}

/// Whether [other threads](crate::decision::replicas) are to apply the followers' entries. A loan costs two wake-ups, so
/// it pays only if the core thread is `busy` for most of its time, and another core is free. `is_alone` says that no
/// other node runs on this machine.
pub fn is_worth_lending(
    is_lending: bool,
    (busy, contention): (f64, f64),
    is_alone: bool,
    tuning: &Tuning,
) -> bool {
    let slack = if is_lending { 2.0 } else { 1.0 };
    let has_room = is_alone && tuning.cores >= CORES_FOR_LOANS || contention < ROOMY * slack;
    busy * slack >= tuning.lends_when_busy && has_room
}

/// The same for a thread that serves the sockets. That takes about half of the core thread's work, but costs every
/// message two wake-ups. So it is the last resort.
fn is_worth_a_network_thread(has_one: bool, busy: f64, contention: f64, tuning: &Tuning) -> bool {
    let (least_busy, slack) = if has_one { (0.25, 2.0) } else { (0.75, 1.0) };
    tuning.cores >= CORES_FOR_A_NETWORK_THREAD && busy >= least_busy && contention < ROOMY * slack
}

/// A switch that moves only once it has been wrong for a while without a break.
#[derive(Default)]
pub struct Debounced {
    is_on: bool,
    wrong_since: Option<Moment>,
}

impl Debounced {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// `waits` are before it goes on, and off. Returns whether it is on.
    pub fn after(&mut self, should_be_on: bool, waits: [Duration; 2], now: Moment) -> bool {
        if should_be_on == self.is_on
            || now - *self.wrong_since.get_or_insert(now) >= waits[usize::from(self.is_on)]
        {
            (self.is_on, self.wrong_since) = (should_be_on, None);
        }
        self.is_on
    }
}

/// Which thread is to serve the sockets.
#[derive(Default)]
pub struct Sockets {
    apart: Debounced,
    stay_until: Moment,
}

impl Sockets {
    pub fn are_apart(&self) -> bool {
        self.apart.is_on()
    }

    pub fn handle_period(&mut self, (busy, contention): (f64, f64), tuning: &Tuning, now: Moment) {
        let were_apart = self.are_apart();
        let is_better_apart = (were_apart || now >= self.stay_until)
            && is_worth_a_network_thread(were_apart, busy, contention, tuning);
        let waits = [SOCKETS_LEAVE_AFTER, SOCKETS_RETURN_AFTER];
        let have_returned = !self.apart.after(is_better_apart, waits, now) && were_apart;
        if have_returned && !is_worth_a_network_thread(true, 1.0, contention, tuning) {
            self.stay_until = now + SOCKETS_STAY_FOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Cores::*, *};
    use crate::shared::thread_load::PERIOD;

    /// The periods of two minutes in which the sockets move. `load` is given the period, and whether they are apart.
    fn moves(load: impl Fn(u32, bool) -> (f64, f64)) -> Vec<u32> {
        let (mut sockets, tuning) = (Sockets::default(), Tuning { cores: 8, ..Tuning::default() });
        Vec::from_iter((0..1_200).filter(|&it| {
            let before = sockets.are_apart();
            sockets.handle_period(load(it, before), &tuning, Moment(0) + PERIOD * it);
            sockets.are_apart() != before
        }))
    }

    #[test]
    fn the_sockets_move_for_no_burst_and_seldom_if_their_own_thread_crowds_the_machine() {
        let busy = |are_apart| if are_apart { 0.5 } else { 0.85 };
        let bursts = |it, are_apart| (busy(are_apart), if it % 90 >= 70 { 0.3 } else { 0.03 });
        assert_eq!(moves(bursts), [3]);
        assert_eq!(moves(|it, _| (if it % 10 < 3 { 0.9 } else { 0.5 }, 0.0)), [0; 0]);
        let crowding = |_, are_apart| (busy(are_apart), if are_apart { 0.2 } else { 0.05 });
        assert_eq!(moves(crowding), [3, 54, 357, 408, 711, 762, 1_065, 1_116]);
        let lull = |it, are_apart| (if it / 100 == 1 { 0.1 } else { busy(are_apart) }, 0.0);
        assert_eq!(moves(lull), [3, 150, 203]);
    }

    #[test]
    fn the_sockets_get_a_thread_only_from_a_full_core_thread_on_a_large_machine_with_room() {
        let states = |cores| {
            let (mut has_one, tuning) = (false, Tuning { cores, ..Tuning::default() });
            [(0.7, 0.0), (0.9, 0.1), (0.9, 0.0), (0.4, 0.1), (0.2, 0.0), (0.9, 0.0), (0.7, 0.3)]
                .map(|(busy, contention)| {
                    has_one = is_worth_a_network_thread(has_one, busy, contention, &tuning);
                    has_one
                })
        };
        assert_eq!(states(8), [false, false, true, true, false, true, false]);
        assert_eq!(states(4), [false; 7]);
    }

    #[test]
    fn only_a_busy_thread_on_a_machine_with_room_lends_and_the_relief_does_not_end_that() {
        let periods =
            [(0.4, 0.0), (0.7, 0.15), (0.7, 0.02), (0.4, 0.07), (0.2, 0.0), (0.9, 0.0), (0.8, 0.2)];
        let states = |is_alone, cores| {
            let (mut is_lending, tuning) = (false, Tuning { cores, ..Tuning::default() });
            periods.map(|load| {
                is_lending = is_worth_lending(is_lending, load, is_alone, &tuning);
                is_lending
            })
        };
        for (is_alone, cores) in [(false, 32), (true, 2)] {
            assert_eq!(states(is_alone, cores), [false, false, true, true, false, true, false]);
        }
        assert_eq!(states(true, 4), [false, true, true, true, false, true, true]);
    }

    #[test]
    fn a_thread_takes_the_long_work_back_only_if_it_will_not_have_to_give_it_away_again() {
        for own in (1..100).map(|percent| f64::from(percent) / 100.0) {
            let mut cores = Spare;
            let states = [(); 4].map(|()| {
                let busy = if cores == Spare { own } else { own * 1.5 };
                cores = if cores.must_share_the_work(busy) { Spare } else { Scarce };
                cores
            });
            assert_eq!(states, [if own < 0.45 { Scarce } else { Spare }; 4]);
        }
        assert!(Scarce.must_share_the_work(0.7) && Contested.must_share_the_work(0.7));
    }

    #[test]
    fn a_remedy_outlasts_the_relief_that_it_brings_and_only_spread_ids_call_for_the_strongest() {
        let states = |outcomes: [usize; 4]| {
            let mut cores = Cores::default();
            [0.2, 0.4, 0.2, 0.1, 0.02, 0.2].map(|contention| {
                cores = cores.after(contention, outcomes.into_iter());
                cores
            })
        };
        assert_eq!(states([4_000, 4_000, 9, 0]), [Spare, Scarce, Scarce, Spare, Spare, Spare]);
        assert_eq!(
            states([700, 700, 700, 0]),
            [Spare, Contested, Contested, Contested, Spare, Spare]
        );
    }
}
