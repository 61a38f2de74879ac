//! Who reads this decision group's log from outside, and so how much of it each replica keeps.

use std::collections::BTreeMap;

use ledgerline_protocol::lending::Hold;
use ledgerline_replica::lending::trail::Wanted;
use serde::{Deserialize, Serialize};

/// No entry is kept for longer, and the hold of the feed or of a continuous archive lasts as long.
const DAY_MS: u64 = 24 * 3_600 * 1_000;
/// A backup that has been silent for so long was interrupted.
const BACKUP_MS: u64 = 10 * 60 * 1_000;
const MOST_READERS: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holds {
    /// The time that the log's ticks have counted. No wall clock can end a hold early.
    now_ms: u64,
    /// When the change feed was last read.
    feed_ms: Option<u64>,
    logs: BTreeMap<u64, Held>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Held {
    after: u64,
    is_continuous: bool,
    /// When it last moved.
    moved_ms: u64,
    /// No checkpoint has it, since it only lets a leader make them.
    #[serde(skip)]
    takes_parcels: bool,
}

impl Holds {
    pub fn tick(&mut self, elapsed_ms: u64) {
        self.now_ms += elapsed_ms;
        // That of a continuous archive stays, so that its alert does.
        self.logs.retain(|_, it| it.is_continuous || self.now_ms - it.moved_ms < BACKUP_MS);
    }

    pub fn would_change(&self, hold: Hold) -> bool {
        match hold {
            Hold::Feed => self.feed_ms != Some(self.now_ms),
            Hold::Log { reader, after, .. } | Hold::LogWithParcels { reader, after } => {
                let held = self.logs.get(&reader);
                held.is_none_or(|it| (it.after, it.takes_parcels) != (after, hold.takes_parcels()))
            }
            Hold::Release { reader } => self.logs.contains_key(&reader),
        }
    }

    pub fn apply(&mut self, hold: Hold) {
        match hold {
            Hold::Feed => self.feed_ms = Some(self.now_ms),
            Hold::Log { reader, after, .. } | Hold::LogWithParcels { reader, after } => {
                let is_continuous = !matches!(hold, Hold::Log { is_continuous: false, .. });
                let (moved_ms, takes_parcels) = (self.now_ms, hold.takes_parcels());
                self.logs.insert(reader, Held { after, is_continuous, moved_ms, takes_parcels });
            }
            Hold::Release { reader } => drop(self.logs.remove(&reader)),
        }
        if self.logs.len() > MOST_READERS {
            let stalest = self.logs.iter().min_by_key(|(_, it)| (it.is_continuous, it.moved_ms));
            let stalest = *stalest.expect("there are many").0;
            self.logs.remove(&stalest);
        }
    }

    /// The release to log before this hold, if there is no room for it beside one that keeps nothing any longer.
    pub fn making_room_for(&self, hold: Hold) -> Option<Hold> {
        let is_new = matches!(hold.plain(), Hold::Log { .. }) && !self.has_reader_of(hold);
        let (&reader, stalest) = self.logs.iter().min_by_key(|(_, it)| it.moved_ms)?;
        (is_new && self.logs.len() >= MOST_READERS && self.now_ms - stalest.moved_ms > DAY_MS)
            .then_some(Hold::Release { reader })
    }

    /// A log that `is_young` is kept whole, so that a new cluster's change feed can be read from its beginning.
    pub fn wanted(&self, is_young: bool) -> Wanted {
        let (now_ms, since_ms) = (self.now_ms, self.now_ms.saturating_sub(DAY_MS));
        let all = (is_young || self.feed_ms >= Some(since_ms)).then_some(0);
        Wanted { after_index: all.or(self.archived_index()).unwrap_or(u64::MAX), now_ms, since_ms }
    }

    /// Every archive and backup has the log up to here. `None` if none has it kept.
    pub fn archived_index(&self) -> Option<u64> {
        self.kept_logs().map(|it| it.after).min()
    }

    fn kept_logs(&self) -> impl Iterator<Item = &Held> {
        self.logs.values().filter(|it| it.moved_ms >= self.now_ms.saturating_sub(DAY_MS))
    }

    /// Those that a group which has just been added must have, so that no reader loses its place.
    pub fn for_a_new_log(&self) -> Vec<Hold> {
        let since_ms = self.now_ms.saturating_sub(DAY_MS);
        let logs = self.logs.iter().filter(|(_, it)| it.moved_ms >= since_ms);
        let logs = logs.map(|(&reader, it)| Hold::Log {
            reader,
            after: 0,
            is_continuous: it.is_continuous,
        });
        logs.chain((self.feed_ms >= Some(since_ms)).then_some(Hold::Feed)).collect()
    }

    /// The reader's present hold, if this one would take it back to an earlier index.
    pub fn taken_back_by(&self, hold: Hold) -> Option<Hold> {
        let Hold::Log { reader, after, is_continuous } = hold.plain() else { return None };
        let later = self.logs.get(&reader).filter(|it| it.after > after)?;
        Some(Hold::Log { reader, after: later.after, is_continuous })
    }

    pub fn has_reader_of(&self, hold: Hold) -> bool {
        matches!(hold.plain(), Hold::Log { reader, .. } if self.logs.contains_key(&reader))
    }

    /// Whether some reader needs every entry or checkpoint whole.
    pub fn forbid_parcels(&self) -> bool {
        self.feed_ms >= Some(self.now_ms.saturating_sub(DAY_MS))
            || self.kept_logs().any(|it| !it.takes_parcels)
    }

    /// For how long the stalest continuous archive has stood still.
    pub fn archive_age_s(&self) -> u64 {
        let continuous = self.logs.values().filter(|it| it.is_continuous);
        continuous.map(|it| (self.now_ms - it.moved_ms) / 1_000).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn archives_that_were_never_released_give_way_to_a_backup_once_they_have_lapsed() {
        let (mut holds, backup) =
            (Holds::default(), Hold::Log { reader: 99, after: 50, is_continuous: false });
        for reader in 0..MOST_READERS as u64 {
            holds.apply(Hold::Log { reader, after: 1, is_continuous: true });
        }
        assert_eq!(holds.making_room_for(backup), None);
        holds.tick(DAY_MS + 1);
        for hold in holds.making_room_for(backup).into_iter().chain([backup]) {
            holds.apply(hold);
        }
        assert_eq!((holds.wanted(false).after_index, holds.making_room_for(backup)), (50, None));
    }

    #[test]
    fn holds_lapse_but_a_silent_archive_is_reported_until_it_is_released() {
        let mut holds = Holds::default();
        holds.apply(Hold::Log { reader: 1, after: 70, is_continuous: true });
        holds.apply(Hold::Log { reader: 2, after: 50, is_continuous: false });
        let mut after = |elapsed_ms| {
            holds.tick(elapsed_ms);
            (holds.wanted(false).after_index, holds.archive_age_s())
        };
        assert_eq!(
            [0, BACKUP_MS, DAY_MS].map(&mut after),
            [(50, 0), (70, 600), (u64::MAX, 87_000)]
        );
        holds.apply(Hold::Release { reader: 1 });
        holds.apply(Hold::Feed);
        assert_eq!((holds.wanted(false).after_index, holds.archive_age_s()), (0, 0));
        holds.tick(DAY_MS + 1);
        assert_eq!([false, true].map(|it| holds.wanted(it).after_index), [u64::MAX, 0]);
    }
}
