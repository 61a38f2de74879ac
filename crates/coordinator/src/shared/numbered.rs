//! A map for calls and attempts, which are numbered as they begin and mostly end in that order.
//!
//! The recent ones lie in a ring, where a number is an index, so a wave's votes search nothing. One
//! that outlasts most of its neighbours leaves the ring for a tree, so it cannot make the ring grow.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Index;

use ledgerline_protocol::{prefetch, prefetch_range};

/// The ring may have this many more gaps than entries.
const SLACK: usize = 64;
/// A ring goes through all of its memory, so one that a burst has made large would stay out of the cache.
const KEPT_SLOTS: usize = 2_048;

pub struct Numbered<T> {
    /// All below `first`.
    stragglers: BTreeMap<u64, T>,
    /// The number of the ring's first slot, which is never a gap.
    first: u64,
    ring: VecDeque<Option<T>>,
    in_ring: usize,
}

impl<T> Numbered<T> {
    pub fn starting_at(first: u64) -> Self {
        Self { stragglers: BTreeMap::new(), first, ring: VecDeque::new(), in_ring: 0 }
    }

    /// The number that the next entry gets.
    pub fn next_number(&self) -> u64 {
        self.first + self.ring.len() as u64
    }

    /// Every entry below this has been removed.
    pub fn floor(&self) -> u64 {
        self.stragglers.first_key_value().map_or(self.first, |(number, _)| *number)
    }

    pub fn len(&self) -> usize {
        self.stragglers.len() + self.in_ring
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, entry: T) {
        let slot = self.ring.push_back_mut(Some(entry));
        prefetch_range(std::ptr::from_ref(slot).wrapping_add(2).cast(), size_of_val(slot));
        self.in_ring += 1;
    }

    /// Says that the entry will be wanted shortly.
    pub fn prefetch(&self, number: u64) {
        let slot = number.checked_sub(self.first).and_then(|slot| self.ring.get(slot as usize));
        slot.into_iter().for_each(prefetch);
    }

    pub fn get(&self, number: u64) -> Option<&T> {
        match number.checked_sub(self.first) {
            Some(slot) => self.ring.get(slot as usize)?.as_ref(),
            None => self.stragglers.get(&number),
        }
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        match number.checked_sub(self.first) {
            Some(slot) => self.ring.get_mut(slot as usize)?.as_mut(),
            None => self.stragglers.get_mut(&number),
        }
    }

    pub fn contains(&self, number: u64) -> bool {
        self.get(number).is_some()
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let Some(slot) = number.checked_sub(self.first) else {
            return self.stragglers.remove(&number);
        };
        let entry = self.ring.get_mut(slot as usize)?.take()?;
        self.in_ring -= 1;
        while self.ring.front().is_some_and(Option::is_none)
            || self.ring.len() > 2 * self.in_ring + SLACK
        {
            if let Some(straggler) = self.ring.pop_front().flatten() {
                self.stragglers.insert(self.first, straggler);
                self.in_ring -= 1;
            }
            self.first += 1;
        }
        if self.ring.capacity() > KEPT_SLOTS.max(8 * self.ring.len()) {
            self.ring.shrink_to(self.ring.capacity() / 2);
        }
        Some(entry)
    }

    /// In order, beginning with the first whose number is at least `least`.
    pub fn iter_from(&self, least: u64) -> impl Iterator<Item = (u64, &T)> {
        let stragglers = self.stragglers.range(least..).map(|(number, entry)| (*number, entry));
        let start = least.clamp(self.first, self.next_number());
        let slots = self.ring.range((start - self.first) as usize..).zip(start..);
        stragglers.chain(slots.filter_map(|(slot, number)| Some((number, slot.as_ref()?))))
    }
}

impl<T> Index<u64> for Numbered<T> {
    type Output = T;

    fn index(&self, number: u64) -> &T {
        self.get(number).expect("it is under way")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_tree_and_stragglers_do_not_make_the_ring_grow() {
        let (mut map, mut tree) = (Numbered::starting_at(1_000), BTreeMap::new());
        for number in 1_000..6_000 {
            assert_eq!(map.next_number(), number);
            map.push(number);
            tree.insert(number, number);
            // Most end soon and out of order, some twice, and one in fifty much later.
            let soon = [number - number * 7 % 13, number - 20].into_iter().filter(|it| it % 50 > 0);
            for ended in soon.chain([number - 900, number + 1]) {
                assert_eq!(map.get(ended), tree.get(&ended));
                assert_eq!(map.get_mut(ended), tree.get_mut(&ended));
                assert_eq!(map.remove(ended), tree.remove(&ended));
            }
            let least = number + 5 - number % 1_000;
            assert!(map.iter_from(least).eq(tree.range(least..).map(|(key, it)| (*key, it))));
            let floor = tree.keys().next().map_or(number + 1, |first| *first);
            assert_eq!((map.len(), map.floor()), (tree.len(), floor));
            assert!(map.ring.len() <= 2 * SLACK);
        }
        assert!(!map.stragglers.is_empty());
    }
}
