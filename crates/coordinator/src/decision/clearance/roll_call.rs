//! How a decision group's leader finds out that the group has forgotten outcomes.
//!
//! After a reboot, nothing in the group can tell its disks from a backup. It would find no outcome for
//! an id that has committed, and abort it. But the shards know how far its feeds once went, so every new
//! leader asks them. If one has logged more than there is, the leader *halts*: it serves nobody until an
//! operator vouches. It tells its followers, so that its successor does not serve even for a moment.
//!
//! If the group has not served since most of its machines booted, its leader waits for every answer. Otherwise
//! a shard that is down must not hold up every outcome. So the first leader after a start serves after a
//! moment, while it goes on asking. Later leaders do so at once, unless some member has restarted meanwhile.
//!
//! In a group of odd size, every leader waits that moment. Two of its majorities may share only one member, and if that
//! was resumed from a snapshot, only a shard's tally shows what it forgot. `testing/models/successors.py` models this.
//!
//! An answer counts only if it bears this roll call's nonce, and a shard's leader gives one only once a
//! majority has confirmed it. Otherwise it could be from before the commits that the group has forgotten.
//!
//! A shard that has no leader answers through its replicas, a majority of which have all that it ever
//! logged. One that has more than there is holds the group up, but only the shard's leader can halt it:
//! the replica may not have heard that a vouch has taken the place back.
//!
//! Old disks may lack a fence though they lack no commit. So the answers name the shard's term, which is
//! logged as a fence before the group serves.
//!
//! Old disks may also have an old layout, which lacks the very shard that is ahead. So the answers name the
//! shard's layout too, and the leader waits for one with more shards as it would for an answer. A store that is forming has no commits.
//! The other shards may be as old, so it asks the spares too, and heeds the nodes that its layout lacks, which call by themselves.
//! Those may be down or may not exist, so after a reboot it waits for them only a moment. But whenever one does name a shard
//! that it lacks, it stops until it has that layout, or an operator has accepted the loss. No shard has two replicas on
//! one host, so it does not wait for the spares of the last host, as it does not for a known shard's last replica.
//!
//! A replica that is vouched for takes its seat unknown to some members, which would later accept its former machine
//! and disk. It leaps to a far later term, which the shards' leaders hear of. A leader whose log lacks that term is contradicted.
//!
//! After a vouch it holds nothing up, but goes on asking. It tells the shards that are ahead, so that they halt
//! while the operator is still there. Once none is ahead, the vouch has lapsed, and cannot excuse a later loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_model::{GroupId, NodeId, Term, Timestamp, Topology, status::Halt};
use ledgerline_protocol::growth::Ratified;
use ledgerline_protocol::{
    AboutLayout, Every, FeedOffset, LayoutMark, Message, Moment, Nonce, Request, ToCoordinator,
    ToShard,
};
use ledgerline_replica::Round;

use super::{Action, Actions, Trust, View};
use crate::Shared;

const PATIENCE: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub struct RollCall {
    pub(super) nonce: Nonce,
    stage: Stage,
    waits_until: Moment,
    /// A node that the layout lacks may be up, and have yet to call.
    is_listening: bool,
    /// As [`ledgerline_replica::Replica::is_in_use`]. Until then it waits for as long as it takes.
    is_in_use: bool,
    /// As [`ledgerline_replica::Replica::is_excused`].
    is_excused: bool,
    asking: Every,
    /// The shards whose leaders have not answered, and what their replicas have said.
    silent: BTreeMap<GroupId, Replies>,
    /// The shards that have since named a tally which the log lacks, and how long it waits for each to confirm that.
    objectors: BTreeMap<GroupId, Moment>,
    by_replica: BTreeMap<(GroupId, NodeId), FeedOffset>,
    /// The shards' terms that it has heard of, and that are not yet fences in the log.
    unfenced: BTreeMap<GroupId, Term>,
    /// Its layout has [proposed a date](ledgerline_protocol::growth) that the log lacks, and the next leader's layout may too.
    lacks_a_proposal: bool,
    /// The shards whose leaders have answered, whatever they said.
    heard: BTreeSet<GroupId>,
    /// The version that this node has, and the later ones that shards have named.
    layout: Timestamp,
    later_layouts: BTreeMap<GroupId, LayoutMark>,
    /// The nodes of no open store that it asks, and whether each has answered.
    spares: BTreeMap<NodeId, bool>,
    /// Those that are silent could hold a majority of a shard.
    needs_a_spare: bool,
    /// The latest layout that one of them, or a forgotten node, has named.
    named_by_others: LayoutMark,
    /// That layout has a shard which this node's lacks.
    lacks_a_shard: bool,
    /// A shard that has heard of a term from after a vouch, of which this leader knows nothing.
    missed_a_vouch: Option<GroupId>,
    /// The latest such term.
    leap: Option<Term>,
}

/// Of a shard's replicas, while its leader is silent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Replies {
    TooFew,
    MajorityAgrees,
    OneIsAhead,
}

#[derive(Clone, Copy)]
enum Stage {
    /// It serves unless it [waits](RollCall::holds_up_service) for some node, or one contradicts it.
    Asking,
    /// This shard is ahead of the feed. That is also so for a leader that has been deposed, or whose
    /// followers have applied more than it has. So it waits for this round, and for this entry.
    Checking {
        shard: GroupId,
        logged: FeedOffset,
        round: Round,
        index: u64,
    },
    Halted(Halt),
    /// It serves, and tells the shards that are ahead.
    Vouched,
}

/// Whether the request must wait a little, because only a node that has yet to call may know that its id has committed.
pub fn is_too_soon_for(request: &Request, shared: &Shared) -> bool {
    let id = match request {
        Request::Commit(plan) => plan.key.id,
        Request::Lookup(txn) | Request::Resolve(txn, _) | Request::ResolveAsAdmin(txn, _) => txn.id,
        _ => return false,
    };
    shared.listening.holds_up(id, shared.clock)
}

impl RollCall {
    pub(super) fn begin(trust: Trust, term: Term, view: &View) -> Self {
        let View { replica, shared, .. } = view;
        let quorums = shared.topology.group(replica.group()).members.quorums();
        let (patience, stage) = match trust {
            Trust::Unknown => (PATIENCE, Stage::Asking),
            Trust::InUse if !quorums.survives_a_resumption() => (PATIENCE, Stage::Asking),
            Trust::InUse => (Duration::ZERO, Stage::Asking),
            Trust::Broken(halt) => (Duration::ZERO, Stage::Halted(halt)),
            Trust::Vouched => (Duration::ZERO, Stage::Vouched),
        };
        let mut roll_call = Self {
            nonce: shared.nonce(term),
            stage,
            waits_until: shared.clock.now + patience,
            is_listening: shared.listening.has_just_begun(),
            is_in_use: replica.is_in_use(),
            is_excused: replica.is_excused(),
            asking: Every::new(ASK_AGAIN_AFTER),
            silent: BTreeMap::new(),
            objectors: BTreeMap::new(),
            layout: Timestamp::default(),
            later_layouts: BTreeMap::new(),
            spares: BTreeMap::new(),
            needs_a_spare: false,
            named_by_others: shared.forgotten,
            lacks_a_shard: false,
            missed_a_vouch: None,
            leap: None,
            by_replica: BTreeMap::new(),
            unfenced: BTreeMap::new(),
            lacks_a_proposal: false,
            heard: BTreeSet::new(),
        };
        roll_call.handle_topology(&shared.topology);
        roll_call
    }

    pub(super) fn handle_topology(&mut self, topology: &Topology) {
        self.layout = topology.version();
        // Those nodes have no shard to be named by, so the wait for their layout is put down to the catalog.
        self.await_layout(Topology::CATALOG, self.named_by_others);
        self.later_layouts.retain(|_, named| named.version > self.layout);
        // A retired shard's heirs answer for it.
        self.silent.retain(|&shard, _| topology.find_group(shard).is_some());
        let last_open = self.later_layouts.values().map(|named| named.last_open).max();
        for shard in topology.shards() {
            let may_be_open = !topology.is_forming(shard) || Some(shard.id) <= last_open;
            if may_be_open && !self.heard.contains(&shard.id) {
                self.silent.entry(shard.id).or_insert(Replies::TooFew);
            }
        }
        let forming = topology.shards().iter().filter(|shard| topology.is_forming(shard));
        for spare in topology.spares().chain(forming.flat_map(|shard| shard.members)) {
            self.spares.entry(spare).or_insert(false);
        }
        self.count_spares(topology);
        // It need not wait for a layout whose shards it can all ask.
        self.later_layouts.retain(|_, named| !topology.has_caught_up_with(named.last_open));
        let LayoutMark { version, last_open } = self.named_by_others;
        self.lacks_a_shard = version > self.layout && !topology.has_caught_up_with(last_open);
    }

    pub(super) fn await_layout(&mut self, shard: GroupId, layout: LayoutMark) {
        if layout.version > self.layout {
            let named = self.later_layouts.entry(shard).or_default();
            *named = layout.max(*named);
        }
    }

    pub(super) fn note_spare(&mut self, node: NodeId, layout: LayoutMark, topology: &Topology) {
        if let Some(has_answered @ false) = self.spares.get_mut(&node) {
            *has_answered = true;
            self.count_spares(topology);
            self.heed(layout, topology);
        }
    }

    fn count_spares(&mut self, topology: &Topology) {
        let silent = self.silent_spares().filter(|&it| topology.has_node(it));
        let mut hosts = silent.map(|it| topology.host_of(it));
        let are_apart = hosts.next().is_some_and(|first| hosts.any(|it| it != first));
        drop(hosts);
        self.needs_a_spare = are_apart;
    }

    fn heed(&mut self, layout: LayoutMark, topology: &Topology) {
        if layout > self.named_by_others {
            self.named_by_others = layout;
            self.handle_topology(topology);
        }
    }

    fn lacks_a_shard(&self) -> bool {
        self.lacks_a_shard && !self.is_excused && !self.is_vouched()
    }

    /// Whether it would wait without end for a layout that some node has named.
    pub(super) fn lacks_a_layout(&self) -> bool {
        self.lacks_a_shard() || !self.later_layouts.is_empty() && !self.is_in_use
    }

    pub(super) fn is_asking(&self, shard: GroupId) -> bool {
        self.silent.contains_key(&shard)
    }

    /// Meanwhile it tells nothing, or another shard would log the tally that this one has refused.
    pub(super) fn ask_again(&mut self, shard: GroupId, now: Moment) {
        self.silent.entry(shard).or_insert(Replies::TooFew);
        self.objectors.insert(shard, now + PATIENCE);
    }

    fn awaits_an_objector(&self, now: Moment) -> bool {
        self.objectors.iter().any(|(&it, &end)| now < end && self.is_asking(it))
    }

    /// Unless it has found something else.
    pub(super) fn halt_for(&mut self, why: Halt) {
        if self.has_found_nothing() {
            self.halt_at_once(why);
        }
    }

    fn halt_at_once(&mut self, why: Halt) {
        tracing::error!(?why, "outcomes are lost: serving nobody until a vouch");
        self.stage = Stage::Halted(why);
    }

    pub(super) fn note_missed_vouch(&mut self, shard: GroupId, term: Term) {
        self.missed_a_vouch = Some(shard);
        self.leap = self.leap.max(Some(term));
    }

    pub(super) fn take_accepted_leap(&mut self) -> Option<Term> {
        self.leap.take_if(|_| matches!(self.stage, Stage::Vouched))
    }

    fn silent_spares(&self) -> impl Iterator<Item = NodeId> {
        let asked = self.spares.iter().take_while(|_| !self.is_vouched());
        asked.filter_map(|(&node, has_answered)| (!has_answered).then_some(node))
    }

    pub fn has_heard_every_spare(&self) -> bool {
        self.spares.values().all(|&has_answered| has_answered)
    }

    pub(super) fn holds_up_service(&self, now: Moment) -> bool {
        match self.stage {
            Stage::Asking => {
                self.is_contradicted()
                    || self.awaits_an_objector(now)
                    || self.awaits_other_nodes(now)
                    || self.lacks_an_answer() && self.waits_on(Replies::TooFew, now)
            }
            Stage::Checking { .. } | Stage::Halted(_) => true,
            Stage::Vouched => false,
        }
    }

    /// Those of no shard that it knows.
    fn awaits_other_nodes(&self, now: Moment) -> bool {
        let awaits_a_spare = now < self.waits_until && self.needs_a_spare;
        !self.is_in_use && (self.is_listening || awaits_a_spare)
    }

    fn lacks_an_answer(&self) -> bool {
        self.silent.values().any(|&replies| replies == Replies::TooFew)
            || !self.later_layouts.is_empty()
            || !self.unfenced.is_empty()
            || self.lacks_a_proposal
    }

    fn is_vouched(&self) -> bool {
        matches!(self.stage, Stage::Vouched)
    }

    fn has_a_finding(&self) -> bool {
        matches!(self.stage, Stage::Checking { .. } | Stage::Halted(_))
    }

    /// Whether the group is in use, and waits its moment for some shard.
    pub fn is_being_patient(&self, now: Moment) -> bool {
        self.is_in_use && now < self.waits_until && self.holds_up_service(now)
    }

    /// Whether it waits without limit for a shard that is overdue, and has found nothing amiss.
    pub(super) fn is_stuck(&self, now: Moment) -> bool {
        !self.is_in_use
            && now >= self.waits_until
            && self.has_found_nothing()
            && self.silent.values().any(|&it| it == Replies::TooFew && self.waits_on(it, now))
    }

    pub(super) fn accept_loss(&mut self) {
        self.stage = Stage::Vouched;
    }

    pub(super) fn has_outlived_its_vouch(&self) -> bool {
        self.is_vouched() && self.silent.is_empty()
    }

    /// The next leader may not wait for any answer, so this one waits for the record.
    pub(super) fn recall_fence(
        &mut self,
        shard: GroupId,
        term: Term,
        view: &View,
        out: &mut Actions,
    ) {
        if view.telling.is_none() {
            return;
        }
        out.push(Action::RecallFence(shard, term));
        if term > view.state.feeds.of(shard).fence {
            let awaited = self.unfenced.entry(shard).or_default();
            *awaited = term.max(*awaited);
        }
    }

    /// The shards that it waits to hear from.
    pub fn awaited(&self, now: Moment) -> Vec<GroupId> {
        let ahead = self.later_layouts.keys().filter(|it| !self.silent.contains_key(it));
        let awaited = self
            .silent
            .iter()
            .chain(ahead.map(|shard| (shard, &Replies::TooFew)))
            .chain(self.missed_a_vouch.iter().map(|shard| (shard, &Replies::OneIsAhead)))
            .filter(|&(&group, &replies)| {
                self.waits_on(replies, now) || group == Topology::CATALOG && self.lacks_a_shard()
            })
            .filter(|_| !self.has_a_finding());
        awaited.map(|(&shard, _)| shard).collect()
    }

    /// Whether some node knows of commits, a layout or a vouch that the group's disks lack.
    pub fn is_contradicted(&self) -> bool {
        !self.is_vouched()
            && (self.is_one_ahead() || self.lacks_a_layout() || self.missed_a_vouch.is_some())
    }

    fn is_one_ahead(&self) -> bool {
        self.silent.values().any(|&replies| replies == Replies::OneIsAhead)
    }

    pub(super) fn is_behind_a_shard(&self) -> bool {
        self.has_a_finding() || self.is_one_ahead()
    }

    pub(super) fn has_found_nothing(&self) -> bool {
        !self.has_a_finding() && !self.is_contradicted()
    }

    /// The next leader may serve before it has any answer, so this one must first act on those that it has.
    pub(super) fn may_step_down(&self) -> bool {
        self.has_found_nothing() && self.unfenced.is_empty()
    }

    /// Returns whether it would have waited for them without end, and has found nothing amiss.
    pub(super) fn excuse_the_silent(&mut self) -> bool {
        self.has_found_nothing()
            && !self.is_vouched()
            && self.silent.values().any(|&replies| replies == Replies::TooFew)
            && !std::mem::replace(&mut self.is_in_use, true)
    }

    pub fn halt(&self) -> Option<Halt> {
        if let Stage::Halted(halt) = self.stage { Some(halt) } else { None }
    }

    /// Returns whether it is the first answer. Only that may name a term, or a liar would keep raising it.
    pub(super) fn note(
        &mut self,
        shard: GroupId,
        logged: FeedOffset,
        view: &View,
        out: &mut Actions,
    ) -> bool {
        if logged <= view.feed_end(shard) {
            self.silent.remove(&shard);
        } else if matches!(self.stage, Stage::Asking | Stage::Halted(Halt::FewerOutcomes { .. }))
            && self.silent.contains_key(&shard)
        {
            let (round, index) = (out.confirm(view), view.replica.last_index());
            self.stage = Stage::Checking { shard, logged, round, index };
        }
        self.heard.insert(shard)
    }

    /// Likewise.
    pub(super) fn note_replica(&mut self, holder: (GroupId, NodeId), logged: FeedOffset) -> bool {
        self.by_replica.insert(holder, logged).is_none()
    }

    pub(super) fn turn(&mut self, view: &View, out: &mut Actions) {
        let View { replica, shared, .. } = view;
        self.is_in_use |= replica.is_in_use();
        self.is_excused = replica.is_excused();
        self.is_listening = shared.listening.has_just_begun();
        self.heed(shared.forgotten, &shared.topology);
        self.unfenced.retain(|&shard, term| *term > view.state.feeds.of(shard).fence);
        let due = Ratified::due_from(replica.group(), &shared.topology);
        self.lacks_a_proposal = due.is_some_and(|it| it.layout > view.state.ratified.layout);
        for (&shard, replies) in &mut self.silent {
            let members = shared.topology.group(shard).members;
            let answers = members.iter().filter_map(|&it| self.by_replica.get(&(shard, it)));
            *replies = if answers.clone().any(|&logged| logged > view.feed_end(shard)) {
                Replies::OneIsAhead
            } else if members.quorums().is_majority(answers.count()) {
                Replies::MajorityAgrees
            } else {
                Replies::TooFew
            };
        }
        // Even when it has halted, so that it has every fence by the time of a vouch.
        let is_due = self.asking.is_due(shared.clock.now);
        if is_due && !self.later_layouts.is_empty() {
            self.handle_topology(&shared.topology);
        }
        let has_accepted_a_loss = self.is_vouched() && replica.is_serving();
        for &shard in self.silent.keys().filter(|_| is_due) {
            for member in shared.topology.group(shard).members {
                out.send(member, ToShard::RollCall(replica.group(), self.nonce));
                if has_accepted_a_loss && self.heard.contains(&shard) {
                    let end = view.feed_end(shard);
                    out.send(member, ToShard::ShorterFeed(replica.group(), end));
                }
            }
        }
        for spare in self.silent_spares().filter(|_| is_due) {
            out.send(spare, Message::Layout(AboutLayout::RollCall(replica.group(), self.nonce)));
        }
        match self.stage {
            Stage::Checking { shard, logged, round, index }
                if replica.confirmed() >= round && replica.applied_index() >= index =>
            {
                let commits = logged.beyond(view.feed_end(shard));
                self.asking = Every::new(ASK_AGAIN_AFTER);
                if commits > 0 {
                    self.halt_at_once(Halt::Forgotten { shard, commits });
                } else {
                    self.stage = Stage::Asking;
                    self.silent.remove(&shard);
                }
            }
            Stage::Halted(halt) if is_due => {
                let told = [replica.group(), Topology::CATALOG]
                    .map(|it| shared.topology.group(it).members);
                for member in told.into_iter().flatten() {
                    out.send(member, ToCoordinator::Halted(replica.group(), halt));
                }
            }
            _ => {}
        }
    }

    fn waits_on(&self, replies: Replies, now: Moment) -> bool {
        match replies {
            _ if self.is_vouched() => false,
            Replies::TooFew => !self.is_in_use || now < self.waits_until,
            Replies::MajorityAgrees => false,
            Replies::OneIsAhead => true,
        }
    }
}
