//! In-doubt attempts. A shard never decides alone and never times out a vote: it asks.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::{Inquiry, Outbox, ToCoordinator, ToShard};

use super::{Context, Leader, Unconfirmed};
use crate::Setup;

pub const IN_DOUBT_AFTER: Duration = Duration::from_millis(500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// By now the leader may be the one replica that is cut off from the coordinators.
const ASK_FOR_HELP_AFTER: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) fn inquire(&mut self, cx: &mut Context) {
        let mut by_group = BTreeMap::<GroupId, Vec<_>>::new();
        let mut needs_help = false;
        for (attempt, holder) in
            self.holders.iter_mut().filter(|(_, h)| h.ask_at <= cx.now && h.is_undecided())
        {
            holder.ask_at = cx.now + ASK_AGAIN_AFTER;
            needs_help |= cx.now - holder.since >= ASK_FOR_HELP_AFTER;
            by_group.entry(attempt.group).or_default().push((*attempt, holder.intent.txn));
        }
        let peers = cx.setup.topology.group(cx.replica.group()).members;
        for (group, attempts) in by_group {
            for attempts in attempts.chunks(Inquiry::ATTEMPTS) {
                let inquiry = Inquiry { group, asker: cx.setup.me, attempts: attempts.to_vec() };
                for &peer in peers.iter().filter(|&&peer| needs_help && peer != cx.setup.me) {
                    cx.out.push((peer, ToShard::Inquire(inquiry.clone()).into()));
                }
                ask(inquiry, cx.setup, cx.out);
            }
        }
    }

    /// Tells a decision group which outcomes this shard may still ask for. Only the applied log
    /// counts: a finish that just the leader knows of may be lost, and have to be asked for again.
    pub(super) fn handle_survey(
        &mut self,
        from: NodeId,
        group: GroupId,
        survey: u64,
        cx: &mut Context,
    ) {
        let intents = cx.state.intents.iter().filter(|(attempt, _)| attempt.group == group);
        let oldest_ms =
            intents.map(|(_, intent)| intent.txn.id.unix_ms()).min().unwrap_or(u64::MAX);
        let answer = ToCoordinator::Surveyed { group, survey, oldest_ms };
        self.once_confirmed(Unconfirmed::Message(from, answer), cx);
    }
}

pub fn ask(inquiry: Inquiry, setup: &Setup, out: &mut Outbox) {
    let members = setup.topology.groups().get(usize::from(inquiry.group.0)).map(|it| it.members);
    let question = ToCoordinator::Inquire(Inquiry { asker: setup.me, ..inquiry });
    out.extend(members.into_iter().flatten().map(|member| (member, question.clone().into())));
}
