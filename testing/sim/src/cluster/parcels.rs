//! Checks after every turn that any six good disks could rebuild each parcel that may have been named, until its release.
//!
//! So at most two members with good disks may lack their pieces. One that is down has what it had in its last turn.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::{GroupId, NodeId};
use ledgerline_replica::ParcelId;
use ledgerline_replica::census::Census;

use super::{Cluster, Doubt};

/// Any six then have four.
const MOST_LACKING: usize = 2;

#[derive(Default)]
pub(super) struct Parcels(BTreeMap<GroupId, OfGroup>);

#[derive(Default)]
struct OfGroup {
    /// Their leaders have had them on ten.
    promised: BTreeSet<ParcelId>,
    released_before: ParcelId,
    /// The latest of each node, and the life of the process that gave it.
    latest: BTreeMap<NodeId, (Census, u32)>,
}

impl Cluster {
    pub(super) fn check_parcels(&mut self, node: NodeId, census: Census) {
        let (group, life) = (census.group, self.host(node).life);
        let is_holder = self.is_present_holder(node, group);
        let is_harmed = self.host(node).doubts.get(&group) == Some(&Doubt::Harmed);
        let OfGroup { promised, released_before, latest } =
            self.parcels.0.entry(group).or_default();
        *released_before = census.released_before.max(*released_before);
        promised.extend(&census.on_ten);
        promised.retain(|it| it >= released_before);
        // A disk that was taken away may be put back, and then has what it had. Its stand-in does not count until it is sound.
        let is_stand_in =
            is_harmed && !census.is_sound && latest.get(&node).is_some_and(|it| it.1 != life);
        if is_holder && !is_stand_in {
            latest.insert(node, (census, life));
        }
        if promised.is_empty() || self.has_lost_data {
            return;
        }
        // The simulator forgets its doubts only when it next looks, but a replica's own word counts at once.
        let is_good = |member: &NodeId| {
            let host = &self.hosts[usize::from(member.0)];
            let says_so = latest.get(member).is_some_and(|it| it.0.is_sound && it.1 == host.life);
            !host.gone_back.contains_key(&group)
                && (says_so || host.doubts.get(&group).is_none_or(|&it| it == Doubt::Rebooted))
        };
        let good = Vec::from_iter(self.topology.group(group).members.into_iter().filter(is_good));
        for parcel in promised.iter() {
            let lacks = |member: &&NodeId| {
                latest.get(member).is_none_or(|it| it.0.pieces.binary_search(parcel).is_err())
            };
            let lacking = Vec::from_iter(good.iter().filter(lacks));
            assert!(
                lacking.len() <= MOST_LACKING,
                "at {:?}, six good disks of group {group} cannot rebuild {parcel:?}: {lacking:?} have no piece",
                self.now
            );
        }
    }

    /// The parcels that may have been named and are not released, each with the members that had their pieces in their last turns.
    pub fn live_parcels(&self, group: GroupId) -> Vec<(ParcelId, Vec<NodeId>)> {
        let Some(OfGroup { promised, latest, .. }) = self.parcels.0.get(&group) else {
            return Vec::new();
        };
        let members = self.topology.group(group).members;
        let holders = |parcel| {
            let has = |it: &NodeId| latest.get(it).is_some_and(|it| it.0.pieces.contains(parcel));
            members.into_iter().filter(has).collect()
        };
        promised.iter().map(|it| (*it, holders(it))).collect()
    }
}
