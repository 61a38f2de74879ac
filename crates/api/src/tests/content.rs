//! Which requests count as the same content under one id.

use std::collections::BTreeSet;

use ledgerline_model::cluster::NodeEntry;
use ledgerline_protocol::{CommitPlan, codec};

use super::*;

fn plan(topology: &Topology, request: &str) -> Option<CommitPlan> {
    let (transaction, _) = requests::commit(request.as_bytes()).ok()?;
    CommitPlan::new(topology, Default::default(), &transaction).ok()
}

/// In hexadecimal, as a decision group stores it.
fn digest(plan: CommitPlan) -> String {
    codec::encode(&plan.digest).iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Stored outcomes have these digests, so they may never change. The values were computed with
/// Python's `hashlib`, from the description in `crates/model/src/digest.rs`.
#[test]
fn digests_are_as_they_have_always_been() {
    let payment = r#"{"id": "01a3185c-5000-7cc3-98c4-dc0c0c07398f", "ops": [
      {"op": "ledger.transfer", "store": "payments", "from": "eve", "to": "gala", "amount": 1}]}"#;
    assert_eq!(digest(plan(&TOPOLOGY, payment).unwrap()), "db1f37681557554c7394ca1cc6b30e78");
    assert_eq!(digest(plan(&TOPOLOGY, EVERYTHING).unwrap()), "bbd593a338a926af02d0f6f8d02ed739");
    let with_option = EVERYTHING.replacen('{', r#"{"conditions_first": true, "#, 1);
    assert_eq!(digest(plan(&TOPOLOGY, &with_option).unwrap()), "93e3c32a1158dbff6d17afe0ec43cf14");
}

#[test]
fn a_digest_is_the_same_in_a_cluster_of_another_shape() {
    let mut file = TOPOLOGY.file().clone();
    file.stores.reverse();
    for (store, shard) in (0..3).flat_map(|store| (1..8).map(move |shard| (store, shard))) {
        let members = [0, 1, 2].map(|seat| format!("n{store}-{shard}-{seat}"));
        let node = |name| NodeEntry { name, peer: "".into(), api: "".into(), zone: None };
        file.nodes.extend(members.clone().map(node));
        file.stores[store].shards.push(members.into());
    }
    let before = plan(&TOPOLOGY, EVERYTHING).unwrap();
    let after = plan(&Topology::new(file).unwrap(), EVERYTHING).unwrap();
    assert_ne!(before.branches.len(), after.branches.len());
    assert_eq!(before.digest, after.digest);
}

/// Every way of changing one letter or digit of a request, or of leaving one out.
#[test]
fn two_requests_have_one_digest_only_if_they_ask_for_the_same() {
    let (mut meanings, mut digests) = (BTreeSet::new(), BTreeSet::new());
    for (at, _) in EVERYTHING.match_indices(|it: char| it.is_ascii_alphanumeric()) {
        for other in ["", "1", "2", "b"] {
            let request = [&EVERYTHING[..at], other, &EVERYTHING[at + 1..]].concat();
            let Some(plan) = plan(&TOPOLOGY, &request) else { continue };
            let bodies = Vec::from_iter(plan.branches.iter().map(|branch| branch.body.clone()));
            assert_eq!(
                meanings.insert((plan.key, bodies)),
                digests.insert(digest(plan)),
                "{request}"
            );
        }
    }
    assert!(digests.len() > 300, "only {} of the changed requests were valid", digests.len());
}
