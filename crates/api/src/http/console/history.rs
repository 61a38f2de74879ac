//! The last quarter of an hour: each survey's rates, and in words whatever was wrong. It is only in memory.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use ledgerline_model::Reason;
use serde::Serialize;
use tokio::time::Instant;

use super::overview::{GroupRow, Overview};

const KEPT_FOR: Duration = Duration::from_secs(15 * 60);
/// A group's disks are called slow from this p99 of a forced write.
const SLOW_SYNC_MS: f64 = 100.0;
const LONG_STEP_MS: f64 = 1_000.0;
const NAMES_KEPT: usize = 5;

/// Each sample is in JSON. There is at most one for each [`FRESH_FOR`](super::FRESH_FOR).
#[derive(Default)]
pub struct History(VecDeque<(Instant, String)>);

impl History {
    pub fn add(&mut self, at: Instant, sample: &Sample) {
        while self.0.pop_front_if(|(then, _)| at - *then > KEPT_FOR).is_some() {}
        self.0.push_back((at, serde_json::to_string(sample).expect("it is JSON")));
    }

    pub fn to_json(&self) -> Bytes {
        format!("[{}]", Vec::from_iter(self.0.iter().map(|it| &*it.1)).join(",")).into()
    }
}

/// Rates are for each second, over the last `seconds`.
#[derive(Default, Serialize)]
pub struct Sample {
    unix_ms: u64,
    seconds: Option<f64>,
    committed: Option<f64>,
    aborted: Option<f64>,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    findings: Vec<Finding>,
}

#[derive(Serialize)]
struct Finding {
    what: &'static str,
    /// The first few of `count`.
    names: Vec<String>,
    count: usize,
}

impl Sample {
    pub fn of(overview: &Overview) -> Self {
        let rate = |count: u64| overview.seconds.map(|it| count as f64 / it);
        let ms = |quantile| overview.timings.get("total")?.ms(quantile);
        Self {
            unix_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            seconds: overview.seconds,
            committed: rate(overview.committed),
            aborted: rate(overview.aborted.values().sum()),
            p50_ms: ms(0.5),
            p99_ms: ms(0.99),
            findings: findings(overview),
        }
    }
}

/// Says in words what an operator would otherwise have to find in the tables.
fn findings(overview: &Overview) -> Vec<Finding> {
    let Overview { silent, groups, shed, layout, aborted, timings, .. } = overview;
    // A group that has come and gone between two surveys leaves only these.
    let is_long = |step: &&str| timings.get(step).and_then(|it| it.ms(1.0)) >= Some(LONG_STEP_MS);
    let long_steps =
        ["validate", "vote", "timestamp", "decide", "read"].into_iter().filter(is_long);
    let those = |test: fn(&GroupRow) -> bool| {
        groups.iter().filter(|it| test(it)).map(|it| it.status.name.clone()).collect()
    };
    let losses = groups.iter().map(|it| &it.status).flat_map(|group| {
        group.losses.iter().map(move |it| format!("{} {}", group.name, it.detail))
    });
    let reasons = [Reason::Busy, Reason::Unavailable, Reason::DiskFull].into_iter();
    let reasons = reasons.filter(|it| aborted.get(it).is_some_and(|&count| count > 0));
    let all: [(_, Vec<String>); _] = [
        ("Transactions may be partial (“ledgerline losses” lists every loss)", losses.collect()),
        (
            "No leader (“ledgerline status” says why), so work is held up in",
            those(|it| it.status.leader.is_none()),
        ),
        ("Not answering", silent.clone()),
        ("Held an election", those(|it| it.has_elected)),
        ("Stores being added", layout.forming.clone()),
        (
            "Replicas being moved",
            layout.moves.iter().map(|it| format!("{} to {}", it.group, it.to)).collect(),
        ),
        ("Nodes being removed", layout.leaving.clone()),
        ("Changing shards", layout.successions.iter().map(|it| it.detail.clone()).collect()),
        (
            "Holding keys for transactions with no known decision",
            those(|it| it.status.in_doubt > 0),
        ),
        ("Disk syncs over 100 ms", those(|it| it.sync.ms(0.99) >= Some(SLOW_SYNC_MS))),
        ("Some calls took over a second, in", long_steps.map(String::from).collect()),
        ("Transactions ended as", reasons.map(|it| it.as_str().into()).collect()),
        ("Overloaded", Vec::from_iter((*shed > 0).then(|| "requests are turned away".into()))),
    ];
    let finding = |(what, mut names): (_, Vec<_>)| {
        let count = names.len();
        names.truncate(NAMES_KEPT);
        (count > 0).then_some(Finding { what, names, count })
    };
    all.into_iter().filter_map(finding).collect()
}

#[cfg(test)]
mod tests {
    use ledgerline_model::status::Histogram;

    use super::*;

    #[test]
    fn one_long_wait_between_two_surveys_is_a_finding() {
        let found = |longest_ms| {
            let (mut waits, mut overview) = (Histogram::default(), Overview::default());
            (0..1_000).for_each(|_| waits.record(Duration::from_millis(2)));
            waits.record(Duration::from_millis(longest_ms));
            overview.timings.entry("vote").or_default().add(&waits, &Histogram::default());
            Vec::from_iter(findings(&overview).into_iter().flat_map(|it| it.names))
        };
        assert_eq!([found(500), found(2_500)], [vec![], vec!["vote".to_owned()]]);
    }

    #[test]
    fn it_keeps_a_quarter_of_an_hour() {
        let (mut history, start) = (History::default(), Instant::now());
        for minute in 0..60 {
            let sample = Sample { unix_ms: minute, ..Sample::default() };
            history.add(start + Duration::from_secs(60 * minute), &sample);
        }
        let kept: Vec<serde_json::Value> = serde_json::from_slice(&history.to_json()).unwrap();
        assert_eq!((kept.len(), &kept[0]["unix_ms"]), (16, &44.into()));
    }
}
