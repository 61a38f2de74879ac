//! What a gateway [notes](ledgerline_protocol::notes) of a commit. Only it sees a wait for a decision leader.

use ledgerline_model::explain::SLOW;
use ledgerline_protocol::notes::{Receipt, TurnedAway};
use ledgerline_protocol::{Request, Response, Unavailable};

use super::call::{Call, Work};
use crate::shared::{Shared, notebook::Kind};

pub fn note_end(call: &Call, response: &Response, shared: &mut Shared) {
    let Work::Forward(Request::Commit(plan)) = &call.work else { return };
    let (now, origin) = (shared.clock.now, plan.origin.as_deref());
    let kind = match (response, response.outcome().and_then(Kind::of)) {
        (_, Some(kind)) => kind,
        (Response::Unavailable(_), _) => Kind::TurnedAway,
        (Response::Rejected(_), _) => return,
        _ if now.0 > (call.began + SLOW).0 => Kind::Slow,
        (Response::Blamed(_), _) => Kind::Routine,
        // So that the last id leads to the earlier ones.
        _ if origin.is_some_and(|it| it.retry_of.is_some()) => Kind::Routine,
        _ => return,
    };
    let total = now - call.began;
    if let Some(notes) = shared.notebook.page_for(plan.key, kind, now)
        && notes.receipt.as_ref().is_none_or(|it| it.total < total)
    {
        notes.receipt = Some(Receipt {
            began_ms: shared.clock.unix_ms.saturating_sub(total.as_millis() as u64),
            total,
            last_sent: call.last_sent - call.began,
            has_timed_out: matches!(response, Response::Unavailable(Unavailable::TimedOut)),
            origin: origin.copied().unwrap_or_default(),
        });
    }
}

/// The gateway has no room for it.
pub fn note_refusal(work: &Work, cause: Unavailable, shared: &mut Shared) {
    if let Work::Forward(Request::Commit(plan)) = work
        && let Some(notes) = shared.notebook.page_for(plan.key, Kind::TurnedAway, shared.clock.now)
    {
        let behind = vec![shared.topology.decision_group_of(plan.key.id)];
        notes.turned_away = Some(TurnedAway { at_ms: shared.clock.unix_ms, cause, behind });
    }
}
