//! The report's last lines: one for each phase, with every figure that a goal may name.

use std::iter;

use itertools::Itertools;

use super::{Class, INFINITE_MS, Phase, Report};

const LEGEND: &str = "Summary. Times are in ms. `bought` to `reads` are p99s, `second` is the worst \
                      second's p99 (checkouts/reads), `late` is the generator's p99.";

impl Report {
    pub(super) fn summary(&self) -> Vec<String> {
        let phases = self.phases.iter().enumerate().map(|(index, phase)| phase.cells(index));
        let phases = phases.collect_vec();
        let column = |index: usize| {
            let cells = phases.iter().map(|cells| cells[index].1.as_str());
            let cells = iter::once(phases[0][index].0).chain(cells).collect_vec();
            let width = cells.iter().map(|cell| cell.len()).max().unwrap_or(0);
            cells.into_iter().map(|cell| format!("{cell:>width$}")).collect_vec()
        };
        let columns = (0..phases[0].len()).map(column).collect_vec();
        let rows = (0..=phases.len()).map(|row| columns.iter().map(|it| &it[row]).join("  "));
        iter::once(LEGEND.into()).chain(rows).collect()
    }
}

impl Phase {
    /// Each column's heading, and this phase's figure in it.
    fn cells(&self, index: usize) -> Vec<(&'static str, String)> {
        let waits = &self.waits;
        let whole = |number: Option<u64>| number.map_or("-".into(), |number| number.to_string());
        let worst = [waits.worst_second_p99_ms, waits.worst_second_reads_p99_ms].map(ms);
        vec![
            ("phase", format!("{}{}", if self.warmup { "warm " } else { "" }, index + 1)),
            ("bought/s", format!("{:.0}", waits.bought_per_s)),
            ("gave up", (waits.gave_up + waits.reads_gave_up + waits.refunds_gave_up).to_string()),
            ("bought", ms(waits.p99_ms[&Class::Bought])),
            ("refused", ms(waits.p99_ms[&Class::Refused])),
            ("reads", ms(waits.p99_ms[&Class::Reads])),
            ("second", worst.join("/")),
            ("late", ms(waits.generator_late_p99_ms)),
            ("oldest lock", whole(self.oldest_lock_ms)),
            ("elections", whole(self.elections)),
        ]
    }
}

fn ms(value: Option<f64>) -> String {
    if value == Some(INFINITE_MS) { "inf".into() } else { super::table::ms(value) }
}
