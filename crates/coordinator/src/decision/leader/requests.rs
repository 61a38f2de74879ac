//! A commit's first step. If its id has an outcome, that is the answer. If the id is under way, the request waits for
//! that outcome too. Otherwise the id is taken on, and `prepare` goes on from there.

use std::time::Duration;

use ledgerline_model::{AppId, Invalid, Rejection};
use ledgerline_protocol::{CommitPlan, Moment, Request, Response, TxnKey, Unavailable, work};
use ledgerline_storage::{Fault, Miss, Table};

use super::{Asker, Context, DecisionLeader, Pending};
use super::{cold::ColdRequest, finish::response, load::Charge};
use crate::Caller;
use crate::decision::outcomes::{self, ANY_APP, State};
use crate::shared::budget::cost;

/// Requests that may wait for one transaction. Beyond that, the oldest is left to ask again.
const ASKERS: usize = 16;

impl DecisionLeader {
    pub fn handle_request(
        &mut self,
        caller: Caller,
        request: Request,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        if let Request::Follow(follow) = request {
            self.handle_follow(caller, follow, cx);
            return Ok(());
        }
        self.try_request(caller, request, timeout, Miss::default(), cx)
    }

    /// `missed` is what the request's earlier tries have had to fetch from the disk.
    pub(super) fn try_request(
        &mut self,
        caller: Caller,
        request: Request,
        timeout: Duration,
        missed: Miss,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        work::charge(cost::STEP);
        let Some(txn) = request.txn().filter(|it| self.may_take_on(it.id, cx)) else {
            return Ok(());
        };
        // A leader that is behind is asked about the same ids again and again. The table cannot have
        // an outcome that is still pending, and a search of all its layers would put the leader further behind.
        let is_pending = self.pending.contains_key(&txn)
            && !cx.state.has_expired(txn)
            && !matches!(request, Request::ResolveAsAdmin(..));
        let look = || {
            Ok((known(txn, &request, cx.state, cx.replica.table())?, is_barred(txn, &request, cx)?))
        };
        let (known, is_barred) = match if is_pending { Ok((None, false)) } else { look() } {
            Err(Fault::Miss(miss)) => {
                let cold = ColdRequest { caller, request, deadline: cx.now + timeout, missed };
                self.try_again_after_fetching(miss, cold, cx);
                return Ok(());
            }
            known => known?,
        };
        let response = match (known, request) {
            (Some(response), Request::Commit(_)) => Some(response),
            // Its token is revoked, or else this node will soon know better, and the gateway asks again.
            (None, Request::Commit(plan)) if !cx.shared.tokens.allow(&plan, cx.now) => None,
            // An administrator has cancelled the id, whoever sends it.
            (None, Request::Commit(_))
                if is_barred || self.pending.contains_key(&TxnKey { app: ANY_APP, ..txn }) =>
            {
                self.cancel(Some(caller), txn, cx).err()
            }
            (None, Request::Commit(plan)) => self.commit(caller, plan, timeout, cx).err(),
            (known, request) => self.resolve_or_look_up(caller, request, known, is_barred, cx),
        };
        if let Some(response) = response {
            let response = cx.shared.with_noted_blame(txn, response);
            self.telling.tell(caller, response, cx);
        }
        Ok(())
    }

    /// Queues the commit for [`start_commits`](Self::start_commits), which as a rule takes it later in this turn.
    /// The error is the answer to one for which there is no room.
    fn commit(
        &mut self,
        caller: Caller,
        mut plan: CommitPlan,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<(), Response> {
        // The gateway has a later layout. It sends the request again, and this node will have caught up.
        if plan.is_ahead_of(&cx.shared.topology) {
            return Ok(());
        }
        let (txn, asker) = (plan.key, Some(Asker { caller, digest: Some(plan.digest) }));
        if !self.join(txn, asker) {
            if !cx.shared.dates.may_trust_the_timers_of(caller.0, txn.id)
                && let Some(date_ms) = cx.shared.start_a_delay()
            {
                plan.start_timers(&cx.shared.topology, date_ms);
            }
            let charge = self.load.enqueue(plan, timeout, cx).inspect_err(|refusal| {
                if let &Response::Unavailable(cause) = refusal {
                    self.note_turned_away(txn, cause, cx);
                }
                // A shard that is stalled says nothing of the commits for other shards.
                if matches!(refusal, Response::Unavailable(Unavailable::Overloaded))
                    && self.load.is_flooded(&cx.shared.tuning)
                {
                    self.warnings.warn(caller.0, cx);
                }
            })?;
            self.take_on(txn, asker, charge, cx.now);
        }
        Ok(())
    }

    /// Has the asker wait for the id's outcome, and returns true, if the id has been taken on.
    pub(super) fn join(&mut self, txn: TxnKey, asker: Option<Asker>) -> bool {
        let Some(Pending { askers, .. }) = self.pending.get_mut(&txn) else { return false };
        if let Some(asker) = asker.filter(|it| !askers.contains(it)) {
            askers.drain(..askers.len().saturating_sub(ASKERS - 1));
            askers.push(asker);
        }
        true
    }

    pub(super) fn take_on(
        &mut self,
        txn: TxnKey,
        asker: Option<Asker>,
        charge: Charge,
        now: Moment,
    ) {
        self.apps.insert(txn.app);
        let pending = Pending {
            askers: asker.into_iter().collect(),
            charge,
            arrived: now,
            sequence: 0,
            is_outdated: false,
            is_cancelled: false,
            proposed: None,
        };
        self.pending.insert(txn, pending);
    }
}

/// The answer, if the applied log has one. An outcome never changes, so any replica could give it.
pub fn known(
    txn: TxnKey,
    request: &Request,
    state: &State,
    table: &Table,
) -> Result<Option<Response>, Fault> {
    let digest = if let Request::Commit(plan) = request { Some(plan.digest) } else { None };
    if state.has_expired(txn) {
        return Ok(Some(response(None, None, digest)));
    }
    let (own, claimed) = outcomes::find_with_seats(table, txn)?.unzip();
    if matches!(request, Request::ResolveAsAdmin(..))
        && own.is_none_or(|it| it.digest.is_none())
        && outcomes::is_committed_by_any(table, txn.id)?
    {
        let problem = "was committed by another application: name that one with `--as-app`, or in \
            the header `Ledgerline-App`";
        return Ok(Some(Response::Rejected(Rejection::Forbidden(Invalid::new("id", problem)))));
    }
    if own.is_none() && txn.id.unix_ms() < state.restored_ms {
        return Ok(Some(Response::Unrestored));
    }
    Ok(own.map(|decided| response(Some(decided), claimed.flatten().as_ref(), digest)))
}

/// Whether an administrator has cancelled the id for [`ANY_APP`], if that matters to this request.
fn is_barred(txn: TxnKey, request: &Request, cx: &Context) -> Result<bool, Fault> {
    let matters = txn.app != AppId::default()
        && matches!(request, Request::Commit(_) | Request::ResolveAsAdmin(..));
    Ok(matters && outcomes::find(cx.replica.table(), TxnKey { app: ANY_APP, ..txn })?.is_some())
}
