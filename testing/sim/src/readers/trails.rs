//! Once the faults are over, every member of a group must lend the same old log, however it came by its place.

use std::{ops::Range, rc::Rc};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use ledgerline_follow::Replicas;
use ledgerline_model::{Group, GroupId, NodeId, Timestamp};
use ledgerline_protocol::codec;
use ledgerline_protocol::lending::{Borrow, Lent, LogCursor, Stretch};
use ledgerline_replica::lending::cursor_after;
use ledgerline_storage::{directory::TRAIL, unseal};

use super::World;
use crate::cluster::{Cluster, Doubt, harms::cursors_of};
use crate::{Sim, ms, recovery};

/// Picks the reads that count as refused, whatever the member says.
type Refuses = Rc<dyn Fn(NodeId, LogCursor) -> bool>;

/// Readers must want all of that group's log.
pub fn check_trails(sim: &mut Sim, group: GroupId) -> Result<()> {
    check_trails_held_from(sim, group, Timestamp::default())
}

/// Readers must have wanted all of it since its mark reached that timestamp.
pub fn check_trails_held_from(sim: &mut Sim, group: GroupId, held_from: Timestamp) -> Result<()> {
    check(sim, group, held_from, &(Rc::new(|_, _| false) as Refuses))
}

/// The same with planted refusals, which test the check itself.
pub fn check_trails_with(sim: &mut Sim, group: GroupId, refuses: Refuses) -> Result<()> {
    check(sim, group, Timestamp::default(), &refuses)
}

fn check(sim: &mut Sim, group: GroupId, held_from: Timestamp, refuses: &Refuses) -> Result<()> {
    // A member that has refused is asked again after a minute.
    sim.wait(2 * recovery::PATIENCE, |sim| {
        let group = sim.cluster.topology.group(group).clone();
        compare(sim, &group, held_from, refuses).inspect_err(|_| sim.run_for(ms(1_000)))
    })?
}

/// For both ends of the spell. A full disk takes no new file. If no other member's can keep one either, a checkpoint may pass an entry that has none.
pub(crate) fn note_full_disk(cluster: &mut Cluster, node: NodeId) {
    for group in cluster.topology.clone().groups_of(node) {
        let keeps_none = |member| {
            let host = cluster.host(member);
            host.drive.state().full || host.doubts.get(&group.id) == Some(&Doubt::Harmed)
        };
        if group.members.into_iter().all(keeps_none) {
            let filed = end_of_files(&ever_filed(cluster, group), u64::MAX);
            cluster.without_room_after.insert(group.id, filed);
        }
    }
}

fn ever_filed(cluster: &mut Cluster, group: &Group) -> Vec<Range<u64>> {
    let names = |node| cluster.host(node).drive.state().directory(group.id).trails.clone();
    group.members.into_iter().flat_map(names).filter_map(|it| cursors_of(&it)).collect()
}

/// Of those that begin before that index.
fn end_of_files(files: &[Range<u64>], index: u64) -> u64 {
    files.iter().filter(|it| it.start < index).map(|it| it.end).max().unwrap_or(0)
}

/// The last start before which the trail may have a gap. Nothing is fetched across one.
fn owed_after(sim: &mut Sim, group: &Group, starts: &[LogCursor]) -> u64 {
    let Some(&filed) = sim.cluster.without_room_after.get(&group.id) else { return 0 };
    let files = ever_filed(&mut sim.cluster, group);
    let is_excused = |&index: &u64| {
        let gap_after = end_of_files(&files, index);
        gap_after < index && gap_after <= filed
    };
    starts.iter().map(|it| it.index).rfind(is_excused).unwrap_or(0)
}

/// Whether nothing promises the first entries after that index of which no member has a file. They came before
/// any hold, or more than a minority of the disks lost them.
fn is_next_gap_allowed(
    cluster: &mut Cluster,
    group: &Group,
    (index, starts): (u64, &[LogCursor]),
    held_from: Timestamp,
) -> bool {
    let files = group.members.into_iter().flat_map(|node| cluster.intact_trail(node, group.id));
    let files = Vec::from_iter(files);
    let further = |at: &u64| files.iter().find(|it| it.contains(at)).map(|it| it.end);
    let gap_after = std::iter::successors(Some(index), further).last().unwrap_or(index);
    let next = starts.iter().find(|it| it.index > gap_after);
    // Where a gap beyond the last file ends, only the members' memories can tell.
    let mut gap = gap_after..next.map_or(gap_after + 1, |it| it.index);
    next.is_some_and(|it| it.mark < held_from) || gap.all(|it| cluster.harms.excuses(group, it))
}

/// The outer error may pass, and the inner will not.
fn compare(
    sim: &mut Sim,
    group: &Group,
    held_from: Timestamp,
    refuses: &Refuses,
) -> Result<Result<()>> {
    let starts = group.members.into_iter().flat_map(|node| starts_of_files(sim, node, group.id));
    let mut starts = Vec::from_iter(starts);
    starts.sort_by_key(|it| it.index);
    starts.dedup();
    let owed_after = owed_after(sim, group, &starts);
    for &start in &starts {
        // The logs grow meanwhile, so in turns each read would be longer than the last.
        let mut reads = Vec::new();
        for node in group.members {
            let end =
                sim.cluster.replica(node, group.id).context("a member is down")?.applied_index;
            let damaged = damaged_files(sim, node, group.id);
            let (world, member) = (sim.tasks().world.clone(), (node, group.id));
            reads.push(read_log(world, member, start, end, damaged, refuses.clone()));
        }
        let logs = sim.complete(try_join_all(reads))??;
        if logs.iter().all(Option::is_none)
            && (start.index < owed_after
                || is_next_gap_allowed(&mut sim.cluster, group, (start.index, &starts), held_from))
        {
            continue;
        }
        let logs = Vec::from_iter(group.members.into_iter().zip(logs));
        let (name, index) = (&group.name, start.index);
        let whole = logs.iter().filter_map(|(node, log)| Some((node, log.as_ref()?)));
        let (holder, longest) = whole
            .max_by_key(|(_, log)| log.len())
            .with_context(|| format!("every member lacks some of {name}'s log after {index}"))?;
        for (node, log) in &logs {
            let is_cramped = sim.cluster.host(*node).drive.state().capacity_bytes.is_some();
            ensure!(
                log.is_some() || is_cramped,
                "{node} lacks some of {name}'s log after {index}, which {holder} has"
            );
            if log.as_ref().is_some_and(|it| !longest.starts_with(it)) {
                let problem = format!("{node} and {holder} lend different logs of {name}");
                return Ok(None.context(problem));
            }
        }
    }
    Ok(Ok(()))
}

/// Where its files begin, and begin again after each gap.
fn starts_of_files(sim: &mut Sim, node: NodeId, group: GroupId) -> Vec<LogCursor> {
    let mut drive = sim.cluster.host(node).drive.state();
    let files = drive.directory(group).files.iter().filter(|(name, _)| name.starts_with(TRAIL));
    let mut stretches: Vec<Stretch> =
        files.filter_map(|(_, it)| codec::decode(unseal(&it.content().bytes)?).ok()).collect();
    stretches.sort_by_key(|it| it.after.index);
    let runs = stretches.chunk_by(|a, b| a.after.index + a.entries.len() as u64 >= b.after.index);
    runs.map(|it| it[0].after).collect()
}

/// For each, the cursors from which a read would need it.
fn damaged_files(sim: &mut Sim, node: NodeId, group: GroupId) -> Vec<Range<u64>> {
    let mut drive = sim.cluster.host(node).drive.state();
    let damaged = drive.directory(group).files.iter().filter(|(_, it)| it.content().is_damaged());
    damaged.filter_map(|(name, _)| cursors_of(name)).collect()
}

/// Each entry from there to its end, encoded. `None` if it lends nothing, or has a gap.
/// It may refuse one read of each file that is `damaged`.
async fn read_log(
    world: World,
    (node, group): (NodeId, GroupId),
    mut after: LogCursor,
    end: u64,
    mut damaged: Vec<Range<u64>>,
    refuses: Refuses,
) -> Result<Option<Vec<Vec<u8>>>> {
    let borrow = async |after| {
        let is_refused = refuses(node, after);
        anyhow::Ok(match world.borrow(node, group, Borrow::Log { after }).await? {
            Lent::Log(stretch) if !is_refused => Some(stretch),
            _ => None,
        })
    };
    let mut log = Vec::new();
    while after.index < end {
        let mut lent = borrow(after).await?;
        if lent.is_none()
            && let Some(at) = damaged.iter().position(|it| it.contains(&after.index))
        {
            damaged.remove(at);
            // This very read may have found the file damaged, and it is fetched again only now.
            world.sleep(ms(1_000)).await;
            lent = borrow(after).await?;
        }
        let Some(stretch) = lent else { return Ok(None) };
        after = cursor_after(&stretch, stretch.entries.len());
        log.extend(stretch.entries.iter().map(codec::encode));
    }
    Ok(Some(log).filter(|it| !it.is_empty()))
}
