//! Answers a request about an id from the log, if that has its outcome, and otherwise passes it to `deciding`.

use std::time::Duration;

use ledgerline_model::{AppId, Invalid, Rejection};
use ledgerline_protocol::timing::RESEND_AFTER;
use ledgerline_protocol::{Request, Response, TxnKey, Unavailable, probe, work};
use ledgerline_storage::{Fault, Miss};

use super::deciding::{CANCELLED, response};
use super::{Context, DecisionLeader, cold::ColdRequest};
use crate::Caller;
use crate::decision::outcomes::{self, ANY_APP};
use crate::shared::budget::cost;

const OVERLOADED: Response = Response::Unavailable(Unavailable::Overloaded);

impl DecisionLeader {
    pub fn handle_request(
        &mut self,
        caller: Caller,
        request: Request,
        timeout: Duration,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        if let Request::Follow(follow) = request {
            self.handle_follow(follow, cx);
            cx.shared.respond(caller, Response::Done);
            return Ok(());
        }
        self.try_request(caller, request, timeout, Miss::default(), cx)
    }

    /// `missed` is what the request's earlier tries have waited for.
    fn try_request(
        &mut self,
        caller: Caller,
        request: Request,
        timeout: Duration,
        mut missed: Miss,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        work::charge(cost::STEP);
        let Some(txn) = request.txn() else { return Ok(()) };
        // A leader that is behind is asked about the same ids again and again. The table cannot have
        // an outcome that is still pending, and a search of all its layers would put the leader further behind.
        let is_pending = self.pending.contains_key(&txn)
            && !cx.state.has_expired(txn)
            && !matches!(request, Request::ResolveAsAdmin(..));
        let look = || Ok((known(txn, &request, cx)?, is_barred(txn, &request, cx)?));
        let (known, is_barred) = match if is_pending { Ok((None, false)) } else { look() } {
            Err(Fault::Miss(miss)) => {
                probe!("a request waits for an outcome from the disk");
                missed.join_new(miss);
                let cold = ColdRequest { caller, request, deadline: cx.now + timeout, missed };
                if !self.cold.push(cold, &cx.shared.tuning) {
                    cx.shared.respond(caller, OVERLOADED);
                }
                return Ok(());
            }
            known => known?,
        };
        let response = match (known, request) {
            (
                None | Some(Response::Decided(CANCELLED)),
                Request::Resolve(_, Some(token)) | Request::ResolveAsAdmin(_, Some(token)),
            ) if cx.shared.tokens.is_revoked(token) => None,
            // Nobody can say yet whether that one will commit. The gateway asks again.
            (None | Some(Response::Decided(CANCELLED)), Request::ResolveAsAdmin(..))
                if self.is_anothers(txn) =>
            {
                None
            }
            (own @ (None | Some(Response::Decided(CANCELLED))), Request::ResolveAsAdmin(..))
                if !is_barred
                    && self
                        .pending
                        .get(&txn)
                        .is_none_or(|it| it.proposed.is_none() || it.is_cancelled) =>
            {
                // The answer waits for the second record, and so for both.
                let first = own.map_or_else(|| self.cancel(None, txn, cx), |_| Ok(()));
                first
                    .and_then(|()| self.cancel(Some(caller), TxnKey { app: ANY_APP, ..txn }, cx))
                    .err()
            }
            (Some(response), _) => Some(response),
            // Its token is revoked, or else this node will soon know better, and the gateway asks again.
            (None, Request::Commit(plan)) if !cx.shared.tokens.allow(&plan, cx.now) => None,
            (None, Request::Commit(_))
                if is_barred || self.pending.contains_key(&TxnKey { app: ANY_APP, ..txn }) =>
            {
                self.cancel(Some(caller), txn, cx).err()
            }
            (None, Request::Commit(plan)) => self.commit(caller, plan, timeout, cx).err(),
            (None, Request::Resolve(..) | Request::ResolveAsAdmin(..)) => {
                self.cancel(Some(caller), txn, cx).err()
            }
            (None, request) => self.look_up(caller, request, cx),
        };
        if let Some(response) = response {
            cx.shared.respond(caller, response);
        }
        Ok(())
    }

    /// Whether another application has the same id under way.
    fn is_anothers(&self, txn: TxnKey) -> bool {
        let mut others = self.apps.iter().filter(|&&app| app != txn.app && app != ANY_APP);
        others.any(|&app| self.pending.contains_key(&TxnKey { app, ..txn }))
    }

    /// Has the request answered once this leader is confirmed, unless it returns a refusal.
    fn look_up(&mut self, caller: Caller, request: Request, cx: &mut Context) -> Option<Response> {
        if self.lookups.len() >= cx.shared.tuning.transactions {
            return Some(OVERLOADED);
        }
        self.lookups.push_back((cx.replica.confirm(), caller, request));
        None
    }

    pub(super) fn answer_lookups(&mut self, cx: &mut Context) -> Result<(), Fault> {
        let (confirmed, slice) = (cx.replica.confirmed(), cx.shared.budget.slice());
        while cx.shared.budget.allows(slice)
            && let Some((_, caller, request)) =
                self.lookups.pop_front_if(|next| next.0 <= confirmed)
        {
            match known(request.txn().expect("it is about an id"), &request, cx) {
                // The block has been evicted since the lookup arrived, so that begins again.
                Err(Fault::Miss(_)) => self.handle_request(caller, request, RESEND_AFTER, cx)?,
                known => cx.shared.respond(caller, known?.unwrap_or(Response::Undecided)),
            }
        }
        Ok(())
    }

    /// Handles the requests whose outcomes have come from the disk, and fetches for the others.
    pub fn resume_cold_requests(&mut self, cx: &mut Context) -> Result<(), Fault> {
        let slice = cx.shared.budget.slice();
        while let Some(ColdRequest { caller, request, deadline, missed }) =
            self.cold.pop_fetched(cx.replica)
        {
            work::charge(cost::STEP);
            if cx.now < deadline {
                self.try_request(caller, request, deadline - cx.now, missed, cx)?;
            }
            if !cx.shared.budget.allows(slice) {
                break;
            }
        }
        Ok(())
    }
}

/// The answer, if the applied log has one. An outcome never changes, so any replica could give it.
fn known(txn: TxnKey, request: &Request, cx: &Context) -> Result<Option<Response>, Fault> {
    let digest = if let Request::Commit(plan) = request { Some(plan.digest) } else { None };
    if cx.state.has_expired(txn) {
        return Ok(Some(response(None, digest)));
    }
    let own = outcomes::find(cx.replica.table(), txn)?;
    if matches!(request, Request::ResolveAsAdmin(..))
        && own.is_none_or(|it| it.digest.is_none())
        && outcomes::is_committed_by_any(cx.replica.table(), txn.id)?
    {
        let problem = "was committed by another application: name that one with `--as-app`, or in \
            the header `Ledgerline-App`";
        return Ok(Some(Response::Rejected(Rejection::Forbidden(Invalid::new("id", problem)))));
    }
    if own.is_none() && txn.id.unix_ms() < cx.state.restored_ms {
        return Ok(Some(Response::Unrestored));
    }
    Ok(own.map(|decided| response(Some(decided), digest)))
}

/// Whether an administrator has cancelled the id for [`ANY_APP`], if that matters to this request.
fn is_barred(txn: TxnKey, request: &Request, cx: &Context) -> Result<bool, Fault> {
    let matters = txn.app != AppId::default()
        && matches!(request, Request::Commit(_) | Request::ResolveAsAdmin(..));
    Ok(matters && outcomes::find(cx.replica.table(), TxnKey { app: ANY_APP, ..txn })?.is_some())
}
