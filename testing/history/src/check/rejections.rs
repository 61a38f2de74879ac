//! Nothing is rejected without cause. Above all, a clock that jumps expires nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_model::{Outcome, Rejection, Timestamp};
use ledgerline_protocol::Response;

use super::outcomes::Fates;
use crate::history::{Ask, History, Stamp};
use crate::{Terms, Time};

/// How old each snapshot is.
pub struct Snapshots {
    /// When the read or commit that was given it began, and when it ended.
    taken: BTreeMap<Timestamp, (Time, Stamp)>,
    kept: Duration,
}

impl Snapshots {
    pub fn new(terms: &Terms, history: &History, fates: &Fates) -> Self {
        let commits = fates.values().filter_map(|fate| {
            let Outcome::Committed(timestamp) = fate.outcome? else { return None };
            Some((timestamp, (fate.first_sent.at, fate.first_heard?)))
        });
        let reads = history.calls.iter().filter_map(|call| {
            let (request, heard, response) = call.as_read()?;
            request.snapshot.is_none().then_some((response.snapshot, (call.sent.at, heard)))
        });
        let kept = Duration::from_secs(terms.retention.versions_s);
        Self { taken: commits.chain(reads).collect(), kept }
    }

    /// Nothing is promised of one that a client made up.
    pub fn may_have_expired(&self, snapshot: Timestamp, by: Time) -> bool {
        self.taken.get(&snapshot).is_none_or(|(taken, _)| *taken + self.kept <= by)
    }

    /// One that a client made up may well be issued later.
    fn was_issued(&self, snapshot: Timestamp, by: Stamp) -> bool {
        self.taken.get(&snapshot).is_some_and(|(_, heard)| *heard < by)
    }
}

pub fn check(terms: &Terms, history: &History, snapshots: &Snapshots) -> Result<()> {
    for call in &history.calls {
        let Some((heard, Response::Rejected(rejection))) = &call.answer else { continue };
        let id = call.ask.id();
        let snapshot = match &call.ask {
            Ask::Read(request) => request.snapshot,
            Ask::Commit { id, content } => {
                history.contents[id][*content].basis.as_ref().map(|basis| basis.snapshot)
            }
            Ask::Lookup(_) | Ask::Resolve(_) => None,
        };
        let has_cause = match rejection {
            Rejection::Unauthenticated | Rejection::Forbidden(_) => false,
            Rejection::IdReused => id.is_some_and(|id| history.contents[&id].len() > 1),
            Rejection::IdExpired => id.is_some_and(|id| {
                let latest_unix_ms = terms.fastest_start_unix_ms + heard.at.as_millis() as u64;
                id.unix_ms() + terms.retention.outcomes_s * 1000 <= latest_unix_ms
            }),
            Rejection::SnapshotExpired => match snapshot {
                Some(snapshot) => snapshots.may_have_expired(snapshot, heard.at),
                // A read can be so slow that the snapshot taken for it expires.
                None => call.sent.at + snapshots.kept <= heard.at,
            },
            // To a coordinator whose clock has jumped back, any id is from the future.
            Rejection::Invalid(invalid) if invalid.field == "id" => id.is_some(),
            Rejection::Invalid(_) => {
                snapshot.is_some_and(|it| !snapshots.was_issued(it, call.sent))
            }
        };
        ensure!(has_cause, "rejected without cause: {call:?}");
    }
    Ok(())
}
