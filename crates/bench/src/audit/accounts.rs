//! The money and the orders: every balance, and the whole history of every account that any
//! request named, committed or not.

use anyhow::Result;
use itertools::{Itertools, izip};

use super::{Audit, CLOCK_SKEW, JOB_READS, jobs, tickets};
use crate::crew::patiently;
use crate::findings::Rule;
use crate::record::Answer;
use crate::{Account, Payment, StoredOrder, Target, Ticket, load};

/// Roughly, in an answer.
const PAYMENT_BYTES: usize = 128;

impl<T: Target> Audit<'_, T> {
    pub(super) fn check_slots(&self) -> Result<()> {
        let jobs = jobs(&self.by_section, |a, b| a.slot == b.slot, PAYMENT_BYTES);
        self.crew.share("auditing the events' payments", &jobs, async |target, job| {
            let groups = job.chunk_by(|a, b| a.0.slot == b.0.slot).collect_vec();
            let accounts = groups.iter().map(|group| Account::Slot(group[0].0.slot)).collect_vec();
            let stored = patiently(|| target.payments(&accounts)).await?;
            for ((group, account), stored) in izip!(groups, accounts).zip_eq(stored) {
                let expected = self.payments(account, tickets(group)).collect();
                self.expect_same(Rule::AllOrNothing, account, expected, stored);
            }
            Ok(())
        })
    }

    pub(super) fn check_buyers(&self) -> Result<()> {
        let entry_bytes = PAYMENT_BYTES + self.workload.order_bytes[1] as usize;
        let jobs = jobs(&self.by_buyer, u32::eq, entry_bytes);
        self.crew.share("auditing payments and orders", &jobs, async |target, job| {
            let groups = job.chunk_by(|a, b| a.0 == b.0).collect_vec();
            let buyers = groups.iter().map(|group| group[0].0).collect_vec();
            let accounts = buyers.iter().copied().map(Account::Buyer).collect_vec();
            let (payments, orders) = tokio::try_join!(
                patiently(|| target.payments(&accounts)),
                patiently(|| target.orders(&buyers)),
            )?;
            for ((group, payments), orders) in groups.into_iter().zip_eq(payments).zip_eq(orders) {
                self.check_buyer(group, payments, orders);
            }
            Ok(())
        })
    }

    fn check_buyer(
        &self,
        group: &[(u32, Ticket)],
        payments: Vec<Payment>,
        orders: Vec<StoredOrder>,
    ) {
        let account = Account::Buyer(group[0].0);
        let expected = self.payments(account, tickets(group)).collect();
        self.expect_same(Rule::AllOrNothing, account, expected, payments);

        let expected = self.purchases(tickets(group), Answer::Done).map(|(order, purchase)| {
            let refunded = self.refunds.contains_key(&order);
            StoredOrder::expected(self.crew.venue, order, &purchase.sale, refunded)
        });
        self.expect_same(Rule::AllOrNothing, account, expected.collect(), orders);

        let opening = load::opening_balance(self.workload, account);
        let mut money = self.stock(opening, tickets(group), |sale| sale.amount.into());
        // Unlike a seat, an account is used by every part of the generator.
        money.skew_us = if self.crew.part.count > 1 { CLOCK_SKEW.as_micros() as u64 } else { 0 };
        if money.was_exceeded() {
            self.findings.add(Rule::Balances, format!("{account} was overdrawn"));
        }
        let mut judge = None;
        for (order, refusal) in self.purchases(tickets(group), Answer::Funds) {
            if !judge.get_or_insert_with(|| money.judge())(refusal.sale.amount.into(), refusal) {
                self.findings.add(Rule::TrueRefusals, format!("{account} could pay for {order}"));
            }
        }
    }

    pub(super) fn check_balances(&self) -> Result<()> {
        let jobs = load::batches(self.workload, self.crew.part, JOB_READS as u32);
        self.crew.share("auditing balances", &jobs, async |target, batch| {
            let accounts = batch.accounts().collect_vec();
            let stored = patiently(|| target.balances(&accounts)).await?;
            for (account, stored) in accounts.into_iter().zip_eq(stored) {
                let expected = load::opening_balance(self.workload, account) + self.change(account);
                if stored != Some(expected) {
                    let problem = format!("{account} has {stored:?}, and should have {expected}");
                    self.findings.add(Rule::Balances, problem);
                }
            }
            Ok(())
        })
    }

    /// The sum of the account's committed payments.
    fn change(&self, account: Account) -> i64 {
        fn with_key<K>(index: &[(K, Ticket)], key: u32, of: fn(&K) -> u32) -> &[(K, Ticket)] {
            let rest = &index[index.partition_point(|entry| of(&entry.0) < key)..];
            &rest[..rest.iter().take_while(|entry| of(&entry.0) == key).count()]
        }
        let tickets = match account {
            Account::Buyer(buyer) => {
                tickets(with_key(&self.by_buyer, buyer, |&buyer| buyer)).collect_vec()
            }
            Account::Slot(slot) => {
                tickets(with_key(&self.by_section, slot, |at| at.slot)).collect_vec()
            }
        };
        self.payments(account, tickets.into_iter()).map(|payment| payment.amount).sum()
    }

    /// The entries that the committed ones of these requests made in the account.
    fn payments(
        &self,
        account: Account,
        tickets: impl Iterator<Item = Ticket>,
    ) -> impl Iterator<Item = Payment> {
        tickets.filter_map(move |ticket| {
            let request = &self.record[ticket];
            request.committed()?;
            let (mut from, mut to) = (request.sale.payer(), request.sale.payee());
            if request.reverses.is_some() {
                (from, to) = (to, from);
            }
            let amount = i64::from(request.sale.amount);
            let (amount, counterparty) =
                if account == from { (-amount, to) } else { (amount, from) };
            Some(Payment { transaction: self.clock.id(ticket, request), amount, counterparty })
        })
    }
}
