//! A layout from before the oldest version that runs is raised to that one, and no further, without an operator.

use anyhow::{Result, ensure};
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_protocol::Request;
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, Script};

const RAISED: Versions =
    Versions { required: ClusterVersion::OLDEST, active: ClusterVersion::OLDEST };

impl Script {
    fn nodes_with_the_raised_layout(&mut self) -> usize {
        let nodes = self.setup.topology.nodes();
        nodes.filter(|&it| self.cluster.topology_of(it).layout().versions == RAISED).count()
    }
}

/// The coordinators die after ever more changes to their disks, until they have got through the start and the entry.
#[test]
fn it_is_raised_though_the_coordinators_die_at_any_step() -> Result<()> {
    let mut was_raised = Vec::new();
    for (version, changes) in [12, 14].into_iter().cycle().zip((0..120).step_by(3)) {
        let mut script =
            Script::with(Setup::steady(Shape::default()).with_obsolete_version(version));
        let nodes = Vec::from_iter(script.setup.topology.nodes());
        script.sell_seat("1")?;
        let lapse = vec![ops::add("gala", "lapsed", 1, None, None)];
        script.commit(C2, vec![ops::set_timer("ann", "cart", 600_000, lapse, "cart")])?;
        nodes.iter().for_each(|&node| script.cluster.crash(node));
        script.cluster.tuning.raises_obsolete_layouts = true;
        for node in [C0, C1, C2] {
            script.cluster.host(node).drive.state().fuse = Some(changes);
        }
        nodes.iter().for_each(|&node| script.cluster.start(node));
        let is_whole = |it: &mut Script| {
            [C0, C1, C2].iter().all(|&node| it.cluster.host(node).drive.state().fuse.is_some())
        };
        script.until(script.now() + ms(20_000), "it is raised or dead", |it| {
            !is_whole(it) || it.nodes_with_the_raised_layout() == nodes.len()
        })?;
        was_raised.push(is_whole(&mut script));
        script.until(script.now() + ms(5_000), "all have the raised layout", |it| {
            it.nodes_with_the_raised_layout() == nodes.len()
        })?;
        [C0, C1, C2].into_iter().for_each(|it| script.cluster.host(it).drive.state().fuse = None);
        script.run_for(ms(3_000));
        script.commit(C2, vec![ops::cancel_timer("ann", "cart")])?;
        script.finds_sold(&["1"])?;
    }
    ensure!(was_raised.first() == Some(&false) && was_raised.last() == Some(&true), LOST_TRACK);
    Ok(())
}

#[test]
fn so_is_one_whose_upgrade_had_stopped_after_its_first_step() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_obsolete_version(14));
    let halfway = Versions { active: ClusterVersion(14), ..RAISED };
    script.cluster.ask(C0, Request::Reshape(Change::Upgrade(halfway).into()));
    script.run_for(ms(1_000));
    ensure!(script.cluster.topology_of(C1).layout().versions == halfway, LOST_TRACK);
    script.cluster.tuning.raises_obsolete_layouts = true;
    script.restart(&[C0, C1, C2]);
    script.run_for(ms(3_000));
    ensure!(script.nodes_with_the_raised_layout() == script.setup.topology.nodes().len());
    script.finish()
}
