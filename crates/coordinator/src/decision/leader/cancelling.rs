//! Cancels many ids at once. After an outage at the peak, millions are resolved that no leader has ever seen.
//!
//! A gateway [gathers](crate::shared::resolves) them into one request. Each that is *untouched* gets a short
//! [record](Record::Cancel), and one response names them all. Any other goes the way of a lone `resolve`.
//! Such an id is pending like any other, so a commit that comes meanwhile waits for its outcome.
//!
//! `journal/cancelling-in-bulk.md` has the measurements, and `testing/models/cancelling.py` is the model.

use std::{collections::VecDeque, mem};

use ledgerline_model::NodeId;
use ledgerline_protocol::{Request, RequestId, Resolves, Response, TxnKey, probe, work};

use super::{Context, DecisionLeader, finish::response, requests::known};
use crate::Caller;
use crate::decision::outcomes::{self, Decided, Record};
use crate::shared::budget::cost;

#[derive(Default)]
pub struct Cancelling {
    /// In the order of their records. Each id is pending, which bounds them.
    proposed: VecDeque<Proposed>,
    /// The calls of the request whose records are being applied, as far as those have taken effect.
    cancelled: Vec<RequestId>,
}

struct Proposed {
    txn: TxnKey,
    caller: Caller,
    ends_its_request: bool,
}

impl DecisionLeader {
    /// Leaves the calls that it has not dealt with.
    pub fn cancel_untouched(&mut self, gateway: NodeId, resolves: &mut Resolves, cx: &mut Context) {
        work::charge(cost::STEP);
        if resolves.token.is_some_and(|it| cx.shared.tokens.is_revoked(it)) {
            return;
        }
        outcomes::prefetch(cx.replica.table(), resolves.calls.iter().map(|it| it.1));
        resolves.calls.retain(|&(call, txn)| {
            work::charge(cost::CANCELLATION);
            let is_plain = !cx.shared.is_from_the_future(txn.id) && self.is_untouched(txn, cx);
            if is_plain {
                self.propose_to_cancel(Caller(gateway, call), txn, cx);
            }
            !is_plain
        });
        self.cancelling.proposed.back_mut().into_iter().for_each(|it| it.ends_its_request = true);
    }

    /// Whether the id is this leader's to decide, is not under way, and has never had an outcome. It says no rather than read the disk.
    pub(super) fn is_untouched(&self, txn: TxnKey, cx: &Context) -> bool {
        // Such an id may have committed, in a log that this one has replaced.
        let may_be_lost =
            cx.state.may_have_lost(txn.id) || cx.shared.listening.holds_up(txn.id, cx.shared.clock);
        cx.shared.topology.decision_group_of(txn.id) == self.group
            && self.may_take_on(txn.id, cx)
            && !may_be_lost
            && !self.pending.contains_key(&txn)
            && matches!(known(txn, &Request::Lookup(txn), cx.state, cx.replica.table()), Ok(None))
    }

    fn propose_to_cancel(&mut self, caller: Caller, txn: TxnKey, cx: &mut Context) {
        let charge = match self.load.admit_cancellation(cx) {
            Ok(charge) => charge,
            Err(refusal) => return cx.shared.respond(caller, refusal),
        };
        probe!("an id is cancelled in bulk");
        self.take_on(txn, None, charge, cx.now);
        let pending = self.pending.get_mut(&txn).expect("it was taken on");
        (pending.is_cancelled, pending.proposed) = (true, Some(cx.now));
        self.begin_to_count(cx);
        self.proposals.push(&Record::Cancel(txn), cost::CANCELLATION + cost::MESSAGE);
        self.cancelling.proposed.push_back(Proposed { txn, caller, ends_its_request: false });
    }

    /// To be called with each outcome that comes back from the log. Returns whether it was proposed in bulk.
    pub(super) fn answer_in_bulk(
        &mut self,
        txn: TxnKey,
        it: Option<Decided>,
        cx: &mut Context,
    ) -> bool {
        let Cancelling { proposed, cancelled } = &mut self.cancelling;
        let Some(next) = proposed.pop_front_if(|next| next.txn == txn) else { return false };
        match it {
            Some(_) => cancelled.push(next.caller.1),
            None => self.telling.tell(next.caller, response(None, None, None), cx),
        }
        if next.ends_its_request && !cancelled.is_empty() {
            self.telling.tell(next.caller, Response::Cancelled(mem::take(cancelled)), cx);
        }
        true
    }
}
