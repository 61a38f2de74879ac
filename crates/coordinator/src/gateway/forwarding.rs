//! Flow control from a gateway to one decision leader.
//!
//! Forwarded requests share a connection with the group's own Raft messages. If they queued there,
//! the leader would hear its followers late, decide nothing in time, and be asked again. So only a
//! few may be on their way. The gateway sends a *ping* behind them, and the leader's echo says
//! that it has read that far. A call that times out frees no room, since its request is still there.
//!
//! The other calls are held here, where a timeout removes them at no cost to the leader. The newest
//! goes first, because the oldest would get its answer too late. Resolves go before new work,
//! since they end somebody's doubt. But the others keep a share, or clients that never stop asking
//! would stop all commits. An outcome is owed in five seconds however many others are wanted, so
//! calls that are overdue have every second place, oldest first. That goes for lookups and commits too,
//! since only the leader can tell whether a commit is a repeat that wants nothing but its outcome.
//!
//! A leader that is flooded with cancellations says so when it turns a commit away. For a moment the gateway then
//! *spares* it the commits whose ids are new. A repeat is soon too old for that, so its outcome is not kept from it.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::timing::PROBE_AFTER;
use ledgerline_protocol::{Moment, Tuning};

use crate::shared::budget::cost;

/// As many requests may be on their way as the leader can take on in this many turns. By default that
/// is 5,000, which carries a decision group's share of the peak over a round trip of 120 ms. Guessed.
const TURNS: u64 = 2;
/// However short the turns are meant to be. Guessed.
const LEAST: u64 = 32;
/// While both kinds are held, one in so many of the requests that go is not a resolve. Measured: `journal/forwarding.md`.
const OTHERS_EVERY: u64 = 8;
/// A caller who has waited for this long is patient enough for a late answer. To send the oldest
/// sooner spends a slow leader's time on callers who are about to give up.
const OVERDUE: Duration = Duration::from_millis(500);
/// After the leader's last word that it is flooded. Measured: `journal/bugs/refusals-delay-outcomes.md`.
pub const SPARES_FOR: Duration = Duration::from_millis(100);

pub struct Forwarding {
    most: u64,
    /// Counts of requests: those sent, those that a ping has followed, and those known to be read.
    sent: u64,
    pinged: u64,
    read: u64,
    last_ping: Moment,
    spares_until: Moment,
    /// The numbers of the calls that are held, by [`Kind`], and when each began.
    held: [BTreeMap<u64, Moment>; 2],
}

#[derive(Clone, Copy)]
pub enum Kind {
    Resolve,
    Other,
}

impl Forwarding {
    pub fn new(tuning: &Tuning) -> Self {
        let most = (TURNS * tuning.turn_work / cost::STEP).max(LEAST);
        let (sent, pinged, read, last_ping, spares_until, held) = Default::default();
        Self { most, sent, pinged, read, last_ping, spares_until, held }
    }

    /// Returns true if the call's request may be sent now. Otherwise it is held.
    pub fn offer(&mut self, number: u64, kind: Kind, began: Moment) -> bool {
        let may_go = self.has_room() && !self.holds_any();
        if may_go {
            self.sent += 1;
        } else {
            self.held[kind as usize].insert(number, began);
        }
        may_go
    }

    pub fn can_release(&self) -> bool {
        self.has_room() && self.holds_any()
    }

    /// The next held call whose request may be sent.
    pub fn release(&mut self, now: Moment) -> Option<u64> {
        if !self.has_room() {
            return None;
        }
        let kinds = match self.sent.is_multiple_of(OTHERS_EVERY) {
            true => [Kind::Other, Kind::Resolve],
            false => [Kind::Resolve, Kind::Other],
        };
        let oldest = self.held.iter_mut().filter_map(BTreeMap::first_entry);
        let oldest = oldest.min_by_key(|it| *it.key());
        let (number, _) = match oldest.filter(|it| self.sent % 2 == 1 && now - *it.get() >= OVERDUE)
        {
            Some(overdue) => overdue.remove_entry(),
            None => kinds.into_iter().find_map(|kind| self.held[kind as usize].pop_last())?,
        };
        self.sent += 1;
        Some(number)
    }

    /// The call has ended, whether or not it was held.
    pub fn forget(&mut self, number: u64, kind: Kind) {
        self.held[kind as usize].remove(&number);
    }

    fn has_room(&self) -> bool {
        self.sent - self.read < self.most
    }

    fn holds_any(&self) -> bool {
        self.held.iter().any(|it| !it.is_empty())
    }

    /// If a ping is due, the count that it carries.
    pub fn poll_ping(&mut self, now: Moment) -> Option<u64> {
        let is_overdue = !self.has_room() && now - self.last_ping >= PROBE_AFTER;
        if self.sent - self.pinged < self.most / 2 && !is_overdue {
            return None;
        }
        (self.pinged, self.last_ping) = (self.sent, now);
        Some(self.sent)
    }

    pub fn handle_flooded(&mut self, now: Moment) {
        self.spares_until = now + SPARES_FOR;
    }

    /// Whether to turn a commit away here. `age` is how far its id is from the present date, either way.
    pub fn spares(&self, age: Duration, now: Moment) -> bool {
        now < self.spares_until && age < OVERDUE
    }

    /// The echo may be an old one, or even from before this node restarted.
    pub fn handle_echo(&mut self, count: u64) {
        self.read = self.read.max(count.min(self.pinged));
    }

    /// Nothing is on its way to a new leader.
    pub fn handle_new_leader(&mut self) {
        (self.pinged, self.read) = (self.sent, self.sent);
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    const NOW: Moment = Moment(0);

    fn full() -> Forwarding {
        let mut forwarding = Forwarding::new(&Tuning { turn_work: 1, ..Tuning::default() });
        assert!((0..LEAST).all(|number| forwarding.offer(number, Kind::Other, NOW)));
        forwarding
    }

    #[test]
    fn a_flooded_leader_is_spared_only_new_ids_and_only_for_a_moment() {
        let mut forwarding = full();
        assert!(!forwarding.spares(Duration::ZERO, NOW));
        forwarding.handle_flooded(NOW);
        assert!(forwarding.spares(Duration::ZERO, NOW));
        assert!(!forwarding.spares(OVERDUE, NOW));
        assert!(!forwarding.spares(Duration::ZERO, NOW + SPARES_FOR));
    }

    #[test]
    fn only_an_echo_makes_room_and_a_ping_is_repeated_until_one_comes() {
        let mut forwarding = full();
        (0..LEAST).for_each(|number| forwarding.forget(number, Kind::Other));
        assert!(!forwarding.offer(100, Kind::Other, NOW));
        let pings = [0, 0, 1].map(|times| forwarding.poll_ping(NOW + PROBE_AFTER * times));
        assert_eq!((pings, forwarding.release(NOW)), ([Some(LEAST), None, Some(LEAST)], None));
        forwarding.handle_echo(LEAST);
        assert_eq!(forwarding.release(NOW), Some(100));
    }

    #[test]
    fn an_overdue_resolve_goes_though_newer_ones_keep_coming_faster_than_there_is_room() {
        let (mut forwarding, now) = (full(), NOW + OVERDUE);
        assert!((100..110).all(|number| !forwarding.offer(number, Kind::Resolve, NOW)));
        assert!((110..1_000).all(|number| !forwarding.offer(number, Kind::Resolve, now)));
        forwarding.handle_new_leader();
        let mut released = Vec::from_iter(iter::from_fn(|| forwarding.release(now)));
        released.sort();
        assert_eq!(released, Vec::from_iter((100..110).chain(978..1_000)));
    }

    #[test]
    fn resolves_go_first_but_leave_a_share_and_the_newest_of_each_kind_goes_first() {
        let mut forwarding = full();
        assert!((100..109).all(|number| !forwarding.offer(number, Kind::Resolve, NOW)));
        assert!((200..203).all(|number| !forwarding.offer(number, Kind::Other, NOW)));
        forwarding.forget(101, Kind::Resolve);
        forwarding.handle_new_leader();
        let released = Vec::from_iter(iter::from_fn(|| forwarding.release(NOW)));
        assert_eq!(released, [202, 108, 107, 106, 105, 104, 103, 102, 201, 100, 200]);
    }
}
