//! What only a claim promises: adjacent seats, the best for a lone buyer, and a true `none_left`.
//!
//! Once it has its seats a claim is a purchase like any other, and a hold's lapse is a refund, so the
//! rest of the audit sees to double sales, orders and money.

use std::time::Duration;

use itertools::Itertools;
use ledgerline_model::{Outcome, Reason};

use crate::Workload;
use crate::findings::{Findings, Rule};
use crate::record::{Answer, Request};
use crate::workload::MAX_PARTY;

/// So long after its answer, a request can no longer steer a claim, because no lock lasts longer.
const LOCKS_CLEAR: Duration = Duration::from_secs(5);

/// `group` has all the requests of one block, and its lapses.
pub fn check(workload: &Workload, group: &[Request], findings: &Findings) {
    let report = |rule, it: &Request, problem: &str| {
        let (places, heard) = (it.sale.places, it.told());
        let asked = format!("{} for {} of {}", it.ticket, places.count, places.section);
        findings.add(rule, format!("{asked} was {heard:?}, but {problem}"));
    };
    let mut block = Block::new(workload);
    let mut longest = vec![(0, block.longest_run())];
    let mut lone = lone_claims(group).into_iter().peekable();
    let mut check_lone_until = |time_us, block: &Block| {
        while let Some(claim) = lone.next_if(|it| it.sent_us <= time_us) {
            let best = block.first_run(claim.sale.places.count);
            if best != claim.sale.places.seats().first().copied() {
                report(Rule::BestSeats, claim, &format!("alone, and the best began at {best:?}"));
            }
        }
    };
    for (time_us, change, request) in changes(group) {
        check_lone_until(time_us, &block);
        request.sale.places.seats().iter().for_each(|&seat| block.change(seat, change));
        if longest.last().is_some_and(|&(_, length)| length != block.longest_run()) {
            longest.push((time_us, block.longest_run()));
        }
    }

    for request in group {
        let (places, Some(outcome)) = (&request.sale.places, request.outcome) else { continue };
        match outcome {
            Outcome::Committed(_) if request.awaits_lapse() && request.is_claim() => {
                report(Rule::UnsoldSeats, request, "the hold never lapsed");
            }
            Outcome::Aborted { reason: Reason::NoneLeft, op: Some(0) } if request.is_claim() => {
                let first = longest.partition_point(|&(at, _)| at < request.sent_us).max(1) - 1;
                let mut during =
                    longest[first..].iter().take_while(|it| it.0 <= request.answered_us);
                if during.all(|&(_, length)| length >= places.count) {
                    report(Rule::TrueRefusals, request, "a run was free all the while");
                }
            }
            Outcome::Aborted { reason: Reason::NoneLeft, .. } => {
                report(Rule::TrueRefusals, request, "that operation is no claim");
            }
            _ if request.is_claim() && request.answer() == Some(Answer::Taken) => {
                report(Rule::TrueRefusals, request, "a claim has no condition to fail");
            }
            _ => {}
        }
        let due = if request.committed().is_some() { places.count } else { 0 };
        if request.is_claim() && !block.is_run(places.seats(), due) {
            report(Rule::BestSeats, request, &format!("{due} seats of one row were due"));
        }
    }
}

/// A seat may be taken from when its purchase was sent until its refund was answered. In order of time, these are
/// the instants at which that begins, with 1, and ends, with -1.
fn changes(group: &[Request]) -> impl Iterator<Item = (u64, i32, &Request)> {
    let committed = group.iter().filter(|it| it.committed().is_some());
    let changes = committed.map(|it| match it.reverses {
        None => (it.sent_us, 1, it),
        Some(_) => (it.answered_us + 1, -1, it),
    });
    changes.sorted_unstable_by_key(|&(time_us, change, _)| (time_us, -change))
}

/// The committed claims that met no rival, nor any rival's lock, in order of time.
fn lone_claims(group: &[Request]) -> Vec<&Request> {
    let requests = group.iter().sorted_unstable_by_key(|it| it.sent_us).collect_vec();
    let (mut lone, mut quiet_from_us) = (Vec::new(), 0);
    for (place, &request) in requests.iter().enumerate() {
        let is_alone = request.sent_us >= quiet_from_us
            && requests.get(place + 1).is_none_or(|next| next.sent_us > request.answered_us);
        if is_alone && request.is_claim() && request.committed().is_some() {
            lone.push(request);
        }
        quiet_from_us = quiet_from_us.max(request.answered_us + LOCKS_CLEAR.as_micros() as u64);
    }
    lone
}

/// The seats that are surely free at one instant. A change takes the same time in a block of any size.
struct Block {
    row_seats: u32,
    /// By seat, how many purchases may have it.
    takers: Vec<i32>,
    /// How many free runs there are of one seat, of two and so on, overlapping ones included.
    runs: [i64; MAX_PARTY],
}

impl Block {
    fn new(&Workload { block_seats, row_seats, .. }: &Workload) -> Self {
        let runs_of = |length: u32| {
            let in_row = |seats: u32| i64::from((seats + 1).saturating_sub(length));
            i64::from(block_seats / row_seats) * in_row(row_seats) + in_row(block_seats % row_seats)
        };
        let runs = std::array::from_fn(|index| runs_of(index as u32 + 1));
        Self { row_seats, takers: vec![0; block_seats as usize], runs }
    }

    fn change(&mut self, seat: u32, by: i32) {
        // A seat beyond the block is reported as no run.
        let Some(takers) = self.takers.get_mut(seat as usize) else { return };
        let was_free = *takers == 0;
        *takers += by;
        if was_free == (*takers == 0) {
            return;
        }
        let row = seat - seat % self.row_seats;
        let before = self.free_among((row..seat).rev());
        let after = self.free_among(seat + 1..row + self.row_seats);
        for (others, runs) in (0..).zip(&mut self.runs) {
            let through_it = (before.min(others) + after.min(others) + 1 - others).max(0);
            *runs += if was_free { -through_it } else { through_it };
        }
    }

    /// How many are free before the first that is not, up to the largest party.
    fn free_among(&self, seats: impl Iterator<Item = u32>) -> i64 {
        let is_free = |&seat: &u32| self.takers.get(seat as usize) == Some(&0);
        seats.take(MAX_PARTY).take_while(is_free).count() as i64
    }

    fn longest_run(&self) -> u8 {
        self.runs.iter().take_while(|&&runs| runs > 0).count() as u8
    }

    fn first_run(&self, length: u8) -> Option<u32> {
        let rest_of_row = |seat| seat..seat - seat % self.row_seats + self.row_seats;
        (0..self.takers.len() as u32)
            .find(|&seat| self.free_among(rest_of_row(seat)) >= length.into())
    }

    fn is_run(&self, seats: &[u32], length: u8) -> bool {
        let adjoin = |(&left, &right): (&u32, &u32)| {
            right.checked_sub(left) == Some(1) && !right.is_multiple_of(self.row_seats)
        };
        seats.len() == usize::from(length)
            && seats.iter().tuple_windows().all(adjoin)
            && seats.iter().all(|&seat| (seat as usize) < self.takers.len())
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::Timestamp;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::{Places, Sale, Seats, Section, Ticket, Told, Way, draw::Rng};

    const NONE_LEFT: Outcome = Outcome::Aborted { reason: Reason::NoneLeft, op: Some(0) };
    const SOLD: Outcome = Outcome::Committed(Timestamp(1));

    /// A row of eight and a row of four.
    fn workload() -> Workload {
        Workload { block_seats: 12, row_seats: 8, ..Workload::default() }
    }

    /// It is sent in that second, and answered in the next.
    fn claim(second: u64, count: u8, outcome: Outcome, seats: &[u32]) -> Request {
        let places = Places::standing(Section { slot: 0, event: 0, block: 0 }, count);
        let sale = Sale { buyer: 0, places: places.claimed(Way::Claim), amount: 40 };
        let mut request = Request::new(Ticket::from_number(second), sale, None, second * 1_000_000);
        let claimed = Seats::new(seats.iter().copied()).unwrap();
        request.hear(Told { outcome, claimed }, (second + 1) * 1_000_000).unwrap();
        request
    }

    fn hold(second: u64, seats: &[u32], lapse_seen: Option<u64>) -> Request {
        let mut hold = claim(second, seats.len() as u8, SOLD, seats);
        hold.sale.places.way = Way::Hold;
        Request { lapse: lapse_seen.map(|second| (Timestamp(2), second * 1_000_000)), ..hold }
    }

    fn broken(requests: &[Request]) -> Vec<Rule> {
        let lapses = requests.iter().filter_map(Request::lapse_as_refund);
        let findings = Findings::default();
        check(&workload(), &requests.iter().copied().chain(lapses).collect_vec(), &findings);
        findings.take().into_keys().collect()
    }

    #[test]
    fn a_claim_gets_as_many_seats_as_it_asked_for_side_by_side_or_none() {
        let beside_a_rival = |it| broken(&[claim(0, 1, SOLD, &[0]), it]);
        assert_eq!(beside_a_rival(claim(0, 2, SOLD, &[6, 7])), []);
        for seats in [&[][..], &[6], &[5, 6, 7], &[4, 6], &[7, 6], &[6, 6], &[7, 8], &[11, 12]] {
            assert_eq!(beside_a_rival(claim(0, 2, SOLD, seats)), [Rule::BestSeats], "{seats:?}");
        }
        let busy = Outcome::Aborted { reason: Reason::Busy, op: None };
        assert_eq!(beside_a_rival(claim(0, 2, busy, &[6, 7])), [Rule::BestSeats]);
    }

    #[test]
    fn only_a_lone_buyer_must_get_the_best() {
        let first = claim(0, 5, SOLD, &[0, 1, 2, 3, 4]);
        assert_eq!(broken(&[first, claim(9, 4, SOLD, &[8, 9, 10, 11])]), []);
        assert_eq!(broken(&[first, claim(9, 3, SOLD, &[8, 9, 10])]), [Rule::BestSeats]);
        assert_eq!(broken(&[first, claim(3, 3, SOLD, &[8, 9, 10])]), []);
        assert_eq!(broken(&[hold(0, &[0], Some(2)), claim(9, 1, SOLD, &[1])]), [Rule::BestSeats]);
    }

    #[test]
    fn none_left_must_have_been_true_at_one_instant_of_the_request() {
        let sale = claim(10, 4, SOLD, &[0, 1, 2, 3]);
        assert_eq!(broken(&[sale, claim(20, 5, NONE_LEFT, &[])]), []);
        assert_eq!(broken(&[sale, claim(9, 5, NONE_LEFT, &[])]), []);
        assert_eq!(broken(&[sale, claim(8, 5, NONE_LEFT, &[])]), [Rule::TrueRefusals]);
        assert_eq!(broken(&[sale, claim(20, 4, NONE_LEFT, &[])]), [Rule::TrueRefusals]);

        // Each row was taken during the request, but never both at once.
        let holds = [hold(0, &[0, 1, 2, 3, 4], Some(2)), claim(3, 1, SOLD, &[9])];
        let slow = Request { answered_us: 9_000_000, ..claim(1, 4, NONE_LEFT, &[]) };
        assert_eq!(broken(&[holds[0], holds[1], slow]), [Rule::TrueRefusals]);
    }

    #[test]
    fn a_hold_lapses_and_its_seats_are_on_sale_again() {
        let held = hold(0, &[0], Some(2));
        assert_eq!(broken(&[held, claim(2, 8, NONE_LEFT, &[])]), []);
        assert_eq!(broken(&[held, claim(3, 8, NONE_LEFT, &[])]), [Rule::TrueRefusals]);
        assert_eq!(broken(&[hold(0, &[0], None)]), [Rule::UnsoldSeats]);
    }

    #[test]
    fn a_claim_is_refused_in_no_other_words() {
        let sale = claim(0, 1, SOLD, &[0]);
        for (reason, op) in [(Reason::ConditionFailed, Some(0)), (Reason::NoneLeft, Some(1))] {
            let refusal = claim(9, 8, Outcome::Aborted { reason, op }, &[]);
            assert_eq!(broken(&[sale, refusal]), [Rule::TrueRefusals]);
        }
    }

    #[test]
    fn a_second_answer_must_name_the_same_seats() {
        let mut request = claim(0, 1, SOLD, &[0]);
        let told = |seat| Told { outcome: SOLD, claimed: Seats::new([seat]).unwrap() };
        assert_eq!([0, 1].map(|seat| request.hear(told(seat), 0)), [Ok(()), Err(told(0))]);
    }

    #[test]
    fn the_counts_of_runs_agree_with_a_search() {
        let (mut block, mut rng) = (Block::new(&workload()), Rng::seed_from_u64(1));
        for _ in 0..2_000 {
            let seat = rng.random_range(0..12);
            let is_taken = block.takers[seat as usize] > 0;
            if is_taken || rng.random_bool(0.2) {
                block.change(seat, if is_taken { -1 } else { 1 });
            }
            let found = (1..=8).take_while(|&length| block.first_run(length).is_some());
            assert_eq!(usize::from(block.longest_run()), found.count());
        }
    }
}
