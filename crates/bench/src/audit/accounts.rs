//! The money and the orders: every balance, the whole history of every slot, and the whole history
//! and orders of every buyer that any request named, committed or not.

use anyhow::Result;
use itertools::Itertools;
use ledgerline_model::Outcome;
use rayon::slice::ParallelSliceMut;

use super::history::History;
use super::stock::{Refunds, purchases};
use super::{Audit, CLOCK_SKEW, JOB_READS, jobs};
use crate::crew::patiently;
use crate::findings::Rule;
use crate::record::{Answer, Request};
use crate::{Account, Payment, StoredOrder, Target, Ticket, load};

/// Roughly, in an answer.
const PAYMENT_BYTES: usize = 128;

impl<T: Target> Audit<'_, T> {
    /// `requests` are all parts' for one bucket of buyers. What they paid is added to `slots`.
    pub(super) fn check_buyers(
        &self,
        bucket: usize,
        mut requests: Vec<Request>,
        slots: &mut [History],
    ) -> Result<()> {
        for request in &requests {
            let slot = &mut slots[request.sale.places.section.slot as usize];
            slot.extend(self.payment(request.sale.payee(), request));
        }
        requests.par_sort_unstable_by_key(|request| (request.sale.buyer, request.ticket));

        let entry_bytes = PAYMENT_BYTES + self.workload.order_bytes[1] as usize;
        let by_buyer = requests.chunk_by(|a, b| a.sale.buyer == b.sale.buyer);
        let jobs = jobs(by_buyer, |group| group.len() * entry_bytes);
        self.crew.share(&self.label("orders", bucket), &jobs, async |target, groups| {
            let buyers = groups.iter().map(|group| group[0].sale.buyer).collect_vec();
            let accounts = buyers.iter().copied().map(Account::Buyer).collect_vec();
            let (payments, orders) = tokio::try_join!(
                patiently(|| target.payments(&accounts)),
                patiently(|| target.orders(&buyers)),
            )?;
            for ((group, payments), orders) in groups.iter().zip_eq(payments).zip_eq(orders) {
                self.check_buyer(group, payments, orders);
            }
            Ok(())
        })?;
        self.check_buyers_balances(bucket, &requests)
    }

    /// `expected` is by slot.
    pub(super) fn check_slots(&self, expected: &[History]) -> Result<()> {
        let slots = (0..).map(Account::Slot).zip(expected);
        let jobs = jobs(slots, |(_, history)| history.entries as usize * PAYMENT_BYTES);
        self.crew.share("auditing the events' payments", &jobs, async |target, job| {
            let accounts = job.iter().map(|(account, _)| *account).collect_vec();
            let stored: Vec<History> = patiently(|| target.payments(&accounts)).await?;
            for ((account, expected), stored) in job.iter().zip_eq(stored) {
                if stored != **expected {
                    let problem = format!("{account} has {stored:?}, and should have {expected:?}");
                    self.findings.add(Rule::AllOrNothing, problem);
                }
            }
            let changes = job.iter().map(|(account, history)| (*account, history.total as i64));
            self.check_balances(target, changes.collect()).await
        })
    }

    /// `group` has all of one buyer's requests, in order of their tickets.
    fn check_buyer(&self, group: &[Request], payments: Vec<Payment>, orders: Vec<StoredOrder>) {
        let (account, refunds) = (group[0].sale.payer(), Refunds::among(group));
        let expected = group.iter().filter_map(|request| self.payment(account, request));
        self.expect_same(Rule::AllOrNothing, account, expected.collect(), payments);

        let expected = purchases(group, Answer::Done).filter(|it| !it.is_hold()).map(|order| {
            StoredOrder::expected(self.crew.venue, order.ticket, &order.sale, refunds.has(order))
        });
        self.expect_same(Rule::AllOrNothing, account, expected.collect(), orders);

        let opening = load::opening_balance(self.workload, account);
        let paying = group.iter().filter(|it| !it.is_hold());
        let mut money = refunds.stock(opening, paying, |sale| sale.amount.into());
        // Unlike a seat, an account is used by every part of the generator.
        money.skew_us = if self.crew.part.count > 1 { CLOCK_SKEW.as_micros() as u64 } else { 0 };
        if money.was_exceeded() {
            self.findings.add(Rule::Balances, format!("{account} was overdrawn"));
        }
        let mut judge = None;
        for refusal in purchases(group, Answer::Funds) {
            if !judge.get_or_insert_with(|| money.judge())(refusal.sale.amount.into(), refusal) {
                let problem = format!("{account} could pay for {}", refusal.ticket);
                self.findings.add(Rule::TrueRefusals, problem);
            }
        }
        for request in group {
            if let Some(problem) = implausible(request, group) {
                let (id, heard) = (self.clock.id(request), request.outcome);
                self.findings.add(Rule::TrueRefusals, format!("{id} was {heard:?}, but {problem}"));
            }
        }
    }

    /// Of every buyer in the bucket, named or not. `requests` are in order of their buyers.
    fn check_buyers_balances(&self, bucket: usize, requests: &[Request]) -> Result<()> {
        let (end, step) = (load::buyers(self.workload, self.crew.part), self.record.buckets());
        let firsts = (bucket as u32..end).step_by(step * JOB_READS).collect_vec();
        self.crew.share(&self.label("balances", bucket), &firsts, async |target, &first| {
            let mut rest = &requests[requests.partition_point(|it| it.sale.buyer < first)..];
            let changes = (first..end).step_by(step).take(JOB_READS).map(|buyer| {
                let own;
                (own, rest) =
                    rest.split_at(rest.iter().take_while(|it| it.sale.buyer == buyer).count());
                let payments = own.iter().filter_map(|it| self.payment(Account::Buyer(buyer), it));
                (Account::Buyer(buyer), payments.map(|payment| payment.amount).sum())
            });
            self.check_balances(target, changes.collect()).await
        })
    }

    /// Each account comes with the sum of its committed payments.
    async fn check_balances(&self, target: &T, changes: Vec<(Account, i64)>) -> Result<()> {
        let accounts = changes.iter().map(|(account, _)| *account).collect_vec();
        let stored = patiently(|| target.balances(&accounts)).await?;
        for ((account, change), stored) in changes.into_iter().zip_eq(stored) {
            let expected = load::opening_balance(self.workload, account) + change;
            if stored != Some(expected) {
                let problem = format!("{account} has {stored:?}, and should have {expected}");
                self.findings.add(Rule::Balances, problem);
            }
        }
        Ok(())
    }

    /// The entry that the request made in one of its two accounts, if it committed.
    fn payment(&self, account: Account, request: &Request) -> Option<Payment> {
        request.committed().filter(|_| !request.is_hold())?;
        let (mut from, mut to) = (request.sale.payer(), request.sale.payee());
        if request.reverses.is_some() {
            (from, to) = (to, from);
        }
        let amount = i64::from(request.sale.amount);
        let (amount, counterparty) = if account == from { (-amount, to) } else { (amount, from) };
        Some(Payment { transaction: self.clock.id(request), amount, counterparty })
    }
}

/// Why an answer cannot be true, whatever else was going on. `group` is as for `check_buyer`.
fn implausible(request: &Request, group: &[Request]) -> Option<&'static str> {
    let find = |ticket: Ticket| group.binary_search_by_key(&ticket, |it| it.ticket);
    let purchase = request.purchase().map(|it| &group[find(it).expect("it has the same buyer")]);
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
