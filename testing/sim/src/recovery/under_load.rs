//! The five-second bound while new requests keep coming. Nothing is excused here: the queues are in
//! proportion to production, and no disk has been harmed.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::LockState;
use ledgerline_model::{GroupId, NodeId, Outcome, Transaction, TxnId};
use ledgerline_protocol::{RequestId, Response};

use super::demand::{BOUND, HANDOVER, POLL, TIMEOUT, locks_of, write_everywhere};
use super::{PATIENCE, heal_a_majority};
use crate::clients::Clients;
use crate::{Dice, Sim, Time, ms};

/// Heals a majority of each group. Within five seconds, the ids that were left in doubt must have
/// their outcomes, no key may still be held from before, and a new transaction must have committed
/// in every shard.
///
/// To resolve an id also frees its keys. So some runs ask about few of the ids, and the keys of the
/// others must come free unprompted.
pub fn within_five_seconds_under_load(
    sim: &mut Sim,
    clients: &mut Clients,
    dice: &mut Dice,
) -> Result<()> {
    let minority = heal_a_majority(sim, dice);
    let deadline = sim.now() + BOUND;
    let mut nodes = sim.setup.topology.coordinators().to_vec();
    nodes.retain(|node| !minority.contains(node));
    let asked_percent = dice.pick(&[2, 100]);
    let in_doubt = sim.unsettled.iter().filter(|_| dice.percent(asked_percent));
    let mut questions: BTreeMap<TxnId, Option<RequestId>> =
        in_doubt.map(|&id| (id, None)).collect();
    let mut canaries = Vec::new();

    let (mut missed, mut last_leaders) = (None, BTreeMap::new());
    loop {
        for shard in sim.setup.topology.clone().shards() {
            let has_led = |it: &NodeId| sim.cluster.host(*it).led.contains(&shard.id);
            // Beside a healthy one, a broken one that thinks it leads excuses nothing.
            let leader =
                shard.members.into_iter().filter(has_led).min_by_key(|it| minority.contains(it));
            last_leaders.extend(leader.map(|it| (shard.id, it)));
        }
        let has_served = any_committed(sim, &canaries);
        let owed = match questions.first_key_value() {
            Some((id, _)) => Some(format!("{} ids have no outcome, such as {id}", questions.len())),
            None => (!has_served).then(|| "no new transaction has committed".into()),
        };
        if sim.now() >= deadline {
            // A run that is late goes on, to show by how much.
            let late = sim.now() - deadline;
            match (missed.or(owed.clone()), owed) {
                (None, _) => break,
                (Some(it), None) => bail!("met {late:.1?} late: at {deadline:?}, {it}"),
                (Some(it), Some(still)) if late >= PATIENCE => {
                    bail!("at {deadline:?}, {it}. {PATIENCE:?} later, {still}")
                }
                (it, Some(_)) => missed = it,
            }
        }
        for (&id, call) in &mut questions {
            if is_over(sim, *call) {
                *call = Some(sim.send(dice.pick(&nodes), Ask::Resolve(id), TIMEOUT));
            }
        }
        if !has_served {
            canaries.push(send_canary(sim, dice.pick(&nodes)));
        }
        let poll_at = sim.now() + POLL;
        clients.run_until(sim, if missed.is_some() { poll_at } else { poll_at.min(deadline) });
        questions.retain(|id, _| sim.unsettled.contains(id));
    }
    keys_keep_clearing(sim, clients, &minority, last_leaders, deadline + ms(1_000))
}

/// From now until `end`, no shard has held a key for five seconds. Each must have a leader, but for
/// the moment that it takes to hand the shard back to its preferred one, or away from one that is
/// `broken`. A leader whose disk is only a little too slow serves for seconds before it gives way.
pub fn keys_keep_clearing(
    sim: &mut Sim,
    clients: &mut Clients,
    broken: &[NodeId],
    mut last_leaders: BTreeMap<GroupId, NodeId>,
    end: Time,
) -> Result<()> {
    while sim.now() < end {
        for shard in sim.setup.topology.clone().shards() {
            let mut leader = sim.cluster.leader(shard.id);
            if leader.is_none() {
                clients.run_until(sim, sim.now() + HANDOVER);
                leader = sim.cluster.leader(shard.id);
                let was_broken = last_leaders.get(&shard.id).is_some_and(|it| broken.contains(it));
                let has_moved_to_health =
                    was_broken && leader.is_some_and(|it| !broken.contains(&it));
                ensure!(
                    leader == Some(shard.members[0]) || has_moved_to_health,
                    "{} lost its leader, and has {leader:?}",
                    shard.name
                );
            }
            last_leaders.extend(leader.map(|leader| (shard.id, leader)));
            let mut locks = locks_of(sim, shard.id)?.into_iter();
            let old = locks.find(|it| it.state != LockState::Waiting && ms(it.age_ms) >= BOUND);
            ensure!(old.is_none(), "at {:?}, {} has {old:?}", sim.now(), shard.name);
        }
        clients.run_until(sim, sim.now() + 2 * POLL);
    }
    Ok(())
}

fn is_over(sim: &Sim, call: Option<RequestId>) -> bool {
    let call = call.map(|call| sim.history.call(call));
    call.is_none_or(|call| call.answer.is_some() || call.sent.at + TIMEOUT < sim.now())
}

fn send_canary(sim: &mut Sim, node: NodeId) -> RequestId {
    let id = sim.new_id(0);
    let canary = sim.history.add(Transaction { id, ops: write_everywhere(sim, id), basis: None });
    sim.send(node, canary, BOUND)
}

fn any_committed(sim: &Sim, calls: &[RequestId]) -> bool {
    let mut responses = calls.iter().map(|&call| sim.response(call));
    responses.any(|it| matches!(it, Some(Response::Decided(Outcome::Committed(_)))))
}
