//! A restored cluster reports the losses that its data follows, since its stores may disagree just as the old ones did.

use ledgerline_model::loss::{Cause, Loss};
use ledgerline_model::{Group, GroupId, GroupKind, Topology, layout::Layout};

use crate::files::Base;

/// `layout` is the base's.
pub fn inherited_by(group: &Group, base: &Base, layout: &Layout, new: &Topology) -> Vec<Loss> {
    let heir = |old| heir_of(old, layout, new);
    let renamed = |cause| match cause {
        Cause::ForgottenOutcomes { shard, commits } => {
            Cause::ForgottenOutcomes { shard: heir(shard), commits }
        }
        Cause::Gap { group, logged, fed } => Cause::Gap { group: heir(group), logged, fed },
        other => other,
    };
    let own = base.losses.standing().filter(|&(old, _)| heir(old) == group.id);
    own.map(|(_, loss)| Loss { cause: renamed(loss.cause), ..loss }).collect()
}

/// The new group that stands for an old one. For a shard, that is the one with its first slot.
fn heir_of(old: GroupId, layout: &Layout, new: &Topology) -> GroupId {
    let Some((store, slots)) = layout.slots_of(old) else {
        let same = new.find_group(old).filter(|it| !matches!(it.kind, GroupKind::Shard { .. }));
        return same.unwrap_or(&new.decision_groups()[0]).id;
    };
    let mut shards = new.store_named(&store.name).into_iter().flat_map(|it| &it.shards);
    let heir = shards.find(|&&it| new.group(it).slots.contains(&slots.start));
    *heir.expect("the new cluster has the base's stores")
}
