//! Nothing is rejected without cause. Above all, a clock that jumps expires nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_model::{Rejection, Timestamp};
use ledgerline_protocol::Response;

use crate::history::{Ask, History};
use crate::{Setup, Time, unix_ms};

pub fn check(setup: &Setup, history: &History) -> Result<()> {
    let retention = setup.topology.file().retention;
    // When the first read that was given each snapshot began.
    let mut taken = BTreeMap::<Timestamp, Time>::new();
    for call in &history.calls {
        if let Some((_, _, response)) = call.as_read().filter(|it| it.0.snapshot.is_none()) {
            taken.entry(response.snapshot).or_insert(call.sent.at);
        }
    }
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
            Rejection::IdReused => id.is_some_and(|id| history.contents[&id].len() > 1),
            Rejection::IdExpired => id.is_some_and(|id| {
                id.unix_ms() + retention.outcomes_s * 1000 <= unix_ms(heard.at + setup.pace.skew)
            }),
            Rejection::SnapshotExpired => {
                let kept = Duration::from_secs(retention.versions_s);
                // A read without a snapshot can be so slow that its own expires.
                let since = snapshot.map_or(Some(&call.sent.at), |snapshot| taken.get(&snapshot));
                since.is_none_or(|since| *since + kept <= heard.at)
            }
            // To a coordinator whose clock has jumped back, any id is from the future.
            Rejection::Invalid(invalid) if invalid.field == "id" => id.is_some(),
            Rejection::Invalid(_) => snapshot.is_some_and(|it| !taken.contains_key(&it)),
        };
        ensure!(has_cause, "rejected without cause: {call:?}");
    }
    Ok(())
}
