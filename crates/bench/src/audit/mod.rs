//! Reads everything back and compares it with the generator's record, by the six rules of
//! `workloads/FORMAT.md`.
//!
//! The record is sorted twice, by buyer and by section. Each job takes a slice of one order,
//! works out what should be stored, reads what is, and forgets both.

mod accounts;
mod sections;
mod stock;

use std::cell::RefCell;
use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::try_join_all;
use itertools::{EitherOrBoth, Itertools};
use ledgerline_model::Outcome;
use rayon::slice::ParallelSliceMut;

pub use self::sections::Unsold;
use self::stock::{Stock, Taking};
use crate::crew::{Crew, block_on, patiently};
use crate::findings::{Findings, Rule};
use crate::record::{Answer, Clock, Log, Record, Request};
use crate::{Sale, Section, Target, Ticket, Workload};

/// Ids that one job asks about at once.
const IDS_PER_JOB: usize = 256;
/// What one job reads, at most, unless a single account or section is larger.
const JOB_READS: usize = 1_000;
const JOB_BYTES: usize = 1 << 20;
/// Parts of a generator that is split over machines need clocks at least this close.
const CLOCK_SKEW: Duration = Duration::from_millis(100);

pub struct Audit<'a, T: Target> {
    crew: &'a Crew<'a, T>,
    workload: &'a Workload,
    record: &'a Record,
    clock: Clock,
    findings: &'a Findings,
    by_buyer: Vec<(u32, Ticket)>,
    by_section: Vec<(Section, Ticket)>,
    /// From a purchase to its committed refund.
    refunds: HashMap<Ticket, &'a Request>,
}

impl<'a, T: Target> Audit<'a, T> {
    pub fn new(
        crew: &'a Crew<'a, T>,
        workload: &'a Workload,
        record: &'a Record,
        clock: Clock,
        findings: &'a Findings,
    ) -> Self {
        fn sorted<K: Ord + Send>(record: &Record, key: fn(&Sale) -> K) -> Vec<(K, Ticket)> {
            let mut index: Vec<_> = record.iter().map(|(at, sent)| (key(&sent.sale), at)).collect();
            index.par_sort_unstable();
            index
        }
        let refunds = record.iter().filter(|(_, request)| request.committed().is_some());
        let refunds = refunds.filter_map(|(ticket, refund)| {
            Some((Ticket { index: refund.reverses?, ..ticket }, refund))
        });
        let (by_buyer, by_section) = rayon::join(
            || sorted(record, |sale| sale.buyer),
            || sorted(record, |sale| sale.places.section),
        );
        Self {
            crew,
            workload,
            record,
            clock,
            findings,
            by_buyer,
            by_section,
            refunds: refunds.collect(),
        }
    }

    /// Rules 1 to 5. Returns the unsold seats to try for rule 6.
    pub fn compare(&self) -> Result<Vec<Unsold>> {
        self.check_outcomes()?;
        self.check_slots()?;
        self.check_buyers()?;
        self.check_balances()?;
        self.check_sections()
    }

    fn check_outcomes(&self) -> Result<()> {
        let jobs = self.record.0.iter().flat_map(|(&lane, log)| {
            let end = move |first| log.len().min(first + IDS_PER_JOB as u32);
            (0..log.len()).step_by(IDS_PER_JOB).map(move |first| (lane, first..end(first)))
        });
        let (record, clock, findings) = (self.record, self.clock, self.findings);
        self.crew.share(
            "auditing outcomes",
            &jobs.collect_vec(),
            async |target, (lane, indexes)| {
                let check = async |index| {
                    let ticket = Ticket { lane: *lane, index };
                    let (heard, id) = (record[ticket].outcome, clock.id(ticket, &record[ticket]));
                    let stored = patiently(|| target.outcome(id)).await?;
                    if stored != heard {
                        findings.add(
                            Rule::OneOutcome,
                            format!("{id} was {heard:?}, and is {stored:?}"),
                        );
                    }
                    if let Some(problem) = self.implausible(ticket) {
                        findings
                            .add(Rule::TrueRefusals, format!("{id} was {heard:?}, but {problem}"));
                    }
                    Ok(())
                };
                try_join_all(indexes.clone().map(check)).await.map(drop)
            },
        )
    }

    /// Why an answer cannot be true, whatever else was going on.
    fn implausible(&self, ticket: Ticket) -> Option<&'static str> {
        let request = &self.record[ticket];
        let purchase = request.reverses.map(|index| &self.record[Ticket { index, ..ticket }]);
        match (request.outcome?, purchase) {
            (Outcome::Committed(at), Some(purchase)) if Some(at) <= purchase.committed() => {
                Some("it refunds a purchase that is numbered later")
            }
            (Outcome::Committed(_), _) => None,
            (Outcome::Aborted { reason, .. }, _) if reason.is_transient() => None,
            (_, Some(_)) => Some("nothing stands in the way of a refund"),
            (_, None) => request.answer().is_none().then_some("it names only what was loaded"),
        }
    }

    /// The committed purchases among `tickets`, as takings from a stock.
    fn stock(
        &self,
        capacity: i64,
        tickets: impl Iterator<Item = Ticket>,
        amount: impl Fn(&Sale) -> i64,
    ) -> Stock<'a> {
        let takings = self.purchases(tickets, Answer::Done).map(|(ticket, purchase)| Taking {
            amount: amount(&purchase.sale),
            purchase,
            refund: self.refunds.get(&ticket).copied(),
        });
        Stock { capacity, takings: takings.collect(), skew_us: 0 }
    }

    /// The purchases among `tickets` that got this answer.
    fn purchases(
        &self,
        tickets: impl Iterator<Item = Ticket>,
        answer: Answer,
    ) -> impl Iterator<Item = (Ticket, &'a Request)> {
        let requests = tickets.map(|ticket| (ticket, &self.record[ticket]));
        requests.filter(move |(_, sent)| sent.reverses.is_none() && sent.answer() == Some(answer))
    }

    /// Reports what is only in one of the two lists.
    fn expect_same<I: Ord + Debug>(
        &self,
        rule: Rule,
        place: impl std::fmt::Display,
        mut expected: Vec<I>,
        mut stored: Vec<I>,
    ) {
        expected.sort_unstable();
        stored.sort_unstable();
        for difference in expected.iter().merge_join_by(&stored, Ord::cmp) {
            match difference {
                EitherOrBoth::Both(..) => {}
                EitherOrBoth::Left(it) => self.findings.add(rule, format!("{place} lacks {it:?}")),
                EitherOrBoth::Right(it) => {
                    self.findings.add(rule, format!("{place} should not have {it:?}"));
                }
            }
        }
    }
}

/// Cuts a sorted index into jobs, keeping together the entries that have the same key.
fn jobs<K>(
    index: &[(K, Ticket)],
    same: impl Fn(&K, &K) -> bool,
    entry_bytes: usize,
) -> Vec<&[(K, Ticket)]> {
    let mut jobs = Vec::new();
    let (mut start, mut end, mut reads) = (0, 0, 0);
    for group in index.chunk_by(|a, b| same(&a.0, &b.0)) {
        (end, reads) = (end + group.len(), reads + 1);
        if reads == JOB_READS || (end - start) * entry_bytes >= JOB_BYTES || end == index.len() {
            jobs.push(&index[start..end]);
            (start, reads) = (end, 0);
        }
    }
    jobs
}

fn tickets<K>(entries: &[(K, Ticket)]) -> impl Iterator<Item = Ticket> + Clone {
    entries.iter().map(|(_, ticket)| *ticket)
}

/// Gives every unanswered id its outcome.
pub fn resolve<T: Target>(crew: &Crew<T>, record: &mut Record, clock: Clock) -> Result<()> {
    let unanswered = record.iter().filter(|(_, request)| request.outcome.is_none());
    let unanswered = unanswered.map(|(ticket, request)| (ticket, clock.id(ticket, request)));
    let unanswered = unanswered.collect_vec();
    let record = Mutex::new(record);
    let jobs = unanswered.chunks(IDS_PER_JOB).collect_vec();
    crew.all("resolving unanswered ids", &jobs, async |target, job| {
        let outcomes =
            try_join_all(job.iter().map(|&(_, id)| patiently(move || target.resolve(id))));
        let outcomes = outcomes.await?;
        let mut record = record.lock().expect("nothing panics under this lock");
        for (&(ticket, _), outcome) in job.iter().zip(outcomes) {
            record[ticket].hear(outcome, clock.now_us()).expect("it had no outcome");
        }
        Ok(())
    })
}

/// Rule 6: buys each seat. Returns these requests, which a later audit must find like any other.
pub fn buy_unsold<T: Target>(
    crew: &Crew<T>,
    seats: &[Unsold],
    lane: u32,
    clock: Clock,
    findings: &Findings,
) -> Result<Log<Request>> {
    let log = RefCell::new(Log::default());
    let try_once = async |target: &T, sale: Sale| {
        let ticket = Ticket { lane, index: log.borrow().len() };
        let request = Request::new(sale, None, clock.now_us());
        log.borrow_mut().push(request);
        let id = clock.id(ticket, &request);
        let outcome = match target.checkout(id, ticket, &sale, None).await? {
            Some(outcome) => outcome,
            None => patiently(|| target.resolve(id)).await?,
        };
        log.borrow_mut()[ticket.index].hear(outcome, clock.now_us()).expect("it had no outcome");
        Answer::of(outcome).ok_or_else(|| anyhow!("{outcome:?}"))
    };
    block_on(async {
        let target = &T::connect(crew.address, crew.venue).await?;
        let buy = async |&Unsold { sale, .. }: &Unsold| {
            let answer = patiently(|| try_once(target, sale)).await;
            if !matches!(answer, Ok(Answer::Done)) {
                let (section, seats) = (sale.places.section, sale.places.seats());
                findings.add(Rule::UnsoldSeats, format!("{section} {seats:?}: {answer:?}"));
            }
        };
        futures_util::future::join_all(seats.iter().map(buy)).await;
        Ok(())
    })?;
    Ok(log.into_inner())
}
