//! The leader's part of the [`Calendar`]: it makes the marks, and answers questions about them.
//!
//! Answers come only from applied marks, and only once no further mark could change them. So an answer is
//! the same for ever, whichever marks are lost with this leader.
//!
//! It is also true whichever are lost. Timestamps are issued only while every mark that may turn out to be the
//! term's last is *current*: it is an end, or no right clock is more than [`CURRENT_MS`] past its second's beginning.

use std::collections::{BTreeMap, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{Date, Invalid, ReadResponse, Term, Timestamp, Topology};
use ledgerline_protocol::{DateQuestion, Moment, Response, Unavailable, probe, work};
use ledgerline_replica::{Fetches, Replica, Round};
use ledgerline_storage::{Fault, Miss};

use super::calendar::{Beginning, Calendar, DateMark};
use crate::shared::budget::cost;
use crate::{Caller, Shared};

/// While the log takes nothing, no more marks than this wait for it.
const UNLOGGED_MARKS: usize = 1_024;
const NO_QUESTION: u64 = 0;
const QUESTIONS: usize = 4_096;
/// So that an answer is a short step.
const SHEETS_AT_ONCE: usize = 64;
/// No timestamp is issued longer than this after the date that it will be given. `docs/api.md` promises it.
const CURRENT_MS: u64 = 3_000;
/// The date is known while the clocks leave no more doubt than this.
const DOUBT_MS: u64 = 1_500;
/// Hearing the clocks again takes up to two reminders. Timestamps wait so long for a date, and then go without.
const END_AFTER: Duration = Duration::from_millis(750);
/// If the next second has not begun by now, the clocks have been put back.
const OVERDUE: Duration = Duration::from_millis(1_250);
/// A leader that has had no turn for two reminders has been paused. Timestamps then wait as long for fresh ones.
const PAUSE: Duration = Duration::from_millis(500);
/// If entries keep taking longer than this, a mark is no longer current by the time that the next is applied.
const SLOW_ENTRY: Duration = Duration::from_secs(1);
/// A client's clock may be a little ahead, so a question about the next second waits for it.
const AHEAD_S: u64 = 1;
/// By now the gateway has asked again, if it still wants to know.
const FORGET_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Dating {
    /// The first timestamp of the term. It is kept for the first mark, until a commit may have a later one.
    opening: Option<Timestamp>,
    /// Oldest first. So many are in the entry that is under way.
    unlogged: VecDeque<Mark>,
    proposed: usize,
    proposed_at: Moment,
    /// How many entries in a row have been slow.
    slow_entries: u32,
    /// When this leader last began a second.
    marked_at: Option<Moment>,
    /// Whether the next mark may take the last one's place. Not if that says where the dates began.
    may_replace: bool,
    undated_since: Option<Moment>,
    /// When it last looked at the clocks, and the date that they had reached.
    looked: Option<(Moment, u64)>,
    /// When its last pause ended, and in which second.
    woke: Option<(Moment, u64)>,
    asked: VecDeque<Asked>,
    /// Those that wait for the disk, by their tickets.
    cold: BTreeMap<u64, Asked>,
    tickets: u64,
    fetches: Fetches,
}

#[derive(Clone, Copy)]
struct Mark {
    date: DateMark,
    is_end: bool,
}

struct Asked {
    caller: Caller,
    question: DateQuestion,
    since: Moment,
    /// A deposed leader would not know of its successors' marks.
    round: Round,
    missed: Miss,
}

impl Dating {
    /// To be called before any timestamp is issued. `issued` counts those of the term. A log that
    /// `is_refusing` gets only an end.
    pub fn mark(
        &mut self,
        (term, issued): (Term, &mut u64),
        calendar: &Calendar,
        is_refusing: bool,
        shared: &Shared,
    ) {
        if *issued == 0 {
            (self.opening, *issued) = (Some(Timestamp::new(term, 0)), 1);
        }
        self.note_any_pause(shared);
        let has_room = !is_refusing && self.unlogged.len() < UNLOGGED_MARKS;
        let present_s = known_second(shared).filter(|_| has_room);
        let last_s = self.last(calendar).map(|it| it.date.unix_s);
        if let Some(unix_s) = present_s.filter(|_| present_s > last_s) {
            self.push(unix_s, (term, issued), calendar);
            self.marked_at = Some(shared.clock.now);
        }
        let is_overdue = self.marked_at.is_some_and(|at| shared.clock.now - at > OVERDUE);
        if present_s.is_some() && !is_overdue && self.is_current(self.last(calendar), shared) {
            self.undated_since = None;
        } else {
            self.undated_since.get_or_insert(shared.clock.now);
        }
        if self.has_given_up(shared.clock.now) {
            self.end((term, issued), calendar);
        }
    }

    fn note_any_pause(&mut self, shared: &Shared) {
        let now = shared.clock.now;
        self.woke.take_if(|(at, _)| now - *at > PAUSE);
        if let Some((at, date_ms)) = self.looked.filter(|(at, _)| now - *at > PAUSE) {
            self.woke = Some((now, (date_ms + (now - at).as_millis() as u64) / 1_000));
        }
        self.looked = shared.dates.present_ms().map(|it| (now, it));
    }

    /// Returns whether timestamps may be issued to commits now, and takes it that they then are.
    pub fn admit_stamps(&mut self, calendar: &Calendar, shared: &Shared) -> bool {
        let logged = [0, self.proposed, self.unlogged.len()];
        let is_overslept =
            |it: Mark| !it.is_end && self.woke.is_some_and(|(_, unix_s)| it.date.unix_s < unix_s);
        let mut marks = logged.into_iter().map(|it| self.last_of(it, calendar));
        let may = marks.all(|it| self.is_current(it, shared) && !it.is_some_and(is_overslept));
        self.opening.take_if(|_| may);
        may
    }

    fn is_current(&self, mark: Option<Mark>, shared: &Shared) -> bool {
        let now = shared.clock.now;
        let Some(Mark { date, is_end }) = mark else { return self.has_given_up(now) };
        let began_ms = date.unix_s * 1_000;
        // If the clocks have been put back, only elapsed time says how old the mark is.
        let is_recent = self.marked_at.is_some_and(|at| now - at < 2 * OVERDUE);
        let is_within = |latest_ms| {
            latest_ms < began_ms + CURRENT_MS && (latest_ms + DOUBT_MS >= began_ms || is_recent)
        };
        is_end || shared.dates.latest_ms().is_some_and(is_within)
    }

    fn has_given_up(&self, now: Moment) -> bool {
        self.undated_since.is_some_and(|since| now - since >= END_AFTER)
    }

    fn last(&self, calendar: &Calendar) -> Option<Mark> {
        self.last_of(self.unlogged.len(), calendar)
    }

    /// The calendar's last mark, once so many more have been logged.
    fn last_of(&self, logged: usize, calendar: &Calendar) -> Option<Mark> {
        let applied = calendar.latest().map(|date| Mark { date, is_end: calendar.has_ended() });
        self.unlogged.range(..logged).next_back().copied().or(applied)
    }

    fn end(&mut self, counter: (Term, &mut u64), calendar: &Calendar) {
        if let Some(last) = self.last(calendar).filter(|it| !it.is_end) {
            probe!("timestamps go without a date");
            self.push(last.date.unix_s, counter, calendar);
        }
    }

    fn push(&mut self, unix_s: u64, (term, issued): (Term, &mut u64), calendar: &Calendar) {
        let follows_a_date = self.last(calendar).is_some_and(|it| !it.is_end);
        let last = self.last(calendar).map(|it| it.date).unwrap_or_default();
        let (newest, is_end) = (Timestamp::new(term, *issued - 1), unix_s == last.unix_s);
        // A term that is spent, or that old disks have again, is about to end.
        if newest < last.after || *issued + 1 >= Timestamp::PER_TERM {
            return;
        }
        let after = match self.opening.take().filter(|first| *first > last.after) {
            Some(first) => first,
            None if newest == last.after && self.may_replace && !is_end => newest,
            None => Timestamp::new(term, mem::replace(issued, *issued + 1)),
        };
        self.may_replace = follows_a_date && !is_end;
        self.unlogged.push_back(Mark { date: DateMark { unix_s, after }, is_end });
    }

    /// The marks for an entry that is about to be proposed, when no other is under way.
    pub fn propose(
        &mut self,
        counter: (Term, &mut u64),
        calendar: &Calendar,
        now: Moment,
    ) -> Vec<DateMark> {
        if self.slow_entries > 1 {
            self.end(counter, calendar);
        }
        (self.proposed, self.proposed_at) = (self.unlogged.len(), now);
        self.unlogged.iter().map(|it| it.date).collect()
    }

    pub fn has_news(&self) -> bool {
        self.unlogged.len() > self.proposed
    }

    /// The entry that this leader proposed.
    pub fn note_applied(&mut self, now: Moment) {
        let was_slow = now - self.proposed_at > SLOW_ENTRY;
        self.slow_entries = if was_slow { self.slow_entries + 1 } else { 0 };
        self.unlogged.drain(..mem::take(&mut self.proposed));
    }

    pub fn ask(
        &mut self,
        caller: Caller,
        question: DateQuestion,
        round: Round,
        shared: &mut Shared,
    ) {
        if self.asked.len() + self.cold.len() >= QUESTIONS {
            return shared.respond(caller, Response::Unavailable(Unavailable::Stalled));
        }
        let (since, missed) = (shared.clock.now, Miss::default());
        self.asked.push_back(Asked { caller, question, since, round, missed });
    }

    /// Has a part of the calendar read from the disk, for someone who will try again unasked.
    pub fn fetch(&mut self, miss: Miss) {
        self.fetches.wait(NO_QUESTION, miss);
    }

    pub fn answer(
        &mut self,
        calendar: &Calendar,
        replica: &mut Replica,
        shared: &mut Shared,
    ) -> Result<(), Fault> {
        self.fetches.advance(replica);
        while let Some(ticket) = self.fetches.pop_fetched() {
            self.cold.remove(&ticket).into_iter().for_each(|asked| self.asked.push_front(asked));
        }
        let (confirmed, slice) = (replica.confirmed(), shared.budget.slice());
        let mut early = Vec::new();
        while self.asked.front().is_some_and(|it| it.round <= confirmed)
            && shared.budget.allows(slice)
            && let Some(mut asked) = self.asked.pop_front()
        {
            match self.response(&asked.question, calendar, replica, shared) {
                Ok(Some(response)) => shared.respond(asked.caller, response),
                Ok(None) if shared.clock.now - asked.since < FORGET_AFTER => early.push(asked),
                Ok(None) => {}
                Err(Fault::Miss(miss)) => {
                    asked.missed.join_new(miss);
                    self.tickets += 1;
                    self.fetches.wait(self.tickets, asked.missed.clone());
                    self.cold.insert(self.tickets, asked);
                }
                Err(fault) => return Err(fault),
            }
        }
        early.into_iter().rev().for_each(|asked| self.asked.push_front(asked));
        self.fetches.advance(replica);
        Ok(())
    }

    /// `None` if a mark that is not in the log yet could change it.
    fn response(
        &self,
        question: &DateQuestion,
        calendar: &Calendar,
        replica: &Replica,
        shared: &Shared,
    ) -> Result<Option<Response>, Fault> {
        match *question {
            DateQuestion::TimestampAt(unix_s) => {
                if let Some(beginning) = calendar.beginning_of(unix_s, replica.table())? {
                    return Ok(Some(tell(beginning, &shared.topology)));
                }
                let is_ahead =
                    shared.dates.present_ms().is_some_and(|it| unix_s > it / 1_000 + AHEAD_S);
                let refusal =
                    || Invalid::new("at", "has not passed yet, by the coordinators' clocks");
                Ok(is_ahead.then(|| Response::Rejected(refusal().into())))
            }
            DateQuestion::DatesOf(ref stamps) => {
                let open = self.unlogged.front().map(|it| it.date.after).or(self.opening);
                let settled = stamps.partition_point(|it| open.is_none_or(|open| *it <= open));
                let (mut dates, mut sheets) = (Vec::new(), 0);
                while dates.len() < settled && sheets < SHEETS_AT_ONCE {
                    work::charge(cost::STEP);
                    dates
                        .extend(calendar.dates_of(&stamps[dates.len()..settled], replica.table())?);
                    sheets += 1;
                }
                Ok((settled > 0).then_some(Response::Dates(dates)))
            }
        }
    }
}

fn known_second(shared: &Shared) -> Option<u64> {
    let (present_ms, latest_ms) = shared.dates.present_ms().zip(shared.dates.latest_ms())?;
    (latest_ms <= present_ms + DOUBT_MS && !shared.is_disputed(present_ms, DOUBT_MS))
        .then_some(present_ms / 1_000)
}

fn tell(beginning: Beginning, topology: &Topology) -> Response {
    let date = |unix_s: u64| Date(unix_s * 1_000);
    let when = match beginning {
        Beginning::BeforeAll(first) if !precedes_every_commit(first, topology) => {
            format!("before {}", date(first.unix_s + 1))
        }
        Beginning::Between(end, next) => {
            format!("after {} and before {}", date(end.unix_s), date(next.unix_s + 1))
        }
        _ => {
            let snapshot = beginning.at_the_latest();
            return Response::Read(ReadResponse::new(snapshot, Vec::new(), false));
        }
    };
    let problem = format!("has no timestamp, since the cluster recorded no dates {when}");
    Response::Rejected(Invalid::new("at", problem).into())
}

/// Format 11 had no dates. Its cluster files name no first version, and its terms ended with the upgrade.
fn precedes_every_commit(first: DateMark, topology: &Topology) -> bool {
    let (file, term) = (topology.file(), first.after.term());
    let was_always_dated = file.first_version > ClusterVersion::FIRST && file.restore.is_none();
    first.after == Timestamp::new(term, 0) && (was_always_dated || term == Term(1))
}
