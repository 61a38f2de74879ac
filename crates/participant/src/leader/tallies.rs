//! The decision groups' [tallies](ledgerline_protocol::tally), on their way into the shard's log. Clients wait for
//! them, so they go at once, without the rows. That needs no takeover, once the shard has served since it booted.

use std::collections::BTreeMap;

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::tally::{AboutTallies, Counted, Tally};

use super::{Context, Leader, Phase};
use crate::state::State;

/// By decision group: the latest tally that it has taken, until it has said that this is logged.
#[derive(Default)]
pub struct Tallies(BTreeMap<GroupId, Taken>);

struct Taken {
    tally: Tally,
    asker: NodeId,
    /// What the log had when it last looked.
    logged: Option<Tally>,
}

impl Leader {
    pub fn tally_of(&self, group: GroupId, state: &State) -> Option<Tally> {
        self.tallies.0.get(&group).map(|it| it.tally).or(state.tallies[group])
    }

    pub(super) fn handle_tally(
        &mut self,
        asker: NodeId,
        group: GroupId,
        counted: Counted,
        cx: &mut Context,
    ) {
        let (tally, logged) = (counted.tally, cx.state.tallies[group]);
        // The last of the room is for commits, and for the merges that give some back.
        let has_room = !cx.replica.is_disk_filling() && cx.replica.refusal().is_none();
        if has_room && self.tally_of(group, cx.state).is_none_or(|held| counted.replaces(held)) {
            self.tallies.0.insert(group, Taken { tally, asker, logged });
            self.batches.tallies.insert(group, tally);
        } else if self.has_a_lasting_log(cx) || logged.is_some_and(|it| counted.lacks(it)) {
            cx.out.extend(AboutTallies::Logged.with(group, logged).map(|it| (asker, it)));
        }
    }

    /// No outcome may rest on a log that is due to go: a replaced parent's, or one that may be from old disks, which
    /// an operator will swap for the newer. It still takes tallies, in case no other does.
    fn has_a_lasting_log(&self, cx: &Context) -> bool {
        (self.is_serving() || cx.replica.is_in_use())
            && !matches!(&self.phase, Phase::TakingOver(it) if it.halt().is_some())
            && !cx.setup.topology.lineage().is_replaced(cx.replica.group())
    }

    /// To be called once entries have been applied.
    pub fn report_tallies(&mut self, cx: &mut Context) {
        if !self.has_a_lasting_log(cx) {
            return;
        }
        self.tallies.0.retain(|&group, taken| {
            let logged = cx.state.tallies[group];
            if std::mem::replace(&mut taken.logged, logged) != logged {
                cx.out.extend(AboutTallies::Logged.with(group, logged).map(|it| (taken.asker, it)));
            }
            logged != Some(taken.tally)
        });
    }
}
