//! What `init` chooses and says, judged by taking hosts and zones away from the file that it writes.

use std::collections::BTreeMap;

use itertools::Itertools;
use ledgerline_local::{Host, Plan, Wishes};
use ledgerline_model::{Topology, cluster::ClusterFile};

fn hosts(text: &str) -> Vec<Host> {
    text.split_terminator(',').map(|host| host.parse().unwrap()).collect()
}

/// A host for each letter, which is its zone.
fn in_zones(prefix: &str, zones: &str) -> Vec<Host> {
    hosts(&zones.chars().enumerate().map(|(i, zone)| format!("{prefix}{i}@{zone}")).join(","))
}

fn wishes(zones: &str, coordinator_zones: &str) -> Wishes {
    Wishes {
        hosts: in_zones("h", zones),
        coordinator_hosts: in_zones("c", coordinator_zones),
        stores: vec!["seats:kv:5".parse().unwrap()],
        base_port: 7400,
        ..Wishes::default()
    }
}

fn refusal(wishes: Wishes) -> String {
    format!("{:#}", wishes.plan("id").unwrap_err())
}

/// The groups that have no majority without these hosts.
fn stopped(file: &ClusterFile, lost: &[&str]) -> Vec<String> {
    let host: BTreeMap<_, _> =
        file.nodes.iter().map(|it| (&it.name, it.peer.split(':').next().unwrap())).collect();
    let mut groups = vec![("catalog".to_owned(), &file.catalog)];
    for (name, all) in [("decision", &file.decision_groups), ("seats", &file.stores[0].shards)] {
        groups.extend(all.iter().enumerate().map(|(i, members)| (format!("{name}-{i}"), members)));
    }
    groups.retain(|(_, members)| {
        members.iter().filter(|it| !lost.contains(&host[it])).count() <= members.len() / 2
    });
    groups.into_iter().map(|(name, _)| name).collect()
}

fn by_zone<'a>(hosts: impl IntoIterator<Item = &'a Host>) -> BTreeMap<&'a str, Vec<&'a str>> {
    let pairs = hosts.into_iter().map(|it| (it.zone.as_deref().unwrap(), it.name.as_str()));
    pairs.into_group_map().into_iter().collect()
}

/// Checks each sentence, and returns the zones that the cluster survives.
fn check_claims<'a>(wishes: &'a Wishes, Plan { file, survival }: &Plan) -> Vec<&'a str> {
    let said = survival.to_string();
    for (subject, is_store) in [("The coordinators", false), ("The stores", true)] {
        let claim = said.split(&format!("{subject} survive the loss of any ")).nth(1).unwrap();
        let claim = claim.lines().next().unwrap().replace([',', '.'], "").replace(" and", "");
        let [any, _, "Losing", ref example @ .., "stops", group] =
            claim.split(' ').collect_vec()[..]
        else {
            panic!("{said}")
        };
        let any: usize = any.parse().unwrap();
        assert_eq!(any, if is_store { 1 } else { (file.catalog.len() - 1) / 2 });
        assert!(example.len() == any + 1 && stopped(file, example).contains(&group.into()));
        let nodes = file.nodes.iter().filter(|it| it.name.starts_with("seats") == is_store);
        for lost in nodes.map(|it| it.host()).unique().combinations(any) {
            assert!(stopped(file, &lost).iter().all(|it| it.starts_with("seats") != is_store));
        }
    }
    let mut zones = by_zone(wishes.hosts.iter().chain(&wishes.coordinator_hosts));
    zones.retain(|zone, hosts| {
        let here = file.nodes.iter().filter(|it| hosts.contains(&it.host())).collect_vec();
        assert!(here.iter().all(|it| it.zone.as_deref() == Some(zone)));
        let survives = stopped(file, hosts).is_empty();
        let is_promised = said.contains(&format!("survives the loss of zone {zone}."));
        assert_eq!(is_promised, survives && !here.is_empty(), "{said}");
        assert_eq!(said.contains(&format!("losing zone {zone} stops")), !survives, "{said}");
        survives
    });
    zones.into_keys().collect()
}

/// Whether any placement of a group on these hosts outlasts each of `zones`.
fn is_possible(hosts: &[Host], size: usize, zones: &[&str]) -> bool {
    let most = |zone| if zones.contains(&zone) { (size - 1) / 2 } else { size };
    by_zone(hosts).iter().map(|(zone, hosts)| hosts.len().min(most(zone))).sum::<usize>() >= size
}

#[test]
fn any_hosts_get_the_safest_layout_that_they_allow_and_a_true_account_of_it() {
    let mut seen = BTreeMap::new();
    for seed in 0..1_500 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let letters = rng.choice(["a", "ab", "aaab", "abc", "aaaabc", "aabbc", "aabcde"]).unwrap();
        let [count, own] = [rng.usize(3..=12), rng.usize(3..=12) * rng.usize(..2)];
        let mut draw = |count| {
            String::from_iter((0..count).map(|_| rng.choice(letters.bytes()).unwrap() as char))
        };
        let mut wishes = wishes(&draw(count), &draw(own));
        wishes.coordinator_replicas = rng.choice([3, 5, 6, 7, 12]).filter(|_| rng.u8(..3) == 0);
        let least = wishes.coordinator_replicas.unwrap_or(3);
        wishes.coordinators = rng.bool().then(|| rng.usize(least..=13));

        let zones = by_zone(wishes.hosts.iter().chain(&wishes.coordinator_hosts));
        let zones = zones.into_keys().collect_vec();
        let homes = if own == 0 { &wishes.hosts } else { &wishes.coordinator_hosts };
        let aims = match zones.len() {
            1 | 2 => zones.iter().copied().powerset().collect(),
            _ => vec![zones.clone()],
        };
        let most = wishes.coordinators.unwrap_or(if own == 0 { 6 } else { own });
        let usual = [3, 5].into_iter().chain(6..=most.min(12));
        let sizes = wishes.coordinator_replicas.map_or(usual.collect(), |size| vec![size]);
        let possible = aims.iter().cartesian_product(sizes).filter(|&(aim, size)| {
            let are_enough = wishes.coordinators.is_none_or(|count| count >= size);
            are_enough && is_possible(homes, size, aim) && is_possible(&wishes.hosts, 3, aim)
        });
        let best = possible.map(|(aim, size)| (aim.len(), size)).max();

        let plan = wishes.plan("id");
        let got =
            plan.as_ref().ok().map(|it| (check_claims(&wishes, it).len(), it.file.catalog.len()));
        assert_eq!(got, best, "seed {seed}: {wishes:?} {:?}", plan.err());
        *seen.entry(got).or_insert(0) += 1;
    }
    for kind in [None, Some((0, 5)), Some((1, 3)), Some((1, 5)), Some((3, 3)), Some((3, 5))] {
        assert!(seen[&kind] >= 20, "{seen:?}");
    }
}

#[test]
fn the_defaults_are_all_the_coordinators_where_that_is_safe_and_a_coordinator_for_each_host_of_theirs()
 {
    for (zones, coordinator_zones, coordinators, replicas) in [
        ("abc", "", 3, 3),
        ("aabc", "", 3, 3),
        ("aabbc", "", 5, 5),
        ("aaaaaaaa", "", 6, 6),
        ("aabbcc", "", 6, 6),
        ("aaabbc", "", 5, 5),
        ("aaabc", "", 3, 3),
        ("abc", "aabbc", 5, 5),
        ("abc", "aaabc", 5, 3),
        ("abc", "aaaabbbbcccc", 12, 12),
    ] {
        let file = wishes(zones, coordinator_zones).plan("id").unwrap().file;
        assert_eq!((file.nodes.len() - 15, file.catalog.len()), (coordinators, replicas));
    }
}

#[test]
fn any_seven_of_twelve_coordinators_suffice_or_else_the_plan_says_so() {
    for coordinator_replicas in [None, Some(5), Some(10), Some(11)] {
        let wishes = Wishes { coordinator_replicas, ..wishes("abc", "aaaabbbbcccc") };
        let Plan { file, survival } = wishes.plan("id").unwrap();
        let mut losses = wishes.coordinator_hosts.iter().map(|it| it.name.as_str()).combinations(5);
        let suffice = losses.all(|lost| stopped(&file, &lost).is_empty());
        assert_eq!(suffice, coordinator_replicas.is_none_or(|it| it > 10));
        assert_eq!(survival.to_string().contains("12 coordinators is not enough"), !suffice);
    }
}

#[test]
fn wishes_that_would_break_a_promise_are_refused() {
    let of = |size, wishes| Wishes { coordinator_replicas: Some(size), ..wishes };
    let named = |text| Wishes { hosts: hosts(text), ..wishes("", "") };
    for (wishes, why) in [
        (of(5, wishes("aaabc", "")), "losing zone a would stop catalog"),
        (of(6, wishes("aaabbc", "")), "losing zone a would stop catalog"),
        (wishes("abc", "aaaaa"), "losing zone a would stop catalog"),
        (wishes("bbc", "abc"), "losing zone b would stop seats-0"),
        (of(12, wishes("abc", "")), "12 replicas need at least 12 hosts"),
        (Wishes { hosts: hosts("x,y,z"), ..wishes("", "abc") }, "every host a zone"),
        (named("db1,DB1,db2"), "listed twice"),
        (named("db1,db1.,db2"), "listed twice"),
        (named("[fd00::1],[fd00:0::1],db2"), "listed twice"),
        (named("db1@east,db2@East,db3@west"), "spelled in two ways"),
    ] {
        let said = refusal(wishes);
        assert!(said.contains(why), "{said}");
    }
    assert!(["a@east ", "a@b@c", "a@", "@b"].iter().all(|it| it.parse::<Host>().is_err()));
}

#[test]
fn zones_are_kept_in_the_file_and_are_no_part_of_its_fingerprint() {
    let mut file = wishes("abc", "").plan("id").unwrap().file;
    assert_eq!(ClusterFile::parse(&file.to_toml()).unwrap(), file);
    let fingerprint = Topology::new(file.clone()).unwrap().fingerprint();
    assert!(file.nodes.iter_mut().all(|node| node.zone.take().is_some()));
    assert!(!file.to_toml().contains("zone"));
    let without = Topology::new(ClusterFile::parse(&file.to_toml()).unwrap()).unwrap();
    assert_eq!(without.fingerprint(), fingerprint);
}

#[test]
fn a_file_that_has_lost_its_first_version_has_another_fingerprint() {
    let file = wishes("abc", "").plan("id").unwrap().file;
    let without = ClusterFile { first_version: Default::default(), ..file.clone() };
    let [whole, edited] = [file, without].map(|it| Topology::new(it).unwrap().fingerprint());
    assert_ne!(whole, edited);
}

/// With one node on each host, no store is beside another.
#[test]
fn every_default_spare_is_open_to_every_store() {
    use ledgerline_model::layout::{Homes, Zones};

    let stores = ["seats:kv:1", "payments:ledger:1"].map(|it| it.parse().unwrap()).into();
    let (hosts, coordinator_hosts) = (hosts("d,e,f,g,h,i"), hosts("a,b,c"));
    let wishes = Wishes { hosts, coordinator_hosts, stores, ..wishes("", "") };
    let mut file = wishes.plan("id").unwrap().file;
    wishes.add_spares(&mut file, None).unwrap();
    let topology = ledgerline_model::Topology::new(file).unwrap();
    for shard in topology.shards() {
        let lost = topology.host_of(shard.members[0]);
        let homes = Homes::new(&topology, |it| topology.host_of(it) != lost);
        assert_eq!(homes.best_first(shard, 0, Zones::NoWorse).len(), topology.spares().count() / 2);
    }
}

#[test]
fn keys_can_be_made_whatever_the_stores_are_called() {
    let (longest, outgrown) = ("l".repeat(60), "o".repeat(60));
    let names =
        ["seats", "Seats", "SEATS", "-gifts", "-", "_", "7", "Store0", "coordinator", &longest];
    let stores =
        names.iter().map(|name| format!("{name}:kv:2")).chain([format!("{outgrown}:kv:11")]);
    let stores = stores.map(|it| it.parse().unwrap()).collect();
    let file = Wishes { stores, ..wishes("abc", "") }.plan("id").unwrap().file;
    let firsts = file.stores.iter().map(|it| it.shards[0][0].strip_suffix("-0a").unwrap());
    let stems = "seats store1 store2 store3 store4 _ 7 Store0 coordinator";
    assert_eq!(firsts.clone().join(" "), format!("{stems} {longest} store5"));

    let dir = tempfile::tempdir().unwrap();
    let keys = ledgerline_security::Keys(dir.path().join("keys"));
    ledgerline_security::issue(&Topology::new(file).unwrap(), &keys, None).unwrap();
}

#[test]
fn the_groups_suit_the_machines_and_are_led_apart_and_all_open() {
    let groups = |network: &str, count: usize| {
        let coordinator_hosts = hosts(&(1..=count).map(|it| format!("{network}.{it}")).join(","));
        let wishes = Wishes { hosts: hosts("x,y,z"), coordinator_hosts, ..wishes("", "") };
        let topology = Topology::new(wishes.plan("id").unwrap().file).unwrap();
        let groups = topology.coordinator_groups();
        assert!(groups.iter().map(|it| topology.node(it.members[0]).host()).all_unique());
        assert_eq!(topology.open_groups(), groups.len() - 1);
        topology.open_groups()
    };
    assert_eq!([3, 5, 6, 8, 12, 20].map(|count| groups("192.0.2", count)), [2, 4, 5, 6, 6, 10]);
    assert_eq!([3, 5, 6, 12].map(|count| groups("127.0.0", count)), [2; 4]);
    assert_eq!([3, 5, 12].map(|size| ledgerline_model::groups_that_suit(12, size)), [11, 11, 6]);
}

/// A local restore has as many coordinators as the old cluster, which may have been given any number.
#[test]
fn any_number_of_coordinators_has_a_usual_layout() {
    for size in [3].into_iter().chain(5..=12) {
        for count in size..=40 {
            let stores = wishes("", "").stores;
            let layout = ledgerline_local::Layout::local(count, size, stores);
            let hosts = hosts(&(0..layout.nodes()).join(","));
            let file = layout.cluster_file("id".into(), &hosts, &[], |_| String::new());
            file.unwrap_or_else(|error| panic!("{count} in groups of {size}: {error}"));
        }
    }
}
