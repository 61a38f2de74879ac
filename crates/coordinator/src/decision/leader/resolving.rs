//! Requests from clients that never heard an outcome. A lookup only asks, and `resolve` cancels an id that has none.

use ledgerline_model::{Outcome, Reason};
use ledgerline_protocol::timing::RESEND_AFTER;
use ledgerline_protocol::{Request, Response, TxnKey, Unavailable};
use ledgerline_storage::Fault;

use super::{Asker, Context, DecisionLeader, requests::known};
use crate::Caller;
use crate::decision::outcomes::{ANY_APP, Decided};
use crate::shared::dates;

const CANCELLED: Outcome = Decided::CANCELLED.outcome;

impl DecisionLeader {
    /// `known` and `is_barred` are what the log says of the id. Returns the response, if there is one already.
    pub(super) fn resolve_or_look_up(
        &mut self,
        caller: Caller,
        request: Request,
        known: Option<Response>,
        is_barred: bool,
        cx: &mut Context,
    ) -> Option<Response> {
        let txn = request.txn().expect("it is about an id");
        match (known, request) {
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
                // The answer waits for the second record, and so for both. After a restore that one says
                // "expired", so an outcome that is known is left for when the gateway asks again.
                let caller =
                    Some(caller).filter(|_| own.is_none() || !cx.state.may_have_lost(txn.id));
                let first = own.map_or_else(|| self.cancel(None, txn, cx), |_| Ok(()));
                first.and_then(|()| self.cancel(caller, TxnKey { app: ANY_APP, ..txn }, cx)).err()
            }
            (Some(response), _) => Some(response),
            (None, Request::Resolve(..) | Request::ResolveAsAdmin(..)) => {
                self.cancel(Some(caller), txn, cx).err()
            }
            (None, request) => self.look_up(caller, request, cx),
        }
    }

    pub(super) fn cancel(
        &mut self,
        caller: Option<Caller>,
        txn: TxnKey,
        cx: &mut Context,
    ) -> Result<(), Response> {
        let asker = caller.map(|caller| Asker { caller, digest: None });
        if !self.join(txn, asker) {
            if cx.shared.is_from_the_future(txn.id) {
                return Err(dates::from_the_future());
            }
            let charge = self.load.admit_cancellation(cx)?;
            self.take_on(txn, asker, charge, cx.now);
        }
        let pending = self.pending.get_mut(&txn).expect("it was taken on");
        if pending.proposed.is_none() {
            pending.is_cancelled = true;
            pending.is_outdated = cx.state.may_have_lost(txn.id);
            let sequence = pending.sequence;
            self.note_abort(sequence, (Reason::Cancelled, None), cx);
            self.end_attempt(sequence, None, cx);
            self.propose(txn, None, CANCELLED, cx);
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
            return Some(Response::Unavailable(Unavailable::Overloaded));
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
            match known(
                request.txn().expect("it is about an id"),
                &request,
                cx.state,
                cx.replica.table(),
            ) {
                // The block has been evicted since the lookup arrived, so that begins again.
                Err(Fault::Miss(_)) => self.handle_request(caller, request, RESEND_AFTER, cx)?,
                known => self.telling.tell(caller, known?.unwrap_or(Response::Undecided), cx),
            }
        }
        Ok(())
    }
}
