//! The decision groups' [tallies](ledgerline_protocol::tally), on their way into the shard's log. Clients wait for
//! them, so they go at once, without the rows. That needs no takeover, once the shard has served since it booted.

use std::collections::BTreeMap;

use ledgerline_model::{GroupId, NodeId, layout::ClusterVersion};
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
        let logged = cx.state.tallies[group];
        let is_news = self.tally_of(group, cx.state).is_none_or(|held| counted.replaces(held));
        let is_lasting = self.has_a_lasting_log(cx);
        if is_news && has_room(cx) {
            self.take_tally(asker, group, counted.tally, cx);
        } else if is_lasting || logged.is_some_and(|it| counted.lacks(it)) {
            let version = cx.setup.topology.layout().versions.active;
            let is_kept = !is_lasting && version >= ClusterVersion::TALLY_AUTHORS;
            let answer = if is_kept { AboutTallies::Kept } else { AboutTallies::Logged };
            cx.out.extend(answer.with(group, logged).map(|it| (asker, it)));
        }
    }

    pub(super) fn handle_retally(
        &mut self,
        asker: NodeId,
        group: GroupId,
        [held, tally]: [Tally; 2],
        cx: &Context,
    ) {
        if self.tally_of(group, cx.state) == Some(held) && has_room(cx) {
            tracing::warn!(?group, ?held, "a tally is replaced on an operator's word");
            self.take_tally(asker, group, tally, cx);
        }
    }

    fn take_tally(&mut self, asker: NodeId, group: GroupId, tally: Tally, cx: &Context) {
        self.tallies.0.insert(group, Taken { tally, asker, logged: cx.state.tallies[group] });
        self.batches.tallies.insert(group, tally);
    }

    /// No outcome may rest on a log that is due to go: a parent's whose heirs may have had their last parcel, or one
    /// that may be from old disks, which an operator will swap for the newer. It still takes tallies, in case no other does.
    fn has_a_lasting_log(&self, cx: &Context) -> bool {
        // A parent's new leader may not have heard of its predecessor's seal. Only its fence cancels that.
        let is_parent = cx.setup.topology.lineage().end_of(cx.replica.group()).is_some();
        (self.is_serving() || cx.replica.is_in_use() && !is_parent)
            && !matches!(&self.phase, Phase::TakingOver(it) if it.halt().is_some())
            && !cx.is_sealed()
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

/// The last of the room is for commits, and for the merges that give some back.
fn has_room(cx: &Context) -> bool {
    !cx.replica.is_disk_filling() && cx.replica.refusal().is_none()
}
