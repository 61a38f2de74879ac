//! Which store has a [timer](crate::timer)'s registrar. The reasons are in `journal/where-registrars-live.md`.
//!
//! It is never the timer's own while there is another, since one team may run all of a store's shards. Nor may it
//! ever change: only a registrar's rows say which timers have ended. So the list is in the file, and its
//! fingerprint. It needs no cluster version, since no earlier build can read a file that has it.

use super::Layout;
use crate::cluster::ClusterFile;
use crate::{Invalid, StoreKind};

impl ClusterFile {
    /// For a new cluster. Documents come first, since a hold writes its order anyway. Ledgers come last, so that a
    /// hold that moves no money needs none.
    pub fn with_usual_registrars(self) -> Self {
        let mut stores = Vec::from_iter(&self.stores);
        stores.sort_by_key(|it| {
            (it.kind != StoreKind::Documents, it.kind == StoreKind::Ledger, &it.name)
        });
        // The second is for the timers of the first.
        let first_two = stores.get(..2).unwrap_or_default();
        Self { registrars: first_two.iter().map(|it| it.name.clone()).collect(), ..self }
    }

    /// For a cluster that is restored from one with that layout. The restore refuses a file that lacks a store.
    pub fn with_registrars_of(self, archived: &Layout) -> Self {
        let kept = archived.registrars.iter().filter(|it| self.has_store(it));
        Self { registrars: kept.cloned().collect(), ..self }
    }

    /// For the timers of that store. Only the stores that the cluster began with count, so that adding one moves no
    /// registrar. `None` if it began with no other.
    pub fn registrar_of(&self, store: &str) -> Option<&str> {
        let unlisted = || {
            let others = self.stores.iter().filter(|it| it.name != store);
            others.min_by_key(|it| (it.kind != StoreKind::Ledger, &it.name)).map(|it| &it.name)
        };
        self.registrars.iter().find(|it| *it != store).or_else(unlisted).map(String::as_str)
    }

    pub(crate) fn check_registrars(&self) -> Result<(), Invalid> {
        let stranger = self.registrars.iter().find(|it| !self.has_store(it));
        stranger.map_or(Ok(()), |name| {
            Err(Invalid::new("registrars", format!("there is no store `{name:.64}`")))
        })
    }

    fn has_store(&self, name: &str) -> bool {
        self.stores.iter().any(|it| it.name == name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreKind::{Documents, Kv, Ledger};
    use crate::{Topology, cluster::StoreEntry};

    const SHOP: [(&str, StoreKind); 3] =
        [("seats", Kv), ("payments", Ledger), ("orders", Documents)];

    fn file(stores: &[(&str, StoreKind)]) -> ClusterFile {
        let three = |name: &str| Vec::from(["a", "b", "c"].map(|it| format!("{name}-{it}")));
        let store = |&(name, kind): &(&str, _)| StoreEntry {
            name: name.into(),
            kind,
            shards: vec![three(name)],
        };
        let stores = stores.iter().map(store).collect();
        ClusterFile::of_groups(three("c"), vec![three("c")], stores)
    }

    #[test]
    fn a_new_cluster_uses_a_ledger_only_if_it_has_no_other_store() {
        let two = [("accounts", Ledger), ("seats", Kv), ("stock", Kv)];
        for (stores, own, registrar) in [
            (&SHOP[..], "seats", Some("orders")),
            (&SHOP[..], "added", Some("orders")),
            (&two[..], "seats", Some("stock")),
            (&two[..], "stock", Some("seats")),
            (&SHOP[..2], "seats", Some("payments")),
            (&SHOP[..1], "seats", None),
            (&SHOP[..1], "added", Some("seats")),
        ] {
            assert_eq!(file(stores).with_usual_registrars().registrar_of(own), registrar);
        }
    }

    #[test]
    fn a_restore_moves_no_registrar_to_or_from_the_ledger() {
        let earlier = file(&SHOP);
        for (old, store) in
            [(earlier.clone(), "payments"), (earlier.with_usual_registrars(), "orders")]
        {
            assert_eq!(old.registrar_of("seats"), Some(store));
            let larger =
                file(&[&SHOP[..], &[("reviews", Documents), ("carts", Documents)]].concat());
            let new =
                larger.with_usual_registrars().with_registrars_of(&Layout::first(&old).unwrap());
            assert_eq!(new.registrar_of("seats"), Some(store));
        }
    }

    #[test]
    fn the_list_is_in_the_fingerprint_and_names_only_stores() {
        let usual = file(&SHOP).with_usual_registrars();
        let listing = |names: &[&str]| {
            let registrars = names.iter().map(|&it| it.into()).collect();
            Topology::new(ClusterFile { registrars, ..usual.clone() }).map(|it| it.fingerprint())
        };
        let [none, one, other] =
            [&[][..], &["orders", "seats"], &["seats", "orders"]].map(|it| listing(it).unwrap());
        assert!(none != one && one != other && other != none);
        assert!(listing(&["order"]).unwrap_err().to_string().contains("no store `order`"));
    }
}
