//! Under which root token an added authority is trusted, and when it is forgotten.

use ledgerline_model::cluster::{ClusterFile, NodeEntry, Security};
use ledgerline_model::layout::{Change, ClusterVersion, NewHost, Pool};
use ledgerline_model::{GroupId, Topology};

fn node(name: &str) -> NodeEntry {
    NodeEntry { name: name.into(), peer: format!("{name}:1"), api: format!("{name}:2"), zone: None }
}

/// `keys` stands for both the first authority and the root token.
fn secured(keys: &str, first_version: ClusterVersion) -> Topology {
    let names = ["a", "b", "c"];
    let members = Vec::from(names.map(String::from));
    let (authority, root_token, (metrics_token, passes)) =
        (keys.into(), keys.into(), Default::default());
    let security = Some(Security { authority, root_token, metrics_token, passes });
    let file = ClusterFile::of_groups(members.clone(), vec![members], Vec::new());
    Topology::new(ClusterFile { nodes: names.map(node).into(), security, first_version, ..file })
        .unwrap()
}

fn host(name: &str, authority: &str) -> NewHost {
    NewHost { spares: vec![node(name)], authority: Some(authority.into()) }
}

fn add(topology: &Topology, host: NewHost) -> Topology {
    let change = Change::AddHost(host);
    let later = topology.with_layout(change.apply(topology, GroupId(0)).unwrap()).unwrap();
    assert_eq!(
        change.apply(&later, GroupId(0)).as_ref(),
        Ok(later.layout()),
        "a repeat changes it"
    );
    later
}

fn remove(topology: &Topology, name: &str) -> Topology {
    let mut layout = topology.layout().clone();
    layout.node_mut(topology.node_named(name).unwrap()).pool = Pool::Removed;
    topology.with_layout(layout).unwrap()
}

#[test]
fn an_authority_goes_with_the_token_that_allowed_it_whichever_the_catalogs_leader_has() {
    for (callers, leaders) in [("old", "new"), ("new", "old")] {
        let forged = host("d", "added").allowed_by(leaders);
        for host in [host("d", "added"), forged] {
            let at_the_leader =
                add(&secured(leaders, ClusterVersion::FIRST), host.allowed_by(callers));
            assert_eq!(at_the_leader.authority().unwrap(), leaders);
            let layout = at_the_leader.layout().clone();
            let at_the_caller =
                secured(callers, ClusterVersion::FIRST).with_layout(layout).unwrap();
            assert!(at_the_caller.authority().unwrap().ends_with("\nadded"));
        }
    }
}

#[test]
fn an_authority_is_forgotten_once_all_its_nodes_have_been_removed() {
    let first = secured("first", ClusterVersion::NEWEST);
    let mut topology = remove(&add(&add(&first, host("d", "shared")), host("e", "shared")), "d");
    for name in (0..20).map(|it| format!("h{it}")) {
        topology = remove(&add(&topology, host(&name, &name)), &name);
    }
    assert_eq!(topology.authority().unwrap(), "first\nshared\nh19");
}

#[test]
fn one_whose_nodes_were_not_recorded_stays() {
    let earlier = add(&secured("first", ClusterVersion::NEWEST), host("d", "shared"));
    let mut layout = earlier.layout().clone();
    layout.authorities[0].nodes.clear();
    let later = remove(&add(&earlier.with_layout(layout).unwrap(), host("e", "shared")), "e");
    assert_eq!(add(&later, host("f", "last")).authority().unwrap(), "first\nshared\nlast");
}
