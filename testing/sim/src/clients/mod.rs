//! Applications: impatient, repetitive, and sometimes wrong.
//!
//! They arrive on their own schedule, whether or not earlier ones were answered. Most come in
//! bursts around the moments when a fault begins or ends, because that is where bugs live.

mod carts;
mod claims;
mod crowd;
mod everyday;
mod extremes;
mod oddities;
pub mod ops;
mod tiny;
mod variations;

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_history::{Ask, RECEIPTS};
use ledgerline_model::cluster::Retention;
use ledgerline_model::{
    Basis, Limits, Op, Outcome, Read, ReadRequest, ReadResponse, Timestamp, Topology, Transaction,
    TxnId,
};
use ledgerline_protocol::{RequestId, Response};

pub use self::{carts::Carts, claims::Claims, variations::Variations};
pub use self::{crowd::Crowd, everyday::Everyday, extremes::Extremes, tiny::Tiny};
use crate::{Agenda, Dice, Sim, Time, claiming, ms, us};

/// What clients ask for. When and how they ask is up to [`Clients`].
pub trait Workload {
    /// Transactions that prepare the data, to be committed one after another.
    fn opening(&mut self) -> Vec<Vec<Op>>;
    fn transaction(&mut self) -> Vec<Op>;
    fn reads(&mut self) -> Vec<Read>;

    /// For a request of their own, if it has timers.
    fn timer_scans(&mut self) -> Vec<Read> {
        Vec::new()
    }

    /// Now and then one, for a read that no transaction is based on.
    fn past_balance(&mut self) -> Option<Read> {
        None
    }
    fn note_commit(&mut self, timestamp: Timestamp, committed: &[Op]);
    /// It may use the stores that have been opened since it began.
    fn follow(&mut self, _: &Topology) {}
}

pub struct Clients {
    dice: Dice,
    workload: Box<dyn Workload>,
    habits: Vec<(Habit, u32)>,
    agenda: Agenda<Step>,
    /// Interactive transactions, by the read that each waits for, with the reads made so far.
    sessions: BTreeMap<RequestId, Vec<Read>>,
    ids: Vec<TxnId>,
    snapshots: Vec<Timestamp>,
    /// Outcomes are kept so briefly that every transaction needs a receipt.
    is_forgetful: bool,
    /// How likely a reader is to follow its cursors, or else to ask whether it has gone stale.
    curiosity_percent: Option<u32>,
}

#[derive(Clone, Copy, Debug)]
enum Habit {
    Commit,
    Interactive,
    Read,
    ReadOld,
    /// Sends an earlier id again, asks about it, or resolves it.
    Revisit,
    /// Reuses an id, misdates one, or makes up a snapshot.
    Misbehave,
}

enum Step {
    Arrive,
    Send(Ask),
    /// A read that follows from another, with the reads so far if that was in a transaction.
    ReadOn(ReadRequest, Option<Vec<Read>>),
    /// An interactive transaction has had time to think.
    Continue(Basis),
}

impl Clients {
    pub fn new<W: Workload + 'static>(
        sim: &mut Sim,
        workload: fn(&Topology, Dice) -> W,
        mut dice: Dice,
    ) -> Self {
        use Habit::*;
        let topology = sim.setup.topology.clone();
        let mut habits = dice.swarm(&[Interactive, Read, Read, ReadOld, Revisit, Misbehave]);
        habits.push((Commit, dice.scale(8, 40) as u32));
        let mut clients = Self {
            workload: Box::new(workload(&topology, dice.fork())),
            dice,
            habits,
            agenda: Agenda::default(),
            sessions: BTreeMap::new(),
            ids: Vec::new(),
            snapshots: Vec::new(),
            is_forgetful: topology.file().retention.outcomes_s < Retention::default().outcomes_s,
            curiosity_percent: None,
        };
        // Small limits leave no room for what binding adds.
        if claiming::is_told() && *topology.limits() == Limits::DEFAULT {
            sim.claims = Some(Claims::new(clients.dice.fork()));
        }
        let seats = sim.claims.iter_mut().flat_map(Claims::opening);
        for ops in Vec::from_iter(clients.workload.opening().into_iter().chain(seats)) {
            let id = sim.new_id(0);
            let opening = clients.prepare(sim, id, ops, None);
            sim.call(topology.coordinators()[0], opening, ms(2_000));
        }
        clients
    }

    /// Makes readers page by cursor and read again, and interactive transactions common.
    pub fn curious(mut self) -> Self {
        self.curiosity_percent = Some(self.dice.u32(20..=75));
        self.habits.push((Habit::Interactive, self.dice.scale(1, 32) as u32));
        self
    }

    /// Plans so many arrivals, spread evenly from `start` to `end`.
    pub fn plan_arrivals(&mut self, count: u64, start: Time, end: Time) {
        for _ in 0..count {
            self.agenda.add(start + self.dice.within(end - start), Step::Arrive);
        }
    }

    /// Plans a trickle of arrivals from `start` to `end`, and a burst around each of `moments`.
    pub fn plan(&mut self, start: Time, end: Time, moments: &[Time]) {
        let trickle = self.dice.scale(64, 1_024);
        self.plan_arrivals(trickle, start, end);
        let largest = 16 + 2_000 / (moments.len() as u64 + 1);
        for &moment in moments {
            let width = self.dice.span(ms(2), ms(1_500));
            let first = moment.saturating_sub(self.dice.within(width.min(ms(60)))).max(start);
            let burst = self.dice.scale(4, largest);
            self.plan_arrivals(burst, first, first + width);
        }
    }

    pub fn run_until(&mut self, sim: &mut Sim, until: Time) {
        loop {
            if let Some(call) = sim.run_until(self.agenda.next_due().min(until)) {
                self.react(sim, call);
                continue;
            }
            match self.agenda.take_due(until) {
                Some((_, Step::Arrive)) => self.arrive(sim),
                Some((_, Step::Send(ask))) => drop(self.send(sim, ask)),
                Some((_, Step::ReadOn(request, session))) => self.send_read(sim, request, session),
                Some((_, Step::Continue(basis))) => self.continue_session(sim, basis),
                None => return,
            }
        }
    }

    fn arrive(&mut self, sim: &mut Sim) {
        self.workload.follow(&sim.setup.topology);
        match self.dice.pick_weighted(&self.habits) {
            Habit::Commit => self.commit(sim, None),
            Habit::Interactive => self.read_in_session(sim, None, Vec::new()),
            Habit::Read => self.read(sim, None),
            Habit::ReadOld => {
                let snapshot = recent(&self.snapshots, &mut self.dice);
                self.read(sim, snapshot);
            }
            Habit::Revisit => {
                let id = recent(&self.ids, &mut self.dice).expect("the opening had an id");
                self.revisit(sim, id, Duration::ZERO);
            }
            Habit::Misbehave => self.misbehave(sim),
        }
    }

    fn commit(&mut self, sim: &mut Sim, basis: Option<Basis>) {
        let id = sim.new_id(0);
        let only_checks = basis.is_some() && self.dice.percent(10);
        let mut ops = if only_checks { Vec::new() } else { self.workload.transaction() };
        if let Some(claims) = &mut sim.claims {
            ops = claims.vary(ops, basis.is_some());
        }
        let ask = self.prepare(sim, id, ops, basis);
        self.send(sim, ask);
        if self.dice.percent(8) {
            let soon = self.dice.span(us(10), ms(100));
            self.revisit(sim, id, soon);
        }
    }

    fn prepare(&mut self, sim: &mut Sim, id: TxnId, mut ops: Vec<Op>, basis: Option<Basis>) -> Ask {
        if self.is_forgetful {
            ops.push(receipt(sim, id));
        }
        self.ids.push(id);
        sim.history.add(Transaction { id, ops, basis })
    }

    fn reads(&mut self, sim: &mut Sim) -> Vec<Read> {
        let mut reads = self.workload.reads();
        reads.extend(sim.claims.as_mut().and_then(Claims::read));
        reads
    }

    fn read(&mut self, sim: &mut Sim, snapshot: Option<Timestamp>) {
        let mut reads = self.reads(sim);
        reads.extend(self.workload.past_balance());
        self.send(sim, Ask::Read(ReadRequest { snapshot, reads }));
        let reads = self.workload.timer_scans();
        if !reads.is_empty() {
            self.send(sim, Ask::Read(ReadRequest { snapshot, reads }));
        }
    }

    fn read_in_session(&mut self, sim: &mut Sim, snapshot: Option<Timestamp>, all: Vec<Read>) {
        let reads = self.reads(sim);
        self.send_read(sim, ReadRequest { snapshot, reads }, Some(all));
    }

    fn send_read(&mut self, sim: &mut Sim, request: ReadRequest, session: Option<Vec<Read>>) {
        let all = session.map(|earlier| [earlier, request.reads.clone()].concat());
        let call = self.send(sim, Ask::Read(request));
        self.sessions.extend(all.map(|all| (call, all)));
    }

    /// The next pages if there are any, or else now and then the same reads again.
    fn read_on(&mut self, request: &ReadRequest, response: &ReadResponse) -> Option<ReadRequest> {
        let is_curious = self.curiosity_percent.is_some_and(|percent| self.dice.percent(percent));
        let mut reads = is_curious.then(|| ops::next_pages(&request.reads, &response.results))?;
        if reads.is_empty() && self.dice.bool() {
            reads.clone_from(&request.reads);
        }
        (!reads.is_empty()).then_some(ReadRequest { snapshot: Some(response.snapshot), reads })
    }

    fn continue_session(&mut self, sim: &mut Sim, basis: Basis) {
        match self.dice.percent(25) {
            true => self.read_in_session(sim, Some(basis.snapshot), basis.reads),
            false => {
                self.commit(sim, Some(basis.clone()));
                // Beside the usual commit and not in its place, because that is checked more strictly.
                if self.dice.percent(30) {
                    self.commit(sim, Some(Basis { conditions_first: true, ..basis }));
                }
            }
        }
    }

    fn revisit(&mut self, sim: &Sim, id: TxnId, after: Duration) {
        let again = Ask::Commit { id, content: 0 };
        let ask = self.dice.pick(&[again.clone(), again, Ask::Lookup(id), Ask::Resolve(id)]);
        self.agenda.add(sim.now() + after, Step::Send(ask));
    }

    fn misbehave(&mut self, sim: &mut Sim) {
        const HOUR_MS: i64 = 3_600_000;
        let (ahead_ms, contents) = match self.dice.u32(..6) {
            0 => {
                let latest = self.snapshots.last().map_or(0, |snapshot| snapshot.0);
                let made_up = latest + self.dice.scale(1, 4 * Timestamp::PER_TERM);
                return self.read(sim, Some(Timestamp(made_up)));
            }
            1 => {
                let id = recent(&self.ids, &mut self.dice).expect("the opening had an id");
                if !sim.unsettled.contains(&id) {
                    self.send_with_receipt(sim, id);
                }
                return;
            }
            2 => (0, 2),
            3 => (self.dice.pick(&[2_000, HOUR_MS, 4 * HOUR_MS]), 1),
            _ => (-(self.dice.scale(100, 100 * HOUR_MS as u64) as i64), 1),
        };
        let id = sim.new_id(ahead_ms);
        self.ids.push(id);
        (0..contents).for_each(|_| self.send_with_receipt(sim, id));
    }

    fn send_with_receipt(&mut self, sim: &mut Sim, id: TxnId) {
        let mut ops = self.workload.transaction();
        ops.push(receipt(sim, id));
        let ask = sim.history.add(Transaction { id, ops, basis: None });
        self.send(sim, ask);
    }

    fn send(&mut self, sim: &mut Sim, ask: Ask) -> RequestId {
        let node = self.dice.pick(sim.setup.topology.coordinators());
        let shortest = if self.dice.percent(10) { ms(1) } else { ms(500) };
        let timeout = self.dice.span(shortest, ms(8_000));
        let delay = if self.dice.percent(2) { self.dice.span(ms(1), ms(2_000)) } else { ms(0) };
        sim.send_slowly(node, ask, timeout, delay)
    }

    fn react(&mut self, sim: &Sim, call: RequestId) {
        let (ask, session) = (&sim.history.call(call).ask, self.sessions.remove(&call));
        match (ask, sim.response(call)) {
            (Ask::Read(request), Some(Response::Read(response))) => {
                let snapshot = response.snapshot;
                self.snapshots.extend(request.snapshot.is_none().then_some(snapshot));
                if let Some(next) = self.read_on(request, response) {
                    let at = sim.now() + self.dice.span(us(10), ms(1_000));
                    self.agenda.add(at, Step::ReadOn(next, session));
                } else if let Some(reads) = session {
                    let at = sim.now() + self.dice.span(us(10), ms(3_000)) / self.dice.u32(1..20);
                    self.agenda.add(at, Step::Continue(Basis::new(snapshot, reads)));
                }
            }
            (Ask::Commit { id, .. }, Some(Response::Decided(Outcome::Committed(timestamp)))) => {
                self.workload.note_commit(*timestamp, &sim.history.contents[id][0].ops);
            }
            (Ask::Commit { id, .. }, None | Some(Response::Unavailable(_))) if self.dice.bool() => {
                let after = self.dice.span(ms(1), ms(1_000));
                self.revisit(sim, *id, after);
            }
            _ => {}
        }
    }
}

fn recent<T: Copy>(all: &[T], dice: &mut Dice) -> Option<T> {
    let age = dice.scale(1, all.len().max(1) as u64) as usize;
    all.iter().rev().nth(age - 1).copied()
}

/// For the id's next content. See [`RECEIPTS`].
pub fn receipt(sim: &Sim, id: TxnId) -> Op {
    let content = sim.history.contents.get(&id).map_or(0, Vec::len);
    let partition = format!("{RECEIPTS}{}", id.to_bytes()[15] % 4);
    ops::put(&partition, &id.to_string(), &content.to_string())
}
