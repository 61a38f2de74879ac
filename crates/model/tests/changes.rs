//! What a change does to a layout, and which changes are refused.

use std::collections::BTreeSet;

use ledgerline_model::cluster::{ClusterFile, NodeEntry, StoreEntry};
use ledgerline_model::layout::{
    Change, ClusterVersion, GrowthStage, Homes, Layout, MoreGroups, NewHost, NewStore, OldHost,
    OldShards, Pool, SLOTS, Stage, Versions, Zones,
};
use ledgerline_model::{GroupId, Invalid, NodeId, StoreKind, Timestamp, Topology, TxnId};

/// `home` is `HOST` or `HOST@ZONE`.
fn node(number: usize, home: &str) -> NodeEntry {
    let (host, zone) =
        home.split_once('@').map_or((home, None), |(host, zone)| (host, Some(zone.into())));
    let [peer, api] = [1, 2].map(|port| format!("{host}:{}", 2 * number + port));
    NodeEntry { name: format!("n{number}"), peer, api, zone }
}

/// The first three homes are the coordinators', and the rest have a spare each.
fn cluster(homes: &str) -> Topology {
    let mut nodes =
        Vec::from_iter(homes.split(' ').enumerate().map(|(number, it)| node(number, it)));
    let (spares, catalog) = (nodes.split_off(3), Vec::from(["n0", "n1", "n2"].map(String::from)));
    let (decision_groups, (id, retention, stores, security)) =
        (vec![catalog.clone()], Default::default());
    Topology::new(ClusterFile {
        spare_coordinators: Vec::new(),
        first_version: Default::default(),
        restore: None,
        homes: Vec::new(),
        old_disks: None,
        registrars: Vec::new(),
        shared_hosts: None,
        id,
        retention,
        catalog,
        decision_groups,
        stores,
        nodes,
        spares,
        security,
    })
    .unwrap()
}

fn change(topology: &Topology, change: Change, unused: u16) -> Result<Topology, Invalid> {
    let layout = change.apply(topology, GroupId(unused))?;
    let later = topology.with_layout(Layout::from_json(layout.to_json().as_bytes())?)?;
    assert_eq!(change.apply(&later, GroupId(unused)), Ok(layout), "a repeat changes something");
    assert!(later.extends(topology) && later.fingerprint() == topology.fingerprint());
    Ok(later)
}

fn add_store(
    topology: &Topology,
    name: &str,
    shards: usize,
    unused: u16,
) -> Result<Topology, Invalid> {
    let store = NewStore { name: name.into(), kind: StoreKind::Kv, shards };
    change(topology, Change::AddStore(store, topology.nodes().collect()), unused)
}

#[test]
fn a_store_is_placed_exactly_when_its_replicas_can_be_kept_apart() {
    let mut dice = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let (zones, shards) = (dice.usize(..5), dice.usize(1..5));
        let home = |host: usize| {
            if zones == 0 { format!("h{host}") } else { format!("h{host}@z{}", host % zones) }
        };
        let hosts = Vec::from_iter((0..dice.usize(3..16)).map(|_| dice.usize(..6)));
        let topology = cluster(&Vec::from_iter((0..3).chain(hosts.clone()).map(home)).join(" "));
        let domains = if zones >= 3 { zones } else { 6 };
        let usable =
            |domain| hosts.iter().filter(|&host| host % domains == domain).count().min(shards);
        let later = add_store(&topology, "gifts", shards, 0);
        assert_eq!(
            later.is_ok(),
            (0..domains).map(usable).sum::<usize>() >= 3 * shards,
            "{hosts:?}"
        );
        let Ok(later) = later else { continue };
        for shard in later.shards() {
            let entries = shard.members.map(|it| later.node(it));
            assert_eq!(BTreeSet::from_iter(entries.iter().map(|it| it.host())).len(), 3);
            assert!(zones < 3 || BTreeSet::from_iter(entries.iter().map(|it| &it.zone)).len() == 3);
        }
    }
}

#[test]
fn of_two_zones_the_catalogs_gets_the_majority() {
    let later = add_store(&cluster("a@w b@w c@e a@w b@w c@e d@e e@e"), "gifts", 1, 0).unwrap();
    let zones = later.shards()[0].members.map(|it| later.node(it).zone.clone().unwrap());
    assert_eq!(zones, ["e", "w", "w"]);
}

#[test]
fn numbers_that_were_once_in_use_are_skipped() {
    let later = add_store(&cluster("a b c a b c"), "gifts", 1, 9).unwrap();
    assert_eq!(later.store_named("gifts").unwrap().shard_of("any"), GroupId(9));
    assert_eq!((later.find_group(GroupId(2)), &*later.group(GroupId(9)).name), (None, "gifts-0"));
}

#[test]
fn a_change_that_would_clash_is_refused() {
    let topology = cluster("a@x b@y c@z a@x b@y c@z");
    assert!(add_store(&topology, "decision", 1, 0).is_err());
    let add = |spare| {
        change(&topology, Change::AddHost(NewHost { spares: vec![spare], authority: None }), 0)
    };
    for (spare, field) in [
        (node(0, "d@x"), "spares[0].name"),
        (node(6, "d"), "spares[0].zone"),
        (node(6, "a@y"), "spares[0].zone"),
        (node(6, "d d@x"), "node[6].peer"),
        (NodeEntry { name: "new".into(), ..node(0, "a@x") }, "node[6].peer"),
    ] {
        assert_eq!(add(spare).unwrap_err().field, field);
    }
    assert_eq!(add(node(6, "d@x")).unwrap().spares().count(), 4);
}

#[test]
fn new_keys_end_the_trust_in_an_added_authority() {
    let secured = |root: &str| {
        let keys = format!(
            "[security]\nauthority = '{root}'\nroot_token = '{root}'\nmetrics_token = ''\npasses = {{}}"
        );
        Topology::new(ClusterFile::parse(&(cluster("a b c").file().to_toml() + &keys)).unwrap())
            .unwrap()
    };
    let host = NewHost { spares: vec![node(3, "d")], authority: Some("added".into()) };
    let later = change(&secured("first"), Change::AddHost(host), 0).unwrap();
    assert_eq!(later.authority().unwrap(), "first\nadded");
    assert_eq!(
        secured("second").with_layout(later.layout().clone()).unwrap().authority().unwrap(),
        "second"
    );
}

#[test]
fn every_slot_has_one_owner_and_no_node_is_lost_however_shards_are_split_and_merged() {
    let mut dice = fastrand::Rng::with_seed(2);
    let first = add_store(&cluster(&["a b c"; 10].join(" ")), "gifts", 2, 0).unwrap();
    let mut layout = first.layout().clone();
    layout.stores[0].is_forming = false;
    let mut topology = first.with_layout(layout).unwrap();
    for _ in 0..600 {
        let mut name = || dice.choice(topology.shards()).unwrap().name.clone();
        let shards = [name(), name()][..dice.usize(1..=2)].to_vec();
        let old = OldShards { shards, cancel: dice.u8(..5) == 0 };
        let earlier = change(&topology, Change::Replace(old, topology.nodes().collect()), 0)
            .unwrap_or(topology);

        let mut layout = earlier.layout().clone();
        let under_way = earlier.layout().successions.iter().filter(|it| it.stage != Stage::Done);
        if let Some(it) = dice.choice(Vec::from_iter(under_way)).filter(|_| dice.bool()) {
            let committed = Stage::Committed(layout.version);
            layout.advance(it, if it.stage == committed { Stage::Done } else { committed });
        }
        topology = earlier.with_layout(layout).unwrap();
        assert!(topology.extends(&earlier));
        assert_eq!(earlier.extends(&topology), earlier.layout() == topology.layout());
        let owned =
            topology.stores()[0].shards.iter().flat_map(|&it| topology.group(it).slots.clone());
        assert!(owned.eq(0..SLOTS));
        assert_eq!(topology.spares().count() + 3 * topology.shards().len(), 27);
    }
    let merges = topology.layout().successions.iter().filter(|it| it.parents.len() == 2);
    assert!(merges.count() > 5);
}

#[test]
fn spares_on_one_stores_own_hosts_go_to_its_splits_and_to_no_new_store() {
    let mut file = cluster("a b c d e f d e f d e f").file().clone();
    file.nodes.extend(file.spares.drain(..3));
    let shards = vec![Vec::from(["n3", "n4", "n5"].map(String::from))];
    file.stores.push(StoreEntry { name: "seats".into(), kind: StoreKind::Kv, shards });
    let topology = Topology::new(file).unwrap();
    let refusal = add_store(&topology, "gifts", 1, 0).unwrap_err();
    assert!(refusal.to_string().contains("another store's own host"), "{refusal}");
    let split = Change::Replace(
        OldShards { shards: vec!["seats-0".into()], cancel: false },
        topology.spares().collect(),
    );
    split.apply(&topology, GroupId(0)).unwrap();
}

/// After the coordinators' homes come three of seats, three of payments, and those of spares.
fn two_stores(homes: &str) -> ClusterFile {
    let mut file = cluster(homes).file().clone();
    for name in ["seats", "payments"] {
        let shards = vec![file.spares[..3].iter().map(|it| it.name.clone()).collect()];
        file.nodes.extend(file.spares.drain(..3));
        file.stores.push(StoreEntry { name: name.into(), kind: StoreKind::Kv, shards });
    }
    file
}

fn payments_could_heal(homes: &str, change: impl Fn(&mut Layout)) -> bool {
    payments_could_heal_by(two_stores(homes), change)
}

fn payments_could_heal_by(file: ClusterFile, change: impl Fn(&mut Layout)) -> bool {
    let first = Topology::new(file).unwrap();
    let mut layout = first.layout().clone();
    change(&mut layout);
    let topology = first.with_layout(layout).unwrap();
    !Homes::new(&topology, |_| true).best_first(&topology.shards()[1], 0, Zones::Any).is_empty()
}

#[test]
fn stores_that_share_a_host_share_all_their_spares() {
    assert!(payments_could_heal("a b c d e f f g h d", |_| {}));
}

#[test]
fn a_host_stays_its_stores_own_when_its_first_node_is_removed() {
    assert!(!payments_could_heal("a b c d e f g h i d d", |layout| {
        layout.reseat(GroupId(2), 0, NodeId(9), Timestamp(1));
        layout.node_mut(NodeId(3)).pool = Pool::Removed;
    }));
}

#[test]
fn stores_that_are_apart_by_chance_share_their_spares() {
    let file = two_stores("a b c d e f g h i d e f h i");
    for word in [file.placement(), "all".into()] {
        let file = ClusterFile { shared_hosts: Some(word), ..file.clone() };
        assert!(payments_could_heal_by(file, |_| {}), "no spare fits");
    }
}

#[test]
fn stores_that_an_operator_has_parted_since_keep_their_hosts() {
    let shared_hosts = Some(two_stores("a b c d e f f h i d e f h i").placement());
    let parted = ClusterFile { shared_hosts, ..two_stores("a b c d e f g h i d e f h i") };
    assert!(!payments_could_heal_by(parted, |_| {}));
}

#[test]
fn stores_that_share_their_spares_still_do_at_other_addresses_until_they_are_rearranged() {
    let mut file = two_stores("a b c d e f g h i d e f h i");
    (file.shared_hosts, file.first_version) = (Some(file.placement()), ClusterVersion::NEWEST);
    let first = Topology::new(file.clone()).unwrap();
    let logged = first.with_shared_hosts_logged().unwrap();
    assert_eq!(first.with_layout(logged.clone()).unwrap().with_shared_hosts_logged(), None);
    let could_heal = |homes, shared_hosts| {
        let edited = ClusterFile { shared_hosts, ..two_stores(homes) };
        payments_could_heal_by(edited, |layout| layout.clone_from(&logged))
    };
    assert!(could_heal("a b c z e f g h i z e f h i", file.shared_hosts.clone()));
    assert!(!could_heal("a b c z e f g h i z e f h i", None));
    assert!(!could_heal("a b c e e f g h i e e f h i", file.shared_hosts));
}

/// Its shard is on `d`, `e` and `f`, and its spare on `z`. Node 4, of `e`, says that it is on that host instead.
fn with_a_moved_node(host: &str) -> Topology {
    let listed = cluster("a b c d e f z");
    let store = NewStore { name: "seats".into(), kind: StoreKind::Kv, shards: 1 };
    let listed = change(&listed, Change::AddStore(store, (3..6).map(NodeId).collect()), 0).unwrap();
    let moved = listed.with_address(NodeId(4), &format!("{host}:9")).unwrap();
    moved.with_layout(listed.layout().clone()).unwrap()
}

#[test]
fn no_replica_goes_to_the_machine_to_which_another_has_moved() {
    for (host, spares) in [("y", vec![NodeId(6)]), ("z", Vec::new())] {
        let topology = with_a_moved_node(host);
        let homes = Homes::new(&topology, |_| true);
        assert_eq!(homes.best_first(&topology.shards()[0], 0, Zones::Any), spares);
    }
}

#[test]
fn another_machine_can_have_the_address_that_one_has_left_in_any_zone() {
    let listed = cluster("a@east b@mid c@west d@east");
    let spares = vec![NodeEntry { name: "new".into(), ..node(3, "d@west") }];
    let add = |topology| {
        change(topology, Change::AddHost(NewHost { spares: spares.clone(), authority: None }), 0)
    };
    let moved = listed.with_address(NodeId(3), "z:9").unwrap();
    assert!(add(&listed).is_err() && add(&moved).is_ok());
}

#[test]
fn a_moved_nodes_word_claims_a_host_for_its_store_and_opens_none() {
    let could_heal = |homes, node, host: &str| {
        let topology = Topology::new(two_stores(homes)).unwrap();
        let topology = topology.with_address(NodeId(node), &format!("{host}:9")).unwrap();
        let homes = Homes::new(&topology, |_| true);
        !homes.best_first(&topology.shards()[1], 0, Zones::Any).is_empty()
    };
    assert!(could_heal("a b c d e f g h i z", 3, "y"));
    assert!(!could_heal("a b c d e f g h i z", 3, "z"));
    assert!(!could_heal("a b c d e f g h i d", 9, "z"));
    assert!(!could_heal("a b c d e f g h i d", 6, "d"));
}

#[test]
fn a_removal_takes_only_nodes_that_its_name_must_mean() {
    let topology = with_a_moved_node("z");
    let leaving = |host: &str| {
        let removal = Change::RemoveHost(OldHost { host: host.into(), cancel: false });
        let later = change(&topology, removal, 0).ok()?;
        Some(Vec::from_iter(later.nodes().filter(|&it| later.is_leaving(it)).map(|it| it.0)))
    };
    assert_eq!(["e", "z", "n4,n7", ",", ""].map(leaving), [const { None }; 5]);
    assert_eq!(
        ["d", "n4", "n4,", "n4,n6"].map(leaving),
        [vec![3], vec![4], vec![4], vec![4, 6]].map(Some)
    );
}

fn grow(topology: &Topology, count: usize) -> Result<Topology, Invalid> {
    change(topology, Change::AddGroups(MoreGroups { count, overcommit: false }), 0)
}

fn upgraded(topology: &Topology) -> Topology {
    let (required, active) = (ClusterVersion::NEWEST, ClusterVersion::NEWEST);
    change(topology, Change::Upgrade(Versions { required, active }), 0).unwrap()
}

fn switched_at(topology: &Topology, from_ms: u64) -> Topology {
    let mut layout = topology.layout().clone();
    layout.advance_growth(GrowthStage::Switched { from_ms, since: Timestamp(from_ms) });
    topology.with_layout(layout).unwrap()
}

#[test]
fn a_growth_moves_only_the_ids_from_its_date_on() {
    let first = upgraded(&cluster("a b c"));
    let forming = grow(&first, 2).unwrap();
    let second = switched_at(&forming, 100);
    let third = switched_at(&grow(&second, 3).unwrap(), 200);
    let homes = |topology: &Topology, date_ms| {
        let ids = (0..64).map(|random| TxnId::from_parts(date_ms, random));
        Vec::from_iter(ids.map(|id| topology.decision_group_of(id)))
    };
    assert_eq!(homes(&forming, 500), homes(&first, 500));
    assert_eq!(homes(&third, 99), homes(&first, 99));
    assert_eq!(homes(&third, 199), homes(&second, 199));
    let counts = [99, 100, 199, 200].map(|it| BTreeSet::from_iter(homes(&third, it)).len());
    assert_eq!(counts, [1, 2, 2, 3]);
    assert!(!forming.extends(&second) && !switched_at(&forming, 101).extends(&second));
}

#[test]
fn new_decision_groups_get_idle_leaders_and_keep_to_the_zones() {
    let spares = ["d@east", "e@west"].into_iter().zip(3..).map(|(it, number)| node(number, it));
    let more = Change::AddCoordinators(NewHost { spares: spares.collect(), authority: None });
    let topology = change(&upgraded(&cluster("a@east b@west c@north")), more, 0).unwrap();
    let grown = grow(&topology, 2).unwrap();
    let members = grown.groups()[2].members;
    assert_eq!(members[0], NodeId(3), "the leaders are in the east");
    assert_eq!(BTreeSet::from_iter(members.map(|it| grown.node(it).zone.clone())).len(), 3);
}

/// A coordinator on each of the hosts, and a group for all but one.
fn with_many_groups(hosts: impl IntoIterator<Item = String>) -> Topology {
    let nodes = Vec::from_iter(hosts.into_iter().enumerate().map(|(number, it)| node(number, &it)));
    let catalog = Vec::from_iter(nodes.iter().map(|it| it.name.clone()));
    let groups = vec![catalog.clone(); nodes.len() - 1];
    Topology::new(ClusterFile { nodes, ..ClusterFile::of_groups(catalog, groups, Vec::new()) })
        .unwrap()
}

#[test]
fn as_many_groups_are_open_as_suit_the_coordinators_machines() {
    let on = |machines| with_many_groups((0..12).map(|it| format!("host-{}", it % machines)));
    assert_eq!([1, 3, 6, 12].map(|machines| on(machines).open_groups()), [2, 2, 5, 11]);
    assert_eq!(with_many_groups((1..=12).map(|it| format!("127.0.0.{it}"))).open_groups(), 2);
    assert_eq!(cluster("a a a").open_groups(), 1);
}

#[test]
fn a_growth_opens_every_group_even_on_one_machine() {
    let first = upgraded(&with_many_groups((0..12).map(|_| "localhost".into())));
    let forming = grow(&first, 12).unwrap();
    assert_eq!([&forming, &switched_at(&forming, 100)].map(Topology::open_groups), [2, 12]);
}

#[test]
fn a_growth_is_refused_with_the_reason() {
    let problem = |result: Result<Topology, Invalid>| result.unwrap_err().problem;
    let old = cluster("a b c d e f");
    assert!(problem(grow(&old, 2)).contains("upgrade finish"));
    let first = upgraded(&old);
    assert!(problem(grow(&first, 0)).contains("none can be removed"));
    assert!(problem(grow(&first, usize::MAX)).contains("must be at most 3"));
    assert!(
        problem(grow(&add_store(&first, "gifts", 1, 0).unwrap(), 2)).contains("gifts is being")
    );
    let growing = grow(&first, 2).unwrap();
    assert!(problem(grow(&growing, 3)).contains("are being added"));
    assert!(problem(add_store(&growing, "gifts", 1, 0)).contains("are being added"));
}
