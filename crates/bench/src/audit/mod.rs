//! Reads everything back and compares it with the generator's record, by the rules of
//! `workloads/FORMAT.md`.
//!
//! The [`Record`] is on disk, in buckets by buyer and by section. One bucket at a time is read and
//! sorted. Each job takes a slice of it, works out what should be stored, reads what is, and
//! forgets both.

mod accounts;
mod claims;
mod history;
mod record;
mod sections;
mod stock;

use std::cell::{Cell, RefCell};
use std::fmt::Debug;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::future::{join_all, try_join_all};
use itertools::{EitherOrBoth, Itertools};

use self::history::History;
pub use self::record::Record;
pub use self::sections::Unsold;
use crate::crew::{Crew, block_on, patiently};
use crate::findings::{Findings, Rule};
use crate::record::{Answer, Clock, Request};
use crate::spool::Spool;
use crate::{Sale, Target, Ticket, Told, Workload};

/// Ids that one job asks about at once.
const IDS_AT_ONCE: usize = 256;
/// What one job reads, at most, unless a single account or section is larger.
const JOB_READS: usize = 1_000;
const JOB_BYTES: usize = 1 << 20;
/// Parts of a generator that is split over machines need clocks at least this close.
const CLOCK_SKEW: Duration = Duration::from_millis(100);

pub struct Audit<'a, T: Target> {
    pub crew: &'a Crew<'a, T>,
    pub workload: &'a Workload,
    pub record: &'a Record,
    pub clock: Clock,
    pub findings: &'a Findings,
}

impl<T: Target> Audit<'_, T> {
    /// Rules 1 to 5. Returns the unsold seats to try for rule 6.
    ///
    /// An id and a section belong to one part of the generator, which checks them. A buyer belongs
    /// to none, so `exchange` turns this part's bucket of buyers into that of all parts. It is called
    /// for every bucket whatever has failed, or the other parts would wait for this one.
    pub fn compare(
        &self,
        exchange: impl Fn(usize, Vec<Request>) -> Result<Vec<Request>>,
    ) -> Result<Vec<Unsold>> {
        let mut checked = self.check_outcomes();
        let mut slots = vec![History::default(); self.workload.events as usize];
        for bucket in 0..self.record.buckets() {
            let requests = exchange(bucket, self.record.of_buyers(bucket)?)?;
            checked = checked.and_then(|()| self.check_buyers(bucket, requests, &mut slots));
        }
        checked?;
        self.check_slots(&slots)?;
        self.check_sections()
    }

    fn check_outcomes(&self) -> Result<()> {
        let jobs = pieces(self.record.logs());
        self.crew.all("auditing outcomes", &jobs, async |target, (log, piece)| {
            let check = async |request: &Request| {
                let (heard, id) = (request.told(), self.clock.id(request));
                let stored = patiently(|| target.told(id)).await?;
                if stored != heard {
                    let problem = format!("{id} was {heard:?}, and is {stored:?}");
                    self.findings.add(Rule::OneOutcome, problem);
                }
                anyhow::Ok(())
            };
            for requests in log.piece(*piece)?.chunks(IDS_AT_ONCE) {
                try_join_all(requests.iter().map(&check)).await?;
            }
            Ok(())
        })
    }

    /// For the progress bar.
    fn label(&self, what: &str, bucket: usize) -> String {
        format!("auditing {what}, {} of {}", bucket + 1, self.record.buckets())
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

/// Gathers accounts or sections into jobs, by how many bytes each is expected to take in an answer.
fn jobs<R>(reads: impl Iterator<Item = R>, bytes_of: impl Fn(&R) -> usize) -> Vec<Vec<R>> {
    let (mut jobs, mut job, mut bytes) = (Vec::new(), Vec::new(), 0);
    for read in reads {
        bytes += bytes_of(&read);
        job.push(read);
        if job.len() == JOB_READS || bytes >= JOB_BYTES {
            jobs.push(std::mem::take(&mut job));
            bytes = 0;
        }
    }
    jobs.extend((!job.is_empty()).then_some(job));
    jobs
}

/// Every piece of these logs. The logs take turns, so that the pieces are roughly in order of time.
fn pieces(logs: &[Spool<Request>]) -> Vec<(&Spool<Request>, usize)> {
    let pieces = logs.iter().flat_map(|log| log.pieces().map(move |piece| (log, piece)));
    pieces.sorted_by_key(|&(_, piece)| piece).collect()
}

/// Gives every unanswered id its outcome, and every hold time to lapse.
pub fn resolve<T: Target>(
    crew: &Crew<T>,
    unanswered: &[Spool<Request>],
    clock: Clock,
) -> Result<Spool<Request>> {
    let resolved = Mutex::new(Spool::default());
    crew.all("resolving unanswered ids", &pieces(unanswered), async |target, (log, piece)| {
        let resolve = async |&(mut request): &Request| {
            let id = clock.id(&request);
            if request.outcome.is_none() {
                let mut told = Told::from(patiently(|| target.resolve(id)).await?);
                if request.is_claim() {
                    // If this disagrees about the outcome, the audit of outcomes says so.
                    let seats = patiently(|| target.told(id)).await?.map(|it| it.claimed);
                    told.claimed = seats.unwrap_or_default();
                }
                request.hear(told, clock.now_us()).expect("it had no outcome");
            }
            if request.awaits_lapse() {
                let Request { ticket, sale, .. } = request;
                let lapse = async || target.lapse(ticket, &sale).await.ok().flatten().ok_or(());
                request.lapse = patiently(&lapse).await.ok().map(|at| (at, clock.now_us()));
            }
            resolved.lock().expect("nothing panics under this lock").push(request)
        };
        for requests in log.piece(*piece)?.chunks(IDS_AT_ONCE) {
            try_join_all(requests.iter().map(&resolve)).await?;
        }
        Ok(())
    })?;
    Ok(resolved.into_inner().expect("nothing panics under this lock"))
}

/// Rule 6: buys each seat. Returns these requests, which a later audit must find like any other.
pub fn buy_unsold<T: Target>(
    crew: &Crew<T>,
    seats: &[Unsold],
    lane: u32,
    clock: Clock,
    findings: &Findings,
) -> Result<Spool<Request>> {
    let (sent, log) = (Cell::new(0), RefCell::new(Spool::default()));
    let try_once = async |target: &T, sale: Sale| {
        let ticket = Ticket { lane, index: sent.replace(sent.get() + 1) };
        let mut request = Request::new(ticket, sale, None, clock.now_us());
        let id = clock.id(&request);
        let outcome = match target.checkout(id, ticket, &sale, None).await {
            Ok(None) => patiently(|| target.resolve(id)).await,
            answer => answer.map(|outcome| outcome.expect("it is known")),
        };
        if let Ok(outcome) = outcome {
            request.hear(outcome, clock.now_us()).expect("it had no outcome");
        }
        log.borrow_mut().push(request)?;
        outcome.and_then(|outcome| Answer::of(outcome).ok_or_else(|| anyhow!("{outcome:?}")))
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
        join_all(seats.iter().map(buy)).await;
        Ok(())
    })?;
    Ok(log.into_inner())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_ends_at_its_bytes_or_its_reads_and_nothing_is_left_out() {
        let sizes = [vec![1, JOB_BYTES], vec![0; JOB_READS], vec![1]];
        assert_eq!(jobs(sizes.concat().into_iter(), |&bytes| bytes), sizes);
    }
}
