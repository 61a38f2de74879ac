//! One member has two living holders, on the two sides of a partition. Only one side may ever go on.
//!
//! The *front* has the successor, and the shards. The former holder runs on *behind* the cut, where bad disks turn up later.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{GroupId, NodeId, Quorums, TxnId};
use ledgerline_node::Message;
use ledgerline_protocol as protocol;
use ledgerline_sim::clients::ops;
use ledgerline_sim::outages::Backup;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{C0, LOST_TRACK, Script};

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
        let nodes = script.cluster.topology.coordinators().to_vec();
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
        let sale = script.try_to_sell(C0);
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
            ensure!(
                bad.iter().all(|&it| script.doubts_its_disk(it)),
                "a bad disk has rejoined behind"
            );
        }
        script.cluster.network.heal();
        script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")])?;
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
