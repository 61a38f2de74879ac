//! Users' directories depend on these values, which are those of the release f7c2f21. If a test here
//! fails, the code is wrong: directories would be refused, and rows and outcomes sought in the wrong group.

use ledgerline_model::{GroupId, NodeId, Topology, cluster::ClusterFile, partition_hash};

fn topology() -> Topology {
    let members = |prefix: &str| ["a", "b", "c"].map(|it| format!("{prefix}{it}"));
    let coordinators = members("coordinator-");
    let mut text = format!(
        "id = 'frozen'\ncatalog = {coordinators:?}\ndecision_groups = {:?}\n",
        [&coordinators; 11]
    );
    let mut nodes = coordinators.to_vec();
    for (name, kind, count) in
        [("seats", "kv", 37), ("pay", "ledger", 2), ("orders", "documents", 1)]
    {
        let shards = Vec::from_iter((0..count).map(|shard| members(&format!("{name}-{shard}"))));
        text += &format!("[[store]]\nname = '{name}'\ntype = '{kind}'\nshards = {shards:?}\n");
        nodes.extend(shards.concat());
    }
    for name in nodes {
        text += &format!("[[node]]\nname = '{name}'\npeer = '{name}:1'\napi = '{name}:2'\n");
    }
    Topology::new(ClusterFile::parse(&text).unwrap()).unwrap()
}

#[test]
fn the_owner_of_a_directory_is_frozen() {
    let topology = topology();
    let owner = topology.describe_replica(topology.group(GroupId(2)), NodeId(1));
    assert_eq!(owner, "decision-1 of coordinator-b in cluster layout a9be43271b3998da");
}

#[test]
fn the_shard_of_a_partition_is_frozen() {
    let topology = topology();
    let seats = topology.store_named("seats").unwrap();
    let shards = (0..100_000).map(|number| seats.shard_of(&format!("gala/{number}")));
    assert_eq!(
        (partition_hash("gala/A"), checksum(shards)),
        (0x83d2_ac84_4d47_ff1b, 0x33b9_8289_8e1b_6d15)
    );
}

#[test]
fn the_decision_group_of_an_id_is_frozen() {
    let topology = topology();
    let id = |number| format!("01900000-0000-7000-8000-{number:012}").parse().unwrap();
    assert_eq!(
        checksum((0..1_000).map(|number| topology.decision_group_of(id(number)))),
        0x7737_6900_c9a5_531c
    );
}

fn checksum(groups: impl Iterator<Item = GroupId>) -> u64 {
    groups.fold(0, |sum, group| sum.wrapping_mul(101).wrapping_add(group.0.into()))
}
