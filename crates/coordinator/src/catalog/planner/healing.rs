//! Keeping every group whole: which member changes hands next, and when a change is over.
//!
//! No move takes a copy of a commit away, whatever the census says: the replicas see to that. But a move shuts the
//! former holder out, and its successor needs a verified majority to begin. So a member is moved only while its
//! group serves and has such a majority without it. Otherwise the silent holder may be the group's best hope.
//!
//! A shard that has yet to form needs neither. Nor does one whose last replica could refound it: the newcomer then
//! copies that replica's table before it promises anything.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_model::layout::{FirstCopy, Homes, Layout, Pool, Zones};
use ledgerline_model::{Group, Invalid, NodeId, Term, Topology};
use ledgerline_protocol::{Condition, probe};

use super::View;
use crate::catalog::{census::Census, reshaping::is_unformed};

/// In multiples of [`View::replace_after`], so ten minutes. A member waits this long for a node in a fitting zone
/// before any other will do, and a node must have been up this long to get a member that is well where it is.
const LONG_WAIT: u32 = 20;
/// A leaving node that still leads by then has nobody to hand over to, as when its peers are drained.
const HANDOVER_WAIT: Duration = Duration::from_secs(10);

/// Why a member is to move, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Silent,
    Leaving,
    /// It must delete its table to copy another, and waits only some seconds. Or it is new, and its copy does not fit.
    Cramped,
    /// An earlier move has left its zone with more than the group can spare.
    Zone,
    /// It may have, for all that the cluster knows of its zones.
    Strayed,
    /// An earlier move may have left a coordinator with more than its share.
    Balance,
}

/// Ends the changes that are complete. All go into one layout, because every node must fetch each.
pub fn with_changes_ended(view: View) -> Option<Layout> {
    let View { topology, census, .. } = view;
    let mut next = None;
    let blank = || topology.layout().clone();
    for group in
        topology.groups().iter().filter(|it| !it.tenures.is_empty() && census.is_complete())
    {
        for member in 0..group.members.len() {
            if group.tenure(member).is_new && is_sound(view, group, member) {
                next.get_or_insert_with(blank).group_mut(group.id).tenures[member].is_new = false;
            }
        }
        // After a loss, a former holder's files may be the last of what is missing.
        let has_all = census.leader(group).is_some_and(|it| it.serves && !it.has_loss);
        if has_all && !group.has_newcomer() && group.predecessors().next().is_some() {
            let next = next.get_or_insert_with(blank);
            group.predecessors().for_each(|node| next.release(node));
            next.group_mut(group.id).tenures.iter_mut().for_each(|it| it.predecessors.clear());
        }
    }
    for node in topology.nodes().filter(|&it| topology.is_leaving(it) && topology.is_idle(it)) {
        let has_files = topology.groups().iter().flat_map(Group::predecessors).any(|it| it == node)
            || census.report(node).is_some_and(|it| it.layout < topology.version());
        if !has_files && census.is_complete() {
            next.get_or_insert_with(blank).node_mut(node).pool = Pool::Removed;
        }
    }
    next
}

/// Begins as many moves as the limits allow.
pub fn with_members_moved(view: View) -> Option<Layout> {
    let View { topology, census, version, replace_after, .. } = view;
    let groups = topology.groups().iter().filter(|_| census.is_complete());
    let members = groups.flat_map(|group| (0..group.members.len()).map(move |it| (group, it)));
    let mut wanted = Vec::from_iter(
        members.filter_map(|(group, member)| Some((reason(view, group, member)?, group, member))),
    );
    wanted.sort_by_key(|&(reason, ..)| reason);
    wanted.first()?;
    let (mut homes, mut moved, mut next) = (homes(view), BTreeSet::new(), None);
    let long = replace_after.saturating_mul(LONG_WAIT);
    for (reason, group, member) in wanted {
        let from = group.members[member];
        let zones = match reason {
            _ if moved.contains(&group.id) => continue,
            Reason::Silent if census.absence(group, member) >= long => Zones::Any,
            Reason::Zone => Zones::Sparable,
            Reason::Strayed => Zones::Any,
            _ => Zones::NoWorse,
        };
        let safe_host =
            Zones::only_safe_host(topology, group, member).filter(|_| reason > Reason::Zone);
        // A host that has failed only once need not prove itself.
        let is_first_return =
            reason == Reason::Strayed && group.tenure(member).follows == Some(Default::default());
        let will_do = |&to: &NodeId| {
            homes.can_copy(to)
                && safe_host.is_none_or(|it| it == topology.host_of(to))
                && (reason <= Reason::Cramped || is_first_return || census.uptime(to) >= long)
                && (reason != Reason::Balance || homes.is_fairer(group, member, to))
                // A copy that is under way on that host may be about to take the same room.
                && (reason != Reason::Cramped
                    || census.rooms.would_fit(group.id, from, to) && !homes.is_copying(to))
        };
        let Some(to) = homes.best_first(group, member, zones).into_iter().find(will_do) else {
            continue;
        };
        probe!("a member is given to another node");
        let name = |node| &topology.node(node).name;
        tracing::warn!(
            group = group.name,
            from = name(from),
            to = name(to),
            ?reason,
            "moving a replica"
        );
        homes.note_move(group, member, to);
        moved.insert(group.id);
        let next: &mut Layout = next.get_or_insert_with(|| topology.layout().clone());
        next.reseat(group.id, member, to, version);
        next.group_mut(group.id).tenures[member].first_copy = first_copy(view, group);
        if has_never_voted(view, group) {
            // A newcomer would wait for verified answers, which nobody can give until it has answered itself.
            let tenure = &mut next.group_mut(group.id).tenures[member];
            (tenure.is_new, tenure.follows) = (false, None);
        }
    }
    next
}

/// A member that has had the long wait too has nowhere to go, and does not count.
pub fn has_repairs_due(topology: &Topology, census: &Census, replace_after: Duration) -> bool {
    let due = replace_after..replace_after.saturating_mul(LONG_WAIT + 1);
    let has_one =
        |group: &Group| (0..group.members.len()).any(|it| due.contains(&census.absence(group, it)));
    topology.groups().iter().any(has_one)
}

/// Fails unless every member on the nodes that are leaving by that layout has somewhere to go.
pub fn check_departures(view: View, next: &Layout) -> Result<(), Invalid> {
    let leaving = BTreeSet::from_iter(next.nodes.iter().filter(|it| it.is_leaving).map(|it| it.id));
    if leaving.iter().all(|&node| view.topology.is_leaving(node)) {
        return Ok(());
    }
    let mut homes = homes(view).without(&leaving);
    for mut group in view.topology.groups().iter().cloned() {
        for member in 0..group.members.len() {
            let from = group.members[member];
            if !leaving.contains(&from) {
                continue;
            }
            let Some(&to) = homes.best_first(&group, member, Zones::NoWorse).first() else {
                let (kind, flag) =
                    group.store().map_or(("coordinator", " --coordinators 1"), |_| ("spare", ""));
                let problem = format!(
                    "{} on {} would have nowhere to go. It needs a {kind} that answers, on a host with \
                     no replica of that group, and in a zone that the group does not depend on. \
                     `ledgerline host add{flag}` adds one",
                    group.name,
                    view.topology.node(from).name
                );
                return Err(Invalid::new("host", problem));
            };
            homes.note_move(&group, member, to);
            group.members[member] = to;
        }
    }
    Ok(())
}

/// `None` if the member is to stay, or cannot move yet.
fn reason(view: View, group: &Group, member: usize) -> Option<Reason> {
    let View { topology, census, replace_after, .. } = view;
    let holder = group.members[member];
    let (is_leaving, has_moved) = (topology.is_leaving(holder), group.tenure(member).since.0 > 0);
    let others = (0..group.members.len()).filter(|&other| other != member);
    // The holder may have the last copy of some of the change feed.
    let is_needed =
        others.clone().any(|it| condition(view, group, it) == Some(Condition::Backfilling));
    let reason = if census.absence(group, member) >= replace_after
        || is_leaving && !is_needed && census.report(holder).is_none()
    {
        Reason::Silent
    } else if is_leaving {
        Reason::Leaving
    } else if census.rooms.is_cramped(group.id, holder) {
        Reason::Cramped
    } else if has_moved && Zones::has_strayed(topology, group, member) {
        Reason::Strayed
    } else if has_moved && !Zones::Sparable.allow(topology, group, member, holder) {
        Reason::Zone
    } else if has_moved && group.store().is_none() {
        Reason::Balance
    } else {
        return None;
    };
    let Some(leader) = census.leader(group) else {
        let is_gone = census.absence(group, member) >= replace_after;
        let can_go_on = has_never_voted(view, group) || first_copy(view, group).is_some();
        return (is_gone && can_go_on).then_some(reason);
    };
    let sound = others.clone().filter(|&other| is_sound(view, group, other));
    // A disk is sound however far behind it is, and the holder may have the second copy of all that it lacks.
    let sound = sound.filter(|&other| census.is_in_step(group, group.members[other])).count();
    let is_ready = match reason {
        Reason::Silent => {
            group.members.quorums().replicates(sound)
                && !{ others }.any(|it| group.tenure(it).is_new)
        }
        // A leaving node hands over first, which is quicker than an election.
        Reason::Leaving
            if leader.leader == Some(holder)
                && census.leaving_for(holder) < HANDOVER_WAIT
                && group.members.iter().any(|&it| !topology.is_leaving(it)) =>
        {
            false
        }
        // It may be a newcomer itself.
        Reason::Cramped => {
            sound == others.clone().count()
                && !{ others }.any(|it| group.tenure(it).is_new)
                && !is_needed
        }
        _ => sound == others.count() && !group.has_newcomer() && !is_needed,
    };
    // An heir serves only after the handover, which waits for all of its members.
    let serves = leader.serves || topology.lineage().is_waiting(group.id);
    (is_ready && serves).then_some(reason)
}

/// `None` unless the shard has one replica left, which could refound it. A newcomer is not replaced in its turn, since
/// only it can inherit from its predecessor.
fn first_copy(view: View, group: &Group) -> Option<FirstCopy> {
    let is_settled = !group.has_newcomer() && !view.topology.lineage().is_waiting(group.id);
    if group.store().is_none() || view.census.leader(group).is_some() || !is_settled {
        return None;
    }
    // A last report can outlive the wait for its sender.
    let is_there = |&it: &usize| view.census.absence(group, it) < view.replace_after;
    (0..group.members.len()).filter(is_there).find_map(|survivor| {
        match condition(view, group, survivor)? {
            Condition::Alone(index) => Some(FirstCopy { survivor, index }),
            _ => None,
        }
    })
}

/// Whether it is unformed, and those of its replicas that answer are still waiting for the rest.
fn has_never_voted(view: View, group: &Group) -> bool {
    let mut reports =
        group.members.into_iter().filter_map(|it| view.census.replica(group, it)).peekable();
    is_unformed(group, view.topology, view.fences)
        && reports.peek().is_some()
        && reports.all(|it| (it.condition, it.term) == (Condition::Suspect, Term::default()))
}

fn homes(View { topology, census, .. }: View) -> Homes {
    Homes::new(topology, |node| census.report(node).is_some())
}

fn is_sound(view: View, group: &Group, member: usize) -> bool {
    condition(view, group, member) >= Some(Condition::Sound)
}

fn condition(view: View, group: &Group, member: usize) -> Option<Condition> {
    view.census.replica(group, group.members[member]).map(|it| it.condition)
}
