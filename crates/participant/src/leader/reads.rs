//! A read's life at the leader: it waits for decisions, the thread and the disk, and is answered or shed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_model::{NodeId, Query};
use ledgerline_protocol::timing::READ_LEASE;
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{Moment, ReadFailure, Readings, ShardRead, ToCoordinator, codec, probe};
use ledgerline_storage::{Fault, Pins};

use super::fairness::{Flow, Share};
use super::{Context, Leader};
use crate::locks::Ticket;
use crate::mvcc::view::BYTE_WORK;
use crate::read::{Progress, SnapshotRead};

/// A read that has waited this long for the thread is shed. Its partition has more reads than
/// it can serve, and a longer queue would only make all of them late.
const LONGEST_QUEUEING: Duration = Duration::from_millis(250);
/// The estimated cost of taking a read in, and of moving it from one state to the next.
const READ_WORK: Work = 300;
/// A read keeps its progress, so of what has been fetched for it, it needs only its place in each layer.
const PINNED_BYTES: usize = 4 << 20;

pub struct Read {
    ticket: Ticket,
    /// The gateway, and its number for the read.
    sender: (NodeId, u64),
    /// Whom the latest copy came from: that gateway, or another that passed it on.
    via: NodeId,
    /// Each repeat moves it on, so a read ends soon after its gateway has stopped asking.
    deadline: Moment,
    queries_bytes: usize,
    share: Share,
    pins: Pins,
    pins_share: Share,
    state: State,
    inner: SnapshotRead,
}

#[derive(Clone, Copy)]
enum State {
    /// In the run queue since then, and shed if that lasts too long.
    Queued(Moment),
    /// It has been paused, and has been behind its partition's other long reads since then.
    QueuedAsLong(Moment),
    /// At the head of its partition's long reads, where it stays until it is done.
    Running,
    /// Until the branch with this ticket has released its keys.
    Blocked(Ticket),
    /// Until a fetch has ended. One that was running then goes on before other long reads.
    Fetching { was_running: bool },
}

/// The reads that have arrived and have not been answered.
#[derive(Default)]
pub struct Reads {
    by_ticket: BTreeMap<Ticket, Box<Read>>,
    senders: BTreeMap<(NodeId, u64), Ticket>,
    deadlines: BTreeSet<(Moment, Ticket)>,
    /// The blocker's ticket, and the read's.
    blocked: BTreeSet<(Ticket, Ticket)>,
}

impl Reads {
    fn insert(&mut self, read: Read) {
        self.senders.insert(read.sender, read.ticket);
        self.deadlines.insert((read.deadline, read.ticket));
        if let State::Blocked(blocker) = read.state {
            self.blocked.insert((blocker, read.ticket));
        }
        self.by_ticket.insert(read.ticket, Box::new(read));
    }

    pub fn remove(&mut self, ticket: Ticket) -> Option<Read> {
        let read = self.by_ticket.remove(&ticket)?;
        self.senders.remove(&read.sender);
        self.deadlines.remove(&(read.deadline, ticket));
        if let State::Blocked(blocker) = read.state {
            self.blocked.remove(&(blocker, ticket));
        }
        Some(*read)
    }

    /// One of the reads that were waiting for this branch.
    fn unblock(&mut self, blocker: Ticket, now: Moment) -> Option<(Flow, Ticket)> {
        let &(_, ticket) = self.blocked.range((blocker, 0)..=(blocker, Ticket::MAX)).next()?;
        work::charge(READ_WORK);
        self.blocked.remove(&(blocker, ticket));
        let read = self.by_ticket.get_mut(&ticket).expect("it is indexed");
        read.state = State::Queued(now);
        Some((read.share.flow(), ticket))
    }

    fn remove_expired(&mut self, now: Moment) -> Option<Read> {
        let &(_, ticket) = self.deadlines.first().filter(|(deadline, _)| *deadline < now)?;
        self.remove(ticket)
    }

    pub fn flows(&self) -> impl Iterator<Item = (Flow, Ticket)> {
        self.by_ticket.values().map(|read| (read.share.flow(), read.ticket))
    }
}

impl Leader {
    pub(super) fn handle_read(
        &mut self,
        from: NodeId,
        read: ShardRead,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        let ShardRead { number, origin, snapshot, now, fence, queries: encoded, patience } = read;
        let sender = (origin.unwrap_or(from), number);
        work::charge(READ_WORK);
        if self.term < fence {
            probe!("a fenced leader is asked to read");
            return Ok(());
        }
        let deadline = cx.now + patience.min(READ_LEASE);
        if let Some(&ticket) = self.reads.senders.get(&sender) {
            probe!("a read is sent again while it is under way");
            let read = self.reads.remove(ticket).expect("it is indexed");
            let mut read = Read { deadline, via: from, ..read };
            if matches!(read.state, State::Blocked(_)) && read.inner.lose_patience() {
                self.keep_read(read, State::Queued(cx.now), cx);
            } else {
                self.reads.insert(read);
            }
            return Ok(());
        }
        work::charge(BYTE_WORK * encoded.len() as Work);
        let Ok(queries) = codec::decode::<Vec<Query>>(&encoded) else { return Ok(()) };
        cx.stats.reads += 1;
        self.issued = self.issued.max(now);
        let flow = Flow::of_reads(queries.first().map_or("", Query::partition));
        let slots = cx.setup.topology.find_group(cx.replica.group()).map(|it| it.slots.clone());
        let Some(slots) = slots else { return Ok(()) };
        let read = Read {
            ticket: self.take_ticket(),
            sender,
            via: from,
            deadline,
            queries_bytes: encoded.len(),
            share: Share::empty(flow),
            pins: Pins::default(),
            pins_share: Share::empty(Flow::PinsOfReads),
            state: State::Queued(cx.now),
            inner: SnapshotRead::new(queries, snapshot, now, slots, cx.setup.topology.limits()),
        };
        if self.can_run_at_once(flow, cx) {
            return self.run_at_once(|it| it.run_read(read, cx));
        }
        self.keep_read(read, State::Queued(cx.now), cx);
        Ok(())
    }

    /// Gives the read a slice of the thread, and acts on what comes of it.
    pub(super) fn run_read(&mut self, mut read: Read, cx: &mut Context) -> Result<(), Fault> {
        work::charge(READ_WORK);
        let is_late = matches!(read.state, State::Queued(since) | State::QueuedAsLong(since)
            if self.time_served(since, cx.now) > LONGEST_QUEUEING);
        let progress = if is_late {
            Progress::Done(Err(ReadFailure::Overloaded))
        } else if read.inner.is_outdated_by(self.batches.progress.newest) {
            probe!("a read's timestamp is from an earlier catalog than a commit's");
            Progress::Done(Err(ReadFailure::SnapshotExpired))
        } else {
            read.pins.lend(|| self.keys.read(&mut read.inner, cx))?
        };
        match progress {
            Progress::Done(result) => self.answer_read(read, result, cx),
            Progress::Paused if matches!(read.state, State::Queued(_)) => {
                self.keep_read(read, State::QueuedAsLong(cx.now), cx);
            }
            Progress::Paused => self.keep_read(read, State::Running, cx),
            Progress::WaitsFor(blocker) => {
                probe!("a read waits for a decision");
                self.keep_read(read, State::Blocked(blocker), cx);
            }
            Progress::Missed(mut miss) => {
                probe!("a read waits for the disk");
                let was_running = !matches!(read.state, State::Queued(_));
                let spare = self.memory.spare(Flow::PinsOfReads);
                read.pins.add(&mut miss, spare.min(PINNED_BYTES - read.pins.bytes()));
                let has_room = self.memory.resize(&mut read.pins_share, read.pins.bytes());
                debug_assert!(has_room, "it has taken only what was spare");
                self.fetches.wait(read.ticket, miss);
                self.keep_read(read, State::Fetching { was_running }, cx);
            }
        }
        Ok(())
    }

    /// The branch with this ticket has released its keys.
    pub(super) fn unblock_reads(&mut self, blocker: Ticket, now: Moment) {
        while !self.reads.blocked.is_empty()
            && let Some((flow, ticket)) = self.reads.unblock(blocker, now)
        {
            self.make_ready(flow, ticket);
        }
    }

    /// What the read had missed has come from the disk.
    pub(super) fn wake_fetched_read(&mut self, ticket: Ticket, now: Moment) {
        let read = self.reads.by_ticket.get_mut(&ticket).expect("one that ends is forgotten");
        if let State::Fetching { was_running: true } = read.state {
            read.state = State::Running;
            self.run_queue.push_front(Flow::of_long_reads(read.inner.partition()), ticket);
        } else {
            read.state = State::Queued(now);
            self.run_queue.push(read.share.flow(), ticket);
        }
    }

    /// Drops one read whose sender has stopped waiting. Returns false if there is none.
    pub(super) fn expire_read(&mut self, now: Moment) -> bool {
        let Some(mut read) = self.reads.remove_expired(now) else { return false };
        probe!("a shard forgets a read");
        work::charge(READ_WORK);
        self.memory.release(&mut read.share);
        self.memory.release(&mut read.pins_share);
        self.fetches.forget(read.ticket);
        true
    }

    fn keep_read(&mut self, mut read: Read, state: State, cx: &mut Context) {
        let bytes = size_of::<Read>() + read.queries_bytes + read.inner.bytes();
        let mut has_room = self.memory.resize(&mut read.share, bytes);
        if !has_room {
            // A read that is alone must have room, however large, and it can do without its pins.
            read.pins = Pins::default();
            self.memory.release(&mut read.pins_share);
            has_room = self.memory.resize(&mut read.share, bytes);
        }
        if !has_room {
            probe!("a shard has too many reads");
            return self.answer_read(read, Err(ReadFailure::Overloaded), cx);
        }
        // A long read holds up only those of the partition that it is reading now.
        let long = || Flow::of_long_reads(read.inner.partition());
        match state {
            State::Queued(_) => self.make_ready(read.share.flow(), read.ticket),
            State::QueuedAsLong(_) => self.run_queue.push(long(), read.ticket),
            State::Running => self.run_queue.push_front(long(), read.ticket),
            State::Blocked(_) | State::Fetching { .. } => {}
        }
        self.reads.insert(Read { state, ..read });
    }

    fn answer_read(
        &mut self,
        mut read: Read,
        result: Result<Readings, ReadFailure>,
        cx: &mut Context,
    ) {
        self.memory.release(&mut read.share);
        self.memory.release(&mut read.pins_share);
        self.fetches.forget(read.ticket);
        let (gateway, number) = read.sender;
        let origin = (gateway != read.via).then_some(gateway);
        cx.out.push((read.via, ToCoordinator::Readings { read: number, origin, result }.into()));
    }
}
