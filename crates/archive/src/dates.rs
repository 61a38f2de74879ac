//! The seconds that the catalog has logged, each with the timestamp that had been reached by then.
//!
//! One that is logged twice has *ended*: the catalog went on without knowing the date.

use ledgerline_model::Timestamp;
use serde::{Deserialize, Serialize};

/// In place of the timestamp of a second from an earlier chain. The seconds that followed it may be missing.
const GAP: Timestamp = Timestamp(0);

/// A commit may be dated so many seconds early in any case.
const CURRENT_S: u64 = 3;

/// The cluster's date just after a segment's commits were read. A calendar that has not reached it may lack their seconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum ReadIn {
    Second(u64),
    /// The catalog did not say.
    Unknown,
}

impl ReadIn {
    pub fn is_within(self, latest_s: u64) -> bool {
        matches!(self, Self::Second(second) if second <= latest_s)
    }
}

/// What a chain begins with, if the one before ended with these.
pub fn after_a_gap(dates: &[(u64, Timestamp)]) -> Vec<(u64, Timestamp)> {
    vec![(dates.last().map_or(0, |it| it.0), GAP)]
}

/// What a segment begins with, if the one before ended with these. It takes two to show an end.
pub fn carried_over(dates: &[(u64, Timestamp)]) -> Vec<(u64, Timestamp)> {
    dates[dates.len().saturating_sub(2)..].to_vec()
}

/// A later second stands for this one only if the dates show that no commit came in between.
pub fn timestamp_at(dates: &[(u64, Timestamp)], second: u64) -> Option<Timestamp> {
    let (before, rest) = dates.split_at(dates.partition_point(|it| it.0 < second));
    let &(next_s, next) = rest.first().filter(|it| it.1 != GAP)?;
    let is_known = match *before {
        [.., (earlier_s, _), (last_s, last)] if earlier_s == last_s => next.0 == last.0 + 1,
        _ if next_s == second => true,
        [] | [.., (_, GAP)] => false,
        [.., (last_s, last)] if last == next || next_s - last_s <= CURRENT_S => true,
        // A chain's first may be an end.
        [.., (_, GAP), _] => false,
        // Before cluster version 15, a leader that did not know the date logged no end.
        [.., (_, last)] => last.term() != next.term() && next == Timestamp::new(next.term(), 0),
    };
    is_known.then_some(next)
}

#[cfg(test)]
mod tests {
    use ledgerline_model::Term;

    use super::*;

    #[test]
    fn a_second_has_no_timestamp_before_the_dates_after_them_or_in_a_gap() {
        let at = |dates: &[_], second| timestamp_at(dates, second).map(|it| it.0);
        let first = [(10, Timestamp(1)), (12, Timestamp(2))];
        let found = [9, 10, 11, 12, 13].map(|second| at(&first, second));
        assert_eq!(found, [None, Some(1), Some(2), Some(2), None]);
        let next = [after_a_gap(&first), vec![(20, Timestamp(3)), (22, Timestamp(4))]].concat();
        let found = [11, 12, 15, 20, 21].map(|second| at(&next, second));
        assert_eq!(found, [None, None, None, Some(3), Some(4)]);
    }

    #[test]
    fn nor_has_one_in_which_commits_went_undated_though_one_in_an_outage_has() {
        let mark = |second, term, count| (second, Timestamp::new(Term(term), count));
        let (last, end, next) = (mark(10, 1, 5), mark(10, 1, 9), mark(20, 2, 0));
        let ended = [carried_over(&[mark(9, 1, 1), last, end]), vec![next]].concat();
        let found = [10, 11, 20].map(|second| timestamp_at(&ended, second));
        assert_eq!(found, [Some(last.1), None, None]);
        assert_eq!(timestamp_at(&[after_a_gap(&[]), vec![end, next]].concat(), 15), None);
        assert_eq!(timestamp_at(&[last, mark(20, 1, 50)], 15), None);
        assert_eq!(timestamp_at(&[last, mark(20, 2, 50)], 15), None);
        assert_eq!(timestamp_at(&[last, next], 15), Some(next.1));
    }
}
