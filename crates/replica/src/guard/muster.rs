//! Whether a shard without a leader should be refounded, and by whom.
//!
//! Replicas that have had no leader for a while send each other [`Report`]s. Nothing here bears on safety: a wrong
//! choice costs an era, or makes a replica copy its table again. The rules that do are in `refounding`.

use std::cmp::Reverse;

use ledgerline_model::{Membership, Quorums, Term};
use serde::{Deserialize, Serialize};

use crate::basics::{Member, Position};

/// A second and a half, in which an ordinary election or rejoining has ended several times over.
const PATIENCE_TICKS: u64 = 60;
/// The same where an unfinished refounding has ruled out any election.
const BRIEF_TICKS: u64 = 10;
/// Peers that lost their leader at the same moment have reported within this time.
const SETTLING_TICKS: u64 = 2;
/// A report counts for so long.
const FRESH_TICKS: u64 = 20;
/// A replica waits this much longer for each that would be a better founder.
const COURTESY_TICKS: u64 = 40;
/// And this much if those who report should manage without a founder, or while one of them is at work.
const GRACE_TICKS: u64 = 80;
/// A founder that leads waits this long for its guests to log anything more, and twice as long each further time.
const GUESTS_TICKS: u64 = 40;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub term: Term,
    pub end: Position,
    /// What the answers of its peers have told it to catch up to.
    pub floor: Position,
    pub is_sound: bool,
    pub is_suspect: bool,
    pub is_lost: bool,
    /// It has a table, and a log that follows on from it.
    pub is_whole: bool,
    /// Its log ends in an earlier era than its term, so it may not stand.
    pub is_outdated: bool,
    pub is_stalled: bool,
    /// It has lately begun to fence an era.
    pub is_founding: bool,
    /// The era whose invitation it has accepted, with all that this has to sync.
    pub accepted: Term,
}

#[derive(Clone, Copy)]
struct Heard {
    report: Report,
    life: u64,
    age_ticks: u64,
}

#[derive(Default)]
pub struct Muster {
    leaderless_ticks: u64,
    /// For how long this replica could have been a founder.
    eligible_ticks: u64,
    founding_ticks: u64,
    heard: [Option<Heard>; Membership::MOST],
    /// By member: whether a bid has been given up for its stalled disk.
    passed_over: [bool; Membership::MOST],
    /// How far the guests of this founder have logged, and for how many ticks that has been so.
    fetched: (u64, u64),
    /// How often it has stepped down for them.
    retreats: u32,
}

impl Report {
    pub fn can_found(&self) -> bool {
        self.is_whole && !self.is_lost && !self.is_stalled && self.end.index > 0
    }

    pub fn would_vote_for(&self, end: Position) -> bool {
        !self.is_suspect && self.floor.max(self.end) <= end
    }

    /// Whether to follow that log would cost its sender nothing that it can still rely on.
    pub fn is_within(&self, end: Position) -> bool {
        self.is_lost || self.end <= end
    }
}

impl Muster {
    /// A tick without a leader. Returns whether it is time to send reports.
    pub fn tick(&mut self, is_outdated: bool) -> bool {
        for slot in &mut self.heard {
            slot.take_if(|it| {
                it.age_ticks += 1;
                it.age_ticks > FRESH_TICKS
            });
        }
        self.founding_ticks = self.founding_ticks.saturating_sub(1);
        self.leaderless_ticks += 1;
        self.leaderless_ticks > if is_outdated { BRIEF_TICKS } else { PATIENCE_TICKS }
    }

    pub fn hear(&mut self, from: Member, life: u64, report: Report) {
        self.heard[from.0] = Some(Heard { report, life, age_ticks: 0 });
    }

    /// Each with the life that sent it.
    pub fn reports(&self) -> impl Iterator<Item = (Member, u64, Report)> + Clone {
        let heard = self.heard.iter().enumerate();
        heard.filter_map(|(member, it)| it.map(|it| (Member(member), it.life, it.report)))
    }

    /// Whether a majority is there to follow this replica's log. A peer that has more may have to give up
    /// its files, so only those who could outvote it in an election may go on without it.
    pub fn has_a_following(&self, own: Report, size: usize) -> bool {
        let all = self.reports().map(|(.., it)| it).chain([own]);
        let is_furthest = all.clone().all(|it| it.is_within(own.end));
        let followers =
            all.filter(|it| it.is_within(own.end) && (is_furthest || it.would_vote_for(own.end)));
        own.can_found() && Quorums::of(size).elects(followers.count())
    }

    /// Just enough of those for a majority, each with its life. The likeliest to be quick are preferred.
    pub fn guests(&self, own: Report, size: usize) -> Vec<(Member, u64)> {
        let mut followers = Vec::from_iter(self.reports().filter(|(.., it)| it.is_within(own.end)));
        followers.sort_by_key(|(.., it)| {
            (it.is_stalled, !it.is_sound, !it.would_vote_for(own.end), it.is_lost)
        });
        let guests = followers.into_iter().take(Quorums::of(size).followers_needed());
        guests.map(|(member, life, _)| (member, life)).collect()
    }

    /// Whether a founder should begin again, since a guest's disk has stalled and a majority's have not.
    /// Each is passed over only once. Slow disks stall whenever they are invited, and would take turns for ever.
    pub fn passes_over(&mut self, invited: &[(Member, u64)], own: Report, size: usize) -> bool {
        let is_stalled = |it: Member| self.heard[it.0].is_some_and(|it| it.report.is_stalled);
        let stalled = invited.iter().find(|(it, _)| is_stalled(*it) && !self.passed_over[it.0]);
        let Some((guest, _)) = stalled else { return false };
        let has_others = self.has_a_following(own, size)
            && self.guests(own, size).iter().all(|&(it, _)| !is_stalled(it));
        self.passed_over[guest.0] = has_others;
        has_others
    }

    /// To be asked once in a tick, while a founder leads and its entry is not replicated: whether it should begin again.
    /// A guest whose log hangs still answers heartbeats, and is too little for a suspect to rejoin by.
    pub fn retreats(&mut self, fetched: u64) -> bool {
        let ticks = if fetched == self.fetched.0 { self.fetched.1 + 1 } else { 0 };
        let is_due = ticks >= GUESTS_TICKS.saturating_mul(2u64.saturating_pow(self.retreats))
            && self.reports().any(|(.., it)| it.is_suspect && !it.is_stalled);
        self.fetched = (fetched, if is_due { 0 } else { ticks });
        self.retreats += u32::from(is_due);
        is_due
    }

    /// To be asked once in a tick: whether this replica should now set out to be the founder.
    pub fn is_called(&mut self, me: Member, own: Report, size: usize) -> bool {
        let wait = self.wait(me, own, size);
        self.eligible_ticks = if wait.is_some() { self.eligible_ticks + 1 } else { 0 };
        wait.is_some_and(|it| self.eligible_ticks > it + SETTLING_TICKS)
    }

    /// The others hold back for a while.
    pub fn begin_founding(&mut self) {
        (self.founding_ticks, self.eligible_ticks) = (GRACE_TICKS, 0);
        self.fetched = Default::default();
    }

    pub fn end_founding(&mut self) {
        self.founding_ticks = 0;
    }

    pub fn is_founding(&self) -> bool {
        self.founding_ticks > 0
    }

    fn wait(&self, me: Member, own: Report, size: usize) -> Option<u64> {
        let all = self.reports().map(|(.., it)| it).chain([own]);
        let count = |is: fn(&Report) -> bool| all.clone().filter(is).count();
        let is_needed = own.is_outdated || count(|it| !it.is_sound) > 0;
        if !is_needed || !self.has_a_following(own, size) || count(|it| it.is_founding) > 0 {
            return None;
        }
        let quorums = Quorums::of(size);
        let can_elect = quorums.elects(count(|it| it.is_sound));
        // One that is new, or has lost its disk, confirms nobody until it has a leader.
        let is_deadlocked = count(|it| it.is_lost) > 0
            && quorums.is_majority(count(|it| it.is_suspect && !it.is_lost));
        let can_rejoin = count(|_| true) == size
            && !quorums.is_majority(count(|it| it.is_lost))
            && !is_deadlocked;
        let should_manage = (can_elect || can_rejoin) && count(|it| !it.is_outdated) > 0;
        let is_better = |(member, _, it): &(Member, u64, Report)| {
            it.can_found() && (it.end, Reverse(member.0)) > (own.end, Reverse(me.0))
        };
        let betters = self.reports().filter(is_better).count() as u64;
        Some(betters * COURTESY_TICKS + u64::from(should_manage) * GRACE_TICKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sound(index: u64) -> Report {
        Report { is_sound: true, is_suspect: false, ..rebooted(index) }
    }

    fn rebooted(index: u64) -> Report {
        Report {
            end: Position { term: 1, index },
            is_whole: true,
            is_suspect: true,
            ..Report::default()
        }
    }

    /// How long the second of three members waits, given reports from the first and perhaps the third.
    fn wait(own: Report, others: &[Report]) -> Option<u64> {
        let mut muster = Muster::default();
        others.iter().zip([0, 2]).for_each(|(it, member)| muster.hear(Member(member), 1, *it));
        muster.wait(Member(1), own, 3)
    }

    #[test]
    fn the_furthest_whole_log_of_a_majority_that_cannot_elect_goes_first() {
        let lost = Report { is_lost: true, ..rebooted(9) };
        assert_eq!(wait(sound(5), &[rebooted(4)]), Some(0));
        assert_eq!(wait(rebooted(5), &[lost]), Some(0));
        assert_eq!(wait(sound(5), &[rebooted(5)]), Some(COURTESY_TICKS));
        assert_eq!(wait(rebooted(5), &[rebooted(4), rebooted(4)]), Some(GRACE_TICKS));
    }

    #[test]
    fn nobody_founds_alone_or_needlessly_or_from_a_log_that_is_behind_lost_or_hollow() {
        assert_eq!(wait(rebooted(5), &[]), None);
        assert_eq!(wait(sound(5), &[sound(4)]), None);
        assert_eq!(wait(sound(4), &[rebooted(5)]), None);
        assert_eq!(wait(sound(4), &[rebooted(5), Report { is_lost: true, ..rebooted(0) }]), None);
        assert_eq!(wait(Report { is_lost: true, ..rebooted(5) }, &[sound(4)]), None);
        assert_eq!(wait(Report { is_whole: false, ..sound(5) }, &[rebooted(4)]), None);
    }

    #[test]
    fn a_founder_retreats_ever_later_and_only_from_guests_that_stand_still_beside_a_suspect() {
        let retreats = |third: Report, fetched: fn(u64) -> u64| {
            let mut muster = Muster::default();
            muster.hear(Member(2), 1, third);
            Vec::from_iter((1..=8 * GUESTS_TICKS).filter(|&it| muster.retreats(fetched(it))))
        };
        assert_eq!(retreats(rebooted(0), |_| 0), [1, 3, 7].map(|it| it * GUESTS_TICKS));
        assert_eq!(retreats(rebooted(0), |tick| tick / 10), [0; 0]);
        assert_eq!(retreats(Report { is_stalled: true, ..rebooted(0) }, |_| 0), [0; 0]);
        assert_eq!(retreats(sound(0), |_| 0), [0; 0]);
    }

    #[test]
    fn rebooted_replicas_do_not_wait_to_rejoin_beside_one_that_needs_a_leader() {
        let fetching = Report { is_lost: true, is_suspect: false, ..rebooted(0) };
        assert_eq!(wait(rebooted(14), &[rebooted(11), fetching]), Some(0));
    }
}
