//! A list of adjacent parts of a run's file, with the last key of each. A run's summary has one for
//! its index pages, and each of those is one for some of its blocks.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::super::{cost, family_of};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Index {
    /// Where the first part begins.
    start: u64,
    parts: Vec<Part>,
    /// The parts' last keys, end to end.
    #[serde(with = "serde_bytes")]
    last_keys: Vec<u8>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Part {
    /// Repeated from the last key, so that a search seldom has to look at it.
    last_family: u64,
    last_key: Range<u32>,
    end: u64,
}

impl Index {
    pub fn starting_at(start: u64) -> Self {
        Self { start, ..Self::default() }
    }

    pub fn push(&mut self, last_key: &[u8], end: u64) {
        let key_at = self.last_keys.len() as u32;
        self.last_keys.extend_from_slice(last_key);
        let (last_family, last_key) = (family_of(last_key), key_at..self.last_keys.len() as u32);
        self.parts.push(Part { last_family, last_key, end });
    }

    pub fn len(&self) -> usize {
        self.parts.len()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.parts.capacity() * size_of::<Part>() + self.last_keys.capacity()
    }

    /// Where the part lies in the file.
    pub fn extent(&self, part: usize) -> Range<u64> {
        self.start_of(part)..self.parts[part].end
    }

    /// With [`len`](Self::len), where the last part ends.
    pub fn start_of(&self, part: usize) -> u64 {
        part.checked_sub(1).map_or(self.start, |previous| self.parts[previous].end)
    }

    pub fn last_key(&self, part: usize) -> &[u8] {
        self.key_of(&self.parts[part])
    }

    /// The first part whose last key is not below `key`, or else the number of parts.
    pub fn reaching(&self, key: &[u8]) -> usize {
        self.count(key, |last| last < key)
    }

    /// The first part whose last key is above `key`, or else the number of parts.
    pub fn passing(&self, key: &[u8]) -> usize {
        self.count(key, |last| last <= key)
    }

    fn count(&self, key: &[u8], is_before: impl Fn(&[u8]) -> bool) -> usize {
        cost::search(self.parts.len());
        let family = family_of(key);
        let (Some(first), Some(last)) = (self.parts.first(), self.parts.last()) else { return 0 };
        // Families are hashes or times, so they are spread about evenly.
        let share = family.saturating_sub(first.last_family) as f64
            / (last.last_family - first.last_family).max(1) as f64;
        let guess = (share.min(1.0) * (self.parts.len() - 1) as f64) as usize;
        partition_point_near(&self.parts, guess, |part| {
            part.last_family < family || part.last_family == family && is_before(self.key_of(part))
        })
    }

    fn key_of(&self, part: &Part) -> &[u8] {
        &self.last_keys[part.last_key.start as usize..part.last_key.end as usize]
    }
}

/// As [`slice::partition_point`], by steps that double on their way from the guess. A good guess leaves
/// one cache miss, where a binary search has one at each step. A bad one doubles the steps at most.
fn partition_point_near<T>(items: &[T], guess: usize, is_before: impl Fn(&T) -> bool) -> usize {
    let (mut low, mut high, mut step) = (guess, guess, 1);
    while low > 0 && !is_before(&items[low - 1]) {
        (low, high, step) = (low.saturating_sub(step), low - 1, 2 * step);
    }
    while high < items.len() && is_before(&items[high]) {
        (low, high, step) = (high + 1, items.len().min(high + step), 2 * step);
    }
    low + items[low..high].partition_point(is_before)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_guess_leads_to_the_right_place() {
        for items in (1..40).map(|count| Vec::from_iter(0..count)) {
            for &guess in &items {
                for place in 0..=items.len() {
                    assert_eq!(partition_point_near(&items, guess, |it| *it < place), place);
                }
            }
        }
    }
}
