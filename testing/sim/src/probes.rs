//! Who must reach each probe.
//!
//! The routine stories must, unless the probe is listed here for another story, or a script [`demand`]s it.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::{Result, ensure};
use ledgerline_protocol::probe;

use crate::Story;

/// Fewer seeds than these cannot be expected to reach all of a story's probes.
const ROUTINE_SEEDS: u64 = 20_000;
const OTHER_SEEDS: u64 = 2_000;

/// The routine stories have no timers, no claims, no spares and no successions.
const OF_OTHER_STORIES: &[(Story, &str)] = &[
    (Story::Carts, "a scan in reverse is paused"),
    (Story::Carts, "a timer fails"),
    (Story::Carts, "a timer has fired"),
    (Story::Carts, "a timer is offered again"),
    (Story::Claims, "a claim is bound"),
    (Story::Claims, "a mark ends without a finish"),
    (Story::Claims, "a pick ends the mark of its last attempt"),
    (Story::Claims, "a pick is repeated"),
    (Story::Claims, "a pick waits for its rivals"),
    (Story::Heal, "a member is given to another node"),
    (Story::Heal, "a peer tells a former holder of its successor"),
    (Story::Regroup, "the catalog switches to more decision groups"),
    (Story::Split, "a commit is planned again for its shards' heirs"),
    (Story::Split, "a read is planned again for a shard's heirs"),
    (Story::Split, "a try at sealing is abandoned"),
    (Story::Split, "an heir logs its parent's rows"),
    (Story::Split, "an heir turns to another replica of its parent"),
    (Story::Tangle, "a confirmed read is fenced before an operation is blamed"),
    (Story::Upheaval, "a founder passes over a guest whose disk has stalled"),
];

/// A probe that never runs cannot announce itself, so their names are taken from the source.
pub fn left_to_stories() -> Result<BTreeSet<String>> {
    let (mut all, mut scripted) = Default::default();
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    find_calls(&here.join("../../crates"), "probe!(", &mut all)?;
    find_calls(&here.join("../history"), "probe!(", &mut all)?;
    find_calls(&here.join("tests/scripted"), "probes::demand(", &mut scripted)?;
    Ok(&all - &scripted)
}

/// Whether so many seeds of each of these stories must reach it.
pub fn is_due(name: &str, stories: &[Story], seeds: u64) -> bool {
    match OF_OTHER_STORIES.iter().find(|(_, it)| *it == name) {
        Some((story, _)) => seeds >= OTHER_SEEDS && stories.contains(story),
        None => seeds >= ROUTINE_SEEDS && Story::ROUTINE.iter().all(|it| stories.contains(it)),
    }
}

/// Fails unless this thread's cluster has reached it since it was formed, or since the last call.
pub fn demand(name: &str) -> Result<()> {
    ensure!(probe::take().contains(name), "it never happened that {name}");
    Ok(())
}

/// Collects the string with which each such call begins.
fn find_calls(path: &Path, opening: &str, names: &mut BTreeSet<String>) -> Result<()> {
    if path.is_dir() {
        return path.read_dir()?.try_for_each(|entry| find_calls(&entry?.path(), opening, names));
    }
    if path.extension().is_some_and(|extension| extension == "rs") {
        let name =
            |rest: &str| Some(rest.trim_start().strip_prefix('"')?.split_once('"')?.0.into());
        names
            .extend(fs::read_to_string(path)?.split(opening).skip(1).filter_map::<String, _>(name));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_probe_is_due_from_exactly_one_of_the_two_searches() -> Result<()> {
        let (all, others) = (left_to_stories()?, OF_OTHER_STORIES.iter().map(|it| it.0));
        let others = Vec::from_iter(others);
        OF_OTHER_STORIES.iter().for_each(|(_, it)| assert!(all.contains(*it), "{it} is gone"));
        for name in &all {
            assert_ne!(is_due(name, &Story::ROUTINE, 20_000), is_due(name, &others, 2_000));
        }
        Ok(())
    }
}
