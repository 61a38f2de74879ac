//! Whose leader carries out a read. Any would give the same answer.
//!
//! A busy leader sends reads to the shards with its next wave. They then wake nobody, but wait nearly as long as a
//! commit. A *spare* leader, whose group is not open, sends each at once, which costs the cluster more than a checkout.
//!
//! - A read of single keys is as a rule one of several steps that its caller takes in a row. So it goes to a spare.
//! - Scans go with the waves.
//! - No open leader gets more than a few reads for each commit. The rest of a flood goes to some spares, however
//!   full they are, and so waits in their windows and not among the commits.
//! - While commits wait for their window, their number says nothing of what a leader can take. Scans then go where keys do.
//!
//! `journal/a-flood-of-reads.md` has the measurements.

use ledgerline_model::{ByGroup, GroupId};

/// An open leader may have so many reads out for each other call, and a few more.
const READS_PER_CALL: usize = 2;
const FEW_READS: usize = 8;
/// A further spare is woken only when those before it have so many calls out. Guessed.
const CALLS_PER_SPARE: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Readers {
    pub of_keys: GroupId,
    pub of_scans: GroupId,
}

/// The calls that have yet to end, for each group.
#[derive(Default)]
pub struct Outstanding {
    pub all: ByGroup<usize>,
    pub reads: ByGroup<usize>,
}

impl Readers {
    pub fn only(group: GroupId) -> Self {
        Self { of_keys: group, of_scans: group }
    }

    /// `next` is the group for new ids, one of so many `open` ones. The `closed` are in the same order for all clients.
    /// `is_full` says that further calls for `next` would have to wait for its window.
    pub fn choose(
        next: GroupId,
        is_full: bool,
        open: usize,
        closed: &[GroupId],
        out: &Outstanding,
    ) -> Self {
        let others = |group: GroupId| out.all[group] - out.reads[group];
        // None is spare when the application makes its own ids.
        if 2 * closed.iter().filter(|&&it| others(it) > 0).count() >= closed.len() {
            return Self::only(next);
        }
        // The last stay spare while more groups are opened.
        let spares = || closed.iter().copied().rev().take(open);
        let of_keys = spares().next().filter(|&it| out.all[it] < out.all[next]);
        if is_full {
            return Self::only(of_keys.unwrap_or(next));
        }
        let has_room = out.reads[next] < READS_PER_CALL * others(next) + FEW_READS;
        let of_scans = (has_room.then_some(next))
            .or_else(|| spares().find(|&it| out.all[it] < CALLS_PER_SPARE))
            .or_else(|| spares().min_by_key(|&it| out.all[it]))
            .expect("there is a spare");
        Self { of_keys: of_keys.unwrap_or(of_scans), of_scans }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: usize = 500;

    /// For keys and for scans. Groups 0 and 1 are open, and new ids go to the first.
    fn readers(commits: [usize; 6], reads: [usize; 6]) -> [u16; 2] {
        let all = Vec::from_iter((0..6).map(|it| commits[it] + reads[it])).into();
        let out = Outstanding { all, reads: reads.to_vec().into() };
        let readers =
            Readers::choose(GroupId(0), commits[0] >= WINDOW, 2, &[2, 3, 4, 5].map(GroupId), &out);
        [readers.of_keys.0, readers.of_scans.0]
    }

    #[test]
    fn scans_go_with_the_commits_and_keys_to_a_spare_that_has_fewer_calls() {
        assert_eq!(readers([9, 9, 0, 0, 0, 0], [1, 1, 0, 0, 0, 9]), [5, 0]);
        assert_eq!(readers([9, 9, 0, 0, 0, 0], [1, 1, 0, 0, 0, 10]), [0, 0]);
        assert_eq!(readers([0; 6], [0; 6]), [0, 0], "a quiet client wakes no other");
    }

    #[test]
    fn a_flood_goes_to_as_many_spares_as_groups_are_open_however_full_they_are() {
        let commits = [9, 9, 0, 0, 0, 0];
        assert_eq!(readers(commits, [25, 0, 0, 0, 0, 99]), [0, 0]);
        assert_eq!(readers(commits, [26, 0, 0, 0, 0, 63]), [5, 5]);
        assert_eq!(readers(commits, [26, 0, 0, 0, 0, 64]), [4, 4]);
        assert_eq!(readers(commits, [26, 0, 0, 0, 9_000, 8_000]), [5, 5]);
    }

    #[test]
    fn commits_that_wait_for_their_window_make_no_room_for_scans() {
        assert_eq!(readers([WINDOW - 1, WINDOW, 0, 0, 0, 0], [0; 6]), [5, 0]);
        assert_eq!(readers([WINDOW, WINDOW, 0, 0, 0, 0], [0; 6]), [5, 5]);
    }

    #[test]
    fn no_leader_is_spare_while_ids_are_spread_over_the_groups() {
        assert_eq!(readers([9, 9, 7, 7, 0, 0], [99, 0, 0, 0, 0, 0]), [0, 0]);
    }
}
