//! How many of the coordinators' disks may be old at once. The rules are in `journal/a-limit-on-old-disks.md`.
//!
//! An *old* disk looks whole, and has forgotten more than its last write: a copy that was put back, a resumed
//! snapshot, or a replaced machine that returns. An empty or damaged disk knows what it is, and does not count.

use serde::{Deserialize, Serialize};

use super::{ClusterVersion, Group, Layout};
use crate::Invalid;

/// An operator's word. `None` takes it back, so that any minority may be old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldDisks {
    /// It must be given, if only as null.
    #[serde(deserialize_with = "Option::deserialize")]
    pub old_disks: Option<u8>,
}

/// The answer to that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unconfirmed {
    /// The coordinators that may not have stored it. Together with old disks they could go by an earlier number.
    pub unconfirmed: Vec<String>,
}

impl OldDisks {
    pub(super) fn set_in(self, layout: &mut Layout) -> Result<(), Invalid> {
        let most = layout.most_old_disks();
        if self.old_disks.is_some_and(|it| it > most) {
            let problem = format!("must be from 0 to {most}, which is a minority of the replicas");
            return Err(Invalid::new("old_disks", problem));
        }
        layout.old_disks = self.old_disks.filter(|&it| it < most);
        if layout.old_disks.is_some() && layout.versions.active < ClusterVersion::OLD_DISKS {
            return Err(Invalid::new("old_disks", "cannot be set until `upgrade finish`"));
        }
        Ok(())
    }
}

impl Layout {
    /// That of the largest group.
    pub fn most_old_disks(&self) -> u8 {
        self.groups.iter().map(minority_of).max().unwrap_or_default()
    }

    /// `None` if the group survives any minority of old disks. A shard always does, since its feeds speak for it.
    pub fn old_disks_of(&self, group: &Group) -> Option<u8> {
        self.old_disks.filter(|&it| group.store().is_none() && it < minority_of(group))
    }

    /// Whether more disks may be old than by that layout. No node may forget such a change once it has told of it.
    pub fn allows_more_old_disks_than(&self, earlier: &Self) -> bool {
        earlier.old_disks.is_some_and(|before| self.old_disks.is_none_or(|now| now > before))
    }
}

fn minority_of(group: &Group) -> u8 {
    group.members.quorums().minority() as u8
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{ClusterFile, StoreEntry};
    use crate::layout::Change;
    use crate::{GroupId, StoreKind, Topology};

    fn cluster(old_disks: Option<u8>, first_version: ClusterVersion) -> Result<Topology, Invalid> {
        let names = |kind: &str, count| Vec::from_iter((0..count).map(|it| format!("{kind}{it}")));
        let store =
            StoreEntry { name: "s".into(), kind: StoreKind::Kv, shards: vec![names("s", 3)] };
        let file = ClusterFile::of_groups(names("c", 12), vec![names("c", 5)], vec![store]);
        Topology::new(ClusterFile { old_disks, first_version, ..file })
    }

    #[test]
    fn a_limit_binds_only_the_coordinators_groups_that_could_have_more() {
        let limits = |old_disks| {
            let topology = cluster(old_disks, ClusterVersion::NEWEST).unwrap();
            Vec::from_iter(topology.groups().iter().map(|it| topology.layout().old_disks_of(it)))
        };
        assert_eq!(limits(Some(0)), [Some(0), Some(0), None]);
        assert_eq!(limits(Some(2)), [Some(2), None, None]);
        assert_eq!([limits(Some(5)), limits(None)], [[None; 3]; 2]);
    }

    #[test]
    fn a_limit_needs_the_upgrade_and_is_at_most_a_minority() {
        assert!(cluster(Some(6), ClusterVersion::NEWEST).is_err());
        let released = cluster(None, ClusterVersion::OLDEST).unwrap();
        let set = |old_disks| Change::OldDisks(OldDisks { old_disks }).apply(&released, GroupId(0));
        assert!(set(Some(1)).is_err());
        assert_eq!(set(None).as_ref(), Ok(released.layout()));
        assert!(serde_json::from_str::<OldDisks>("{}").is_err());
    }

    #[test]
    fn an_edited_file_is_another_cluster_and_only_a_higher_number_is_stricter() {
        let [one, two, any] =
            [Some(1), Some(2), None].map(|it| cluster(it, ClusterVersion::NEWEST).unwrap());
        assert!(one.fingerprint() != two.fingerprint() && one.fingerprint() != any.fingerprint());
        let all = [one.layout(), two.layout(), any.layout()];
        for (before, earlier) in all.iter().enumerate() {
            for (now, later) in all.iter().enumerate() {
                assert_eq!(later.allows_more_old_disks_than(earlier), now > before);
            }
        }
    }
}
