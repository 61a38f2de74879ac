//! Fetches timestamps from the catalog, in batches.
//!
//! The leader's timestamps are valid only if a majority, asked after the batch was closed,
//! is still in the leader's term. Then no later leader existed when they were asked for, so each
//! is above every timestamp that anyone had been given by then. No clock or lease is involved.
//! An answer does not count if another one shows that its giver has gone back to an earlier state.
//!
//! A leader that has gone back in its own term may be known to nobody who answers. So each also names the newest
//! commit in its node's decision logs, and counts only for timestamps above that.
//!
//! A read waits for a batch that is closed after it has arrived, and a commit for one that is closed after its
//! last vote. A batch has a *spare* timestamp for every attempt that is in progress, and carries the [`Deposits`].

use std::{collections::VecDeque, mem, ops::Range, sync::Arc, time::Duration};

use ledgerline_model::{ByGroup, GroupId, Membership, NodeId, Term, Timestamp, Topology};
use ledgerline_protocol::pledge::{AboutPledges, ForNotary, FromNotary};
use ledgerline_protocol::{AttemptId, Message, Moment, Outbox, Seen, Stamps, probe, timing};

use super::deposits::Deposits;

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
    /// The replicas that the last batch did without. The next tries without them too.
    unasked: [bool; Membership::MOST],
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
    /// Each replica's latest, but see [`Batch::note`].
    answers: [Option<Answer>; Membership::MOST],
}

pub struct Answer {
    pub term: Term,
    /// Only a leader gives any.
    pub stamps: Option<Stamps>,
    pub seen: Vec<Seen>,
    pub notary: FromNotary,
}

impl Batch {
    fn question(&self) -> Message {
        let (batch, count) = (self.number, self.count);
        AboutPledges::Stamp { batch, count, notary: self.notary.clone() }.into()
    }

    /// A member that answers again in the same life and term is taken at its first word on the others, and on its logs.
    /// That was given after the batch closed, which is all that safety needs. Its later word would make
    /// every answer that comes over a slow link look as if its giver had gone back.
    fn note(&mut self, member: usize, mut answer: Answer) {
        let own = answer.seen.get(member).copied();
        if let Some(first) = self.answers[member].take().filter(|it| it.term == answer.term)
            && let Some((own, earlier)) = own.zip(first.seen.get(member))
            && own.life == earlier.life
        {
            answer.seen = first.seen;
            answer.seen[member] = own;
            answer.notary.newest = first.notary.newest;
        }
        self.answers[member] = Some(answer);
    }

    /// The member's answer, unless another shows that it is from a disk or a memory that has gone back.
    fn credible(&self, member: usize) -> Option<&Answer> {
        let answer = self.answers[member].as_ref()?;
        let own = answer.seen.get(member)?;
        let mut others = self.answers.iter().flatten().filter_map(|it| it.seen.get(member));
        (!others.any(|seen| seen.exposes(own))).then_some(answer)
    }
}

impl TimestampClient {
    pub fn new(first_batch: u64) -> Self {
        let (waiting, issued, fences, unasked) = Default::default();
        Self {
            deposits: Deposits::default(),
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
            unasked,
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
        self.batches.len() < BATCHES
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
            answers,
        });
    }

    /// Sends the batches that are new or late.
    pub fn turn(&mut self, topology: &Topology, now: Moment, out: &mut Outbox) {
        while self.waiting.pop_front_if(|(since, _)| now - *since > FORGET_AFTER).is_some() {}
        for batch in self.batches.iter_mut().filter(|batch| batch.resend_at <= now) {
            let unasked = mem::take(&mut self.unasked);
            let replicas = topology.group(Topology::CATALOG).members.into_iter().zip(unasked);
            let asked = replicas.filter(|(_, is_unasked)| !is_unasked);
            out.extend(asked.map(|(replica, _)| (replica, batch.question())));
            let usual = self.took[0].min(self.took[1]);
            let backoff = (now - batch.closed).max(usual).clamp(RESEND_AFTER, RESEND_BY);
            let wait = if unasked.contains(&true) { ASK_ALL_AFTER } else { backoff };
            batch.resend_at = now + wait;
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
        let term = answer.term;
        batch.note(member, answer);
        let credible = || (0..members.len()).filter_map(|member| batch.credible(member));
        let agreeing = || credible().filter(|answer| answer.term == term);
        let stamps = agreeing().find_map(|answer| answer.stamps.clone());
        let is_confirmed = members.quorums().is_majority(agreeing().count());
        let Some(Stamps { first, fences, layout, closings }) = stamps.filter(|_| is_confirmed)
        else {
            return Vec::new();
        };
        let below = || agreeing().map(|answer| &answer.notary).filter(|it| it.newest < first);
        if !members.quorums().is_majority(below().count()) {
            // As a rule a later batch's commit has only been quicker than one of these answers.
            probe!("a log has a commit above a batch's timestamps");
            let newest = agreeing().map(|it| it.notary.newest).max().unwrap_or_default();
            let leads = |&it: &usize| {
                batch.credible(it).is_some_and(|it| it.term == term && it.stamps.is_some())
            };
            let leader = members[(0..members.len()).find(leads).expect("it gave the timestamps")];
            if batch.notary.above < first {
                batch.notary.above = newest;
                out.push((leader, batch.question()));
            }
            return Vec::new();
        }
        self.deposits.handle_answers(first, &batch.notary, agreeing().map(|answer| &answer.notary));
        for (unasked, answer) in self.unasked.iter_mut().zip(&batch.answers[..members.len()]) {
            *unasked = answer.as_ref().is_none_or(|answer| answer.term != term);
        }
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
