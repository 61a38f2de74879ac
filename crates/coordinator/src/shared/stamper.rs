//! Fetches timestamps from the catalog, in batches.
//!
//! The leader's timestamps are valid only if a majority, asked after the batch was closed,
//! is still in the leader's term. Then no later leader existed when they were asked for, so each
//! is above every timestamp that anyone had been given by then. No clock or lease is involved.
//! An answer does not count if another one shows that its giver has gone back to an earlier state.
//! An even catalog's followers are asked by way of its leader, and [endorse](ledgerline_protocol::endorsement) its timestamps.
//!
//! A leader that has gone back in its own term may be known to nobody who answers. So each also names the newest
//! commit in its node's decision logs, and counts only for timestamps above that.
//!
//! A read waits for a batch that is closed after it has arrived, and a commit for one that is closed after its
//! last vote. A batch has a *spare* timestamp for every attempt that is in progress, and carries the [`Deposits`].

use std::{collections::VecDeque, mem, ops::Range, sync::Arc, time::Duration};

use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{ByGroup, GroupId, NodeId, Term, Timestamp, Topology};
use ledgerline_protocol::distances::Reach;
use ledgerline_protocol::endorsement::Members;
use ledgerline_protocol::pledge::{AboutPledges, ForNotary};
use ledgerline_protocol::{AttemptId, Message, Moment, Outbox, Stamps, probe, timing};

use super::answers::{Answer, Answers};
use super::deposits::Deposits;

/// With endorsements, it is twice what the last two batches took, if that is longer.
const ASK_ALL_AFTER: Duration = Duration::from_millis(8);
/// A batch goes again after as long as it has already waited, or as the last two have taken, within these bounds.
/// Without that backoff, repeats would fill the connection to a replica that is merely behind (`journal/forwarding.md`).
const RESEND_AFTER: Duration = Duration::from_millis(20);
const RESEND_BY: Duration = Duration::from_millis(250);
/// Where a round trip takes longer than this, the next batch does not wait for it.
const BATCH_GAP: Duration = Duration::from_millis(1);
const BATCHES: usize = 8;
/// So that closing a batch is a short step. Eight of these cover the peak over a round trip of 0.4 s.
const BATCH_STAMPS: usize = 4_096;
/// By now whoever wanted the timestamp has given up or asked again.
pub const FORGET_AFTER: Duration = timing::GIVE_UP_AFTER;

#[derive(Clone, Copy)]
pub enum Purpose {
    Read(u64),
    /// Only to see whether the catalog answers.
    Probe(AttemptId),
}

/// Whether another batch is wanted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    None,
    /// Somebody lacks nothing else.
    Now,
}

pub struct TimestampClient {
    pub deposits: Deposits,
    /// Of the catalog.
    pub reach: Reach,
    waiting: VecDeque<(Moment, Purpose)>,
    /// What commits need of the next batch.
    ordered: Demand,
    /// The newest valid batch's number, and those of its spare timestamps that are still unused.
    newest_batch: u64,
    spares: Range<u64>,
    closings: Arc<ByGroup<Timestamp>>,
    /// Under way, oldest first.
    batches: Vec<Batch>,
    last_batch: u64,
    /// The highest valid timestamp seen, and the fences that came with it.
    issued: Timestamp,
    fences: Arc<ByGroup<Term>>,
    /// As in the [`Stamps`] that it came with.
    layout: Timestamp,
    /// The replicas that the last batch had answers from. The next tries without the others.
    quick: Members,
    /// How long the last two batches took.
    took: [Duration; 2],
}

struct Batch {
    number: u64,
    purposes: Vec<Purpose>,
    /// One timestamp for each purpose, and then the spares.
    count: u32,
    notary: ForNotary,
    closed: Moment,
    resend_at: Moment,
    is_sent: bool,
    answers: Answers,
}

impl Batch {
    fn question(&self, endorsers: Option<Members>) -> Message {
        let (batch, count, notary) = (self.number, self.count, self.notary.clone());
        match endorsers {
            Some(endorsers) => AboutPledges::StampWith { batch, count, notary, endorsers }.into(),
            None => AboutPledges::Stamp { batch, count, notary }.into(),
        }
    }
}

pub fn goes_by_endorsements(topology: &Topology) -> bool {
    topology.layout().versions.active >= ClusterVersion::ENDORSEMENTS
        && topology.group(Topology::CATALOG).members.quorums().survives_a_resumption()
}

impl TimestampClient {
    pub fn new(first_batch: u64) -> Self {
        let (waiting, issued, fences) = Default::default();
        Self {
            deposits: Deposits::default(),
            reach: Reach::default(),
            waiting,
            ordered: Demand::None,
            newest_batch: first_batch,
            spares: 0..0,
            closings: Arc::default(),
            batches: Vec::new(),
            last_batch: first_batch,
            issued,
            fences,
            layout: Timestamp::default(),
            quick: Members::ALL,
            took: Default::default(),
        }
    }

    /// Has another batch fetched, and returns its number. It will be asked for after this call.
    pub fn order(&mut self) -> u64 {
        self.ordered = Demand::Now;
        self.last_batch + 1
    }

    pub fn is_fetching(&self) -> bool {
        self.newest_batch < self.last_batch
    }

    pub fn newest_batch(&self) -> u64 {
        self.newest_batch
    }

    /// A timestamp that nobody else will get, if the newest batch has one that is high enough.
    pub fn take_above(&mut self, floor: Timestamp) -> Option<Timestamp> {
        (self.spares.start > floor.0).then(|| self.spares.next().map(Timestamp)).flatten()
    }

    pub fn request(&mut self, purpose: Purpose, now: Moment) {
        self.waiting.push_back((now, purpose));
    }

    /// The catalog has a new leader, which has heard of none of the batches.
    pub fn handle_new_leader(&mut self, now: Moment) {
        self.batches.iter_mut().for_each(|batch| batch.resend_at = now);
    }

    /// The catalog may have gone back, so no answer that is already on its way may count.
    pub fn ask_afresh(&mut self) {
        for batch in &mut self.batches {
            self.last_batch += 1;
            (batch.number, batch.answers) = (self.last_batch, Default::default());
        }
    }

    /// The decision group's latest closing, as of the timestamps that can be taken.
    pub fn closing_of(&self, group: GroupId) -> Timestamp {
        self.closings[group]
    }

    pub fn issued(&self) -> Timestamp {
        self.issued
    }

    /// No node had a later layout when [`issued`](Self::issued) was asked for.
    pub fn layout(&self) -> Timestamp {
        self.layout
    }

    /// No later leader of the shard has voted for a commit up to [`issued`](Self::issued).
    pub fn fence_of(&self, shard: GroupId) -> Term {
        self.fences[shard]
    }

    /// That of the commits. [`Demand::None`] while no further batch may be under way.
    pub fn demand(&self, now: Moment) -> Demand {
        if self.has_room(now) { self.ordered } else { Demand::None }
    }

    /// Whether any [request](Self::request) waits for a batch that could be closed now.
    pub fn has_readers(&self, now: Moment) -> bool {
        !self.waiting.is_empty() && self.has_room(now)
    }

    fn has_room(&self, now: Moment) -> bool {
        self.batches.len() < BATCHES + self.reach.more_under_way()
            && self.batches.last().is_none_or(|last| now - last.closed >= BATCH_GAP)
    }

    /// `attempts` is how many are in progress on this node.
    pub fn close_batch(&mut self, attempts: usize, now: Moment) {
        self.ordered = Demand::None;
        self.last_batch += 1;
        let taken = self.waiting.drain(..self.waiting.len().min(BATCH_STAMPS));
        let purposes = Vec::from_iter(taken.map(|(_, purpose)| purpose));
        let count = (purposes.len() + attempts).max(1) as u32;
        let (number, answers) = (self.last_batch, Default::default());
        let has_reads = purposes.iter().any(|it| matches!(it, Purpose::Read(_)));
        let (deposits, above) = (self.deposits.uncleared().collect(), Timestamp::default());
        let notary = ForNotary { deposits, has_reads, above };
        self.batches.push(Batch {
            number,
            purposes,
            count,
            notary,
            closed: now,
            resend_at: now,
            is_sent: false,
            answers,
        });
    }

    /// When the next batch will be late.
    pub fn due(&self) -> Option<Moment> {
        self.batches.iter().map(|batch| batch.resend_at).min()
    }

    /// Sends the batches that are new or late. `leader` is the catalog's, as far as this node knows.
    pub fn turn(
        &mut self,
        topology: &Topology,
        leader: Option<NodeId>,
        now: Moment,
        out: &mut Outbox,
    ) {
        while self.waiting.pop_front_if(|(since, _)| now - *since > FORGET_AFTER).is_some() {}
        let members = topology.group(Topology::CATALOG).members;
        let usual = self.took[0].min(self.took[1]);
        for batch in self.batches.iter_mut().filter(|batch| batch.resend_at <= now) {
            let (is_new, by_endorsements) =
                (!mem::replace(&mut batch.is_sent, true), goes_by_endorsements(topology));
            if let Some(leader) =
                leader.filter(|_| by_endorsements && is_new && self.quick != Members::ALL)
            {
                // One more takes its turn, so that a late one costs nothing, and a quicker one is found.
                let others = || (0..members.len()).filter(|&it| !self.quick.contains(it));
                let spare = others().nth(batch.number as usize % others().count().max(1));
                let endorsers = spare.into_iter().fold(self.quick, Members::with);
                out.push((leader, batch.question(Some(endorsers))));
                batch.resend_at = now + (2 * usual).clamp(ASK_ALL_AFTER, RESEND_BY);
                continue;
            }
            let quick = mem::replace(&mut self.quick, Members::ALL);
            let asked = if by_endorsements { Members::ALL } else { quick };
            let replicas = members.into_iter().enumerate().filter(|it| asked.contains(it.0));
            let question = || batch.question(by_endorsements.then_some(asked));
            out.extend(replicas.map(|(_, replica)| (replica, question())));
            let backoff = (now - batch.closed).max(usual).clamp(RESEND_AFTER, RESEND_BY);
            let has_asked_all = (0..members.len()).all(|it| asked.contains(it));
            batch.resend_at = now + if has_asked_all { backoff } else { ASK_ALL_AFTER };
        }
    }

    /// Returns the timestamps that were requested, once the batch is valid.
    pub fn handle_answer(
        &mut self,
        topology: &Topology,
        from: NodeId,
        number: u64,
        answer: Answer,
        now: Moment,
        out: &mut Outbox,
    ) -> Vec<(Purpose, Timestamp)> {
        let catalog = topology.group(Topology::CATALOG);
        // By the sender's layout it may hold another member.
        let is_its_own = |&it: &usize| {
            answer.seen.get(it).is_some_and(|own| own.tenure == catalog.tenure(it).since)
        };
        let (members, member) = (catalog.members, catalog.member_of(from).filter(is_its_own));
        let at = self.batches.iter().position(|batch| batch.number == number);
        let (Some(member), Some(at)) = (member, at) else { return Vec::new() };
        let batch = &mut self.batches[at];
        let (term, range) = (answer.term, answer.range);
        batch.answers.note(member, answer);
        let Some((issue, agreeing)) = batch.answers.behind(term, range) else { return Vec::new() };
        let agreeing = move || agreeing.clone();
        let is_confirmed = members.quorums().is_majority(agreeing().count());
        if !is_confirmed {
            return Vec::new();
        }
        let Stamps { first, fences, layout, closings } = issue.stamps;
        let below = || agreeing().map(|answer| &answer.notary).filter(|it| it.newest < first);
        if !members.quorums().is_majority(below().count()) {
            // As a rule a later batch's commit has only been quicker than one of these answers.
            probe!("a log has a commit above a batch's timestamps");
            let newest = agreeing().map(|it| it.notary.newest).max().unwrap_or_default();
            drop(agreeing);
            if batch.notary.above < first {
                batch.notary.above = newest;
                out.push((members[issue.leader], batch.question(range.map(|_| Members::ALL))));
            }
            return Vec::new();
        }
        self.deposits.handle_answers(first, &batch.notary, agreeing().map(|answer| &answer.notary));
        drop(agreeing);
        self.quick = batch.answers.given_in(term);
        let Batch { purposes, count, closed, .. } = self.batches.remove(at);
        self.took = [self.took[1], now - closed];
        let last = Timestamp(first.0 + u64::from(count) - 1);
        if number > self.newest_batch {
            (self.newest_batch, self.closings) = (number, closings);
            self.spares = first.0 + purposes.len() as u64..last.0 + 1;
        }
        if last >= self.issued {
            (self.issued, self.fences, self.layout) = (last, fences, layout);
        }
        purposes.into_iter().zip((first.0..).map(Timestamp)).collect()
    }
}
