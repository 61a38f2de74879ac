//! The last step: an outcome is told once some shard has logged a [tally](ledgerline_protocol::tally) that covers it.
//!
//! The keys are free by then. Only one of a few quick [`Talliers`] is asked, so that the others' logs can go on in
//! bulk. While it is late, more and more others are. And each is asked in its turn, which finds a quicker one.
//!
//! While every store is away no outcome is owed, and none is told: this log may be old without knowing it. After a
//! vouch, whichever shard an old log reaches should expose it, so a leader's first tally then goes to them all.
//! `testing/models/witnessing_stores.py` models this.
//!
//! Outcomes are owed, though, if the stores are up and cannot log, as on full disks or while they await an operator.
//! So once some shard has answered the roll call for a second, and none has logged, no outcome waits while that lasts.

use std::collections::{BTreeSet, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{ByGroup, Group, GroupId, NodeId};
use ledgerline_protocol::tally::{AboutTallies, Counted, Tally};
use ledgerline_protocol::{Every, Moment, Nonce, Response, ToShard, probe};
use ledgerline_replica::LEAPS;

use super::{Context, DecisionLeader, talliers::Talliers};
use crate::decision::outcomes::{Record, State};
use crate::shared::budget::cost;
use crate::{Caller, Shared};

/// Several times what a sound shard takes. Each further wait is longer by as much, up to [`MOST_LATE`] times.
const LATE_AFTER: Duration = Duration::from_millis(20);
const MOST_LATE: u32 = 5;
/// A second. They are counted rather than timed, so that a leader which was stalled does not give up.
const GIVES_UP_AFTER: u32 = 12;
const TURN_EVERY: Duration = Duration::from_millis(100);
/// Over a second's worth at the peak. Any more are asked for again.
const MOST_WAITING: usize = 1 << 17;
/// After a loss the count goes on from beyond any that the lost disks can have.
const LEAP: u64 = 1 << 40;

pub struct Telling {
    nonce: Nonce,
    /// The count before this leader's first outcome. It may be on its way to the log.
    inherited: u64,
    /// It has proposed a [`Record::Author`] since.
    has_signed: bool,
    /// The count of its first outcome, once every shard has been asked to log that.
    spread: u64,
    /// The highest count of a tally that each shard has named, and that this log has.
    checked: ByGroup<u64>,
    /// The shards that kept another leader's tally when they were asked, since this one had yet to check it.
    to_ask_again: BTreeSet<GroupId>,
    talliers: Talliers,
    /// The highest count that any shard is known to have logged.
    logged: u64,
    logged_by: Option<GroupId>,
    /// The highest that a shard's leader has named in the roll call, until that is proposed.
    named: Option<u64>,
    /// Each with the count that it waits for, and since when.
    waiting: VecDeque<(u64, Moment, Caller, Response)>,
    /// The last of the others to be asked.
    other: GroupId,
    late_at: Option<Moment>,
    times_late: u32,
    /// Since it was last late: the shards' nodes that have answered the roll call alone, and whether a leader has.
    answered_alone: BTreeSet<NodeId>,
    has_a_leader_answered: bool,
    turns: Every,
}

impl Telling {
    pub fn new(nonce: Nonce, state: &State, first: GroupId) -> Self {
        Self {
            nonce,
            inherited: state.count,
            has_signed: false,
            spread: 0,
            checked: ByGroup::default(),
            to_ask_again: BTreeSet::new(),
            talliers: Talliers::new(first),
            logged: 0,
            logged_by: None,
            named: None,
            waiting: VecDeque::new(),
            other: first,
            late_at: None,
            times_late: 0,
            answered_alone: BTreeSet::new(),
            has_a_leader_answered: false,
            turns: Every::new(TURN_EVERY),
        }
    }

    pub fn tally(&self, state: &State) -> Tally {
        Tally { leader: state.authors.of(state.count).unwrap_or(self.nonce), count: state.count }
    }

    /// Whether a new start of the count is on its way to the log.
    pub fn is_leaping(&self, state: &State) -> bool {
        state.count < self.inherited
    }

    /// Whether the tally counts outcomes that this log lacks. That is also so for a successor's.
    pub fn lacks(&self, other: Tally, state: &State) -> bool {
        match state.authors.of(other.count).filter(|_| !self.is_leaping(state)) {
            Some(author) => other.leader != author || other.count > state.count,
            None => {
                let tally = Tally { leader: self.nonce, count: state.count };
                Counted { tally, checked: self.inherited }.lacks(other)
            }
        }
    }

    fn counted_for(&self, shard: GroupId, state: &State) -> Counted {
        let anonymous = self.inherited.min(state.authors.start().unwrap_or(u64::MAX));
        Counted { tally: self.tally(state), checked: self.checked[shard].max(anonymous) }
    }

    /// For any response that may rest on the applied log.
    pub fn tell(&mut self, caller: Caller, response: Response, cx: &mut Context) {
        let needs_a_tally = match response {
            Response::Unavailable(_) => false,
            // Until some shard has taken one from this leader, its log may lack the outcome.
            Response::Undecided => self.logged == 0,
            // Several rejections show an outcome too.
            _ => true,
        };
        let count = cx.state.count.max(self.inherited);
        if !needs_a_tally || count <= self.logged {
            cx.shared.respond(caller, response);
        } else if self.waiting.len() < MOST_WAITING {
            self.waiting.push_back((count, cx.now, caller, response));
        }
    }

    /// Since when the oldest response has waited, and the shard whose tally let the last go, unless none did.
    pub fn progress(&self) -> (Option<Moment>, Option<GroupId>) {
        let tallier = self.logged_by.filter(|_| self.times_late < GIVES_UP_AFTER);
        (self.waiting.front().map(|it| it.1), tallier)
    }

    /// This leader's log must have all that it counts.
    pub fn note_held(&mut self, shard: GroupId, tally: Tally, about: AboutTallies, state: &State) {
        let is_an_answer = matches!(about, AboutTallies::Logged | AboutTallies::Kept);
        if is_an_answer && self.counted_for(shard, state).lacks(tally) {
            self.to_ask_again.insert(shard);
        }
        self.checked[shard] = tally.count.max(self.checked[shard]);
        match about {
            AboutTallies::Logged => self.note_logged(shard, tally.count),
            AboutTallies::SurveyedByLeader { .. } if tally.count > state.tallied => {
                self.named = self.named.max(Some(tally.count));
            }
            _ => {}
        }
    }

    /// To a roll call, from a shard's leader or else from that member.
    pub fn note_answer(&mut self, nonce: Nonce, member: Option<NodeId>) {
        if nonce == self.nonce {
            self.has_a_leader_answered |= member.is_none();
            self.answered_alone.extend(member);
        }
    }

    fn note_logged(&mut self, shard: GroupId, count: u64) {
        self.talliers.note_logged(shard, count, count > self.logged);
        if count > self.logged {
            self.logged_by = Some(shard);
            (self.logged, self.late_at, self.times_late) = (count, None, 0);
        }
    }

    pub fn turn(&mut self, cx: &mut Context) {
        while let Some(shard) = self.to_ask_again.pop_first() {
            self.ask(shard, cx);
        }
        if self.waiting.back().is_some_and(|it| it.0 > self.logged) {
            self.ask_for_those_who_wait(cx);
        }
        let slice = cx.shared.budget.slice();
        let has_given_up = self.times_late == GIVES_UP_AFTER;
        while self.waiting.front().is_some_and(|it| it.0 <= self.logged || has_given_up)
            && cx.shared.budget.allows(slice)
            && let Some((_, since, caller, response)) = self.waiting.pop_front()
        {
            cx.stats.waits.tally.record(cx.now - since);
            cx.shared.respond(caller, response);
        }
        let is_a_turn = self.turns.is_due(cx.now);
        if is_a_turn {
            self.ask_others(1, cx);
        }
        // No earlier term is from after a vouch.
        if self.nonce.term.0 >= LEAPS.start {
            self.spread_the_first_tally(is_a_turn, cx);
        }
    }

    /// A shard that has missed it is asked again in every turn. Its own turn may be seconds away.
    fn spread_the_first_tally(&mut self, is_a_turn: bool, cx: &mut Context) {
        let first = cx.state.count.min(self.inherited.saturating_add(1));
        let is_new = first > self.inherited && mem::replace(&mut self.spread, first) < first;
        if !is_new && !is_a_turn {
            return;
        }
        for shard in cx.shared.topology.clone().shards() {
            if self.talliers.logged_by(shard.id) < first {
                self.ask(shard.id, cx);
            }
        }
    }

    /// Beyond [`MOST_LATE`], only the time in which some shard answers counts. The question bears the roll call's
    /// nonce, so a shard that this leader has yet to hear from contradicts an old log by the same answer.
    fn count_lateness(&mut self, cx: &mut Context) {
        let Shared { topology, out, .. } = &mut *cx.shared;
        let alone = mem::take(&mut self.answered_alone);
        let has_answered = |shard: &Group| {
            let answers = shard.members.iter().filter(|it| alone.contains(it));
            shard.members.quorums().is_majority(answers.count())
        };
        let is_one_up = mem::take(&mut self.has_a_leader_answered)
            || topology.shards().iter().any(has_answered);
        self.times_late = match is_one_up || self.times_late < MOST_LATE {
            true => GIVES_UP_AFTER.min(self.times_late + 1),
            false => MOST_LATE.max(self.times_late - 1),
        };
        if self.times_late >= MOST_LATE {
            let question = || ToShard::RollCall(cx.replica.group(), self.nonce).into();
            let members = topology.shards().iter().flat_map(|it| it.members);
            out.extend(members.map(|it| (it, question())));
        }
    }

    fn ask_for_those_who_wait(&mut self, cx: &mut Context) {
        let is_late = *self.late_at.get_or_insert(cx.now + LATE_AFTER) <= cx.now;
        if is_late {
            probe!("a tally is late");
            self.count_lateness(cx);
            let lateness = self.times_late.min(MOST_LATE);
            self.late_at = Some(cx.now + LATE_AFTER * lateness);
            self.ask_others(lateness as usize, cx);
        }
        if is_late {
            self.ask(self.talliers.quickest(), cx);
        } else if self.talliers.under_way() < cx.state.count {
            let idle = self.talliers.idle_regular();
            self.ask(idle.unwrap_or(self.talliers.quickest()), cx);
            let has_no_trial =
                self.talliers.is_idle(self.other) || self.talliers.is_regular(self.other);
            if idle.is_none() && has_no_trial && self.talliers.wants_another() {
                probe!("every regular has a tally under way");
                self.ask_others(1, cx);
            }
        }
    }

    fn ask_others(&mut self, count: usize, cx: &mut Context) {
        let topology = cx.shared.topology.clone();
        let shards = topology.shards();
        let (earlier, later) = shards.split_at(shards.partition_point(|it| it.id <= self.other));
        let is_due = |&it: &GroupId| {
            self.talliers.logged_by(it) < cx.state.count
                && (it != self.talliers.quickest() || self.late_at.is_none())
        };
        let due = later.iter().chain(earlier).map(|it| it.id).filter(is_due);
        for shard in Vec::from_iter(due.take(count)) {
            self.other = shard;
            self.ask(shard, cx);
        }
    }

    /// Not with the next wave, since clients wait.
    fn ask(&mut self, shard: GroupId, cx: &mut Context) {
        self.talliers.note_asked(shard, cx.state.count);
        let (question, shared) = (
            ToShard::Tally(cx.replica.group(), self.counted_for(shard, cx.state)),
            &mut *cx.shared,
        );
        if self.times_late >= MOST_LATE {
            shared.directory.doubt(shard);
        }
        let leader = shared.directory.leader_of(shard);
        let leader = leader.filter(|it| shared.topology.shard_of(it.node) == Some(shard));
        shared.out.extend(leader.map(|it| (it.node, question.into())));
    }
}

impl DecisionLeader {
    /// To be called before an outcome is proposed.
    pub(super) fn begin_to_count(&mut self, cx: &Context) {
        if self.telling.has_signed {
            return;
        }
        if self.telling.inherited == 0 {
            self.count_from(1);
        }
        let version = cx.shared.topology.layout().versions.active;
        // The log may know of a later version than this node's layout does.
        if version >= ClusterVersion::TALLY_AUTHORS || cx.state.authors.start().is_some() {
            self.telling.has_signed = true;
            self.proposals.push(&Record::Author(self.telling.nonce), cost::VISIT);
        }
    }

    pub fn log_named_tally(&mut self) {
        if let Some(count) = self.telling.named.take() {
            self.proposals.push(&Record::Tallied(count), cost::VISIT);
        }
    }

    /// An operator has accepted that any outcome up to this count may be lost.
    pub fn count_past(&mut self, count: u64) {
        self.count_from(count.max(self.telling.inherited).saturating_add(LEAP));
    }

    fn count_from(&mut self, count: u64) {
        (self.telling.inherited, self.telling.has_signed) = (count, false);
        self.proposals.push(&Record::CountFrom(count), cost::VISIT);
    }
}
