//! Checksums of a few replicated entries, which outlast the log.
//!
//! They show a fork that the outline cannot: one within the reign of one leader, or one from before the outline
//! begins. An entry's checksum covers all that its leader proposed before it, so any index after the fork will do, if both replicas have a sample there.
//!
//! Samples are kept at every scale: at each index, at every 16th, at every 256th, and so on.
//!
//! - A replica keeps the last of each scale, which are its *trail*. Every message has that.
//! - It also keeps the first 2,048 of each scale after each member's mark, in case that member is away. A mark may
//!   come from the other history, through a third member. So the last that is known to be of this one counts too.
//!
//! So however far a member has gone beyond its mark, the others have a sample on its trail, in the last 128th of
//! that way. If it has gone less than 2,048 entries, they have the last.

use std::cmp::Reverse;

use ledgerline_model::Membership;
use serde::{Deserialize, Serialize};

const SCALE: u64 = 16;
/// Each scale that is full adds about 18 KB to a checkpoint's record, and only while a member is away.
const PER_SCALE: u64 = 2_048;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Samples {
    /// The index and the checksum, in the order of the log.
    sums: Vec<(u64, u32)>,
    /// By member: the highest mark that was seen to be of this history. An operator's word voids the marks, but the
    /// other history is still to be found.
    #[serde(with = "crate::consensus::by_member")]
    marks: [u64; Membership::MOST],
    /// Where another history was last seen to differ. That sample is kept and sent, so that the fork still
    /// shows when an operator has chosen.
    disputed: Option<u64>,
}

/// From the end backwards.
fn trail(end: u64) -> impl Iterator<Item = u64> {
    let steps = std::iter::successors(Some(1), |it: &u64| it.checked_mul(SCALE));
    steps.map(move |step| end - end % step).take_while(|&it| it > 0)
}

impl Samples {
    pub fn note(&mut self, index: u64, checksum: u32) {
        match self.sums.binary_search_by_key(&index, |it| it.0) {
            Ok(at) => self.sums[at].1 = checksum,
            Err(at) => self.sums.insert(at, (index, checksum)),
        }
    }

    /// `marks` has one for each member: its index, and whether this history is seen to have that entry.
    pub fn thin(&mut self, end: u64, marks: &[(u64, bool)]) {
        let highest = &mut self.marks[..marks.len()];
        for (it, &(mark, is_own)) in highest.iter_mut().zip(marks) {
            *it = if is_own { mark.max(*it) } else { *it }.min(end);
        }
        let mut ahead = Vec::from_iter(highest.iter().copied().chain(marks.iter().map(|it| it.0)));
        ahead.sort_unstable_by_key(|&mark| Reverse(mark));
        let mut nearest = None;
        self.sums.retain(|&(index, _)| {
            while let Some(mark) = ahead.pop_if(|mark| *mark <= index) {
                nearest = Some(mark);
            }
            let step = SCALE.pow(index.trailing_zeros() / SCALE.ilog2());
            end.saturating_sub(index) < step
                || nearest.is_some_and(|mark| index - mark < step.saturating_mul(PER_SCALE))
                || self.disputed == Some(index)
        });
    }

    /// For a checkpoint at this index.
    pub fn through(&self, index: u64) -> Self {
        let sums = self.sums[..self.sums.partition_point(|it| it.0 <= index)].to_vec();
        Self { sums, ..*self }
    }

    pub fn adopt(&mut self, other: &Self) {
        other.sums.iter().for_each(|&(index, checksum)| self.note(index, checksum));
        self.marks.iter_mut().zip(other.marks).for_each(|(it, mark)| *it = mark.max(*it));
        self.disputed = self.disputed.or(other.disputed);
    }

    /// The trail of this history, and the last sample that it has on the trail of another.
    pub fn excerpt(&self, end: u64, their_end: u64) -> Self {
        let find = |index| Some((index, self.at(index)?));
        let own = trail(end).chain(self.disputed).filter_map(find);
        let mut sums = Vec::from_iter(own.chain(trail(their_end).find_map(find)));
        sums.sort_unstable();
        sums.dedup();
        Self { sums, disputed: self.disputed, ..Self::default() }
    }

    /// Keeps the evidence if the two differ. `logged` gives the checksum of a replicated entry that is still in the log.
    pub fn compare(&mut self, theirs: &Self, logged: impl Fn(u64) -> Option<u32>) {
        for &(index, sum) in &theirs.sums {
            if let Some(own) = logged(index).or_else(|| self.at(index)).filter(|&it| it != sum) {
                self.note(index, own);
                return self.disputed = Some(index);
            }
        }
    }

    /// The first index at which the two are seen to have different entries.
    pub fn parting_from(&self, theirs: &Self) -> Option<u64> {
        let differs = |(index, sum): &&(u64, u32)| self.at(*index).is_some_and(|it| it != *sum);
        theirs.sums.iter().find(differs).map(|it| it.0)
    }

    pub fn at(&self, index: u64) -> Option<u32> {
        self.sums.binary_search_by_key(&index, |it| it.0).ok().map(|at| self.sums[at].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The entries after `fork` are its own. One member's mark stays at `mark`.
    fn history(own: u32, fork: u64, end: u64, mark: u64) -> Samples {
        let mut samples = Samples::default();
        for index in 1..=end {
            samples.note(index, if index > fork { own } else { 0 });
            if index % 50 == 0 || index == end {
                samples.thin(index, &[(index, true), (mark.min(index), true)]);
            }
        }
        samples
    }

    #[test]
    fn both_see_a_fork_in_the_last_quarter_however_far_the_absent_member_had_gone() {
        const END: u64 = 40_000;
        for mark in [1, 255, 4_096, 5_001] {
            for way in [1, 2, 63, 64, 65, 1_000, 1_024, 1_040, 16_400, 20_000] {
                let fork = mark + if way < PER_SCALE { way - 1 } else { way / 4 * 3 - 1 };
                let end = mark + way;
                let (absent, rest) = (history(1, fork, end, end), history(2, fork, END, mark));
                assert!(rest.sums.len() <= 4 * PER_SCALE as usize && absent.sums.len() <= 4);
                assert!(rest.parting_from(&absent.excerpt(end, 0)).is_some(), "{mark} {way}");
                assert!(absent.parting_from(&rest.excerpt(END, end)).is_some(), "{mark} {way}");
                assert_eq!(rest.parting_from(&history(2, fork, end, end)), None);
            }
        }
    }

    #[test]
    fn and_one_in_the_last_128th_or_at_the_last_of_two_thousand_entries() {
        const END: u64 = 70_000;
        for mark in [1, 4_096, 5_001] {
            let rest = history(2, 0, END, mark);
            for way in (1..END - mark).step_by(7) {
                let end = mark + way;
                let last = trail(end).find(|&index| rest.at(index).is_some()).unwrap();
                assert!(end - last <= if way < 2_048 { 0 } else { way / 128 }, "{mark} {way}");
            }
            assert!(ledgerline_protocol::codec::encoded_len(&rest) < 40 << 10);
        }
    }

    /// The absent member's later mark has come through a laggard, and lies where the samples are sparse.
    #[test]
    fn samples_outlast_a_later_mark_of_the_other_history() {
        let (absent, mut rest) =
            (history(1, 1_000, 9_001, 9_001), history(2, 1_000, 20_000, 1_000));
        rest.thin(20_000, &[(20_000, true), (9_001, false)]);
        assert!(rest.parting_from(&absent.excerpt(9_001, 0)).is_some());
    }

    #[test]
    fn samples_outlast_marks_that_are_voided() {
        let mut samples = history(1, 0, 5_000, 1_001);
        samples.thin(5_000, &[(0, true); 2]);
        assert!(samples.at(1_002).is_some());
    }
}
