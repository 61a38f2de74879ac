//! Takes in calls that arrive together, on a gRPC stream or in an HTTP batch.
//!
//! It holds them to their [window](super::window) and to the room in the queue, submits the rest at one
//! go, and collects the responses. Each call gets exactly one.

use std::{collections::VecDeque, mem, sync::Arc, task::Context};

use ledgerline_model::Topology;

use super::refusals::Id;
use super::window::{Counted, Kind, Window, is_served};
use super::{Delivery, Letter, Mailbox, NodeHandle, OwnMailbox, Shed};
use crate::auth::denial::Denial;
use crate::limits::batched::Excess;

/// So many may be unanswered even when other streams have swamped the node. Few streams can keep them
/// for long, since [`unread`](crate::limits::unread) bounds those whose replies are not collected.
const ASSURED_CALLS: usize = 1_024;

pub struct Intake {
    node: NodeHandle,
    topology: Arc<Topology>,
    mailbox: OwnMailbox,
    window: Window,
    excess: Excess,
    /// The calls that have been served since the window was last named.
    served: usize,
    /// Responses that have yet to be sent.
    ready: VecDeque<Delivery>,
}

impl Intake {
    pub fn new(node: NodeHandle, topology: Arc<Topology>, excess: Excess) -> Self {
        let (mailbox, (window, served, ready)) = (node.mailbox(), Default::default());
        Self { node, topology, mailbox, window, excess, served, ready }
    }

    pub fn unanswered(&self) -> usize {
        self.window.unanswered()
    }

    /// Each call comes with its tag, and with its kind unless it counts against no window. `id_of` finds a commit's id
    /// without decoding it.
    ///
    /// Decoding and planning are most of a call's cost here, so `plan` sees only those that find room.
    /// If it gives no letter, it has undertaken to answer the call, or to submit it to the mailbox later.
    pub fn take<C>(
        &mut self,
        calls: impl ExactSizeIterator<Item = (u64, Option<Kind>, C)>,
        id_of: impl Fn(&C) -> Option<Id>,
        mut plan: impl FnMut(C, Counted, &Mailbox) -> Result<Option<Letter>, Denial>,
    ) {
        let Self { node, topology, mailbox, window, excess, ready, .. } = self;
        let (earlier, mut letters) = (window.unanswered(), Vec::with_capacity(calls.len()));
        window.update(node.shared(), earlier + calls.len(), 0);
        let (room, is_swamped) = (node.room_for(mailbox), node.is_swamped());
        let mut window = window.room(node.shared());
        let (held_off, now) = (&node.shared().held_off, node.shared().now());
        let holds_off = !held_off.is_empty(now);
        for (before, (tag, kind, call)) in (earlier..).zip(calls) {
            let is_work = matches!(kind, Some(Kind::Work));
            if is_swamped && before >= ASSURED_CALLS || is_work && letters.len() >= room {
                ready.push_back(node.turn_away(tag, Shed::QueueFull));
                continue;
            }
            if holds_off && id_of(&call).is_some_and(|id| held_off.contains(id, now)) {
                ready.push_back(node.turn_away(tag, Shed::HeldOff));
                continue;
            }
            let take = |kind| window.take(kind, || id_of(&call));
            let Some(counted) = kind.map_or(Some(Counted::default()), take) else {
                excess.note();
                ready.push_back(node.turn_away(tag, Shed::BeyondWindow));
                continue;
            };
            match plan(call, counted, mailbox) {
                Ok(Some(letter)) => {
                    let counted = match letter.request.txn().filter(|_| !is_work) {
                        Some(txn) => {
                            let later = node.later_topology();
                            let group =
                                later.as_ref().unwrap_or(topology).decision_group_of(txn.id);
                            window.take_of_group(letter.counted, group)
                        }
                        None => Some(letter.counted),
                    };
                    match counted {
                        Some(counted) => letters.push(Letter { counted, ..letter }),
                        None => ready.push_back(node.turn_away(tag, Shed::BeyondWindow)),
                    }
                }
                Ok(None) => {}
                Err(denial) => ready.push_back(Delivery::new(tag, denial.into())),
            }
        }
        node.submit(mailbox, letters);
    }

    /// The responses that can be sent now. `context` is woken when there are more.
    pub fn ready(&mut self, context: &Context) -> &mut VecDeque<Delivery> {
        let earlier = self.ready.len();
        while self.mailbox.poll_take(context, &mut self.ready).is_ready() {}
        self.served += self.ready.range(earlier..).filter(|it| is_served(&it.response)).count();
        &mut self.ready
    }

    /// So many responses are on their way to the client. Returns the window to name with them.
    pub fn answered(&mut self, count: usize) -> usize {
        self.ready.shrink_to(4 * self.ready.len());
        self.window.update(
            &self.node.shared,
            self.unanswered() - count,
            mem::take(&mut self.served),
        )
    }
}

impl Drop for Intake {
    fn drop(&mut self) {
        self.window.update(self.node.shared(), 0, 0);
    }
}
