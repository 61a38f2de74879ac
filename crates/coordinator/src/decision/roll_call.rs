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
//! that it lacks, it stops until it has that layout, or an operator has accepted the loss.
//!
//! A replica that is vouched for takes its seat unknown to some members, which would later accept its former machine
//! and disk. It leaps to a far later term, which the shards' leaders hear of. A leader whose log lacks that term is contradicted.
//!
//! After a vouch it holds nothing up, but goes on asking. It tells the shards that are ahead, so that they halt
//! while the operator is still there. Once none is ahead, the vouch has lapsed, and cannot excuse a later loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_model::{GroupId, NodeId, Term, Timestamp, Topology, status::Halt};
use ledgerline_protocol::{
    AboutLayout, Every, FeedOffset, LayoutMark, Message, Moment, Nonce, Request, ToCoordinator,
    ToShard,
};
use ledgerline_replica::{Replica, Round};

use crate::Shared;
use crate::decision::feeds::Feeds;

const PATIENCE: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// What a replica has learnt of its group's log since it started.
#[derive(Clone, Copy)]
pub enum Trust {
    Unknown,
    /// Some leader has served from it.
    InUse,
    /// A leader has halted since.
    Broken(Halt),
    /// An operator has accepted whatever it lacks, and some shard may still be ahead.
    Vouched,
}

pub struct RollCall {
    pub nonce: Nonce,
    waits_until: Moment,
    /// A node that the layout lacks may be up, and have yet to call.
    is_listening: bool,
    /// As [`Replica::is_in_use`]. Until then it waits for as long as it takes.
    is_in_use: bool,
    /// As [`Replica::is_excused`].
    is_excused: bool,
    asking: Every,
    /// The shards whose leaders have not answered, and what their replicas have said.
    silent: BTreeMap<GroupId, Tally>,
    /// The shards that have since named a tally which the log lacks, and how long it waits for each to confirm that.
    objectors: BTreeMap<GroupId, Moment>,
    by_replica: BTreeMap<(GroupId, NodeId), FeedOffset>,
    finding: Option<Finding>,
    /// The shards' terms that it has heard of, and that are not yet fences in the log.
    unfenced: BTreeMap<GroupId, Term>,
    /// The shards whose leaders have answered, whatever they said.
    heard: BTreeSet<GroupId>,
    /// The version that this node has, and the later ones that shards have named.
    layout: Timestamp,
    later_layouts: BTreeMap<GroupId, LayoutMark>,
    /// The nodes of no open store that it asks, and whether each has answered.
    spares: BTreeMap<NodeId, bool>,
    /// The latest layout that one of them, or a forgotten node, has named.
    named_by_others: LayoutMark,
    /// That layout has a shard which this node's lacks.
    lacks_a_shard: bool,
    /// A shard that has heard of a term from after a vouch, of which this leader knows nothing.
    missed_a_vouch: Option<GroupId>,
    /// The latest such term.
    leap: Option<Term>,
    is_vouched: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tally {
    TooFew,
    MajorityAgrees,
    OneIsAhead,
}

#[derive(Clone, Copy)]
enum Finding {
    /// This shard is ahead of the feed. That is also so for a leader that has been deposed, or whose
    /// followers have applied more than it has. So it waits for this round, and for this entry.
    Suspicion {
        shard: GroupId,
        logged: FeedOffset,
        round: Round,
        index: u64,
    },
    Loss(Halt),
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
    pub fn begin(trust: Trust, term: Term, replica: &Replica, shared: &Shared) -> Self {
        let quorums = shared.topology.group(replica.group()).members.quorums();
        let (patience, finding) = match trust {
            Trust::Unknown => (PATIENCE, None),
            Trust::InUse if !quorums.survives_a_resumption() => (PATIENCE, None),
            Trust::InUse | Trust::Vouched => (Duration::ZERO, None),
            Trust::Broken(halt) => (Duration::ZERO, Some(Finding::Loss(halt))),
        };
        let mut roll_call = Self {
            nonce: shared.nonce(term),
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
            named_by_others: shared.forgotten,
            lacks_a_shard: false,
            missed_a_vouch: None,
            leap: None,
            by_replica: BTreeMap::new(),
            finding,
            unfenced: BTreeMap::new(),
            heard: BTreeSet::new(),
            is_vouched: matches!(trust, Trust::Vouched),
        };
        roll_call.handle_topology(&shared.topology);
        roll_call
    }

    pub fn handle_topology(&mut self, topology: &Topology) {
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
                self.silent.entry(shard.id).or_insert(Tally::TooFew);
            }
        }
        let forming = topology.shards().iter().filter(|shard| topology.is_forming(shard));
        for spare in topology.spares().chain(forming.flat_map(|shard| shard.members)) {
            self.spares.entry(spare).or_insert(false);
        }
        // It need not wait for a layout whose shards it can all ask.
        self.later_layouts.retain(|_, named| topology.find_group(named.last_open).is_none());
        let LayoutMark { version, last_open } = self.named_by_others;
        self.lacks_a_shard = version > self.layout && topology.find_group(last_open).is_none();
    }

    pub fn await_layout(&mut self, shard: GroupId, layout: LayoutMark) {
        if layout.version > self.layout {
            let named = self.later_layouts.entry(shard).or_default();
            *named = layout.max(*named);
        }
    }

    pub fn note_spare(&mut self, node: NodeId, layout: LayoutMark, topology: &Topology) {
        if let Some(has_answered @ false) = self.spares.get_mut(&node) {
            *has_answered = true;
            self.heed(layout, topology);
        }
    }

    fn heed(&mut self, layout: LayoutMark, topology: &Topology) {
        if layout > self.named_by_others {
            self.named_by_others = layout;
            self.handle_topology(topology);
        }
    }

    fn lacks_a_shard(&self) -> bool {
        self.lacks_a_shard && !self.is_excused && !self.is_vouched
    }

    /// Whether it would wait without end for a layout that some node has named.
    pub fn lacks_a_layout(&self) -> bool {
        self.lacks_a_shard() || !self.later_layouts.is_empty() && !self.is_in_use
    }

    pub fn is_asking(&self, shard: GroupId) -> bool {
        self.silent.contains_key(&shard)
    }

    /// Meanwhile it tells nothing, or another shard would log the tally that this one has refused.
    pub fn ask_again(&mut self, shard: GroupId, now: Moment) {
        self.silent.entry(shard).or_insert(Tally::TooFew);
        self.objectors.insert(shard, now + PATIENCE);
    }

    fn awaits_an_objector(&self, now: Moment) -> bool {
        !self.is_vouched && self.objectors.iter().any(|(&it, &end)| now < end && self.is_asking(it))
    }

    /// Unless it has found something else.
    pub fn halt_for(&mut self, why: Halt) {
        if self.has_found_nothing() {
            tracing::error!(?why, "outcomes are lost: serving nobody until a vouch");
            self.finding = Some(Finding::Loss(why));
        }
    }

    pub fn note_missed_vouch(&mut self, shard: GroupId, term: Term) {
        self.missed_a_vouch = Some(shard);
        self.leap = self.leap.max(Some(term));
    }

    pub fn take_accepted_leap(&mut self) -> Option<Term> {
        self.leap.take_if(|_| self.is_vouched)
    }

    fn silent_spares(&self) -> impl Iterator<Item = NodeId> {
        let asked = self.spares.iter().take_while(|_| !self.is_vouched);
        asked.filter_map(|(&node, has_answered)| (!has_answered).then_some(node))
    }

    pub fn holds_up_service(&self, now: Moment) -> bool {
        let lacks_an_answer = self.silent.values().any(|&tally| tally == Tally::TooFew)
            || !self.later_layouts.is_empty()
            || !self.unfenced.is_empty();
        self.finding.is_some()
            || !self.is_in_use && !self.is_vouched && self.is_listening
            || !self.is_in_use && now < self.waits_until && self.silent_spares().next().is_some()
            || self.is_contradicted()
            || self.awaits_an_objector(now)
            || lacks_an_answer && self.waits_on(Tally::TooFew, now)
    }

    /// Whether the group is in use, and waits its moment for some shard.
    pub fn is_being_patient(&self, now: Moment) -> bool {
        self.is_in_use && now < self.waits_until && self.holds_up_service(now)
    }

    /// Whether it waits without limit for a shard that is overdue, and has found nothing amiss.
    pub fn is_stuck(&self, now: Moment) -> bool {
        !self.is_in_use
            && now >= self.waits_until
            && self.has_found_nothing()
            && self.silent.values().any(|&it| it == Tally::TooFew && self.waits_on(it, now))
    }

    pub fn accept_loss(&mut self) {
        (self.is_vouched, self.finding) = (true, None);
    }

    pub fn has_outlived_its_vouch(&self) -> bool {
        self.is_vouched && self.silent.is_empty()
    }

    /// The next leader may not wait for any answer, so this one waits for the record.
    pub fn await_fence(&mut self, shard: GroupId, term: Term, feeds: &Feeds) {
        if term > feeds.of(shard).fence {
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
            .chain(ahead.map(|shard| (shard, &Tally::TooFew)))
            .chain(self.missed_a_vouch.iter().map(|shard| (shard, &Tally::OneIsAhead)))
            .filter(|&(&group, &tally)| {
                self.waits_on(tally, now) || group == Topology::CATALOG && self.lacks_a_shard()
            })
            .filter(|_| self.finding.is_none());
        awaited.map(|(&shard, _)| shard).collect()
    }

    /// Whether some node knows of commits, a layout or a vouch that the group's disks lack.
    pub fn is_contradicted(&self) -> bool {
        !self.is_vouched
            && (self.is_one_ahead() || self.lacks_a_layout() || self.missed_a_vouch.is_some())
    }

    fn is_one_ahead(&self) -> bool {
        self.silent.values().any(|&tally| tally == Tally::OneIsAhead)
    }

    pub fn is_behind_a_shard(&self) -> bool {
        self.finding.is_some() || self.is_one_ahead()
    }

    pub fn has_found_nothing(&self) -> bool {
        self.finding.is_none() && !self.is_contradicted()
    }

    /// The next leader may serve before it has any answer, so this one must first act on those that it has.
    pub fn may_step_down(&self) -> bool {
        self.has_found_nothing() && self.unfenced.is_empty()
    }

    /// Returns whether it would have waited for them without end, and has found nothing amiss.
    pub fn excuse_the_silent(&mut self) -> bool {
        self.has_found_nothing()
            && !self.is_vouched
            && self.silent.values().any(|&tally| tally == Tally::TooFew)
            && !std::mem::replace(&mut self.is_in_use, true)
    }

    pub fn halt(&self) -> Option<Halt> {
        if let Some(Finding::Loss(halt)) = self.finding { Some(halt) } else { None }
    }

    /// Returns whether it is the first answer. Only that may name a term, or a liar would keep raising it.
    pub fn note(
        &mut self,
        shard: GroupId,
        logged: FeedOffset,
        feed_end: FeedOffset,
        replica: &mut Replica,
    ) -> bool {
        if logged <= feed_end {
            self.silent.remove(&shard);
        } else if matches!(self.finding, None | Some(Finding::Loss(Halt::FewerOutcomes { .. })))
            && !self.is_vouched
            && self.silent.contains_key(&shard)
        {
            let (round, index) = (replica.confirm(), replica.last_index());
            self.finding = Some(Finding::Suspicion { shard, logged, round, index });
        }
        self.heard.insert(shard)
    }

    /// Likewise.
    pub fn note_replica(&mut self, holder: (GroupId, NodeId), logged: FeedOffset) -> bool {
        self.by_replica.insert(holder, logged).is_none()
    }

    pub fn turn(&mut self, feeds: &Feeds, replica: &Replica, shared: &mut Shared) {
        self.is_in_use |= replica.is_in_use();
        self.is_excused = replica.is_excused();
        self.is_listening = shared.listening.has_just_begun();
        self.heed(shared.forgotten, &shared.topology);
        self.unfenced.retain(|&shard, term| *term > feeds.of(shard).fence);
        for (&shard, tally) in &mut self.silent {
            let members = shared.topology.group(shard).members;
            let answers = members.iter().filter_map(|&it| self.by_replica.get(&(shard, it)));
            *tally =
                if answers.clone().any(|&logged| logged > feeds.end_of(shard, &shared.topology)) {
                    Tally::OneIsAhead
                } else if members.quorums().is_majority(answers.count()) {
                    Tally::MajorityAgrees
                } else {
                    Tally::TooFew
                };
        }
        // Even when it has halted, so that it has every fence by the time of a vouch.
        let is_due = self.asking.is_due(shared.clock.now);
        if is_due && !self.later_layouts.is_empty() {
            self.handle_topology(&shared.topology);
        }
        let has_accepted_a_loss = self.is_vouched && replica.is_serving();
        for &shard in self.silent.keys().filter(|_| is_due) {
            for member in shared.topology.group(shard).members {
                shared.send(member, ToShard::RollCall(replica.group(), self.nonce));
                if has_accepted_a_loss && self.heard.contains(&shard) {
                    let end = feeds.end_of(shard, &shared.topology);
                    shared.send(member, ToShard::ShorterFeed(replica.group(), end));
                }
            }
        }
        for spare in self.silent_spares().filter(|_| is_due) {
            shared.send(spare, Message::Layout(AboutLayout::RollCall(replica.group(), self.nonce)));
        }
        match self.finding {
            Some(Finding::Suspicion { shard, logged, round, index })
                if replica.confirmed() >= round && replica.applied_index() >= index =>
            {
                let commits = logged.beyond(feeds.end_of(shard, &shared.topology));
                let loss = Finding::Loss(Halt::Forgotten { shard, commits });
                self.finding = (commits > 0).then_some(loss);
                self.asking = Every::new(ASK_AGAIN_AFTER);
                match self.halt() {
                    Some(why) => {
                        tracing::error!(?why, "outcomes are lost: serving nobody until a vouch")
                    }
                    None => drop(self.silent.remove(&shard)),
                }
            }
            Some(Finding::Loss(halt)) if is_due => {
                let told = [replica.group(), Topology::CATALOG]
                    .map(|it| shared.topology.group(it).members);
                for member in told.into_iter().flatten() {
                    shared.send(member, ToCoordinator::Halted(replica.group(), halt));
                }
            }
            _ => {}
        }
    }

    fn waits_on(&self, tally: Tally, now: Moment) -> bool {
        match tally {
            _ if self.is_vouched => false,
            Tally::TooFew => !self.is_in_use || now < self.waits_until,
            Tally::MajorityAgrees => false,
            Tally::OneIsAhead => true,
        }
    }
}
