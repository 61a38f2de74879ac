//! An operator has said how many of the coordinators' disks can be old, so fewer need return from a power cut.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{NodeId, Quorums};
use ledgerline_sim::clients::ops;
use ledgerline_sim::outages::Backup;
use ledgerline_sim::{Setup, Shape, ms, probes};

use crate::{C0, Script};

fn limited(size: usize, old_disks: usize) -> Script {
    let shape = Shape { coordinators: size, replicas: size, ..Shape::default() };
    Script::with(Setup::steady(shape).with_old_disks(old_disks as u8))
}

fn every_limit(sizes: &[usize]) -> Vec<(usize, usize)> {
    let limits = |&size: &usize| (0..Quorums::of(size).minority()).map(move |it| (size, it));
    sizes.iter().flat_map(limits).collect()
}

#[test]
fn as_few_as_each_limit_needs_sell_within_five_seconds_and_one_fewer_wait() -> Result<()> {
    for (size, old_disks) in every_limit(&[3, 5, 6, 7, 12]) {
        let (mut script, case) = (limited(size, old_disks), format!("{old_disks} of {size}"));
        let topology = script.setup.topology.clone();
        let needed = Quorums::of(size).needed_despite(old_disks);
        let shards = topology.shards().iter().map(|it| it.members[0]);
        let dead =
            Vec::from_iter(topology.coordinators()[needed - 1..].iter().copied().chain(shards));
        script.commit(C0, vec![ops::take("block", "1", "ann")])?;
        script.cut_all_power();
        script.start_all_but(&dead);
        script.run_for(ms(2_000));
        ensure!(!script.has_a_sound_coordinator(), "{case}: too few have gone on");
        script.cut_all_power();
        script.start_all_but(&dead[1..]);
        script.commit_unlogged(C0, vec![ops::take("block", "2", "bob")]).context(case)?;
        script.finds_sold(&["1", "2"])?;
        script.finish()?;
    }
    Ok(())
}

/// Of the seats, one replica has the sale and is away, one has missed it, and one goes back to before it.
struct Cut {
    script: Script,
    /// The coordinators that still have the sale, and then that replica.
    keepers: Vec<NodeId>,
}

impl Script {
    fn has_a_sound_coordinator(&mut self) -> bool {
        let topology = self.setup.topology.clone();
        topology.coordinators().iter().any(|&node| {
            let replicas = self.cluster.status(node).map(|it| it.replicas).unwrap_or_default();
            replicas.iter().any(|it| it.standing == ledgerline_model::status::Standing::Sound)
        })
    }

    /// A bare majority sells seat 1 after `meanwhile`. In a power cut, so many of it go back to before both, and so many are emptied.
    fn forget_a_sale(
        mut self,
        [old, empty]: [usize; 2],
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Cut> {
        let topology = self.setup.topology.clone();
        let nodes = topology.coordinators();
        let (majority, absent) = nodes.split_at(Quorums::of(nodes.len()).majority());
        let (bad, keepers) = majority.split_at(old + empty);
        self.commit(C0, vec![ops::take("block", "0", "ann")])?;
        self.run_for(ms(500));
        let stores = topology.shards().iter().map(|it| it.members[1]);
        let restored = Vec::from_iter(bad[..old].iter().copied().chain(stores));
        let backups = Vec::from_iter(restored.iter().map(|&it| self.cluster.back_up_disk(it)));
        meanwhile(&mut self)?;
        let behind = topology.shards().iter().map(|it| it.members[2]);
        absent.iter().copied().chain(behind).for_each(|node| self.cluster.crash(node));
        self.commit(C0, vec![ops::take("block", "1", "ann")])?;
        self.run_for(ms(500));
        self.cut_all_power();
        restored
            .into_iter()
            .zip(backups)
            .for_each(|(node, it)| self.cluster.put_disk_back(node, it));
        bad[old..].iter().for_each(|&node| self.cluster.put_disk_back(node, Backup::default()));
        let leaders = topology.shards().iter().map(|it| it.members[0]);
        Ok(Cut { script: self, keepers: keepers.iter().copied().chain(leaders).collect() })
    }
}

impl Cut {
    fn sells_the_seat_again(&mut self) -> bool {
        self.script.start_all_but(&self.keepers);
        self.script.run_for(ms(3_000));
        self.script.commit_unlogged(C0, vec![ops::take("block", "1", "eve")]).is_ok()
    }

    fn waits_and_keeps_the_sale(mut self) -> Result<()> {
        ensure!(!self.sells_the_seat_again(), "seat 1 has been sold twice");
        ensure!(!self.script.has_a_sound_coordinator(), "they have gone on without the sale");
        self.script.start_all_but(&[]);
        self.script.commit(C0, vec![ops::take("block", "2", "bob")])?;
        self.script.finds_sold(&["1", "2"])?;
        self.script.finish()
    }
}

#[test]
fn as_many_old_disks_as_each_limit_allows_lose_nothing_even_beside_empty_ones() -> Result<()> {
    for (size, old) in every_limit(&[3, 5, 6, 12]) {
        for empty in [0, Quorums::of(size).minority() - old] {
            let cut = limited(size, old).forget_a_sale([old, empty], |_| Ok(()))?;
            cut.waits_and_keeps_the_sale().context(format!("{old} and {empty} of {size}"))?;
        }
    }
    Ok(())
}

/// This is what an operator gives up. In an even group a limit of none still allows one.
#[test]
fn with_one_old_disk_more_a_seat_is_sold_twice_and_the_check_finds_it() -> Result<()> {
    for (size, old) in every_limit(&[3, 5, 6, 12]).into_iter().filter(|it| it.0 % 2 + it.1 > 0) {
        let mut cut = limited(size, old).forget_a_sale([old + 1, 0], |_| Ok(()))?;
        cut.script.cluster.has_lost_data = true;
        ensure!(cut.sells_the_seat_again(), "{old} of {size}: the limit was not needed");
        let sim = &cut.script;
        let checked = ledgerline_history::check::unfinished(&sim.terms(), &sim.history);
        ensure!(checked.is_err(), "{old} of {size}: the history passes");
    }
    Ok(())
}

#[test]
fn disks_from_before_the_limit_was_raised_do_not_bring_the_lower_one_back() -> Result<()> {
    for (size, raised) in [(5, None), (6, None), (12, Some(2)), (12, None)] {
        let old = raised.map_or(Quorums::of(size).minority(), usize::from);
        let cut = limited(size, 1).forget_a_sale([old, 0], |it| it.limit_old_disks(raised))?;
        cut.waits_and_keeps_the_sale().context(format!("{raised:?} of {size}"))?;
    }
    Ok(())
}

/// Otherwise emptied disks could add up to a majority that has only the cluster file's number.
#[test]
fn nobody_rejoins_before_it_has_the_higher_limit() -> Result<()> {
    let (mut script, node) = (limited(6, 1), NodeId(5));
    script.limit_old_disks(None)?;
    script.cluster.crash(node);
    script.cluster.put_disk_back(node, Backup::default());
    script.hold(move |(_, to), message| to == node && message.contains("Layout("));
    script.cluster.start(node);
    script.run_for(ms(2_000));
    probes::demand("an answer comes from a layout that allows more old disks")?;
    let replicas = script.cluster.status(node).context("it is down")?.replicas;
    ensure!(replicas.iter().all(|it| it.last_index == 0), "it has joined: {replicas:?}");
    script.release();
    script.finish()
}

#[test]
fn a_limit_that_is_set_later_outlasts_a_power_cut() -> Result<()> {
    let mut script = limited(12, 5);
    script.limit_old_disks(Some(1))?;
    script.cut_all_power();
    script.start_all_but(&Vec::from_iter((7..12).map(NodeId)));
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    script.finish()
}
