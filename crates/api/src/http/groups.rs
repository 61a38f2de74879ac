//! Adding decision groups, and whether the coordinators have room for them.

use axum::Json;
use futures_util::future::join_all;
use ledgerline_model::layout::{Change, MoreGroups};
use ledgerline_model::{GroupId, Invalid, status::StorageStats};
use ledgerline_protocol::Tuning;

use super::decode::{self, Body};
use super::layout::reshape;
use super::operate::Done;
use crate::Api;
use crate::problem::Problem;

/// For each new replica: its log up to a checkpoint, and its first outcomes.
const DISK_BYTES: u64 = 256 << 20;

/// Add decision groups
///
/// `count` is how many there are to be. The layout's `growths` say how far they have come, and from which date ids are
/// spread over them. The request is rejected if a coordinator is silent, or lacks the disk or, without
/// `"overcommit": true`, the memory. To repeat it changes nothing.
#[utoipa::path(post, path = "/v1/layout/groups",
    request_body(content = Object, example = json!({"count": 11})),
    responses((status = 200, description = "The layout has them.", body = Done)),
)]
pub async fn add_groups(api: Api, body: Body) -> Result<Json<Done>, Problem> {
    let (more, topology) = (decode::object::<MoreGroups>(&body.0)?, api.topology());
    drop(body);
    let (overcommit, change) = (more.overcommit, Change::AddGroups(more));
    // Also so that no leader of an earlier build is sent a change that it cannot read.
    let grown = change.apply(&topology, GroupId::default())?;
    let new = &grown.groups[topology.groups().len()..];
    let gain_of = |node| new.iter().filter(|it| it.members.contains(node)).count() as u64;
    let gainers = Vec::from_iter(topology.coordinators().iter().filter(|it| gain_of(it) > 0));
    let statuses = join_all(gainers.iter().map(|&&node| api.status_of(node))).await;
    for (node, status) in gainers.into_iter().zip(statuses) {
        let lack = match &status {
            Some(it) => {
                let replicas = Vec::from_iter(it.replicas.iter().map(|it| &it.storage));
                lack_of(&replicas, gain_of(node), overcommit)
            }
            None => Some("does not answer, and a group forms only with all of its members".into()),
        };
        if let Some(lack) = lack {
            let name = &topology.node(*node).name;
            return Err(Invalid::new("count", format!("{name} {lack}")).into());
        }
    }
    reshape(&api, change).await
}

/// Why the node cannot take so many more replicas. One that has none reports neither its disk nor its budget.
fn lack_of(replicas: &[&StorageStats], more: u64, overcommit: bool) -> Option<String> {
    let storage = replicas.first()?;
    // Each share has been rounded down.
    let shares = replicas.iter().map(|it| it.memory_budget_bytes);
    let budget = shares.sum::<u64>().next_multiple_of(1 << 20);
    let count = replicas.len() as u64 + more;
    let (disk, memory) = (more * DISK_BYTES, count * Tuning::LEAST_MEMORY_BYTES as u64);
    if storage.disk_short || storage.disk_free_bytes < disk {
        let [free, disk] = [storage.disk_free_bytes, disk].map(|it| it >> 20);
        Some(format!("has {free} MiB of disk free, and needs {disk} beyond its reserve"))
    } else if budget < memory && !overcommit {
        let [budget, memory] = [budget, memory].map(|it| it >> 20);
        Some(format!(
            "has a memory budget of {budget} MiB, and a backlog in {count} replicas could take \
             {memory}. Raise it, ask for fewer groups, or accept that with `overcommit`"
        ))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_needs_the_disk_and_the_budget_for_all_of_its_replicas() {
        let lack = |budget_mib: u64, free_mib: u64, overcommit| {
            let storage = StorageStats {
                memory_budget_bytes: budget_mib << 20,
                disk_free_bytes: free_mib << 20,
                ..StorageStats::default()
            };
            lack_of(&[&storage; 5], 7, overcommit)
        };
        assert_eq!(lack(2_048, 1_792, false), None);
        assert!(
            lack(2_048, 1_791, true).unwrap().contains("1791 MiB of disk free, and needs 1792")
        );
        assert!(lack(1_900, 1_792, false).unwrap().contains("budget of 9500 MiB"));
        assert_eq!(lack(1_900, 1_792, true), None);
    }

    #[test]
    fn the_budget_that_is_asked_for_is_enough_however_it_divides() {
        for replicas in 1..13 {
            let lack = |budget: usize| {
                let storage = StorageStats {
                    memory_budget_bytes: (budget / replicas) as u64,
                    disk_free_bytes: DISK_BYTES,
                    ..StorageStats::default()
                };
                lack_of(&vec![&storage; replicas], 1, false)
            };
            let asked = (replicas + 1) * Tuning::LEAST_MEMORY_BYTES;
            assert!(lack(asked).is_none() && lack(asked - (1 << 20)).is_some(), "{replicas}");
        }
    }
}
