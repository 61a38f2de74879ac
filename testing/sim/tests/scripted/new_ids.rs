//! The date that a coordinator puts in the ids that it makes, just after it has started.

use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::Tuning;
use ledgerline_sim::{Setup, Shape, Time, ms, unix_ms};

use crate::dates::commit;
use crate::{C0, C1, C2, Script};

const HOUR_S: u64 = 3_600;

impl Script {
    /// Its log's date is half a minute old.
    fn between_two_ticks(setup: Setup) -> Result<Self> {
        let mut script = Self::with(setup);
        commit(&mut script)?;
        script.run_for(ms(30_000));
        Ok(script)
    }

    /// It has a date in the end, and never one that is further from the truth.
    fn dates_ids_within(&mut self, node: NodeId, most: Time) -> Result<()> {
        for _ in 0..1_000 {
            if let Some(date_ms) = self.cluster.date_ms(node) {
                let ahead_ms = date_ms as i64 - unix_ms(self.now()) as i64;
                ensure!(ms(ahead_ms.unsigned_abs()) <= most, "an id is dated {ahead_ms:+} ms");
            }
            self.run_for(ms(5));
        }
        ensure!(self.cluster.date_ms(node).is_some(), "it makes no ids");
        Ok(())
    }

    fn restart_with_outcomes_kept_longer(&mut self, node: NodeId, by_s: u64) -> Result<()> {
        let mut file = self.setup.topology.file().clone();
        file.retention.outcomes_s += by_s;
        let topology = Topology::new(file)?.with_limits(*self.setup.topology.limits());
        self.cluster.crash(node);
        self.cluster.host(node).layout = Some(Arc::new(topology));
        self.cluster.start(node);
        Ok(())
    }
}

fn three() -> Setup {
    Setup::steady(Shape::default())
}

#[test]
fn a_coordinator_that_starts_while_it_is_cut_off_dates_no_id_by_the_log() -> Result<()> {
    for (node, others) in [(C1, [C0, C2]), (C2, [C0, C1])] {
        for cut_ms in [4_000, 4_080, 4_160] {
            let mut script = Script::between_two_ticks(three())?;
            script.cluster.crash(node);
            script.cut(&[node], &others);
            script.cluster.start(node);
            script.run_for(ms(cut_ms));
            script.cluster.network.heal();
            script.dates_ids_within(node, ms(1_000))?;
        }
    }
    Ok(())
}

#[test]
fn nor_does_one_that_hears_the_others_long_before_they_hear_it() -> Result<()> {
    let mut script = Script::between_two_ticks(three())?;
    script.cluster.crash(C2);
    script.hold(|(from, _), _| from == C2);
    script.run_for(ms(3_000));
    script.cluster.host(C2).clocks.jump_ms = 3_000;
    script.cluster.start(C2);
    script.run_for(ms(3_000));
    script.lose_held();
    script.dates_ids_within(C2, ms(1_000))
}

/// All have been down, and only the log can tell the two clocks that return apart. It is cut short all the time, so
/// what they know is from a checkpoint.
#[test]
fn a_longer_retention_puts_no_id_ahead() -> Result<()> {
    let tuning = Tuning { checkpoint_log_bytes: 1, ..three().tuning };
    let mut script = Script::between_two_ticks(Setup { tuning, ..three() })?;
    for node in [C0, C1, C2] {
        script.restart_with_outcomes_kept_longer(node, 2 * HOUR_S)?;
        script.run_for(ms(3_000));
        commit(&mut script)?;
    }
    script.run_for(ms(3_000));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
    script.cluster.host(C1).clocks.jump_ms = 5 * HOUR_S as i64 * 1_000;
    script.restart_with_outcomes_kept_longer(C0, 2 * HOUR_S)?;
    script.restart_with_outcomes_kept_longer(C1, 2 * HOUR_S)?;
    script.dates_ids_within(C0, ms(1_000))
}
