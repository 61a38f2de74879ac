//! A model of how a commit gets its timestamp, run over random interleavings.
//!
//! The nodes ask for it after the last vote, which is `Design::AfterVotes`. In the other designs,
//! a decision leader fetches spare timestamps while votes are under way. An attempt that has all
//! its votes takes one from the newest batch if these rules allow, and otherwise waits for another.
//!
//! 1. The batch was requested after the attempt last sent a branch.
//! 2. The timestamp is above every read and commit that each shard had seen when it voted.
//! 3. A refusal reads keys without a timestamp. So if one has looked at a key that the attempt
//!    changes, and is not known to have arrived before the branch was sent, the batch was
//!    requested after the vote. The reads of an interactive transaction count like a refusal's.
//! 4. A shard's new leader counts every key as looked at by its first branch.
//!
//! The catalog is one counter behind arbitrary delays. Its elections add no behaviour to that: a
//! deposed leader's batch is confirmed only if it could have been issued before the election.
//! A branch has one operation. Messages are delayed and reordered, but never lost or repeated.
//!
//! Run it with `rustc -O --edition 2024 timestamps.rs && ./timestamps HISTORIES`.

use std::{collections::BTreeMap, ops::Range, thread};

const SHARDS: usize = 2;
const GROUPS: usize = 3;
/// Each shard has these two keys.
const SEAT: usize = 0;
const COUNTER: usize = 1;
/// Every value starts at 1, and a counter must stay between 0 and this.
const CEILING: i8 = 2;
const BATCH_STAMPS: u32 = 2;

type Timestamp = u32;
/// The number of events so far, which stands for real time.
type Instant = u32;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    /// The timestamp is requested after the last vote, and needs no rules.
    AfterVotes,
    AllRules,
    WithoutRule1,
    WithoutRule2,
    WithoutRule3,
    WithoutRule4,
    /// Rule 2 uses what the shard had seen when the branch arrived, not when it voted.
    BoundFromArrival,
    /// Rule 2 leaves out the commits that a new leader found in its log or replayed.
    BoundLostInTakeover,
    /// Rule 3 leaves out the reads of interactive transactions.
    ConfirmsNotNoted,
    /// Rule 3 leaves out the counter that an addition was refused for.
    CountersNotNoted,
    /// Rules 3 and 4 compare arrival numbers of different terms.
    TermsConfused,
}

#[derive(Clone, Copy, PartialEq)]
enum Op {
    Take,
    Free,
    Add(i8),
    /// An interactive transaction has read that the key is zero, or that it is not.
    Confirm {
        is_zero: bool,
    },
}

impl Op {
    fn is_valid(self, value: i8) -> bool {
        match self {
            Self::Take => value == 0,
            Self::Free => value != 0,
            Self::Add(delta) => (0..=CEILING).contains(&(value + delta)),
            Self::Confirm { is_zero } => is_zero == (value == 0),
        }
    }

    fn apply(self, value: i8) -> i8 {
        match self {
            Self::Take => 1,
            Self::Free => 0,
            Self::Add(delta) => value + delta,
            Self::Confirm { .. } => value,
        }
    }

    fn is_change(self) -> bool {
        !matches!(self, Self::Confirm { .. })
    }
}

/// One shard's part of an attempt, with the term of the leader that it was sent to.
#[derive(Clone, Copy, PartialEq)]
struct Branch {
    client: usize,
    attempt: u32,
    shard: usize,
    term: usize,
    key: usize,
    op: Op,
}

#[derive(Clone, Copy)]
struct Commit {
    at: Timestamp,
    group: usize,
    branch: Branch,
}

/// The value of a key after these commits, in the order given.
fn value_after<'a>(commits: impl IntoIterator<Item = &'a Commit>, key: usize) -> i8 {
    let of_key = commits.into_iter().filter(|it| it.branch.key == key);
    of_key.fold(1, |value, it| it.branch.op.apply(value))
}

/// The clients whose changes to a key are in a snapshot, as a set of bits.
fn writers(commits: &[Commit], key: usize, snapshot: Timestamp) -> u32 {
    let is_seen = |it: &&Commit| it.at <= snapshot && it.branch.key == key;
    let changes = commits.iter().filter(is_seen).filter(|it| it.branch.op.is_change());
    changes.map(|it| 1 << it.branch.client).sum()
}

#[derive(Clone, Copy)]
enum Reply {
    Voted { above: Timestamp, arrival: u32, observer: u32 },
    Refused,
    Blocked,
}

/// A shard's leader of one term. It never learns that it has been deposed.
#[derive(Default)]
struct Leader {
    /// In the order in which they were applied.
    commits: Vec<Commit>,
    /// The undecided branches, each with what `issued` was at its vote.
    intents: Vec<(Branch, Timestamp)>,
    issued: Timestamp,
    arrivals: u32,
    /// For each key, the highest arrival number that has looked at it without a timestamp.
    observers: [u32; 2],
    /// It serves once no fence is awaited.
    fences_awaited: usize,
    /// How long each feed was when this leader's fence was logged.
    feed_ends: [usize; GROUPS],
}

impl Leader {
    fn place(&self, group: usize) -> usize {
        self.commits.iter().filter(|it| it.group == group).count()
    }

    fn evaluate(&mut self, branch: Branch, arrival: u32, above: u32, design: Design) -> Reply {
        let Branch { key, op, .. } = branch;
        let value = value_after(&self.commits, key);
        let (mut lowest, mut highest, mut is_checked) = (value, value, false);
        for (other, _) in self.intents.iter().filter(|(it, _)| it.key == key) {
            match (other.op, op) {
                (Op::Add(delta), Op::Add(_)) if delta < 0 => lowest += delta,
                (Op::Add(delta), Op::Add(_)) => highest += delta,
                (Op::Confirm { .. }, _) => is_checked = true,
                _ => return Reply::Blocked,
            }
        }
        let is_refused = !(lowest..=highest).any(|value| op.is_valid(value));
        let is_certain = (lowest..=highest).all(|value| op.is_valid(value));
        if !is_refused && (!is_certain || is_checked && op.is_change()) {
            return Reply::Blocked;
        }
        // Taken first, since what a branch has itself looked at need not hold it up.
        let observer = if op.is_change() { self.observers[key] } else { 0 };
        let is_noted = match (design, op) {
            (Design::WithoutRule3, _) | (Design::CountersNotNoted, Op::Add(_)) => false,
            (Design::ConfirmsNotNoted, _) => is_refused,
            _ => is_refused || !op.is_change(),
        };
        if is_noted {
            self.observers[key] = self.observers[key].max(arrival);
        }
        if is_refused {
            return Reply::Refused;
        }
        self.intents.push((branch, above));
        Reply::Voted { above, arrival, observer }
    }

    /// Merges the feeds by their heads' timestamps. Returns whether every commit was valid again,
    /// and the result is that of timestamp order.
    fn replay(&mut self, feeds: &[Vec<Commit>; GROUPS]) -> bool {
        let mut is_valid = true;
        loop {
            let head = |group: usize| feeds[group][..self.feed_ends[group]].get(self.place(group));
            let Some(&next) = (0..GROUPS).filter_map(head).min_by_key(|it| it.at) else { break };
            is_valid &= next.branch.op.is_valid(value_after(&self.commits, next.branch.key));
            self.commits.push(next);
        }
        let mut sorted = self.commits.clone();
        sorted.sort_by_key(|it| it.at);
        let agrees = |key| value_after(&sorted, key) == value_after(&self.commits, key);
        is_valid && agrees(SEAT) && agrees(COUNTER)
    }
}

/// A decision group and its leader. Batches are numbered in the order of their requests.
#[derive(Default)]
struct Group {
    fences: [usize; SHARDS],
    last_requested: u32,
    newest_confirmed: u32,
    spares: Range<Timestamp>,
    /// The highest arrival number in any vote, by shard and term.
    heard: BTreeMap<(usize, usize), u32>,
}

#[derive(Default)]
struct Attempt {
    number: u32,
    sent: Vec<Branch>,
    /// For each shard, what had been heard from it when its branch was sent.
    heard: [u32; SHARDS],
    voted: Vec<Branch>,
    /// A refusal that must wait until the transaction's reads are confirmed.
    failure: Option<Branch>,
    /// The timestamp must be above this, and from a batch after that.
    above: Timestamp,
    after_batch: u32,
    /// The last batch that was requested before the last vote came.
    batch_at_vote: u32,
}

#[derive(Clone, Copy)]
enum Outcome {
    Committed(Timestamp),
    Refused(Branch),
    Read(Timestamp),
}

/// One transaction, or one snapshot read of every key.
#[derive(Default)]
struct Client {
    group: usize,
    /// A shard, a key and an operation for each branch. A reader has none.
    plan: Vec<(usize, usize, Op)>,
    is_one_by_one: bool,
    attempt: Attempt,
    /// The [`writers`] that a reader found in each shard's keys.
    readings: Vec<(usize, [u32; 2])>,
    outcome: Option<Outcome>,
    window: Range<Instant>,
}

#[derive(Clone, Copy)]
enum Event {
    Begin(usize),
    Answer(usize),
    Stage(Branch),
    /// A branch may wait for a key or for the thread, so branches are evaluated out of order.
    Evaluate {
        branch: Branch,
        arrival: u32,
        issued_then: Timestamp,
    },
    Reply(Branch, Reply),
    Abort(Branch),
    Finish {
        commit: Commit,
        place: usize,
    },
    Stamp {
        group: usize,
        batch: u32,
    },
    Stamped {
        group: usize,
        batch: u32,
        first: Timestamp,
    },
    StampRead(usize),
    Read {
        client: usize,
        shard: usize,
        term: usize,
        at: Timestamp,
    },
    ElectDecisionLeader(usize),
    ElectShardLeader(usize),
    /// `None` is the catalog.
    Fence {
        shard: usize,
        term: usize,
        group: Option<usize>,
    },
    Fenced {
        shard: usize,
        term: usize,
    },
}

/// SplitMix64.
struct Random(u64);

impl Random {
    fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (((mixed >> 32) * bound as u64) >> 32) as usize
    }

    fn client(&mut self) -> Client {
        let (first, branches) = (self.below(SHARDS), [0, 1, 1, 2][self.below(4)]);
        let step = |n| {
            let confirm = Op::Confirm { is_zero: self.below(3) == 0 };
            let seat = [Op::Take, Op::Free, Op::Free, confirm].map(|op| (SEAT, op));
            let counter = [Op::Add(-2), Op::Add(-1), Op::Add(1), confirm].map(|op| (COUNTER, op));
            let (key, op) = [seat, counter][self.below(2)][self.below(4)];
            ((first + n) % SHARDS, key, op)
        };
        let plan = (0..branches).map(step).collect();
        let (group, is_one_by_one) = (self.below(GROUPS), self.below(3) == 0);
        Client { group, plan, is_one_by_one, ..Client::default() }
    }
}

/// Histories that broke each promise, and how commits came by their timestamps.
#[derive(Default)]
struct Tally {
    broken: [u64; PROMISES.len()],
    commits: u64,
    without_waiting: u64,
    requested_after_votes: u64,
}

const PROMISES: [&str; 5] = ["real time", "commits", "reads", "refusals", "replay"];

struct World<'a> {
    design: Design,
    random: Random,
    tally: &'a mut Tally,
    /// Each with the time at which it is due.
    events: Vec<(usize, Event)>,
    time: usize,
    instant: Instant,
    clients: Vec<Client>,
    groups: [Group; GROUPS],
    /// By shard, then by term or by group.
    leaders: [Vec<Leader>; SHARDS],
    feeds: [[Vec<Commit>; GROUPS]; SHARDS],
    catalog_issued: Timestamp,
    catalog_fences: [usize; SHARDS],
    is_replay_valid: bool,
}

impl World<'_> {
    /// Runs one history and counts the promises that it breaks.
    fn run(design: Design, seed: u64, tally: &mut Tally) {
        let mut random = Random(seed);
        let clients: Vec<_> = (0..5 + random.below(4)).map(|_| random.client()).collect();
        let mut starts: Vec<_> = (0..clients.len()).map(Event::Begin).collect();
        starts.extend((0..random.below(3)).map(|_| Event::ElectShardLeader(random.below(SHARDS))));
        starts.extend((random.below(4) == 0).then_some(Event::ElectDecisionLeader(0)));
        let mut world = World {
            design,
            events: starts.into_iter().map(|event| (random.below(250), event)).collect(),
            random,
            tally,
            time: 0,
            instant: 0,
            clients,
            groups: Default::default(),
            leaders: [(); SHARDS].map(|()| vec![Leader::default()]),
            feeds: Default::default(),
            catalog_issued: 0,
            catalog_fences: [0; SHARDS],
            is_replay_valid: true,
        };
        while let Some(next) = (0..world.events.len()).min_by_key(|&it| world.events[it].0) {
            let (time, event) = world.events.swap_remove(next);
            (world.time, world.instant) = (time, world.instant + 1);
            world.handle(event);
        }
        for (promise, is_kept) in world.check().into_iter().enumerate() {
            world.tally.broken[promise] += u64::from(!is_kept);
        }
    }

    /// Most messages are quick, and some take as long as several whole transactions.
    fn post(&mut self, event: Event) {
        let longest = if self.random.below(7) == 0 { 200 } else { 8 };
        self.events.push((self.time + 1 + self.random.below(longest), event));
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Begin(client) => {
                self.clients[client].window.start = self.instant;
                if self.clients[client].plan.is_empty() {
                    return self.post(Event::StampRead(client));
                }
                self.restart(client);
            }
            Event::Answer(client) => self.clients[client].window.end = self.instant,
            Event::Stage(branch) => {
                let is_latest = branch.term + 1 == self.leaders[branch.shard].len();
                let leader = &mut self.leaders[branch.shard][branch.term];
                if leader.fences_awaited == 0 {
                    leader.arrivals += 1;
                    let (arrival, issued_then) = (leader.arrivals, leader.issued);
                    self.post(Event::Evaluate { branch, arrival, issued_then });
                } else if is_latest {
                    self.post(event);
                }
            }
            Event::Evaluate { branch, arrival, issued_then } => {
                let leader = &mut self.leaders[branch.shard][branch.term];
                let is_early = self.design == Design::BoundFromArrival;
                let above = if is_early { issued_then } else { leader.issued };
                let reply = leader.evaluate(branch, arrival, above, self.design);
                self.post(Event::Reply(branch, reply));
            }
            Event::Reply(branch, reply) => self.handle_reply(branch, reply),
            Event::Abort(branch) => {
                self.leaders[branch.shard][branch.term].intents.retain(|it| it.0 != branch);
            }
            Event::Finish { commit, place } => {
                let leader = &mut self.leaders[commit.branch.shard][commit.branch.term];
                if leader.place(commit.group) != place {
                    return self.post(event);
                }
                leader.intents.retain(|it| it.0 != commit.branch);
                leader.issued = leader.issued.max(commit.at);
                leader.commits.push(commit);
            }
            Event::Stamp { group, batch } => {
                self.post(Event::Stamped { group, batch, first: self.catalog_issued + 1 });
                self.catalog_issued += BATCH_STAMPS;
            }
            Event::Stamped { group, batch, first } => self.handle_batch(group, batch, first),
            Event::StampRead(client) => {
                self.catalog_issued += 1;
                for (shard, term) in self.catalog_fences.into_iter().enumerate() {
                    self.post(Event::Read { client, shard, term, at: self.catalog_issued });
                }
            }
            Event::Read { client, shard, term, at } => self.handle_read(client, shard, term, at),
            Event::ElectDecisionLeader(group) => {
                self.groups[group].heard.clear();
                self.groups[group].spares = 0..0;
                self.undecided(group).into_iter().for_each(|client| self.restart(client));
            }
            Event::ElectShardLeader(shard) => {
                let term = self.leaders[shard].len();
                let applied = &self.leaders[shard][term - 1].commits;
                let commits = applied[..self.random.below(applied.len() + 1)].to_vec();
                let observers = [u32::from(self.design != Design::WithoutRule4); 2];
                let fences_awaited = GROUPS + 1;
                let leader = Leader { commits, observers, fences_awaited, ..Leader::default() };
                self.leaders[shard].push(leader);
                for group in (0..GROUPS).map(Some).chain([None]) {
                    self.post(Event::Fence { shard, term, group });
                }
            }
            Event::Fence { shard, term, group } => self.handle_fence(shard, term, group),
            Event::Fenced { shard, term } => {
                let leader = &mut self.leaders[shard][term];
                leader.fences_awaited -= 1;
                if leader.fences_awaited == 0 {
                    self.is_replay_valid &= leader.replay(&self.feeds[shard]);
                    if self.design != Design::BoundLostInTakeover {
                        leader.issued = leader.commits.iter().map(|it| it.at).max().unwrap_or(0);
                    }
                }
            }
        }
    }

    fn handle_read(&mut self, client: usize, shard: usize, term: usize, at: Timestamp) {
        let latest = self.leaders[shard].len() - 1;
        let leader = &mut self.leaders[shard][term];
        if leader.fences_awaited > 0 {
            return self.post(Event::Read { client, shard, term: latest, at });
        }
        leader.issued = leader.issued.max(at);
        if leader.intents.iter().any(|(branch, above)| branch.op.is_change() && *above < at) {
            return self.post(Event::Read { client, shard, term, at });
        }
        let readings = &mut self.clients[client].readings;
        readings.push((shard, [SEAT, COUNTER].map(|key| writers(&leader.commits, key, at))));
        if readings.len() == SHARDS {
            self.conclude(client, Outcome::Read(at));
        }
    }

    /// From here on, the votes and refusals of the shard's earlier leaders count for nothing.
    fn handle_fence(&mut self, shard: usize, term: usize, group: Option<usize>) {
        let fences = group.map_or(&mut self.catalog_fences, |it| &mut self.groups[it].fences);
        if fences[shard] > term {
            return;
        }
        fences[shard] = term;
        self.post(Event::Fenced { shard, term });
        let Some(group) = group else { return };
        self.leaders[shard][term].feed_ends[group] = self.feeds[shard][group].len();
        for client in self.undecided(group) {
            if self.clients[client].attempt.sent.iter().any(|it| it.shard == shard) {
                self.restart(client);
            }
        }
    }

    fn undecided(&self, group: usize) -> Vec<usize> {
        let is_live = |it: &Client| it.group == group && !it.attempt.sent.is_empty();
        (0..self.clients.len()).filter(|&it| is_live(&self.clients[it])).collect()
    }

    /// Returns the branches that were voted for. Votes that come later are answered with an abort.
    fn end_attempt(&mut self, client: usize) -> Vec<Branch> {
        let attempt = &mut self.clients[client].attempt;
        let next = Attempt { number: attempt.number + 1, ..Attempt::default() };
        std::mem::replace(attempt, next).voted
    }

    fn abort(&mut self, client: usize) {
        self.end_attempt(client).into_iter().for_each(|branch| self.post(Event::Abort(branch)));
    }

    fn restart(&mut self, client: usize) {
        self.abort(client);
        let Client { plan, is_one_by_one, .. } = &self.clients[client];
        (0..if *is_one_by_one { 1 } else { plan.len() }).for_each(|_| self.send_branch(client));
    }

    fn conclude(&mut self, client: usize, outcome: Outcome) {
        self.clients[client].outcome = Some(outcome);
        self.post(Event::Answer(client));
    }

    fn heard(&mut self, branch: Branch) -> &mut u32 {
        let term = if self.design == Design::TermsConfused { 0 } else { branch.term };
        let group = &mut self.groups[self.clients[branch.client].group];
        group.heard.entry((branch.shard, term)).or_default()
    }

    fn send_branch(&mut self, client: usize) {
        let Client { group, ref plan, ref attempt, .. } = self.clients[client];
        let (shard, key, op) = plan[attempt.sent.len()];
        let term = self.groups[group].fences[shard];
        let branch = Branch { client, attempt: attempt.number, shard, term, key, op };
        let heard = *self.heard(branch);
        let attempt = &mut self.clients[client].attempt;
        attempt.sent.push(branch);
        attempt.heard[shard] = heard;
        if self.design != Design::WithoutRule1 {
            attempt.after_batch = self.groups[group].last_requested;
        }
        self.post(Event::Stage(branch));
        self.request_batch(group);
    }

    fn handle_reply(&mut self, branch: Branch, reply: Reply) {
        if let Reply::Voted { arrival, .. } = reply {
            let heard = self.heard(branch);
            *heard = arrival.max(*heard);
        }
        let client = branch.client;
        let Client { group, ref plan, ref mut attempt, .. } = self.clients[client];
        if attempt.number != branch.attempt {
            return self.post(Event::Abort(branch));
        }
        match reply {
            Reply::Blocked => return self.restart(client),
            Reply::Refused => attempt.failure = Some(branch),
            Reply::Voted { above, observer, .. } => {
                attempt.voted.push(branch);
                attempt.batch_at_vote = self.groups[group].last_requested;
                if self.design == Design::AfterVotes || observer > attempt.heard[branch.shard] {
                    attempt.after_batch = attempt.batch_at_vote;
                }
                if !matches!(self.design, Design::AfterVotes | Design::WithoutRule2) {
                    attempt.above = attempt.above.max(above);
                }
            }
        }
        // A conflict goes before any other reason, so a failed change waits for the reads.
        let reads = plan.iter().filter(|(.., op)| !op.is_change()).count();
        let confirmed = attempt.voted.iter().filter(|it| !it.op.is_change()).count();
        if let Some(failure) = attempt.failure.filter(|it| confirmed == reads || !it.op.is_change())
        {
            self.abort(client);
            self.conclude(client, Outcome::Refused(failure));
        } else if attempt.sent.len() < plan.len() {
            self.send_branch(client);
        } else if attempt.voted.len() == plan.len() {
            if self.try_commit(client) {
                self.tally.without_waiting += 1;
            } else {
                self.request_batch(group);
            }
        }
    }

    fn request_batch(&mut self, group: usize) {
        self.groups[group].last_requested += 1;
        self.post(Event::Stamp { group, batch: self.groups[group].last_requested });
    }

    fn handle_batch(&mut self, group: usize, batch: u32, first: Timestamp) {
        if batch < self.groups[group].newest_confirmed {
            return;
        }
        self.groups[group].newest_confirmed = batch;
        self.groups[group].spares = first..first + BATCH_STAMPS;
        let mut wants_more = false;
        for client in self.undecided(group) {
            let Client { plan, attempt, .. } = &self.clients[client];
            let has_votes = attempt.voted.len() == plan.len();
            // Spares are renewed only now and then, so that old ones are often on offer.
            wants_more |=
                if has_votes { !self.try_commit(client) } else { self.random.below(3) == 0 };
        }
        if wants_more {
            self.request_batch(group);
        }
    }

    fn try_commit(&mut self, client: usize) -> bool {
        let Client { group, ref attempt, .. } = self.clients[client];
        let Group { newest_confirmed, ref mut spares, .. } = self.groups[group];
        if newest_confirmed <= attempt.after_batch || spares.start <= attempt.above {
            return false;
        }
        let Some(at) = spares.next() else { return false };
        self.tally.commits += 1;
        self.tally.requested_after_votes += u64::from(newest_confirmed > attempt.batch_at_vote);
        for branch in self.end_attempt(client) {
            let (commit, place) =
                (Commit { at, group, branch }, self.feeds[branch.shard][group].len());
            self.feeds[branch.shard][group].push(commit);
            self.post(Event::Finish { commit, place });
        }
        self.conclude(client, Outcome::Committed(at));
        true
    }

    /// Whether each of [`PROMISES`] was kept.
    fn check(&self) -> [bool; PROMISES.len()] {
        let mut commits = self.feeds.each_ref().map(|feeds| feeds.concat());
        commits.iter_mut().for_each(|commits| commits.sort_by_key(|it| it.at));
        let value_at = |shard: usize, key, state| {
            value_after(commits[shard].iter().filter(|it| it.at <= state), key)
        };
        let mut clients: Vec<_> = self.clients.iter().collect();
        clients.sort_by_key(|it| it.window.end);
        // When each answer was heard, and the earliest state that it can have come from.
        let mut answers: Vec<(Instant, Timestamp)> = Vec::new();
        let [mut real_time, mut valid, mut reads, mut refusals] = [true; 4];
        for Client { plan, readings, outcome, window, .. } in clients {
            let earlier = answers.iter().filter(|(heard, _)| *heard < window.start);
            let first = earlier.map(|(_, state)| *state).max().unwrap_or(0);
            let state = match outcome.expect("every client is answered") {
                Outcome::Committed(at) => {
                    real_time &= first < at;
                    let is_valid =
                        |&(shard, key, op)| Op::is_valid(op, value_at(shard, key, at - 1));
                    valid &= plan.iter().all(is_valid);
                    at
                }
                Outcome::Read(at) => {
                    real_time &= first < at;
                    let expected = |shard: usize, key| writers(&commits[shard], key, at);
                    reads &= readings.iter().all(|&(shard, found)| {
                        found == [expected(shard, SEAT), expected(shard, COUNTER)]
                    });
                    at
                }
                Outcome::Refused(failure) => {
                    // The window closes before the first commit that began after the answer.
                    let too_late = commits.iter().flatten().filter(|it| {
                        it.at > first && self.clients[it.branch.client].window.start > window.end
                    });
                    let end = too_late.map(|it| it.at).min().unwrap_or(self.catalog_issued + 1);
                    let earliest = |shard, key, op: Op, is_valid| {
                        (first..end).find(|&it| op.is_valid(value_at(shard, key, it)) == is_valid)
                    };
                    let state = earliest(failure.shard, failure.key, failure.op, false);
                    let is_fresh = |&(shard, key, op): &(_, _, Op)| {
                        op.is_change() || earliest(shard, key, op, true).is_some()
                    };
                    let is_conflict = !failure.op.is_change();
                    refusals &= state.is_some() && (is_conflict || plan.iter().all(is_fresh));
                    state.unwrap_or(first)
                }
            };
            answers.push((window.end, state));
        }
        [real_time, valid, reads, refusals, self.is_replay_valid]
    }
}

fn main() {
    use Design::*;
    let histories: u64 = std::env::args().nth(1).map_or(100_000, |it| it.parse().expect("a count"));
    let rules = [AfterVotes, AllRules, WithoutRule1, WithoutRule2, WithoutRule3, WithoutRule4];
    let mistakes =
        [BoundFromArrival, BoundLostInTakeover, ConfirmsNotNoted, CountersNotNoted, TermsConfused];
    let start = |design| {
        let run = move || {
            let mut tally = Tally::default();
            (0..histories).for_each(|seed| World::run(design, seed, &mut tally));
            tally
        };
        (design, thread::spawn(run))
    };
    let runs: Vec<_> = rules.into_iter().chain(mistakes).map(start).collect();
    let promises = PROMISES.map(|it| format!("{it:>10}")).concat();
    println!("{:20}{promises}   no wait  batch after votes", "");
    for (design, run) in runs {
        let tally = run.join().expect("the model has no panics");
        let broken = tally.broken.map(|it| format!("{it:>10}")).concat();
        let [at_once, late] = [tally.without_waiting, tally.requested_after_votes]
            .map(|count| 100.0 * count as f64 / tally.commits as f64);
        println!("{:20}{broken}{at_once:>9.1}%{late:>18.1}%", format!("{design:?}"));
    }
}
