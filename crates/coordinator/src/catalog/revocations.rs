//! How a revocation outlasts the catalog's disks.
//!
//! The next layout lists a digest of each token that has left the registry, and every node keeps the layout on its
//! disk. A leader removes any entry that such a list has, be it in its own node's layout or in an answer to its
//! [roll call](super::short_roll_call), before it gives the registry to anybody.
//!
//! A store node's word will do. It never sees a token's hash, so it can know the digest only if that token was revoked.

use std::collections::{BTreeSet, VecDeque};

use ledgerline_model::access::{REGISTRY_PREFIX, TokenId};
use ledgerline_model::layout::{ClusterVersion, Layout};
use ledgerline_model::{Timestamp, Topology, limits::REGISTRY_ENTRIES, timer::Seal};
use ledgerline_protocol::{LaterLayout, Registry};

use super::registry::Change;

/// Enough for every token that can be in force at once. Each takes 27 bytes of a layout.
const LISTED: usize = REGISTRY_ENTRIES;

/// Its tag lets an operator's id be checked. An id is no secret, so the tag alone revokes nothing.
fn digest(name: &str) -> String {
    let Seal(hash) = Seal::of("revoked", name.as_bytes());
    let tag = name.strip_prefix(REGISTRY_PREFIX).and_then(TokenId::of_hash).map(TokenId::tag);
    format!("{:016x}{}", u128::from_be_bytes(hash) as u64, tag.unwrap_or_default())
}

/// The digests that a replica has applied removals for, and has yet to see in a layout. Oldest first.
#[derive(Default)]
pub struct Unlisted(VecDeque<String>);

impl Unlisted {
    pub fn note_removal(&mut self, name: &str) {
        if self.0.len() == LISTED {
            self.0.pop_front();
        }
        self.0.push_back(digest(name));
    }

    /// The layout to follow this one, if that lacks any. It has yet to be given its version.
    pub fn next_layout(&mut self, layout: &Layout) -> Option<Layout> {
        if self.0.is_empty() || layout.versions.active < ClusterVersion::RECOLLECTIONS {
            return None;
        }
        let listed = BTreeSet::from_iter(&layout.revoked);
        self.0.retain(|it| !listed.contains(it));
        let all = layout.revoked.iter().chain(&self.0).cloned();
        let revoked = all.skip((layout.revoked.len() + self.0.len()).saturating_sub(LISTED));
        (!self.0.is_empty()).then(|| Layout { revoked: revoked.collect(), ..layout.clone() })
    }
}

/// What a leader has heard of layouts' lists.
#[derive(Default)]
pub struct Recalled {
    /// The entries that are in the registry though they were revoked.
    revived: BTreeSet<String>,
    /// The version of this node's layout when its list was last looked at.
    checked: Timestamp,
    /// Some node has a later layout than that, which differs in more than its list. An operator may yet bring it
    /// to the coordinators, and a new version of theirs would replace it everywhere.
    has_missed_a_change: bool,
}

impl Recalled {
    pub fn follow(&mut self, topology: &Topology, registry: &Registry) {
        if self.checked != topology.version() {
            (self.checked, self.has_missed_a_change) = (topology.version(), false);
            self.hear(&topology.layout().revoked, registry);
        }
    }

    /// `asked` is the version that the node's layout is later than.
    pub fn hear_of(
        &mut self,
        later: &LaterLayout,
        asked: Timestamp,
        topology: &Topology,
        registry: &Registry,
    ) {
        self.follow(topology, registry);
        self.has_missed_a_change |=
            asked == topology.version() && later.arrangement != topology.layout().arrangement();
        self.hear(&later.revoked, registry);
    }

    fn hear(&mut self, revoked: &[String], registry: &Registry) {
        if !revoked.is_empty() {
            let revoked = BTreeSet::from_iter(revoked.iter().take(LISTED));
            // The other names can be guessed.
            let tokens = registry.keys().filter(|it| it.starts_with(REGISTRY_PREFIX));
            self.revived.extend(tokens.filter(|it| revoked.contains(&digest(it))).cloned());
        }
    }

    pub fn may_list(&self) -> bool {
        !self.has_missed_a_change
    }

    pub fn has_revived_entries(&mut self, registry: &Registry) -> bool {
        self.revived.retain(|name| registry.contains_key(name));
        !self.revived.is_empty()
    }

    pub fn removals(&self) -> impl Iterator<Item = Change> {
        self.revived.iter().cloned().map(|name| Change { name, value: None, removals: 0, by: None })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::layout::Versions;

    use super::*;

    #[test]
    fn a_list_removes_nothing_but_tokens() {
        let names = ["token/a", "app/shop", ledgerline_protocol::REMOVALS];
        let registry = Registry::from(names.map(|name| (name.into(), <_>::default())));
        let mut recalled = Recalled::default();
        recalled.hear(&names.map(digest), &registry);
        assert_eq!(Vec::from_iter(recalled.removals().map(|it| it.name)), ["token/a"]);
    }

    #[test]
    fn a_layout_lists_each_removal_once_and_drops_the_oldest() {
        let versions =
            Versions { required: ClusterVersion::NEWEST, active: ClusterVersion::NEWEST };
        let mut unlisted = Unlisted::default();
        (0..LISTED).for_each(|name| unlisted.note_removal(&name.to_string()));
        assert_eq!(unlisted.next_layout(&Layout::default()), None);
        let full = unlisted.next_layout(&Layout { versions, ..Layout::default() }).unwrap();
        assert_eq!(unlisted.next_layout(&full), None);
        unlisted.note_removal("last");
        let next = unlisted.next_layout(&full).unwrap();
        assert_eq!(next.revoked, [&full.revoked[1..], &[digest("last")]].concat());
    }
}
