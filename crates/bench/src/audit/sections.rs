//! The seats: every block and counter that any request named, committed or not.

use std::sync::Mutex;

use anyhow::{Error, Result};
use itertools::Itertools;
use rayon::slice::ParallelSliceMut;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::stock::{Refunds, purchases};
use super::{Audit, claims, jobs};
use crate::crew::patiently;
use crate::findings::Rule;
use crate::record::{Answer, Request};
use crate::{Places, Sale, Seat, Sold, Target, load};

/// Roughly, for the seats of one checkout in an answer.
const CHECKOUT_BYTES: usize = 192;

/// A seat for the audit to buy.
#[derive(Clone, Copy)]
pub struct Unsold {
    pub(super) sale: Sale,
    /// The lowest are bought. Seats that a refused or refunded checkout named come first, since
    /// that is where a lock would have been left behind; otherwise the order is random.
    precedence: (bool, u64),
}

/// All the requests that named one section.
type Group = [Request];

impl<T: Target> Audit<'_, T> {
    /// Returns the sample of unsold seats.
    pub(super) fn check_sections(&self) -> Result<Vec<Unsold>> {
        let sample = Mutex::new(Vec::new());
        (0..self.record.buckets()).try_for_each(|bucket| self.check_bucket(bucket, &sample))?;
        Ok(sample.into_inner().expect("nothing panics under this lock"))
    }

    fn check_bucket(&self, bucket: usize, sample: &Mutex<Vec<Unsold>>) -> Result<()> {
        let wanted = load::AUDIT_PURCHASES / self.crew.part.count as usize;
        let mut requests = self.record.of_sections(bucket)?;
        requests.extend(requests.iter().filter_map(Request::lapse_as_refund).collect_vec());
        requests.par_sort_unstable_by_key(|request| (request.sale.places.section, request.ticket));
        let by_section = requests.chunk_by(|a, b| a.sale.places.section == b.sale.places.section);
        let jobs = jobs(by_section, |group| group.len() * CHECKOUT_BYTES);
        self.crew.all(&self.label("seats", bucket), &jobs, async |target, groups| {
            let sections = groups.iter().map(|group| group[0].sale.places.section).collect_vec();
            let stored =
                patiently(|| target.sections(&sections)).await.map_err(Error::from_boxed)?;
            let unsold = groups.iter().zip_eq(stored).flat_map(|(group, sold)| match sold {
                Sold::Seats(seats) => self.check_block(group, seats),
                Sold::Count(count) => self.check_counter(group, count),
            });
            let unsold = unsold.collect_vec();
            let mut sample = sample.lock().expect("nothing panics under this lock");
            sample.extend(unsold);
            sample.sort_unstable_by_key(|unsold: &Unsold| unsold.precedence);
            sample.truncate(wanted);
            Ok(())
        })
    }

    fn check_block(&self, group: &Group, stored: Vec<Seat>) -> Vec<Unsold> {
        let (section, refunds) = (group[0].sale.places.section, Refunds::among(group));
        let owners = purchases(group, Answer::Done).filter(|purchase| !refunds.has(purchase));
        let expected = owners.flat_map(|purchase| {
            let (owner, party) = (purchase.ticket, purchase.sale.places.count);
            seats_of(purchase).map(move |number| Seat { number, owner, party })
        });
        self.expect_same(
            Rule::AllOrNothing,
            format!("block {section}"),
            expected.collect(),
            stored,
        );

        let named = group.iter().flat_map(|it| seats_of(it).map(move |seat| (seat, it)));
        let named = named.sorted_unstable_by_key(|&(seat, _)| seat).collect_vec();
        let stocks = named.chunk_by(|a, b| a.0 == b.0).map(|naming| {
            (naming[0].0, refunds.stock(1, naming.iter().map(|&(_, request)| request), |_| 1))
        });
        let stocks = stocks.collect_vec();
        let place_of = |seat| stocks.binary_search_by_key(&seat, |(seat, _)| *seat);
        for (seat, _) in stocks.iter().filter(|(_, stock)| stock.was_exceeded()) {
            self.findings.add(Rule::OneOwner, format!("seat {seat} of {section} was sold twice"));
        }

        let mut judges = stocks.iter().map(|_| None).collect_vec();
        for refusal in purchases(group, Answer::Taken).filter(|it| !it.is_claim()) {
            let was_taken = |seat| {
                let place = place_of(seat).expect("this request named it");
                judges[place].get_or_insert_with(|| stocks[place].1.judge())(1, refusal)
            };
            if !seats_of(refusal).any(was_taken) {
                let (order, seats) = (refusal.ticket, refusal.sale.places.seats());
                let problem = format!("seats {seats:?} of {section} were free for {order}");
                self.findings.add(Rule::TrueRefusals, problem);
            }
        }

        if self.workload.is_preloaded() {
            claims::check(self.workload, group, self.findings);
        }

        let freed = stocks.iter().filter(|(_, stock)| stock.taken() == 0).map(|(seat, _)| *seat);
        let unnamed = (0..self.workload.block_seats).filter(|&seat| place_of(seat).is_err());
        let unsold = freed.map(|seat| (seat, false)).chain(unnamed.map(|seat| (seat, true)));
        self.offer(group, unsold)
    }

    fn check_counter(&self, group: &Group, stored: i64) -> Vec<Unsold> {
        let (section, refunds) = (group[0].sale.places.section, Refunds::among(group));
        let places = refunds.stock(self.workload.places(), group, |s| s.places.count.into());
        let expected = places.taken();
        if stored != expected {
            let problem = format!("counter {section} is {stored}, and should be {expected}");
            self.findings.add(Rule::Balances, problem);
        }
        if places.was_exceeded() {
            self.findings.add(Rule::OneOwner, format!("counter {section} was oversold"));
        }
        let judge = places.judge();
        for refusal in purchases(group, Answer::Taken) {
            if !judge(refusal.sale.places.count.into(), refusal) {
                let problem = format!("{section} had room for {}", refusal.ticket);
                self.findings.add(Rule::TrueRefusals, problem);
            }
        }
        self.offer(group, (0..).zip(expected..places.capacity).map(|(nth, _)| (nth, true)))
    }

    /// Each seat comes with whether it was never named.
    fn offer(&self, group: &Group, seats: impl Iterator<Item = (u32, bool)>) -> Vec<Unsold> {
        let Request { ticket, sale: example, .. } = group[0];
        let section = example.places.section;
        let amount = example.amount / u16::from(example.places.count);
        let buyer = load::auditor(self.workload, self.crew.part);
        let one = |seat| match section.is_counter() {
            true => Places::standing(section, 1),
            false => Places::named(section, [seat]),
        };
        let unsold = seats.take(load::AUDIT_PURCHASES).map(|(seat, unnamed)| Unsold {
            sale: Sale { buyer, places: one(seat), amount },
            precedence: (unnamed, xxh3_64_with_seed(&seat.to_le_bytes(), ticket.number())),
        });
        unsold.collect()
    }
}

fn seats_of(request: &Request) -> impl Iterator<Item = u32> {
    request.sale.places.seats().iter().copied()
}
