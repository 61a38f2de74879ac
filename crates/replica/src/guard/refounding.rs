//! How a shard gets a leader when too few of its replicas can trust their disks to elect one.
//!
//! A commit leaves a decision group's feed only once the shard has replicated it. So any log that reaches
//! the start of every feed has lost nothing, whatever has happened to its disk. The decision groups can
//! therefore stand in for the voters:
//!
//! 1. The *founder* (see `muster`) picks an *era* of terms, and just enough *guests* for a majority.
//! 2. Its owner has every decision group log that era as a fence. From then on no feed drops anything on an earlier
//!    leader's word. Only then does the owner hold the log against the feeds.
//! 3. It invites the guests in the lives that they had before: a later one may have forgotten entries of this era. Each enters
//!    the era. One that doubts its disk takes a generation of that era, which shuts out any twin, and makes the era its floor.
//! 4. Once all have accepted, the founder voids the marks and leads. So whoever gets its entry hears of their generations.
//! 5. An invited replica that is not sound neither votes nor gives a verified answer until it has synced that entry.
//!    If a later era begins first, it is suspect again: that founder may know nothing of its generation.
//! 6. Only a log that ends in the present era may stand. If a founder fails halfway, it takes another.
//! 7. Nobody joins an era through a leader that lacks a generation which the joiner knows of (see `forks`).
//!    Nor does anybody give up its files for such a replica.
//! 8. A replica that gives up a log of an earlier era is not one of the bad disks when its peers rejoin, or in a roll call.
//!    It has acknowledged nothing in this era, and by the sixth rule no leader needs what it acknowledged before.
//!    But one that may have voted in this era has forgotten something that matters.
//! 9. After most coordinators have restarted, the feeds may be from the same backup as the log. A founder then begins a new *age*
//!    of eras, and overrules nobody: a replica that returns with more stops the shard, which then has two histories.
//!
//! A hollow founder, like any hollow leader, only brings a whole replica up to date and hands over.
//!
//! Unless some disk was bad or new, the founder's log has all that was replicated. Otherwise a replica that returns
//! with more sets its files aside (see `forks`). What it had came again from the feeds.
//!
//! So two of Raft's certainties hold only within an era: that a replicated entry is final, and that a majority knows of all
//! that an earlier one did. Whatever a replica keeps that rests on either must name its era, or be checked when it is used.
//!
//! `testing/models/refounding.rs` models these rules. Change it first.

use ledgerline_model::{Quorums, Term};
use ledgerline_protocol::probe;

use super::evidence::{Rest, Step};
use super::muster::{Muster, Report};
use super::{Act, Action, Guard, View};
use crate::basics::{Member, Position};
use crate::consensus::election::LEASE_TICKS;

/// A peer whose echo is older than this does not hear this replica, and is of no use to it.
const DEAF_TICKS: u64 = 40;

#[derive(Default)]
pub struct Refounding {
    muster: Muster,
    bid: Option<Bid>,
    /// The latest era whose invitation this replica has accepted.
    accepted: Term,
}

/// One try at being the founder.
struct Bid {
    number: u64,
    /// Of the log that is held against the feeds.
    end: Position,
    stage: Stage,
}

enum Stage {
    /// Nothing has been changed anywhere.
    Glancing,
    /// The same, but nobody could follow it. See `survivor`.
    Alone,
    Fencing(Era),
    Inviting(Era),
}

#[derive(Clone)]
struct Era {
    first: Term,
    /// Each with a life that had begun before any fence of this era was asked for.
    guests: Vec<(Member, u64)>,
}

impl Refounding {
    pub fn accepted(&self) -> Term {
        self.accepted
    }

    pub fn give_up(&mut self) {
        self.bid = None;
        self.muster.end_founding();
    }
}

/// What a bidder's owner asks.
impl Guard {
    /// Names this replica's try at being the founder. Its log does not change while the name lasts.
    pub fn bid(&self) -> Option<u64> {
        self.refounding.bid.as_ref().map(|it| it.number)
    }

    /// The era that the decision groups are to log.
    pub fn era_to_fence(&self) -> Option<Term> {
        let Stage::Fencing(era) = &self.refounding.bid.as_ref()?.stage else { return None };
        Some(era.first)
    }

    /// Whether this replica or a guest could not vote for its log in an ordinary election.
    pub fn has_suspects(&self, view: &View) -> bool {
        let (own, muster) = (self.report(view), &self.refounding.muster);
        let guests = muster.guests(own, view.links.len());
        !own.would_vote_for(own.end)
            || matches!(self.refounding.bid, Some(Bid { stage: Stage::Alone, .. }))
            || muster.reports().any(|(member, life, it)| {
                !it.would_vote_for(own.end) && guests.contains(&(member, life))
            })
    }

    /// Whether its only guest has, or is to get, just a copy of its table. See `survivor`.
    pub fn relies_on_a_first_copy(&self, view: &View) -> bool {
        let guests = match self.refounding.bid.as_ref().map(|it| &it.stage) {
            Some(Stage::Alone) => return true,
            Some(Stage::Fencing(era) | Stage::Inviting(era)) => era.guests.clone(),
            _ => self.refounding.muster.guests(self.report(view), view.links.len()),
        };
        let mut tenures = guests.iter().map(|(guest, _)| view.group.tenure(guest.0));
        tenures.any(|it| it.is_new && it.first_copy.is_some())
    }

    /// Whether the furthest log among those that report has all that was replicated, unless a disk is old unawares.
    pub fn has_met_every_quorum(&self, view: &View) -> bool {
        let reports = self.refounding.muster.reports();
        let size = view.links.len();
        reports.clone().count() == size - 1
            || Quorums::of(size).is_majority(reports.filter(|(.., it)| !it.is_lost).count() + 1)
    }

    /// Whether this replica is sound, every other reports that it has lost data, and none is known to have had more.
    pub fn has_the_only_log(&self, view: &View) -> bool {
        let lost = self.refounding.muster.reports().filter(|(.., it)| it.is_lost);
        self.standing.is_sound()
            && lost.count() == view.links.len() - 1
            && self.detector.has_every_marked_entry(view.log)
    }
}

impl Guard {
    /// Whether it has yet to fetch the entry of a founder that has invited it.
    pub(super) fn awaits_a_founders_log(&self, view: &View) -> bool {
        !self.standing.is_sound() && view.log.synced.term < self.refounding.accepted.0
    }

    pub(super) fn pick_era(&mut self, fence: Term, follows_a_power_cut: bool, step: &mut Step) {
        let (own, size) = (self.as_founder(step.view), step.view.links.len());
        let Refounding { muster, bid, .. } = &mut self.refounding;
        if bid.take_if(|it| matches!(it.stage, Stage::Alone)).is_some() {
            self.survivor.met_feeds_at = Some(step.view.ticks);
        }
        let bid = bid.as_mut().filter(|_| muster.has_a_following(own, size));
        let terms = muster.reports().map(|(.., it)| it.term);
        let latest = terms.fold(own.term.max(fence), Term::max);
        let first = if follows_a_power_cut { latest.next_age() } else { latest.next_era() };
        let Some((bid, first)) = bid.zip(first) else { return step.refuse() };
        bid.stage = Stage::Fencing(Era { first, guests: muster.guests(own, size) });
        muster.begin_founding();
        probe!("a replica fences an era");
        step.act(Action::Report(self.report(step.view)));
    }

    pub(super) fn note_proof(&mut self, step: &mut Step) {
        let Some(Bid { stage, .. }) = &mut self.refounding.bid else { return };
        let Stage::Fencing(era) = stage else { return };
        let first = era.first;
        *stage = Stage::Inviting(era.clone());
        self.accept(first, step);
        self.invite(step);
    }

    pub(super) fn tick_muster(&mut self, step: &mut Step) {
        if self.awaits_its_guests(step.view) {
            return self.tick_as_founder(step);
        } else if !self.may(Act::Refound, step.view) {
            (self.refounding.muster, self.refounding.bid) = Default::default();
            return;
        }
        let own = self.as_founder(step.view);
        if !self.refounding.muster.tick(own.is_outdated) {
            return;
        }
        step.act(Action::Report(self.report(step.view)));
        self.reconsider(own, step);
        self.invite(step);
        step.resume_with(Rest::FoundIfFollowed);
    }

    /// It leads as a founder, and its entry is not yet replicated.
    fn awaits_its_guests(&self, view: &View) -> bool {
        let (raft, era) = (view.raft(), self.refounding.accepted.0);
        view.is_leader()
            && era > 0
            && raft.term() == era + 1
            && raft.store().position_of(raft.log().committed()).term < raft.term()
    }

    fn tick_as_founder(&mut self, step: &mut Step) {
        let (muster, view) = (&mut self.refounding.muster, step.view);
        muster.tick(false);
        if muster.retreats(view.peers().map(|it| view.raft().matched(it)).sum()) {
            probe!("a founder steps down, since its guest logs nothing");
            step.act(Action::StepDown);
        }
    }

    pub(super) fn hear_report(&mut self, from: Member, report: Report, step: &mut Step) {
        if step.view.links[from.0].lateness < DEAF_TICKS {
            self.refounding.muster.hear(from, step.view.life_of(from), report);
            self.found_if_followed(step);
        }
    }

    pub(super) fn hear_invitation(&mut self, era: Term, step: &mut Step) {
        if self.may(Act::Refound, step.view) {
            self.accept(era, step);
        }
    }

    /// A guest then needs the answers of its peers after all.
    pub(super) fn lapse_if_outdated(&mut self, term: Term, step: &mut Step) {
        if self.awaits_a_founders_log(step.view) && term.era() > self.refounding.accepted {
            probe!("an invitation lapses");
            self.refounding.accepted = Term::default();
            self.standing.resume_inquiry(step.rng);
            step.act(Action::StepDown);
        }
    }

    fn report(&self, view: &View) -> Report {
        let is_synced = !view.is_logging_generations && !self.standing.is_suspect();
        Report {
            term: Term(view.raft().term()),
            end: view.raft().store().end(),
            floor: match self.standing.floor() {
                // A founder's invitation has replaced it, and the feeds were asked about that.
                Some(floor) if !self.awaits_a_founders_log(view) => floor,
                _ => Position::default(),
            },
            is_sound: self.standing.is_sound(),
            is_suspect: self.standing.is_suspect(),
            is_lost: self.standing.is_lost(),
            is_whole: view.is_whole
                && !view.is_hollow
                && view.is_restored
                && !view.may_have_a_second_life(),
            is_outdated: self.detector.is_of_a_past_era(view.raft()),
            is_stalled: view.is_stalled,
            is_founding: self.refounding.muster.is_founding(),
            accepted: if is_synced { self.refounding.accepted } else { Term::default() },
        }
    }

    /// Its report, for its own use. A hollow replica is as good as whole if its log continues a whole guest's.
    fn as_founder(&self, view: &View) -> Report {
        let (own, muster) = (self.report(view), &self.refounding.muster);
        let is_continued = |it: &Report| {
            let log = view.raft().store();
            let is_within = (log.base().index..own.end.index).contains(&it.end.index);
            it.is_whole && !it.is_lost && is_within && log.position_of(it.end.index) == it.end
        };
        let has_a_whole_guest = || {
            let guests = muster.guests(own, view.links.len());
            muster
                .reports()
                .any(|(member, life, it)| guests.contains(&(member, life)) && is_continued(&it))
        };
        let will_do = || view.is_hollow && !view.may_have_a_second_life() && has_a_whole_guest();
        let has_lost_data = |member| muster.reports().any(|it| it.0 == member && it.2.is_lost);
        let is_lost = own.is_lost && !self.stands_in_for(view).is_some_and(has_lost_data);
        Report { is_whole: own.is_whole || will_do(), is_lost, ..own }
    }

    /// Begins a bid, or ends one.
    fn reconsider(&mut self, own: Report, step: &mut Step) {
        let is_alone = own.can_found() && self.wants_to_glance_alone(step.view);
        let (Refounding { muster, bid, .. }, links) = (&mut self.refounding, step.view.links);
        // Such a peer has just come back, or has a leader. Either way no founder may be needed.
        // But one that waits for its first copy may never report.
        let is_undecided = |peer: Member| {
            let tenure = step.view.group.tenure(peer.0);
            !(tenure.is_new && tenure.first_copy.is_some())
                && links[peer.0].silent_ticks < LEASE_TICKS as u32
                && links[peer.0].lateness < DEAF_TICKS
                && muster.reports().all(|(member, ..)| member != peer)
        };
        let has_undecided = step.view.peers().any(is_undecided);
        let is_wanted = match bid {
            Some(Bid { end, .. }) if *end != own.end => false,
            Some(Bid { stage: Stage::Inviting(era), .. })
                if muster.passes_over(&era.guests, own, links.len()) =>
            {
                probe!("a founder passes over a guest whose disk has stalled");
                false
            }
            Some(Bid { stage: Stage::Fencing(era) | Stage::Inviting(era), .. }) => {
                own.term <= era.first && !own.is_lost && era.has_guests(muster, own, |_| true)
            }
            Some(Bid { stage: Stage::Alone, .. }) => is_alone,
            None if is_alone => true,
            _ => !has_undecided && muster.is_called(step.view.me(), own, links.len()),
        };
        if !is_wanted {
            self.refounding.give_up();
        } else if bid.is_none() {
            let stage = if is_alone { Stage::Alone } else { Stage::Glancing };
            *bid = Some(Bid { number: step.rng.u64(..), end: own.end, stage });
        }
    }

    fn invite(&self, step: &mut Step) {
        let Some(Bid { stage: Stage::Inviting(era), .. }) = &self.refounding.bid else { return };
        for &(guest, life) in &era.guests {
            if step.view.life_of(guest) == life {
                step.act(Action::Invite(guest, era.first));
            }
        }
    }

    fn accept(&mut self, era: Term, step: &mut Step) {
        if era <= self.refounding.accepted {
            return;
        }
        probe!("a replica accepts a founder's invitation");
        self.refounding.accepted = era;
        self.hear_of_term(era, step);
        self.catch_up_to(Position { term: era.0, index: 0 }, step);
        // Its acceptance waits for this, so that no crash can take it back to an earlier leader.
        step.act(Action::LogGenerations);
    }

    pub(super) fn found_if_followed(&mut self, step: &mut Step) {
        let Some(Bid { stage: Stage::Inviting(era), end, .. }) = &self.refounding.bid else {
            return;
        };
        let view = step.view;
        let (own, log) = (self.report(view), view.raft().log());
        let has_accepted = |it: &Report| it.accepted == era.first && it.term == era.first;
        let (first, end) = (era.first.0, *end);
        let is_unchanged =
            own.end == end && log.last_index() == end.index && log.persisted() == end.index;
        if self.may(Act::Refound, view)
            && is_unchanged
            && has_accepted(&own)
            && !self.as_founder(view).is_lost
            && era.has_guests(&self.refounding.muster, own, has_accepted)
        {
            probe!("a shard is refounded");
            tracing::warn!(group = view.group.name, era = first, "refounding the shard");
            self.refounding.give_up();
            self.detector.overrule_earlier_histories(first);
            self.become_sound(step);
            step.act(Action::Found);
        }
    }
}

impl Era {
    /// Whether every guest, in the life that was noted, can follow the founder and has said so.
    fn has_guests(&self, muster: &Muster, founder: Report, is: impl Fn(&Report) -> bool) -> bool {
        let guests =
            muster.reports().filter(|&(member, life, _)| self.guests.contains(&(member, life)));
        let can_follow = |it: &Report| it.is_within(founder.end) && it.term <= self.first && is(it);
        guests.filter(|(.., it)| can_follow(it)).count() == self.guests.len()
    }
}
