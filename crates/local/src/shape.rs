//! The named sizes of a local cluster. All have the stores `seats`, `payments` and `orders`.

use std::{fmt, str::FromStr};

use anyhow::{Context, Result, bail};
use ledgerline_model::StoreKind;

use crate::{Layout, StoreLayout};

const STORES: [(&str, StoreKind); 3] =
    [("seats", StoreKind::Kv), ("payments", StoreKind::Ledger), ("orders", StoreKind::Documents)];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Shape {
    /// 3 coordinators and 9 store nodes.
    #[default]
    Small,
    /// 12 and 18. Twelve coordinators get the groups that `init` gives them on one machine.
    Medium,
    /// 12 and 150.
    Brambleway,
    /// Written like `groups=6,seats=4,payments=6,orders=4`. What is left out is 1, and each
    /// decision group has three coordinators of its own unless `coordinators` says otherwise.
    Custom(Layout),
}

impl Shape {
    pub fn layout(&self) -> Layout {
        match self {
            Self::Small => layout(3, 2, [1, 1, 1]),
            Self::Medium => Layout::local(12, 12, stores([2, 2, 2])),
            Self::Brambleway => Layout::local(12, 12, stores([17, 17, 16])),
            Self::Custom(layout) => layout.clone(),
        }
    }

    /// The same shape with groups of coordinators of this size, if one is given. One that has too few
    /// coordinators for such a group, as `small` has for five, gets as many as it takes.
    pub fn with_coordinator_replicas(self, replicas: Option<usize>) -> Self {
        let layout = self.layout();
        let Some(size) = replicas.filter(|&it| it != layout.coordinator_replicas) else {
            return self;
        };
        let coordinators = layout.coordinators.max(size);
        Self::Custom(match self {
            Self::Medium | Self::Brambleway => Layout::local(coordinators, size, layout.stores),
            _ => Layout { coordinators, coordinator_replicas: size, ..layout },
        })
    }
}

fn layout(coordinators: usize, decision_groups: usize, shards: [usize; 3]) -> Layout {
    Layout {
        coordinators,
        coordinator_replicas: 3,
        decision_groups,
        stores: stores(shards),
        main_zone: None,
    }
}

fn stores(shards: [usize; 3]) -> Vec<StoreLayout> {
    let store =
        |((name, kind), shards): ((&str, _), _)| StoreLayout { name: name.into(), kind, shards };
    STORES.into_iter().zip(shards).map(store).collect()
}

impl FromStr for Shape {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        const HELP: &str =
            "a shape is small, medium, brambleway, or like groups=6,seats=4,orders=2";
        let mut named = [Self::Small, Self::Medium, Self::Brambleway].into_iter();
        if let Some(shape) = named.find(|shape| shape.to_string() == text) {
            return Ok(shape);
        }
        let (mut coordinators, mut groups, mut shards) = (None, 1, [1; 3]);
        for part in text.split(',') {
            let (name, count) = part.split_once('=').context(HELP)?;
            let count = count.parse::<u8>().context(HELP)?.into();
            match (name, STORES.iter().position(|(store, _)| *store == name)) {
                (_, Some(store)) => shards[store] = count,
                ("groups", _) => groups = count,
                ("coordinators", _) => coordinators = Some(count),
                _ => bail!(HELP),
            }
        }
        Ok(Self::Custom(layout(coordinators.unwrap_or(3 * groups), groups, shards)))
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Small => f.write_str("small"),
            Self::Medium => f.write_str("medium"),
            Self::Brambleway => f.write_str("brambleway"),
            Self::Custom(Layout { coordinators, decision_groups, stores, .. }) => {
                write!(f, "coordinators={coordinators},groups={decision_groups}")?;
                stores.iter().try_for_each(|store| write!(f, ",{}={}", store.name, store.shards))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Wishes;

    #[test]
    fn shapes_parse_to_their_sizes() {
        let sizes = [("small", 12), ("medium", 30), ("brambleway", 162), ("groups=6,seats=4", 36)];
        for (text, nodes) in sizes {
            let shape: Shape = text.parse().unwrap();
            assert_eq!(shape.layout().nodes(), nodes);
            assert_eq!(shape.to_string().parse::<Shape>().unwrap(), shape);
        }
        assert!("tickets=2".parse::<Shape>().is_err());
    }

    #[test]
    fn groups_of_five_add_coordinators_only_to_a_shape_that_has_too_few() {
        let coordinators =
            |shape: Shape| shape.with_coordinator_replicas(Some(5)).layout().coordinators;
        assert_eq!([Shape::Small, Shape::Medium, Shape::Brambleway].map(coordinators), [5, 12, 12]);
    }

    #[test]
    fn twelve_coordinators_get_the_groups_that_init_gives_them() {
        for shape in [Shape::Medium, Shape::Brambleway] {
            for replicas in [None, Some(3), Some(5), Some(12)] {
                let layout = shape.clone().with_coordinator_replicas(replicas).layout();
                let hosts = (1..=12).map(|it| format!("127.0.0.{it}").parse().unwrap());
                let wishes = Wishes {
                    coordinator_hosts: hosts.collect(),
                    hosts: ["a", "b", "c"].map(|it| it.parse().unwrap()).into(),
                    stores: layout.stores,
                    coordinator_replicas: replicas,
                    base_port: 7400,
                    ..Wishes::default()
                };
                let file = wishes.plan("id").unwrap().file;
                let planned = (file.decision_groups.len(), file.catalog.len());
                assert_eq!((layout.decision_groups, layout.coordinator_replicas), planned);
            }
        }
    }
}
