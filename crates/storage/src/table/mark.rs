//! A run's number says whose it is, so that no replica takes another's for its own waste.

use ledgerline_model::layout::ClusterVersion;
use xxhash_rust::xxh3::xxh3_64;

use super::Table;
use crate::disk::{number_after, numbered};

const MARKS: u64 = 999_999;
/// At a hundred runs a second they last for three centuries.
const NAMES_EACH: u64 = 1_000_000_000_000;

/// The leading digits of a replica's run numbers. The runs of earlier builds have none.
#[derive(Clone, Copy)]
pub struct Mark {
    digits: u64,
    /// Such a build may have written to the directory.
    may_lack_it: bool,
}

impl Mark {
    /// It goes by the seat and not the node, since a successor may inherit the files.
    pub fn of_seat(cluster: u64, group: &str, member: usize) -> Self {
        let digits = 1 + xxh3_64(format!("{cluster} {group} {member}").as_bytes()) % MARKS;
        Self { digits, may_lack_it: true }
    }

    /// In a cluster that no earlier build has run, a run without a mark is another's.
    pub fn in_a_cluster_since(self, first: ClusterVersion) -> Self {
        Self { may_lack_it: first < ClusterVersion::MARKED_RUNS, ..self }
    }

    /// Whether a file of this name is another replica's run.
    pub fn disowns(self, file: &str) -> bool {
        number_after("run-", file).is_some_and(|name| !self.may_own(name))
    }

    /// Whether a file of this name is a run that could be anybody's.
    pub fn is_missing_from(file: &str) -> bool {
        number_after("run-", file).is_some_and(|name| name < NAMES_EACH)
    }

    /// The number that a restore gives this replica's copy of an unmarked run.
    pub fn put_on(self, name: u64) -> u64 {
        assert!(name < NAMES_EACH, "a restore numbers its runs from 0");
        self.digits * NAMES_EACH + name
    }

    fn may_own(self, name: u64) -> bool {
        name / NAMES_EACH == self.digits || self.may_lack_it && name < NAMES_EACH
    }
}

impl Table {
    /// For a table that was just opened. Its new runs get the mark, and still have the highest numbers in it.
    pub fn marked(mut self, mark: Mark) -> std::io::Result<Self> {
        let found = numbered(&*self.disk, "run-")?.into_iter().filter(|&it| mark.may_own(it));
        let after_each = found.chain(self.run_names()).map(|it| it + 1);
        self.next_name = after_each.fold(mark.digits * NAMES_EACH, u64::max);
        Ok(self)
    }
}
