//! One member has two living holders, on the two sides of a partition. Only one side may ever go on.
//!
//! The *front* has the successor, and the shards. The former holder runs on *behind* the cut, where bad disks turn up later.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Quorums, Topology, TxnId};
use ledgerline_node::Message;
use ledgerline_protocol as protocol;
use ledgerline_sim::clients::ops;
use ledgerline_sim::outages::Backup;
use ledgerline_sim::{Setup, Shape, ms, us};

use crate::{C0, C1, C2, LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Successor {
    Empty,
    Copy,
    /// It joins on the answers of whoever is there, as a member of an even group did in release 0.4.
    Vouched,
    Newcomer,
}

#[derive(Clone, Copy, Debug)]
struct Scene {
    size: usize,
    limit: Option<usize>,
    /// How many of the other members are in front.
    front: usize,
    successor: Successor,
    /// The disks that turn up behind are copies from before the cut, as far as the limit allows. The rest are empty.
    has_copies: bool,
}

impl Script {
    fn of_size(size: usize, limit: Option<usize>) -> Result<Self> {
        let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
        let setup = Setup::steady(shape).with_spares(0, 1);
        let mut script = Self::with(limit.iter().fold(setup, |it, &n| it.with_old_disks(n as u8)));
        script.sell_seat("0")?;
        script.run_for(ms(500));
        Ok(script)
    }

    /// It replaces any other partition.
    fn cut_off(&mut self, behind: &[NodeId]) {
        let rest = Vec::from_iter(self.cluster.topology.nodes().filter(|it| !behind.contains(it)));
        self.cluster.network.heal();
        self.cut(behind, &rest);
    }

    /// The catalog stays whole, so that one group's move is enough for a sale.
    fn keep_the_move_from(&mut self, behind: &[NodeId]) {
        let behind = behind.to_vec();
        self.cluster.hold = Some(Box::new(move |(from, to), message| match message {
            Message::Replica(DECISION, _) => behind.contains(&from) != behind.contains(&to),
            _ => matches!(message, Message::Protocol(protocol::Message::Layout(_))),
        }));
    }

    fn try_to_sell(&mut self, via: NodeId) -> Option<TxnId> {
        let ask = self.transaction(vec![ops::take("block", "1", "ann")]);
        let id = ask.id();
        self.decide(via, ask).ok().and(id)
    }
}

impl Scene {
    /// In every group of even size, under every limit that allows for the former holder, with half in front and with one more.
    fn play_all(successor: Successor) -> Result<()> {
        let is_old = usize::from(successor != Successor::Newcomer);
        for size in [6, 8, 10, 12] {
            let limits = (is_old..Quorums::of(size).minority()).map(Some);
            for limit in [None].into_iter().chain(limits) {
                for (front, has_copies) in [(0, false), (0, true), (1, false), (1, true)] {
                    let scene =
                        Self { size, limit, front: size / 2 + front, successor, has_copies };
                    scene.play().with_context(|| format!("{scene:?}"))?;
                }
            }
        }
        Ok(())
    }

    fn play(self) -> Result<()> {
        let Self { size, limit, successor, .. } = self;
        let mut script = Script::of_size(size, limit)?;
        let mut nodes = script.cluster.topology.coordinators().to_vec();
        // The catalog's leader is the former holder of a move. If it were told, its log would tell everybody.
        nodes[..size].rotate_left(usize::from(successor == Successor::Newcomer));
        let (front, behind) = nodes[..size].split_at(self.front);
        let (&former, neighbours) = behind.split_last().context(LOST_TRACK)?;
        // A machine that was replaced counts as an old disk. One whose member has moved does not.
        let is_old = usize::from(successor != Successor::Newcomer);
        let minority = Quorums::of(size).minority();
        let bad = &front[1..=minority - is_old];
        let copies = if self.has_copies { limit.unwrap_or(minority) - is_old } else { 0 };
        let mut disks =
            Vec::from_iter(bad[..copies].iter().map(|&it| script.cluster.back_up_disk(it)));
        disks.resize_with(bad.len(), Backup::default);

        let original = if successor == Successor::Newcomer {
            script.keep_the_move_from(behind);
            let layout = script.layout_that_moves(former, nodes[size]);
            script.tell(&[front, &nodes[size..]].concat(), &layout);
            None
        } else {
            script.cut_off(behind);
            script.run_for(ms(100));
            let original = script.cluster.replace(former, successor == Successor::Empty);
            script.cut_off(neighbours);
            Some(original.context(LOST_TRACK)?)
        };
        if successor == Successor::Vouched {
            script.run_for(ms(100));
            script.vouch_for_rebooted(&[former]);
        }
        let sale = script.try_to_sell(front[0]);
        let must_sell = Quorums::of(size).is_majority(front.len())
            || successor == Successor::Vouched
            || successor == Successor::Copy && limit == Some(1);
        ensure!(sale.is_some() || !must_sell, "the front sells nothing");

        script.cut_off(&[behind, bad].concat());
        script.cluster.hold = None;
        for (&node, disk) in bad.iter().zip(disks) {
            script.cluster.cut_power(node);
            script.cluster.put_disk_back(node, disk);
            script.cluster.start(node);
        }
        original.into_iter().for_each(|it| script.cluster.switch_back(it, ms(0)));
        if let Some(sale) = sale {
            script.does_not_deny(neighbours[0], sale)?;
            let standing = script.cluster.replica(former, DECISION).map(|it| it.standing);
            ensure!(standing == Some(Standing::Sound), "{LOST_TRACK}");
            ensure!(
                bad.iter().all(|&it| script.doubts_its_disk(it)),
                "a bad disk has rejoined behind"
            );
        }
        script.cluster.network.heal();
        script.commit_unlogged(front[0], vec![ops::take("block", "2", "bob")])?;
        script.finish()
    }
}

#[test]
fn a_machine_that_is_rebuilt_on_an_empty_disk_makes_no_second_majority() -> Result<()> {
    Scene::play_all(Successor::Empty)
}

#[test]
fn nor_does_one_that_is_rebuilt_on_a_copy() -> Result<()> {
    Scene::play_all(Successor::Copy)
}

#[test]
fn nor_one_that_has_joined_on_the_answers_of_half() -> Result<()> {
    Scene::play_all(Successor::Vouched)
}

#[test]
fn a_member_that_moves_makes_no_second_majority() -> Result<()> {
    Scene::play_all(Successor::Newcomer)
}

/// No side can have a majority without every member's machine, so the rest need not be sound.
#[test]
fn half_of_a_group_take_the_other_half_back_on_empty_disks_once_all_of_those_are_up() -> Result<()>
{
    for size in [6, 12] {
        let mut script = Script::of_size(size, None)?;
        let emptied = script.cluster.topology.coordinators()[size / 2..size].to_vec();
        for &node in &emptied {
            script.cluster.cut_power(node);
            script.cluster.put_disk_back(node, Backup::default());
        }
        script.cluster.start(emptied[0]);
        script.run_for(ms(2_000));
        ensure!(script.doubts_its_disk(emptied[0]), "it has rejoined on the answers of half");
        emptied.iter().for_each(|&node| script.cluster.start(node));
        script.sell_seat("1")?;
        script.finds_sold(&["0", "1"])?;
        script.finish()?;
    }
    Ok(())
}

/// The first to log the successor's generation loses its disk, and rejoins on the word of the former holder and of two
/// who have yet to hear. The successor must not go on counting that one.
#[test]
fn a_successor_waits_until_a_majority_has_had_its_generation_at_once() -> Result<()> {
    let mut script = Script::of_size(5, None)?;
    let (replaced, forgetful, unaware, [shared, other]) = (NodeId(3), NodeId(4), C1, [C0, C2]);
    let generation =
        |it: &mut Script| it.cluster.replica(replaced, DECISION).map(|it| it.storage.generation);
    let first = generation(&mut script).context(LOST_TRACK)?;
    let next = format!("Generation {{ number: {}", first + 1);
    script.hold(move |(from, to), it| from == replaced && to != forgetful && it.contains(&next));
    script.cut_off(&[unaware]);
    let mut machine = script.cluster.replace(replaced, true).context(LOST_TRACK)?;
    while generation(&mut script) <= Some(first) {
        script.run_for(us(20));
    }
    script.cut_off(&[replaced, forgetful]);
    script.run_for(ms(100));

    script.cluster.hold = None;
    script.cut_off(&[replaced]);
    script.cluster.cut_power(forgetful);
    script.cluster.put_disk_back(forgetful, Backup::default());
    script.cluster.take_turns(&mut machine);
    script.cut_off(&[other]);
    script.cluster.start(forgetful);
    script
        .until(script.now() + ms(2_000), "it has rejoined", |it| !it.doubts_its_disk(forgetful))?;
    script.run_for(ms(1_000));

    script.cut_off(&[unaware, forgetful]);
    script.cluster.take_turns(&mut machine);
    if let Some(sale) = script.try_to_sell(shared) {
        script.cut_off(&[unaware, forgetful, replaced]);
        script.cluster.take_turns(&mut machine);
        script.does_not_deny(unaware, sale)?;
    }
    ensure!(script.doubts_its_disk(replaced), "the successor has joined, and only two know of it");
    Ok(())
}

/// Each takes the other's connections before that has rejoined. All links are renewed each time, so the group suffers too.
#[test]
fn of_two_machines_that_outbid_each_other_the_old_one_gives_way_though_neither_rejoins()
-> Result<()> {
    let (mut script, node) = (Script::of_size(6, None)?, NodeId(5));
    let catalogs = |it: &mut Script| it.cluster.replica(node, Topology::CATALOG);
    let first = catalogs(&mut script).context(LOST_TRACK)?.storage.generation;
    let answers = Vec::from_iter((0..5).map(|it| (NodeId(it), node)));
    let mut machine = script.cluster.replace(node, true).context(LOST_TRACK)?;
    // The new machine, the old, and the new again.
    for generation in first + 1..=first + 3 {
        while catalogs(&mut script).context(LOST_TRACK)?.storage.generation < generation {
            ensure!(script.now() < ms(5_000), "{LOST_TRACK}");
            script.run_for(us(20));
        }
        script.cluster.network.cut(&answers);
        script.run_for(ms(50));
        let standing = catalogs(&mut script).context(LOST_TRACK)?.standing;
        ensure!(matches!(standing, Standing::Suspect { .. }), "{LOST_TRACK}");
        ensure!(!script.cluster.would_give_way(node), "one displacement proves nothing");
        script.cluster.network.mend(&answers);
        script.cluster.take_turns(&mut machine);
        [Topology::CATALOG, DECISION]
            .into_iter()
            .for_each(|it| script.expect_exposure(&[node], it));
    }
    script.until(script.now() + ms(1_000), "it gives way", |it| it.cluster.would_give_way(node))
}

/// Every present member has seen `C1` go further, but the former holder has not. The two hold the same bytes as if `C2`
/// had died at the time of the snapshot. Only the want of a tally keeps them from answering.
fn go_back_beside_a_former_holder() -> Script {
    let mut script = Script::of_size(3, None).unwrap();
    let spare = script.cluster.topology.coordinators()[3];
    let (backup, witnesses) =
        (script.cluster.back_up_disk(C1), script.cluster.host(C1).drive.state().witnesses.clone());
    script.keep_the_move_from(&[C0]);
    let layout = script.layout_that_moves(C0, spare);
    script.tell(&[C1, C2, spare], &layout);
    let sale = script.try_to_sell(C2).expect(LOST_TRACK);
    script.run_for(ms(500));

    script.cut_off(&[C0, C1]);
    script.cluster.hold = None;
    script.cluster.has_lost_data = true;
    script.cluster.crash(C1);
    script.cluster.put_disk_back(C1, backup);
    script.cluster.host(C1).drive.state().witnesses = witnesses;
    [Topology::CATALOG, DECISION].into_iter().for_each(|it| script.expect_exposure(&[C1], it));
    script.cluster.start(C1);
    script.does_not_deny(C0, sale).unwrap();
    script
}

#[test]
fn a_disk_that_goes_back_with_its_witness_denies_no_sale_beside_a_former_holder() {
    go_back_beside_a_former_holder();
}

// Known issue: unseen-snapshot
#[test]
#[should_panic(expected = "the two have a leader of their own")]
fn nor_do_the_two_make_a_second_majority() {
    let replica = go_back_beside_a_former_holder().cluster.replica(C0, DECISION);
    let leader = replica.and_then(|it| it.leader);
    assert!(![Some(C0), Some(C1)].contains(&leader), "the two have a leader of their own");
}
