//! The report's last lines, with every figure that a goal may name. With up to five timed phases
//! they and the verdict take under 1,500 characters, for tools that keep only the end of a log.

use std::iter;

use itertools::Itertools;

use super::{Class, INFINITE_MS, Phase, Recovery, Report, Turn};

const LEGEND: &str = "Summary, in ms. `bought` to `late` (the generator) are p99s; `second` is the \
                      worst one's (checkouts/reads). `lock` and `turn` (wall/CPU) are the longest. \
                      A checkout costs `cpu us` (servers+generator) and `written` bytes.";
const CONDITIONS_FIRST: &str = "Interactive buyers used `conditions_first`, and may have heard \"taken\" in place of `conflict`.";

impl Report {
    pub(super) fn summary(&self) -> Vec<String> {
        let timed = || self.phases.iter().enumerate().filter(|(_, phase)| !phase.warmup);
        let table = table(&timed().map(|(index, phase)| phase.cells(index)).collect_vec());
        let interactive = interactive(&timed().map(|(_, phase)| phase).collect_vec());
        let elections = self.elections.map(|count| format!("Elections in the whole run: {count}."));
        let option = self.conditions_first.then(|| CONDITIONS_FIRST.into());
        let stolen = 100.0 * self.stolen_share;
        let stolen = (stolen >= 1.0).then(|| format!("The host took {stolen:.0}% of the cores."));
        let [before, after] = self.host_probe_ms;
        let probe = Some(format!("Host probe: {before:.1} ms before, {after:.1} after."));
        let notes =
            [interactive, option, self.recovery.as_ref().map(recovery), elections, stolen, probe];
        iter::once(LEGEND.into()).chain(table).chain(notes.into_iter().flatten()).collect()
    }
}

impl Phase {
    /// Each column's heading, and this phase's figure in it.
    fn cells(&self, index: usize) -> Vec<(&'static str, String)> {
        let (waits, cost) = (&self.waits, self.per_checkout);
        let or_dash = |text: Option<String>| text.unwrap_or("-".into());
        let whole = |number: Option<u64>| or_dash(number.map(|number| number.to_string()));
        let worst = [waits.worst_second_p99_ms, waits.worst_second_reads_p99_ms].map(ms);
        let turns = self.inside.iter().flat_map(|it| [&it.longest_turn, &it.longest_turn_cpu]);
        let turns = turns.flatten().map(|Turn { ms, .. }| format!("{ms:.0}")).join("/");
        let cpu = cost.map(|it| format!("{:.0}+{:.1}", it.servers_cpu_us, it.generator_cpu_us));
        vec![
            ("phase", (index + 1).to_string()),
            ("bought/s", format!("{:.0}", waits.bought_per_s)),
            ("commits/s", whole(self.inside.as_ref().map(|it| it.commits_per_s.round() as u64))),
            ("gave up", (waits.gave_up + waits.reads_gave_up + waits.refunds_gave_up).to_string()),
            ("p50", ms(waits.p50_ms[&Class::Bought])),
            ("bought", ms(waits.p99_ms[&Class::Bought])),
            ("refused", ms(waits.p99_ms[&Class::Refused])),
            ("reads", ms(waits.p99_ms[&Class::Reads])),
            ("second", worst.join("/")),
            ("late", ms(waits.generator_late_p99_ms)),
            ("lock", whole(self.oldest_lock_ms)),
            ("turn", or_dash(Some(turns).filter(|turns| !turns.is_empty()))),
            ("elections", whole(self.elections)),
            ("cpu us", or_dash(cpu)),
            ("written", whole(cost.map(|cost| cost.written_bytes as u64))),
        ]
    }
}

/// A line of headings and a line for each row, in columns.
fn table(rows: &[Vec<(&str, String)>]) -> Vec<String> {
    let Some(first) = rows.first() else { return Vec::new() };
    let column = |index: usize| {
        let cells = rows.iter().map(|cells| cells[index].1.as_str());
        let cells = iter::once(first[index].0).chain(cells).collect_vec();
        let width = cells.iter().map(|cell| cell.len()).max().unwrap_or(0);
        cells.into_iter().map(|cell| format!("{cell:>width$}")).collect_vec()
    };
    let columns = (0..first.len()).map(column).collect_vec();
    (0..=rows.len()).map(|row| columns.iter().map(|it| &it[row]).join("  ")).collect()
}

/// Interactive buyers apart from the others, if there were any.
fn interactive(phases: &[&Phase]) -> Option<String> {
    let worst = |class| phases.iter().filter_map(|it| it.waits.p99_ms[&class]).reduce(f64::max);
    let own = ms(Some(worst(Class::Interactive)?));
    let [conflicts, bought, refused] =
        [Class::Conflicts, Class::OthersBought, Class::OthersRefused].map(worst).map(ms);
    let gave_up: u64 = phases.iter().map(|phase| phase.waits.interactive_gave_up).sum();
    let others = phases.iter().map(|phase| phase.waits.gave_up).sum::<u64>() - gave_up;
    Some(format!(
        "Worst phase's p99: interactive {own}, to hear `conflict` {conflicts} ({gave_up} gave up); \
         others bought {bought}, refused {refused} ({others} gave up)."
    ))
}

fn recovery(Recovery { from_s, seconds_until_p99_ms }: &Recovery) -> String {
    let limits = seconds_until_p99_ms.iter().rev().map(|(limit, seconds)| match seconds {
        Some(seconds) => format!("{limit} ms after {seconds:.1} s"),
        None => format!("{limit} ms never"),
    });
    format!("Recovery from {from_s:.1} s: each second's p99 within {}.", limits.format(", "))
}

fn ms(value: Option<f64>) -> String {
    match value {
        Some(INFINITE_MS) => "inf".into(),
        Some(ms @ 100.0..) => format!("{ms:.0}"),
        _ => super::table::ms(value),
    }
}
