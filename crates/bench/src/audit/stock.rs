//! A seat, a counter and a buyer's money obey one law: purchases take from a fixed stock, and
//! refunds put back. So one small model finds double sales, overdrafts and false refusals.

use foldhash::HashMap;

use crate::record::{Answer, Request};
use crate::{Sale, Ticket};

/// The committed refunds of one buyer or section, by the purchases that they reverse.
pub struct Refunds<'a>(HashMap<Ticket, &'a Request>);

impl<'a> Refunds<'a> {
    pub fn among(requests: &'a [Request]) -> Self {
        let committed = requests.iter().filter(|request| request.committed().is_some());
        Self(committed.filter_map(|refund| Some((refund.purchase()?, refund))).collect())
    }

    pub fn has(&self, purchase: &Request) -> bool {
        self.0.contains_key(&purchase.ticket)
    }

    /// The committed purchases among `requests`, as takings from a stock.
    pub fn stock(
        &self,
        capacity: i64,
        requests: impl IntoIterator<Item = &'a Request>,
        amount: impl Fn(&Sale) -> i64,
    ) -> Stock<'a> {
        let takings = purchases(requests, Answer::Done).map(|purchase| Taking {
            amount: amount(&purchase.sale),
            purchase,
            refund: self.0.get(&purchase.ticket).copied(),
        });
        Stock { capacity, takings: takings.collect(), skew_us: 0 }
    }
}

/// The purchases among `requests` that got this answer.
pub fn purchases<'a>(
    requests: impl IntoIterator<Item = &'a Request>,
    answer: Answer,
) -> impl Iterator<Item = &'a Request> {
    requests.into_iter().filter(move |it| it.reverses.is_none() && it.answer() == Some(answer))
}

/// A committed purchase, and its committed refund if there is one.
#[derive(Clone, Copy)]
pub struct Taking<'a> {
    pub amount: i64,
    pub purchase: &'a Request,
    pub refund: Option<&'a Request>,
}

pub struct Stock<'a> {
    pub capacity: i64,
    pub takings: Vec<Taking<'a>>,
    /// How far apart the clocks that timed the requests may be.
    pub skew_us: u64,
}

impl Stock<'_> {
    /// What is taken now.
    pub fn taken(&self) -> i64 {
        self.takings.iter().filter(|taking| taking.refund.is_none()).map(|t| t.amount).sum()
    }

    /// Whether more than the capacity was ever out: in the order of the commit timestamps, or by
    /// the generator's own clock, so that a system cannot hide a double sale by misnumbering.
    pub fn was_exceeded(&self) -> bool {
        if self.takings.iter().map(|taking| taking.amount).sum::<i64>() <= self.capacity {
            return false;
        }
        let stamp = |request: &Request| request.committed().expect("it committed").0;
        let surely_taken = |purchase: &Request| purchase.answered_us + self.skew_us;
        self.peak(stamp, stamp).max(self.peak(surely_taken, |refund| refund.sent_us))
            > self.capacity
    }

    fn peak(&self, taken: impl Fn(&Request) -> u64, returned: impl Fn(&Request) -> u64) -> i64 {
        let changes = self.takings.iter().flat_map(|taking| {
            let back = taking.refund.map(|refund| (returned(refund), -taking.amount));
            back.into_iter().chain([(taken(taking.purchase), taking.amount)])
        });
        running_totals(changes).into_iter().map(|(_, total)| total).max().unwrap_or(0)
    }

    /// Tells whether a refusal of an amount could have been true: whether it would not fit beside
    /// the purchases that were sent before its answer and not refunded before its request.
    pub fn judge(&self) -> impl Fn(i64, &Request) -> bool {
        let sent = running_totals(self.takings.iter().map(|t| (t.purchase.sent_us, t.amount)));
        let refunded = running_totals(self.takings.iter().filter_map(|taking| {
            Some((taking.refund?.answered_us + self.skew_us + 1, taking.amount))
        }));
        move |amount, refusal| {
            let taken = total_at(&sent, refusal.answered_us + self.skew_us);
            taken - total_at(&refunded, refusal.sent_us) + amount > self.capacity
        }
    }
}

/// Sorts changes by time, returns before takings, and replaces each with the total so far.
fn running_totals(changes: impl Iterator<Item = (u64, i64)>) -> Vec<(u64, i64)> {
    let mut totals: Vec<_> = changes.collect();
    totals.sort_unstable();
    for index in 1..totals.len() {
        totals[index].1 += totals[index - 1].1;
    }
    totals
}

fn total_at(totals: &[(u64, i64)], time: u64) -> i64 {
    totals[..totals.partition_point(|&(at, _)| at <= time)].last().map_or(0, |&(_, total)| total)
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{Outcome, Timestamp};

    use super::*;
    use crate::{Places, Section};

    fn request(sent_us: u64, answered_us: u64, timestamp: u64) -> Request {
        let places = Places::standing(Section { slot: 0, event: 0, block: 0 }, 1);
        let mut request = Request::new(
            Ticket::from_number(0),
            Sale { buyer: 0, places, amount: 40 },
            None,
            sent_us,
        );
        request.hear(Outcome::Committed(Timestamp(timestamp)), answered_us).unwrap();
        request
    }

    fn seat<'a>(sales: &[(&'a Request, Option<&'a Request>)]) -> Stock<'a> {
        let takings =
            sales.iter().map(|&(purchase, refund)| Taking { amount: 1, purchase, refund });
        Stock { capacity: 1, takings: takings.collect(), skew_us: 0 }
    }

    #[test]
    fn a_seat_can_be_sold_again_only_after_its_refund() {
        let (first, refund) = (request(0, 10, 1), request(100, 110, 3));
        let resold = |second| seat(&[(&first, Some(&refund)), (&second, None)]).was_exceeded();
        assert!(!resold(request(90, 105, 4)));
        assert!(resold(request(90, 105, 2)), "it is numbered before the refund");
        assert!(resold(request(50, 60, 4)), "it was answered before the refund was sent");
    }

    #[test]
    fn a_refusal_is_true_only_while_a_purchase_may_have_stood() {
        let (purchase, refund) = (request(20, 30, 1), request(100, 110, 2));
        let seat = seat(&[(&purchase, Some(&refund))]);
        let is_true = |sent_us, answered_us| seat.judge()(1, &request(sent_us, answered_us, 0));
        assert!(!is_true(0, 19) && is_true(0, 20));
        assert!(is_true(110, 120) && !is_true(111, 120));
    }
}
