//! A network on which [pledges](ledgerline_protocol::pledge) protect nothing, for scripts about the rules behind them.

use ledgerline_node::Message;
use ledgerline_protocol::Message::{Coordinator, Shard};
use ledgerline_protocol::pledge::{AboutPledges, FromNotary};
use ledgerline_protocol::{Decision, ToCoordinator, ToShard};

use super::network::Link;
use super::{Cluster, Event};
use crate::Time;

impl Cluster {
    /// What is left of the message. No coordinator learns of a pledge, so the notaries stay as they are after a restart.
    pub(super) fn without_pledges(
        &mut self,
        link: Link,
        message: Message,
        at: Time,
    ) -> Option<Message> {
        let mut message = message;
        let (Message::Protocol(inner) | Message::OfShard(_, inner)) = &mut message else {
            return Some(message);
        };
        match inner {
            Coordinator(ToCoordinator::Pledges(about)) => match &mut **about {
                AboutPledges::Replies(..) => return Some(message.plain()),
                AboutPledges::Stamped { notary, .. } | AboutPledges::Endorsed { notary, .. } => {
                    *notary = FromNotary::default()
                }
                AboutPledges::Clear(chain) => {
                    *inner = Shard(ToShard::Cleared(chain.tip()?));
                    self.agenda.add(at, Event::Forged((link.1, link.0), message.into()));
                    return None;
                }
                _ => {}
            },
            // These three came with pledges, and guard against the same faults.
            Coordinator(ToCoordinator::Ignored(..)) | Shard(ToShard::Greeting) => return None,
            Shard(ToShard::Finish(it)) if matches!(it.decision, Decision::NoCommitAfter(_)) => {
                it.decision = Decision::Abort;
            }
            _ => {}
        }
        Some(message)
    }
}
