//! The leader's part of the [`Calendar`]: it makes the marks, and answers questions about them.
//!
//! Answers come only from applied marks, and only once no further mark could change them. So an answer is
//! the same for ever, whichever marks are lost with this leader.

use std::collections::{BTreeMap, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::{Invalid, ReadResponse, Term, Timestamp};
use ledgerline_protocol::{DateQuestion, Moment, Response, Unavailable, work};
use ledgerline_replica::{Fetches, Replica, Round};
use ledgerline_storage::{Fault, Miss};

use super::calendar::{Calendar, DateMark};
use crate::shared::budget::cost;
use crate::{Caller, Shared};

/// While the log takes nothing, dates stand still after so many marks.
const UNLOGGED_MARKS: usize = 1_024;
const QUESTIONS: usize = 4_096;
/// So that an answer is a short step.
const SHEETS_AT_ONCE: usize = 64;
/// A new leader may have to wait to hear the other clocks. Its first mark still goes before all of its
/// timestamps, unless that takes so long: they would otherwise have the date at which an outage began.
const FIRST_MARK_WITHIN: Duration = Duration::from_secs(1);
/// A client's clock may be a little ahead, so a question about the next second waits for it.
const AHEAD_S: u64 = 1;
/// By now the gateway has asked again, if it still wants to know.
const FORGET_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Dating {
    /// The first timestamp of the term, while it is kept for the first mark, and since when.
    opening: Option<(Timestamp, Moment)>,
    /// Oldest first. So many are in the entry that is under way.
    unlogged: VecDeque<DateMark>,
    proposed: usize,
    asked: VecDeque<Asked>,
    /// Those that wait for the disk, by their tickets.
    cold: BTreeMap<u64, Asked>,
    tickets: u64,
    fetches: Fetches,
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
    /// To be called before any timestamp is issued. `issued` counts those of the term.
    pub fn mark(&mut self, term: Term, issued: &mut u64, calendar: &Calendar, shared: &Shared) {
        let (now, last) = (shared.clock.now, self.unlogged.back().copied().or(calendar.latest()));
        if *issued == 0 {
            (self.opening, *issued) = (Some((Timestamp::new(term, 0), now)), 1);
        }
        self.opening.take_if(|(_, since)| now - *since > FIRST_MARK_WITHIN);
        let Some(unix_s) = shared.dates.present_ms().map(|it| it / 1_000) else { return };
        let (opening, last) = (self.opening.take(), last.unwrap_or_default());
        let newest = Timestamp::new(term, *issued - 1);
        let has_room = self.unlogged.len() < UNLOGGED_MARKS && *issued + 1 < Timestamp::PER_TERM;
        if unix_s > last.unix_s && newest >= last.after && has_room {
            let after = match opening {
                Some((first, _)) => first.max(last.after),
                None if newest == last.after => newest,
                None => Timestamp::new(term, mem::replace(issued, *issued + 1)),
            };
            self.unlogged.push_back(DateMark { unix_s, after });
        }
    }

    /// The marks for an entry that is about to be proposed, when no other is under way.
    pub fn propose(&mut self) -> Vec<DateMark> {
        self.proposed = self.unlogged.len();
        self.unlogged.iter().copied().collect()
    }

    pub fn has_news(&self) -> bool {
        self.unlogged.len() > self.proposed
    }

    pub fn note_applied(&mut self) {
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

    pub fn answer(
        &mut self,
        calendar: &Calendar,
        replica: &mut Replica,
        shared: &mut Shared,
    ) -> Result<(), Fault> {
        self.fetches.advance(replica);
        while let Some(ticket) = self.fetches.pop_fetched() {
            self.asked.push_front(self.cold.remove(&ticket).expect("it was waiting"));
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
                if let Some(snapshot) = calendar.timestamp_at(unix_s, replica.table())? {
                    let response = ReadResponse { snapshot, results: Vec::new(), stale: false };
                    return Ok(Some(Response::Read(response)));
                }
                let is_ahead =
                    shared.dates.present_ms().is_some_and(|it| unix_s > it / 1_000 + AHEAD_S);
                let refusal =
                    || Invalid::new("at", "has not passed yet, by the coordinators' clocks");
                Ok(is_ahead.then(|| Response::Rejected(refusal().into())))
            }
            DateQuestion::DatesOf(ref stamps) => {
                let open = self.unlogged.front().map(|it| it.after).or(self.opening.map(|it| it.0));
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
