//! Reading a whole store, a page at a time.
//!
//! A *part* is a range of partitions' hashes, so it is the same rows however the store is sharded. A page comes
//! from one shard. Its cursor speaks of slots rather than shards, and so outlasts a split or a merge.

use std::fmt::{self, Display};
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::form::{self, Checked, require};
use crate::{Limits, Question, Text, doc, kv, layout::SLOTS};

pub const MOST_PARTS: u32 = 1_024;
const CURSOR_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreScan {
    /// Counted from 0.
    pub part: u32,
    pub parts: u32,
    pub after: Option<Text>,
    pub limit: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Row {
    Value { partition: Text, item: kv::Item },
    Document { partition: Text, item: doc::Item },
    Account { account: Text, balance: i64, overdraft: bool, currency: Option<Text> },
}

/// What is left of a part. Parts begin at different shards and go round, so slots are counted on past the last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    slot: u16,
    /// Where each stretch of slots ends, and the key that it goes on from. The next is last. Empty at first.
    stretches: Vec<(u16, Vec<u8>)>,
}

impl StoreScan {
    pub fn hashes(&self) -> RangeInclusive<u64> {
        let start = |part| (u128::from(part) << u64::BITS) / u128::from(self.parts);
        start(self.part) as u64..=(start(self.part + 1) - 1) as u64
    }

    /// It must have been checked.
    pub fn cursor(&self) -> Cursor {
        let slot = (self.part * u32::from(SLOTS) / self.parts) as u16;
        self.after
            .as_deref()
            .and_then(Cursor::parse)
            .unwrap_or(Cursor { slot, stretches: Vec::new() })
    }
}

impl Cursor {
    pub fn slot(&self) -> u16 {
        self.slot % SLOTS
    }

    /// For the shard that has `owned`, which includes the cursor's slot: the slots to read, and from which key.
    pub fn enter(&mut self, owned: &Range<u16>) -> (Range<u16>, Vec<u8>) {
        if self.stretches.is_empty() {
            *self = Self { slot: owned.start, stretches: vec![(owned.start + SLOTS, Vec::new())] };
        }
        let (end, key) = self.stretches.last().expect("it has one").clone();
        let count = (end - self.slot).min(owned.end.saturating_sub(self.slot()));
        if self.slot + count < end {
            self.stretches.push((self.slot + count, key.clone()));
        }
        (self.slot()..self.slot() + count, key)
    }

    /// After a page that ended before this key, or else at the end of its slots. `None` if nothing is left.
    pub fn leave(mut self, next_key: Option<&[u8]>) -> Option<Text> {
        let (end, _) = self.stretches.pop()?;
        match next_key {
            Some(key) => self.stretches.push((end, key.into())),
            None => self.slot = end,
        }
        (!self.stretches.is_empty()).then(|| self.to_string().into())
    }

    /// A key begins with its partition's hash.
    fn is_within(&self, hashes: &RangeInclusive<u64>) -> bool {
        let mut starts = self.stretches.iter().filter_map(|(_, key)| key.first_chunk());
        starts.all(|it| hashes.contains(&u64::from_be_bytes(*it)))
    }

    fn parse(text: &str) -> Option<Self> {
        let mut words = text.split('.');
        let slot: u16 = words.next()?.parse().ok()?;
        let stretch = |word: &str| {
            let (end, key) = word.split_once('-')?;
            let byte = |at| u8::from_str_radix(key.get(at..at + 2)?, 16).ok();
            Some((end.parse().ok()?, (0..key.len()).step_by(2).map(byte).collect::<Option<_>>()?))
        };
        let stretches: Vec<(u16, _)> = words.map(stretch).collect::<Option<_>>()?;
        let ends = [2 * SLOTS].into_iter().chain(stretches.iter().map(|it| it.0)).chain([slot]);
        (!stretches.is_empty() && ends.is_sorted_by(|a, b| a > b))
            .then_some(Self { slot, stretches })
    }
}

impl Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.slot)?;
        for (end, key) in &self.stretches {
            write!(f, ".{end}-")?;
            key.iter().try_for_each(|byte| write!(f, "{byte:02x}"))?;
        }
        Ok(())
    }
}

impl Question for StoreScan {
    fn check(&self, limits: &Limits) -> Checked {
        require((1..=MOST_PARTS).contains(&self.parts), "parts", "must be from 1 to 1024")?;
        require(self.part < self.parts, "part", "must be less than `parts`")?;
        if let Some(after) = &self.after {
            form::length("after", after.len(), CURSOR_BYTES)?;
            let is_own = Cursor::parse(after).is_some_and(|it| it.is_within(&self.hashes()));
            require(is_own, "after", "must be the `next` of a page with this `part` and `parts`")?;
        }
        form::page(limits, &None, self.limit)
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        content.add("store.scan").add(&i64::from(self.part)).add(&i64::from(self.parts));
        content.add(&self.after).add(&i64::from(self.limit))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn each_row_comes_once_though_the_shards_change_between_pages(
            slots in prop::collection::vec(0..SLOTS, 0..60),
            layouts in prop::collection::vec(prop::collection::btree_set(1..SLOTS, 0..5), 1..9),
            part in 0..3u32,
            limit in 1..5u32,
        ) {
            let rows = Vec::from_iter((0..).map(|key| vec![key]).zip(slots));
            let (mut scan, mut seen) = (StoreScan { part, parts: 3, after: None, limit }, Vec::new());
            for cuts in layouts.iter().cycle() {
                prop_assert!(scan.check(&Limits::DEFAULT).is_ok());
                let mut cursor = scan.cursor();
                let start = *cuts.range(..=cursor.slot()).next_back().unwrap_or(&0);
                let end = *cuts.range(cursor.slot() + 1..).next().unwrap_or(&SLOTS);
                let (slots, from) = cursor.enter(&(start..end));
                prop_assert!(start <= slots.start && slots.end <= end);
                let mut left = rows.iter().filter(|(key, slot)| *key >= from && slots.contains(slot));
                seen.extend(left.by_ref().take(limit as usize).cloned());
                scan.after = cursor.leave(left.next().map(|it| &it.0[..]));
                if scan.after.is_none() {
                    break;
                }
            }
            seen.sort();
            prop_assert_eq!(seen, rows);
        }
    }

    #[test]
    fn only_a_cursor_with_slots_left_is_taken() {
        for text in ["", "7", "7.7-", "7.9-0", "7.9-é", "7.9-.12-", "7.32768-", "x.9-"] {
            assert_eq!(Cursor::parse(text), None, "{text}");
        }
        assert_eq!(Cursor::parse("7.12-.9-00ff").unwrap().to_string(), "7.12-.9-00ff");
    }
}
