//! A branch that cannot be voted on at once waits for the thread, a key or the disk, but not for long.

use std::mem;

use ledgerline_model::{Reason, layout::ClusterVersion};
use ledgerline_protocol::timing::BRANCH_WAIT;
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{Moment, Reply, probe};
use ledgerline_storage::{Fault, Miss, Pins};

use super::branches::{BRANCH_WORK, Branch};
use super::fairness::Flow;
use super::session::AttemptState;
use super::{Context, Leader, replay_limit, reply};
use crate::locks::{LockMode, Obstacle, Ticket};

/// One key's queue may grow to this many times the places that are still free in all queues.
const QUEUE_SHARE: usize = 4;

impl Leader {
    /// Has a branch that is new, or has just been paused, wait for the thread.
    pub(super) fn wait_for_thread(&mut self, mut branch: Box<Branch>, cx: &mut Context) {
        let (flow, ticket) = (branch.share.flow(), branch.ticket);
        match &mut branch.evaluation {
            None => self.make_ready(flow, ticket),
            Some(_) if self.long_branches.request(flow, ticket, cx.now) => {
                self.make_ready(Flow::LongBranch, ticket);
            }
            Some(first_slice) => {
                probe!("a long branch waits for another");
                first_slice.abandon(&mut self.keys.locks);
                branch.evaluation = None;
            }
        }
        if !self.find_memory(&mut branch) {
            probe!("a shard has no memory for a branch");
            return self.refuse_as_busy(branch, cx);
        }
        branch.is_scheduled = true;
        self.let_others_pass(&branch);
        self.branches.insert(branch);
    }

    /// The branch has been paused after this much work.
    pub(super) fn wait_for_next_slice(
        &mut self,
        branch: Box<Branch>,
        work: Work,
        cx: &mut Context,
    ) {
        if self.long_branches.charge(branch.ticket, work) {
            self.wait_for_thread(branch, cx);
        } else {
            self.give_way(branch, cx);
        }
    }

    /// The long branch keeps nothing of its work, and waits until nobody else wants the slot.
    fn give_way(&mut self, mut branch: Box<Branch>, cx: &mut Context) {
        self.stop_waiting(&mut branch, cx.now);
        branch.pins = Pins::default();
        let bytes = branch.bytes();
        if !self.memory.resize(&mut branch.share, bytes) {
            return self.refuse_as_busy(branch, cx);
        }
        self.long_branches.defer(branch.ticket);
        branch.is_scheduled = true;
        self.branches.insert(branch);
    }

    /// A branch that is alone must have room, however large, and it can do without its pins.
    fn find_memory(&mut self, branch: &mut Branch) -> bool {
        let bytes = branch.bytes();
        self.memory.resize(&mut branch.share, bytes) || {
            branch.pins = Default::default();
            self.memory.release(&mut branch.pins_share);
            self.memory.resize(&mut branch.share, bytes)
        }
    }

    /// Lets the next long branch begin, if it can. Returns false if not.
    pub(super) fn begin_long_branch(&mut self, cx: &Context) -> bool {
        let Some(ticket) = self.long_branches.grant(cx.now) else { return false };
        if self.branches.contains(ticket) {
            self.make_ready(Flow::LongBranch, ticket);
        } else {
            self.long_branches.release(ticket);
        }
        true
    }

    /// Has the branch wait for a key. It holds nothing meanwhile.
    ///
    /// It gives up its places for other keys, which would stand idle for as long as this one is in
    /// doubt. But two busy keys may never be free at once. So if it has seen this one come free
    /// before, it keeps them. Only younger branches wait for those, which can close no cycle.
    pub(super) fn wait_for_key(
        &mut self,
        mut branch: Box<Branch>,
        mut obstacle: Obstacle,
        cx: &mut Context,
    ) {
        self.long_branches.release(branch.ticket);
        let locks = &mut self.keys.locks;
        for Obstacle { key, .. } in branch.obstacle.iter().chain(&branch.kept_places) {
            if *key != obstacle.key && locks.is_free(key) && !branch.missed_keys.contains(key) {
                branch.missed_keys.push(key.clone());
            }
        }
        self.consider_right_of_way(&mut branch, cx);
        let locks = &mut self.keys.locks;
        let keeps_places =
            branch.missed_keys.contains(&obstacle.key) && !replay_limit::is_room(&obstacle);
        let is_same_key = |place: &Obstacle| place.key == obstacle.key;
        if obstacle.mode == LockMode::Confirm
            && (!branch.missed_keys.is_empty() || branch.obstacle.as_ref().is_some_and(is_same_key))
        {
            // The key has changed hands and the read may still hold, so being overtaken need not
            // end in a conflict. It could starve.
            obstacle.mode = LockMode::Exclusive;
        }
        obstacle.mode = locks.lane_for(&obstacle, branch.ticket);
        let queues = &mut locks.queues;
        cx.stats.queued += u64::from(branch.obstacle.is_none());
        let mut has_place = false;
        for place in branch.obstacle.take().into_iter().chain(mem::take(&mut branch.kept_places)) {
            let is_kept =
                keeps_places && place.mode != LockMode::Confirm && !replay_limit::is_room(&place);
            if place == obstacle {
                queues.stay(&place, branch.ticket);
                has_place = true;
            } else if is_kept && place.key != obstacle.key {
                probe!("a waiter keeps its place for one key while it waits for another");
                queues.stay(&place, branch.ticket);
                branch.kept_places.push(place);
            } else {
                queues.leave(&place, branch.ticket);
            }
        }
        if has_place {
            branch.obstacle = Some(obstacle);
            return self.branches.insert(branch);
        }
        let free = cx.setup.tuning.waiters.saturating_sub(queues.waiters());
        if queues.waiters_for(&obstacle.key) >= QUEUE_SHARE * free || !self.find_memory(&mut branch)
        {
            probe!("a shard's wait queue is full");
            super::hindrances::report_crowd(&branch, &obstacle, cx);
            return self.refuse_as_busy(branch, cx);
        }
        if !replay_limit::is_room(&obstacle) {
            report(&mut branch, cx);
        }
        self.keys.locks.queues.join(&obstacle, branch.ticket);
        branch.last_move = (self.keys.locks.queues.moves_of(&obstacle.key), cx.now);
        branch.obstacle = Some(obstacle);
        self.branches.insert(branch);
    }

    /// The request has come again. If the branch's key has not changed hands meanwhile, its coordinator is told.
    pub(super) fn report_standstill(&mut self, ticket: Ticket, cx: &mut Context) {
        let branch = self.branches.get_mut(ticket).expect("it was just seen");
        let is_known = cx.setup.topology.layout().versions.active >= ClusterVersion::STANDSTILLS;
        let obstacle = branch.obstacle.as_ref().filter(|it| is_known && !replay_limit::is_room(it));
        let Some(moves) = obstacle.map(|it| self.keys.locks.queues.moves_of(&it.key)) else {
            return;
        };
        if moves == branch.last_move.0 {
            let standstill = Reply::Standstill(cx.now - branch.last_move.1);
            reply(cx.out, branch.coordinator, branch.attempt, standstill);
        } else {
            branch.last_move = (moves, cx.now);
        }
    }

    /// A pick has taken its place in a line for seats.
    pub(super) fn wait_for_seats(&mut self, mut branch: Box<Branch>, cx: &mut Context) {
        if !self.find_memory(&mut branch) {
            return self.refuse_as_busy(branch, cx);
        }
        cx.stats.queued += u64::from(!branch.is_reported);
        report(&mut branch, cx);
        self.branches.insert(branch);
    }

    /// Has the branch wait for the disk. It holds no keys meanwhile, and no place in a queue:
    /// those behind it would otherwise have their data read one after another.
    pub(super) fn wait_for_disk(
        &mut self,
        mut branch: Box<Branch>,
        mut miss: Miss,
        cx: &mut Context,
    ) {
        probe!("a branch waits for the disk");
        self.long_branches.release(branch.ticket);
        if branch.obstacle.is_some() {
            probe!("a waiter leaves its queue to wait for the disk");
            self.leave_queues(&mut branch);
        }
        if !self.find_memory(&mut branch) {
            return self.refuse_as_busy(branch, cx);
        }
        branch.pins.add(&mut miss, self.memory.spare(Flow::Pins));
        let has_room = self.memory.resize(&mut branch.pins_share, branch.pins.bytes());
        debug_assert!(has_room, "it has taken only what was spare");
        self.fetches.wait(branch.ticket, miss);
        self.branches.insert(branch);
    }

    pub(super) fn leave_queues(&mut self, branch: &mut Branch) {
        for place in branch.obstacle.take().into_iter().chain(branch.kept_places.drain(..)) {
            self.keys.locks.queues.leave(&place, branch.ticket);
        }
    }

    /// Wakes the waiters whom no finish will wake.
    pub(super) fn wake_waiters(&mut self, cx: &Context) {
        self.expire_right_of_way(cx.now);
        if self.keys.locks.queues.waiters() > 0 {
            if self.deferred_wakes.is_due(cx.now) {
                self.keys.locks.queues.wake_deferred();
            }
            self.wake_for_room(cx);
        }
    }

    /// Evaluates one waiter again whose key has changed hands. Returns false if there is none.
    ///
    /// After a sale, a whole queue is refused in this way. After an abort, the first waiter that
    /// fits takes over, and the rest stay where they are.
    pub(super) fn retry_waiter(&mut self, cx: &mut Context) -> Result<bool, Fault> {
        let Some(ticket) = self.keys.locks.queues.next_to_try() else { return Ok(false) };
        let branch = self.branches.remove(ticket).expect("it is waiting");
        if branch.is_scheduled {
            // It is a long branch, and is still trying.
            self.let_others_pass(&branch);
            self.branches.insert(branch);
        } else {
            self.run_branch(branch, cx)?;
        }
        Ok(true)
    }

    /// Gets rid of one branch that has taken too long, or that nobody waits for any more. Returns
    /// false if there is none.
    pub(super) fn expire_branch(&mut self, cx: &mut Context) -> bool {
        let running = self.long_branches.slot();
        let others = self.branches.iter().map(|branch| (branch.ticket, branch.since));
        let oldest = others.filter(|(it, _)| running.is_none_or(|(slot, _)| slot != *it)).take(1);
        let is_late = |(_, since): &_| self.time_served(*since, cx.now) > BRANCH_WAIT;
        let late = oldest.chain(running).find(is_late);
        if let Some((ticket, _)) = late {
            probe!("a waiter gives up");
            let branch = self.branches.remove(ticket).expect("it has not ended");
            self.refuse_as_busy(branch, cx);
            return true;
        }
        let groups = cx.setup.topology.decision_groups().iter();
        let mut firsts = groups.filter_map(|group| self.branches.first_of(group.id));
        let over = firsts.find(|(it, _)| self.sessions.state_of(*it) == AttemptState::Over);
        let Some((_, ticket)) = over else { return false };
        probe!("a waiter's coordinator has moved on, or is deposed");
        self.drop_branch(ticket, cx.now);
        true
    }

    /// A key's queue waits while its first waiter is evaluated, unless that only confirms a read.
    fn let_others_pass(&mut self, branch: &Branch) {
        if let Some(obstacle) = branch.obstacle.as_ref().filter(|it| it.mode == LockMode::Confirm) {
            self.keys.locks.queues.stay(obstacle, branch.ticket);
        }
    }

    pub(super) fn refuse_as_busy(&mut self, branch: Box<Branch>, cx: &mut Context) {
        self.answer(branch, Reply::Refused { reason: Reason::Busy, op: None }, cx);
    }

    pub(super) fn drop_branch(&mut self, ticket: Ticket, now: Moment) {
        work::charge(BRANCH_WORK);
        let mut branch = self.branches.remove(ticket).expect("it was just seen");
        self.stop_waiting(&mut branch, now);
    }

    /// Frees all that the branch has had while it was not yet voted on.
    pub(super) fn stop_waiting(&mut self, branch: &mut Branch, now: Moment) {
        if let Some(mut evaluation) = branch.evaluation.take() {
            probe!("a paused branch is abandoned");
            evaluation.abandon(&mut self.keys.locks);
            self.unblock_reads(branch.ticket, now);
        }
        self.leave_queues(branch);
        self.leave_picking(branch);
        self.end_right_of_way(branch.ticket);
        self.long_branches.release(branch.ticket);
        self.fetches.forget(branch.ticket);
        self.memory.release(&mut branch.share);
        self.memory.release(&mut branch.pins_share);
    }
}

/// Tells the coordinator, once, that the delay is contention.
fn report(branch: &mut Branch, cx: &mut Context) {
    if !mem::replace(&mut branch.is_reported, true) {
        reply(cx.out, branch.coordinator, branch.attempt, Reply::Queued);
    }
}
