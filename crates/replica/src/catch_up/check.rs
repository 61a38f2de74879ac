//! How a source proves that it can deliver a copy, before its peer deletes anything for it: see `replacing`.

use std::{collections::BTreeSet, mem, sync::Arc};

use ledgerline_model::Membership;
use ledgerline_storage::table::{Run, RunInfo, Verification};
use ledgerline_storage::{Disk, Fault, Job, Lane, Table};
use serde::{Deserialize, Serialize};

use crate::basics::Member;
use crate::durable::manifest::Checkpoint;
use crate::durable::scrub::blame_run;

/// One job of a check reads this many chunks, so that the lane is soon free for other peers.
const CHECKED_CHUNKS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckRequest {
    /// A check that was made for an earlier request may be out of date.
    pub nonce: u64,
    /// Any checkpoint at or after this will do.
    pub index: u64,
}

/// By member.
#[derive(Default)]
pub struct Checks([Checker; Membership::MOST]);

#[derive(Default)]
enum Checker {
    #[default]
    Unasked,
    Paused(Box<Check>),
    /// A job has the [`Check`].
    Reading,
}

/// A source's reading of the runs that it offers. It outlives an offer, because under load there may be a
/// new one more often than the table can be read.
pub struct Check {
    peer: Member,
    request: CheckRequest,
    /// The names of those that have been found intact.
    good: BTreeSet<u64>,
    unfinished: Option<Verification>,
    /// The file of this name is not the run, or not intact. That is no damage if the run has left the table.
    failure: Option<(RunInfo, Fault)>,
}

impl Checks {
    /// The check to go on with, unless a job is at it. Another request begins afresh.
    pub fn take(&mut self, peer: Member, request: CheckRequest) -> Option<Box<Check>> {
        match mem::replace(&mut self.0[peer.0], Checker::Reading) {
            Checker::Reading => None,
            Checker::Paused(check) if check.request == request => Some(check),
            Checker::Paused(_) | Checker::Unasked => {
                let (good, unfinished, failure) = Default::default();
                Some(Box::new(Check { peer, request, good, unfinished, failure }))
            }
        }
    }

    /// The next job, unless all that is offered has been read.
    pub fn advance(
        &mut self,
        mut check: Box<Check>,
        offered: Option<&Checkpoint>,
        table: &Table,
        disk: Arc<dyn Disk>,
        chunk_bytes: usize,
    ) -> Option<Job<Result<Box<Check>, Fault>>> {
        let is_unread = |run: &&Arc<Run>| !check.good.contains(&run.info.name);
        let unread = Vec::from_iter(offered.iter().flat_map(|it| &it.runs).filter(is_unread));
        if unread.is_empty() {
            let peer = check.peer;
            self.0[peer.0] = Checker::Paused(check);
            return None;
        }
        let named = BTreeSet::from_iter(table.runs().map(|run| (run.info.name, run.info.hash)));
        let is_named = |run: &Run| named.contains(&(run.info.name, run.info.hash));
        let unread = Vec::from_iter(unread.into_iter().map(|run| (run.clone(), is_named(run))));
        let bytes = CHECKED_CHUNKS * chunk_bytes;
        Some(Job::new(Lane::Copy, move || check.read(&*disk, &unread, bytes).map(|()| check)))
    }
}

impl Check {
    pub fn asker(&self) -> (Member, CheckRequest) {
        (self.peer, self.request)
    }

    /// Fails if the last job has found damage in a run that the table still has.
    pub fn blame(&mut self, table: &Table) -> Result<(), Fault> {
        self.failure.take().map_or(Ok(()), |(info, fault)| blame_run(table, info, fault))
    }

    /// With each run comes whether the table has it. If not, it has no name, and lasts only as long as the offer.
    fn read(
        &mut self,
        disk: &dyn Disk,
        unread: &[(Arc<Run>, bool)],
        most_bytes: usize,
    ) -> Result<(), Fault> {
        let mut left = most_bytes;
        for (run, is_named) in unread {
            let unfinished = self.unfinished.take().filter(|it| it.run() == run.info);
            let mut verification = unfinished.unwrap_or_else(|| Verification::of(run.info));
            if !is_named {
                verification.advance(run, left)?;
            } else if let Err(fault) =
                Run::open(disk, run.info).and_then(|it| verification.advance(&it, left))
            {
                self.failure = Some((run.info, fault));
                break;
            }
            if verification.is_complete() {
                self.good.insert(run.info.name);
            } else {
                self.unfinished = Some(verification);
            }
            left = left.saturating_sub(run.info.bytes as usize);
            if left == 0 {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{empty_table, next_checkpoint};

    #[test]
    fn each_request_has_the_files_read_once_and_by_their_names() {
        let ((disk, mut table), mut checks) = (empty_table(), Checks::default());
        let offered = next_checkpoint(&mut table, 5);
        let mut reads_for = |nonce| -> Result<u32, Fault> {
            let request = CheckRequest { nonce, index: 5 };
            let (mut check, mut reads) = (checks.take(Member(1), request).unwrap(), 0);
            while let Some(read) =
                checks.advance(check, Some(&offered), &table, disk.clone(), 1 << 10)
            {
                assert!(checks.take(Member(1), request).is_none(), "a job has it");
                (check, reads) = (read.run()?, reads + 1);
                check.blame(&table)?;
            }
            Ok(reads)
        };
        assert_eq!([1, 1, 2].map(|nonce| reads_for(nonce).unwrap()), [1, 0, 1]);
        disk.remove(&Run::file_name(offered.runs[0].info.name)).unwrap();
        assert!(matches!(reads_for(3), Err(Fault::Damaged(_))));
    }
}
