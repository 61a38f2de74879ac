//! The seconds that the catalog has logged, each with the timestamp that had been reached by then.

use ledgerline_model::Timestamp;

/// In place of the timestamp of a second from an earlier chain. The seconds that followed it may be missing.
const GAP: Timestamp = Timestamp(0);

/// What a chain begins with, if the one before ended with these.
pub fn after_a_gap(dates: &[(u64, Timestamp)]) -> Vec<(u64, Timestamp)> {
    Vec::from_iter(dates.last().map(|&(second, _)| (second, GAP)))
}

/// A later second stands for this one only if the dates show that none was logged in between.
pub fn timestamp_at(dates: &[(u64, Timestamp)], second: u64) -> Option<Timestamp> {
    dates.iter().rfind(|it| it.0 <= second).filter(|it| it.1 != GAP)?;
    dates.iter().find(|it| it.0 >= second).map(|it| it.1)
}

#[cfg(test)]
mod tests {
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
}
