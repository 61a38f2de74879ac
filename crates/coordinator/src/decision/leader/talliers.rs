//! Which shard to ask for the next tally.
//!
//! A shard writes one frame at a time, so a tally that finds it writing waits for a third sync, or for a large batch
//! of rows. A busy group therefore spreads its tallies over a few *regulars*, and asks one that has none under way.
//! Each tally covers the earlier ones, so the next one also makes up for a regular that is late.
//!
//! A shard becomes a regular by being the first to log some count, and ends being one when it is overtaken. So no far
//! or slow shard is relied on, and a quiet group asks one shard only. `journal/fewer-waits-in-a-row.md` has the measurements.

use ledgerline_model::{ByGroup, GroupId};
use smallvec::{SmallVec, smallvec};

/// A tally takes about two ticks, and a tick has up to two entries.
const MOST_REGULARS: usize = 4;

pub struct Talliers {
    /// The last to have been first comes first. There is always one.
    regulars: SmallVec<[GroupId; MOST_REGULARS + 1]>,
    /// The highest count that each shard has been asked for, and that it is known to have logged.
    asked: ByGroup<u64>,
    logged: ByGroup<u64>,
}

impl Talliers {
    pub fn new(first: GroupId) -> Self {
        Self { regulars: smallvec![first], asked: ByGroup::default(), logged: ByGroup::default() }
    }

    pub fn quickest(&self) -> GroupId {
        self.regulars[0]
    }

    pub fn idle_regular(&self) -> Option<GroupId> {
        self.regulars.iter().copied().find(|&it| self.is_idle(it))
    }

    pub fn wants_another(&self) -> bool {
        self.regulars.len() < MOST_REGULARS
    }

    pub fn is_regular(&self, shard: GroupId) -> bool {
        self.regulars.contains(&shard)
    }

    pub fn is_idle(&self, shard: GroupId) -> bool {
        self.asked[shard] <= self.logged[shard]
    }

    pub fn logged_by(&self, shard: GroupId) -> u64 {
        self.logged[shard]
    }

    /// The highest count that any regular has been asked for.
    pub fn under_way(&self) -> u64 {
        self.regulars.iter().map(|&it| self.asked[it]).max().unwrap_or_default()
    }

    pub fn note_asked(&mut self, shard: GroupId, count: u64) {
        self.asked[shard] = count;
    }

    pub fn note_logged(&mut self, shard: GroupId, count: u64, is_first: bool) {
        self.logged[shard] = count.max(self.logged[shard]);
        if is_first {
            let Self { regulars, asked, logged } = self;
            let is_overtaken = |it: GroupId| logged[it] < asked[it] && asked[it] < count;
            regulars.retain(|it| *it != shard && !is_overtaken(*it));
            regulars.insert(0, shard);
            regulars.truncate(MOST_REGULARS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARDS: [GroupId; 3] = [GroupId(2), GroupId(3), GroupId(4)];

    /// The first two have each been first, and have nothing under way.
    fn with_two_regulars() -> Talliers {
        let mut talliers = Talliers::new(SHARDS[0]);
        for (count, shard) in [(1, SHARDS[1]), (2, SHARDS[0])] {
            talliers.note_asked(shard, count);
            talliers.note_logged(shard, count, true);
        }
        talliers
    }

    fn ask(talliers: &mut Talliers, count: u64) -> Option<GroupId> {
        talliers.idle_regular().inspect(|&it| talliers.note_asked(it, count))
    }

    #[test]
    fn another_shard_is_asked_only_while_the_quickest_has_a_tally_under_way() {
        let mut talliers = with_two_regulars();
        assert_eq!(ask(&mut talliers, 3), Some(SHARDS[0]));
        talliers.note_logged(SHARDS[0], 3, true);
        let asked = [4, 5, 6].map(|count| ask(&mut talliers, count));
        assert_eq!(asked, [Some(SHARDS[0]), Some(SHARDS[1]), None]);
        assert_eq!(talliers.under_way(), 5);
    }

    #[test]
    fn a_shard_that_is_overtaken_or_never_first_is_not_relied_on() {
        let mut talliers = with_two_regulars();
        assert_eq!(
            [3, 4].map(|count| ask(&mut talliers, count)),
            [0, 1].map(|it| Some(SHARDS[it]))
        );
        talliers.note_asked(SHARDS[2], 4);
        talliers.note_logged(SHARDS[1], 4, true);
        talliers.note_logged(SHARDS[2], 4, false);
        talliers.note_logged(SHARDS[0], 3, false);
        assert_eq!([5, 6].map(|count| ask(&mut talliers, count)), [Some(SHARDS[1]), None]);
    }
}
