//! How the word that a token was stolen outlasts the catalog's disks.
//!
//! The layout lists it, as it does a [revocation](super::revocations), and a leader enters what its registry lacks
//! before it gives that to anybody. But a store sees its timers' tokens, and a false word would cancel timers in
//! every store. So one store's word will not do.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_model::access::{STOLEN_PREFIX, TokenId};
use ledgerline_model::layout::{ClusterVersion, Layout};
use ledgerline_model::{NodeId, Timestamp, Topology, limits::REGISTRY_ENTRIES};
use ledgerline_protocol::{Registry, removals};

use super::{accord::Accord, registry::Change};

/// What a leader has heard of layouts' lists.
#[derive(Default)]
pub struct Thefts {
    /// Those that are not believed yet.
    rumoured: BTreeMap<TokenId, Accord>,
    /// The names of the entries that the registry should have.
    forgotten: BTreeSet<String>,
    /// The version of this node's layout when its list was last looked at.
    checked: Timestamp,
}

fn ids(listed: &[String]) -> impl Iterator<Item = TokenId> {
    listed.iter().take(REGISTRY_ENTRIES).filter_map(|it| it.parse().ok())
}

fn name(id: TokenId) -> String {
    format!("{STOLEN_PREFIX}{id}")
}

/// The layout to follow this one, if that lacks any. It has yet to be given its version.
pub fn next_layout(layout: &Layout, registry: &Registry) -> Option<Layout> {
    let names = registry.range(STOLEN_PREFIX.to_owned()..).map(|it| it.0);
    let stolen = names.map_while(|it| it.strip_prefix(STOLEN_PREFIX));
    // A list is entered before it is replaced, so the registry can only have more.
    let is_due = layout.versions.active >= ClusterVersion::RECOLLECTIONS
        && stolen.clone().count() > layout.stolen.len();
    is_due.then(|| Layout { stolen: stolen.map(Into::into).collect(), ..layout.clone() })
}

impl Thefts {
    pub fn follow(&mut self, topology: &Topology) {
        if std::mem::replace(&mut self.checked, topology.version()) != topology.version() {
            self.forgotten.extend(ids(&topology.layout().stolen).map(name));
        }
    }

    pub fn hear_of(&mut self, from: NodeId, listed: &[String], topology: &Topology) {
        for id in ids(listed) {
            let accord = self.rumoured.entry(id).or_default();
            accord.note(from);
            if accord.is_reached(topology) {
                self.forgotten.insert(name(id));
            }
        }
    }

    pub fn are_any_forgotten(&mut self, registry: &Registry) -> bool {
        self.forgotten.retain(|name| !registry.contains_key(name));
        !self.forgotten.is_empty()
    }

    /// They are refused if a removal comes first, and are then proposed again.
    pub fn entries(&self, registry: &Registry) -> impl Iterator<Item = Change> {
        let entry = |name: &String| Change {
            name: name.clone(),
            value: Some(<_>::default()),
            removals: removals(registry),
            by: None,
        };
        self.forgotten.iter().map(entry)
    }
}
