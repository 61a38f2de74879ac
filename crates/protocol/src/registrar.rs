//! Finds a timer's registrar from its name alone. [`ledgerline_model::timer`] says what that is for.
//!
//! Stored rows are found by these rules, so they never change.

use std::sync::LazyLock;

use ledgerline_model::layout::{ClusterVersion, SLOTS};
use ledgerline_model::timer::{self, Change, Event, Seal};
use ledgerline_model::{Action, Op, Store, Text, Topology, partition_hash};

use crate::{codec, plan::Omitted};

/// The slots are divided into so many ranges of equal width.
const RANGES: usize = 256;

/// A partition in each range. Its name tells a registrar nothing of another store's names.
static PARTITIONS: LazyLock<[Text; RANGES]> = LazyLock::new(|| {
    let mut found = std::array::from_fn(|_| Text::new());
    for name in (0..16 * RANGES).map(|it| it.to_string()) {
        found[range_of(&name)] = name.as_str().into();
    }
    found
});

/// Nodes learn of an upgrade at different times. All must register settings before any registers an ending,
/// or a name that is used again would have a timer that its registrar takes for ended.
pub(crate) fn registers_settings(topology: &Topology) -> bool {
    topology.layout().versions.required >= ClusterVersion::REGISTRARS
}

/// The first two stores, if the cluster began with fewer. Each is then a registrar for the other, unless it is one anyway.
fn pair(topology: &Topology) -> Option<&[Store]> {
    let is_due = topology.file().stores.len() < 2
        && topology.layout().versions.active >= ClusterVersion::SECOND_REGISTRARS;
    topology.stores().get(..2).filter(|pair| is_due && pair.iter().all(|it| !it.is_forming))
}

pub(crate) fn has_second_registrars(topology: &Topology) -> bool {
    pair(topology).is_some()
}

/// The registrations that a later layout may call for, and this one does not.
pub(crate) fn omitted(topology: &Topology) -> Omitted {
    Omitted {
        first: !registers_settings(topology),
        second: topology.file().stores.len() < 2 && !has_second_registrars(topology),
    }
}

/// What must go with an operation that sets, cancels or fires a timer.
#[inline]
pub(crate) fn registrations(topology: &Topology, op: &Op) -> impl Iterator<Item = Op> + use<> {
    let first = registration(topology, op);
    let second = first.as_ref().filter(|it| it.store == op.store).and_then(|own| {
        let other = pair(topology)?.iter().find(|it| *it.name != *op.store)?;
        Some(Op { store: other.name.as_str().into(), action: own.action.clone() })
    });
    first.into_iter().chain(second)
}

/// Turns the registrations of an administrator's transaction into clearings, if it only cancels timers.
/// No other store's data depends on such a one, so there is nothing for a registrar to protect.
pub(crate) fn clear_if_bare<'a>(ops: &[Op], registrations: impl Iterator<Item = &'a mut Op>) {
    let cancels =
        |op: &Op| matches!(op.action, Action::Timer(timer::Op { change: Change::Cancel, .. }));
    if ops.iter().all(cancels) {
        for op in registrations {
            if let Action::Timer(timer::Op { change: Change::Register(_, event), .. }) =
                &mut op.action
            {
                *event = Event::Cleared;
            }
        }
    }
}

#[inline]
fn registration(topology: &Topology, op: &Op) -> Option<Op> {
    let Action::Timer(timer::Op { partition, key, change }) = &op.action else { return None };
    let ends = topology.layout().versions.active >= ClusterVersion::REGISTRARS;
    let event = match *change {
        Change::Set { seal, .. } if registers_settings(topology) => Event::Set(seal),
        Change::Cancel if ends => Event::Cancelled,
        Change::Fire(seal) if ends => Event::FiredAndNoted(seal),
        _ => return None,
    };
    let change = Change::Register(Seal::of(&op.store, &codec::encode(&(partition, key))), event);
    let (store, partition) = place(topology, &op.store, partition);
    Some(Op { store, action: Action::Timer(timer::Op { partition, key: Text::new(), change }) })
}

/// A cart whose timer is in its buyer's partition finds it beside her orders, or her account, in a shard that it needs anyway.
fn place(topology: &Topology, store: &str, partition: &str) -> (Text, Text) {
    let other = topology.file().registrar_of(store);
    // A shard's slots are consecutive, so the farthest ones are the likeliest to be another's.
    let range = range_of(partition) + if other.is_none() { RANGES / 2 } else { 0 };
    (other.unwrap_or(store).into(), PARTITIONS[range % RANGES].clone())
}

fn range_of(partition: &str) -> usize {
    (partition_hash(partition) % u64::from(SLOTS)) as usize * RANGES / usize::from(SLOTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_has_a_partition() {
        let is_right = |(range, name): (_, &Text)| !name.is_empty() && range_of(name) == range;
        assert!(PARTITIONS.iter().enumerate().all(is_right));
    }
}
