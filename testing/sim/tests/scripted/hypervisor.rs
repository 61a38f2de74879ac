//! A hypervisor tells of a resumption, wherever the snapshot has caught the process. In every run the
//! simulator also demands that no turn of a resumed process ends well.

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, Outcome};
use ledgerline_protocol::Response;
use ledgerline_sim::cluster::resumption::{Caught, Hypervisor, WallClock};
use ledgerline_sim::{clients::ops, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, Script};

const DECISIONS: GroupId = GroupId(1);

/// `C0` is down, and `C1` is snapshotted as `prepare` leaves it. It goes back to that after a sale
/// which only it and the dead `C2` have had.
fn forgets_no_sale(prepare: fn(&mut Script), caught: Caught) -> Result<()> {
    let [mut script, mut copy] = [(); 2].map(|()| {
        let mut script = Script::new();
        script.cluster.crash(C0);
        script.run_for(ms(1_650));
        prepare(&mut script);
        script
    });
    script.cluster.stall(C1, &[]);
    script.cluster.start(C1);
    let id = script.sell_and_die()?;
    let snapshot = copy.cluster.freeze(C1).under(Hypervisor::Tells(caught));
    script.cluster.thaw(snapshot, WallClock::Behind);
    script.cluster.start(C1);
    script.run_for(ms(200));
    let standing = script.cluster.replica(C1, DECISIONS).context(LOST_TRACK)?.standing;
    ensure!(
        matches!(standing, Standing::Suspect { lost: false, .. }),
        "its start did not count as a reboot: {standing:?}"
    );
    script.cluster.start(C0);
    script.does_not_deny(C0, id)?;
    script.finish()
}

fn leave_a_write_unfinished(script: &mut Script) {
    script.cluster.stall(C1, &[Lane::Log]);
    script.begin(C2, vec![ops::take("early", "1", "zoe")]);
}

#[test]
fn a_turn_that_began_before_the_snapshot_lets_nothing_out() -> Result<()> {
    forgets_no_sale(|_| {}, Caught { is_mid_step: true, sleeps_for: ms(20) })
}

#[test]
fn nor_does_the_very_first_turn_after_it() -> Result<()> {
    forgets_no_sale(|_| {}, Caught { is_mid_step: false, sleeps_for: ms(0) })
}

/// The write's job also writes the witness, before the core thread has noticed anything.
#[test]
fn a_write_that_ends_after_the_resumption_is_neither_acknowledged_nor_witnessed() -> Result<()> {
    forgets_no_sale(leave_a_write_unfinished, Caught { is_mid_step: false, sleeps_for: ms(20) })
}

#[test]
fn a_node_that_was_down_at_the_snapshot_starts_as_after_a_reboot() -> Result<()> {
    forgets_no_sale(|it| it.cluster.crash(C1), Caught { is_mid_step: false, sleeps_for: ms(0) })
}

#[test]
fn a_node_that_was_starting_at_the_snapshot_starts_again_as_after_a_reboot() -> Result<()> {
    forgets_no_sale(|it| it.cluster.crash(C1), Caught { is_mid_step: true, sleeps_for: ms(0) })
}

#[test]
fn a_save_of_every_machine_that_loses_nothing_needs_no_operator() -> Result<()> {
    let mut script = Script::new();
    script.commit_unlogged(C0, vec![ops::take("block", "1", "ann")])?;
    script.setup.topology.nodes().for_each(|node| script.cluster.save_and_restore(node));
    script.run_for(ms(100));
    script.commit(C0, vec![ops::take("block", "2", "bob")])?;
    let again = script.transaction(vec![ops::take("block", "1", "eve")]);
    let answer = script.call(C0, again, ms(1_000));
    ensure!(matches!(answer, Some(Response::Decided(Outcome::Aborted { .. }))), "{answer:?}");
    script.finish()
}
