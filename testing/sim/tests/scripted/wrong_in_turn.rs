//! Clocks that are fast one after another, and never two at once, make no majority.

use anyhow::{Context, Result, ensure};
use ledgerline_model::NodeId;
use ledgerline_sim::{Time, ms, unix_ms};

use crate::dates::{commit, dates_of};
use crate::{C0, C1, C2, Script, both_ways};

const FAST_MS: i64 = 4 * 3_600_000;

/// Each clock leaps just as the last is put right, while that one's readings are still on their way.
fn take_turns(nodes: &[NodeId], turn: Time, delay: Time) -> Result<()> {
    let mut script = Script::new();
    commit(&mut script)?;
    script.run_for(ms(3_000));
    for (one, other) in [(C0, C1), (C1, C2), (C2, C0)] {
        script.cluster.network.delay(&both_ways(&[one], &[other]), delay);
    }
    for &node in nodes.iter().cycle().take(9) {
        script.cluster.host(node).clocks.jump_ms = FAST_MS;
        for _ in 0..turn.as_millis() / 10 {
            script.run_for(ms(10));
            let most_ms = unix_ms(script.now()) + 60_000;
            for asked in [C0, C1, C2] {
                ensure!(script.cluster.date_ms(asked) < Some(most_ms), "{asked} dates ids ahead");
            }
        }
        script.cluster.host(node).clocks.jump_ms = 0;
    }
    script.cluster.network.heal();
    script.run_for(ms(6_000));
    let (_, at) = commit(&mut script)?;
    script.run_for(ms(2_000));
    let (date_s, now_s) = (dates_of(&mut script, vec![at])?[0], unix_ms(script.now()) / 1_000);
    ensure!(date_s.is_some_and(|it| it.abs_diff(now_s) < 10), "at {now_s}, a sale has {date_s:?}");
    Ok(())
}

#[test]
fn they_give_no_false_date_however_quickly_they_take_turns() -> Result<()> {
    for nodes in [&[C0, C1, C2][..], &[C0, C1], &[C1, C2]] {
        for turn in [130, 300, 700, 1_100, 2_600].map(ms) {
            for delay in [1, 40, 200, 450].map(ms) {
                take_turns(nodes, turn, delay)
                    .with_context(|| format!("{nodes:?} for {turn:?} each, {delay:?} apart"))?;
            }
        }
    }
    Ok(())
}
