//! In-doubt attempts. A shard never decides alone and never times out a vote: it asks.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::GroupId;
use ledgerline_protocol::{AttemptId, Inquiry, Moment, Outbox, ToCoordinator, ToShard};

use super::{ASK_FOR_HELP_AFTER, Context, Leader};
use crate::Setup;

pub const IN_DOUBT_AFTER: Duration = Duration::from_millis(500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

impl Leader {
    pub(super) fn inquire(&mut self, cx: &mut Context) {
        let mut by_group = BTreeMap::<GroupId, Vec<_>>::new();
        let mut needs_help = false;
        for (attempt, holder) in self.holders.iter_mut().filter(|(_, h)| h.ask_at <= cx.now) {
            holder.ask_at = cx.now + ASK_AGAIN_AFTER;
            needs_help |= cx.now - holder.since >= ASK_FOR_HELP_AFTER;
            by_group.entry(attempt.group).or_default().push(*attempt);
        }
        for (group, attempts) in by_group {
            for attempts in attempts.chunks(Inquiry::ATTEMPTS) {
                let inquiry = Inquiry {
                    group,
                    asker: cx.setup.me,
                    shard: cx.replica.group(),
                    shard_term: self.term,
                    attempts: attempts.to_vec(),
                };
                if needs_help {
                    cx.tell_followers(ToShard::Inquire(inquiry.clone()));
                }
                ask(inquiry, cx.setup, cx.out);
            }
        }
    }

    /// There is reason to think that the finishes of these attempts were lost.
    pub(super) fn ask_soon(&mut self, is_doubted: impl Fn(&AttemptId) -> bool) {
        for (_, holder) in self.holders.iter_mut().filter(|(attempt, _)| is_doubted(attempt)) {
            holder.ask_at = Moment::default();
        }
    }
}

pub fn ask(inquiry: Inquiry, setup: &Setup, out: &mut Outbox) {
    let inquiry = Inquiry { asker: setup.me, ..inquiry };
    setup.ask_group(inquiry.group, ToCoordinator::Inquire(inquiry), out);
}
