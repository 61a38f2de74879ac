//! Whether the faults have given a decision group cause not to speak for a shard's founder.
//!
//! No node is asked: that it waits shows nothing about whether it should.

use std::collections::BTreeMap;

use ledgerline_model::{AppId, Group, GroupId, NodeId, Outcome};
use ledgerline_protocol::{CommitPlan, Response};

use crate::{Sim, Time, ms};

/// A restart that came so long before a leader was last heard may count as later (`docs/recovery.md`).
const MARGIN: Time = ms(200);
/// An idle leader hears its followers this often.
const HEARTBEAT: Time = ms(50);

/// A majority of some decision group has restarted since it last heard a leader that most of the shard followed.
/// A member that is not among the `healed` cannot show that it has not.
pub fn may_be_refused(sim: &mut Sim, shard: GroupId, healed: &[NodeId]) -> bool {
    let followed = sim.cluster.followings.last_majority(sim.cluster.topology.group(shard));
    sim.cluster.topology.clone().decision_groups().iter().any(|group| {
        let voted = last_heard(sim, group, shard);
        // A leader that has lost its followers goes on voting, and so would one that they had deposed.
        let heard = if voted.saturating_sub(followed) > HEARTBEAT { followed } else { voted };
        let disturbed = group.members.into_iter().filter(|node| {
            let host = sim.cluster.host(*node);
            let began =
                host.started_at.max(host.warned_at.max(host.came_back_at).unwrap_or_default());
            !healed.contains(node) || !host.is_up() || began + MARGIN >= heard
        });
        disturbed.count() >= group.members.quorums().majority()
    })
}

/// At least then: the shard's leader voted for a commit of that group which had not been sent before.
fn last_heard(sim: &Sim, group: &Group, shard: GroupId) -> Time {
    let (topology, history) = (&sim.cluster.topology, &sim.history);
    let touches = |content| {
        let plan = CommitPlan::new(topology, AppId::default(), content);
        plan.is_ok_and(|plan| plan.branches.iter().any(|branch| branch.shard == shard))
    };
    let mut first_sent = BTreeMap::new();
    let votes = history.calls.iter().filter_map(|call| {
        let id = call.ask.id()?;
        let sent = *first_sent.entry(id).or_insert(call.sent.at);
        let shows = matches!(call.answer, Some((_, Response::Decided(Outcome::Committed(_)))))
            && topology.decision_group_of(id) == group.id
            && history.contents.get(&id)?.iter().all(touches);
        shows.then_some(sent)
    });
    votes.max().unwrap_or_default()
}
