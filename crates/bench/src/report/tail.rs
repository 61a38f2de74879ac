//! Whether a step is slow everywhere, or only on a few nodes.

use std::collections::BTreeMap;

use ledgerline_model::status::Histogram;
use serde::Serialize;

/// A node with fewer samples than this has no p99 worth ranking.
const FEWEST_SAMPLES: u64 = 100;

/// The nodes that took a step, ranked by their own p99 for it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Tail {
    pub nodes: usize,
    /// Half of the nodes had a p99 of at most this.
    pub half_ms: f64,
    pub nine_tenths_ms: f64,
    pub last_ms: f64,
    pub last: String,
    /// That node's samples, over the mean node's. Well above one, it was last because it had more work.
    pub last_load: f64,
}

impl Tail {
    pub(super) fn of(by_node: &BTreeMap<String, Histogram>) -> Option<Self> {
        let busy = by_node.iter().filter(|(_, it)| it.count() >= FEWEST_SAMPLES);
        let mut ranked: Vec<_> =
            busy.filter_map(|(name, it)| Some((it.quantile(0.99)?, it.count(), name))).collect();
        ranked.sort();
        let (&(_, samples, last), nodes) = (ranked.last()?, ranked.len());
        let ms = |tenths: usize| ranked[(nodes * tenths).div_ceil(10) - 1].0.as_secs_f64() * 1e3;
        let all: u64 = ranked.iter().map(|(_, samples, _)| samples).sum();
        Some(Self {
            nodes,
            half_ms: ms(5),
            nine_tenths_ms: ms(9),
            last_ms: ms(10),
            last: last.clone(),
            last_load: samples as f64 * nodes as f64 / all as f64,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn node(name: &str, ms: u64, samples: u64) -> (String, Histogram) {
        let mut histogram = Histogram::default();
        (0..samples).for_each(|_| histogram.record(Duration::from_millis(ms)));
        (name.into(), histogram)
    }

    #[test]
    fn it_names_the_slowest_busy_node_and_its_share_of_the_work() {
        let usual = (0..9).map(|it| node(&format!("usual-{it}"), if it < 5 { 1 } else { 4 }, 100));
        let nodes = usual.chain([node("hot", 16, 900), node("idle", 500, 3)]).collect();
        let tail = Tail::of(&nodes).unwrap();
        assert_eq!((tail.nodes, tail.last.as_str(), tail.last_load), (10, "hot", 5.0));
        let ms = [tail.half_ms, tail.nine_tenths_ms, tail.last_ms];
        assert_eq!(ms.map(f64::floor), [1.0, 4.0, 16.0]);
        assert_eq!(Tail::of(&[node("idle", 500, 3)].into()), None);
    }
}
