//! Which layers to merge, and how urgently.
//!
//! Layers of like size are merged (size-tiered compaction), so a row is rewritten about once for
//! each power of [`Tuning::merge_runs`] in the size of the table.
//!
//! [`Tuning::merge_runs`]: ledgerline_protocol::Tuning::merge_runs

use std::ops::Range;

/// Merging mostly serves lookups, so a table that has few, as on any follower, lets this many
/// times more layers pile up, and so rewrites its data that much less often. See `journal/storage.md`.
const UNREAD_PATIENCE: usize = 6;
/// The merge of a smaller table is soon over, even if all replicas have one at once (guessed).
const STAGGERED_BYTES: u64 = 32 << 20;
/// A patient table has up to a pile of layers in each of its tiers, and a terabyte has three or
/// four tiers. With more piles than this, merges have fallen behind and stop standing back.
const URGENT_PILES: usize = 3;
/// With this many, a layer is added only after each step of a merge.
const MOST_PILES: usize = 6;
/// With this many, none is added until a merge has ended.
const UTMOST_PILES: usize = 2 * MOST_PILES;

/// A merge writes runs of at least the usual size. In a large table they are larger, by up to
/// [`LARGEST_RUN_FACTOR`] times, so that there are about this many files.
const RUNS_IN_A_LARGE_TABLE: u64 = 512;
/// A merge holds 8 bytes for each key of the run that it is writing.
const LARGEST_RUN_FACTOR: u64 = 8;
/// On a disk with almost no room, steps can be this short whatever the usual size of a run.
const MOST_SHORTEST_STEP_BYTES: u64 = 1 << 20;
/// With no room even for those, they are shorter still, unless that would make more runs than this.
const MOST_TINY_RUNS: u64 = 2_048;

#[derive(Clone, Copy)]
pub struct Policy {
    /// How many layers of like size make a merge.
    pub width: usize,
    pub run_bytes: u64,
    /// The file system can free a part of a file.
    pub can_trim: bool,
    /// Random, but the same for as long as a pile takes to grow. See [`Self::pile`].
    pub stagger: i8,
}

#[derive(Clone, Copy, Debug)]
pub struct LayerSize {
    pub bytes: u64,
    pub largest_run_bytes: u64,
}

impl Policy {
    /// How many layers of like size a patient table merges. A store's replicas all fill at the same rate, so with
    /// one number they would all rewrite their tables at once. See `journal/a-disk-that-falls-behind.md`.
    fn pile(self, layers: &[LayerSize]) -> usize {
        let usual = self.width * UNREAD_PATIENCE;
        let stagger = if total(layers) < STAGGERED_BYTES { 0 } else { self.stagger };
        usual.saturating_add_signed(usual as isize / 3 * isize::from(stagger) / 128)
    }

    pub fn is_urgent(self, layers: usize) -> bool {
        layers >= URGENT_PILES * UNREAD_PATIENCE * self.width
    }

    pub fn is_overrun(self, layers: usize) -> bool {
        layers >= MOST_PILES * UNREAD_PATIENCE * self.width
    }

    /// Whether a merge of so many inputs may go before one that is under way. In a table that is overrun each
    /// step lets in a layer, so narrow merges of those would take every step. But on a cramped disk the
    /// other may be unable to go on.
    pub fn may_overtake(self, inputs: usize, layers: &[LayerSize], room_bytes: u64) -> bool {
        !self.is_overrun(layers.len())
            || is_cramped(layers, room_bytes)
            || inputs >= UNREAD_PATIENCE * self.width
    }

    pub fn is_near_utmost(self, layers: usize) -> bool {
        layers >= MOST_PILES.midpoint(UTMOST_PILES) * UNREAD_PATIENCE * self.width
    }

    pub fn is_at_utmost(self, layers: usize) -> bool {
        layers >= UTMOST_PILES * UNREAD_PATIENCE * self.width
    }

    /// The size at which a merge ends one run and begins the next.
    ///
    /// Between two steps a checkpoint is synced and files are removed, whatever their size. Merges
    /// that have fallen behind cannot afford that so often, since writes may be waiting for one to
    /// end. So they take the longest steps, if the disk has room for all that those could need.
    pub fn run_bytes(self, layers: &[LayerSize], room_bytes: u64) -> u64 {
        let largest = self.run_bytes * LARGEST_RUN_FACTOR;
        if self.is_urgent(layers.len()) && room_bytes >= total(layers) {
            return largest;
        }
        (total(layers) / RUNS_IN_A_LARGE_TABLE).clamp(self.run_bytes, largest)
    }

    /// The same, but shorter on a disk that is nearly full, so that the merge can go on freeing it, and so that
    /// the next merge of its output needs little room too.
    pub fn step_bytes(self, layers: &[LayerSize], room_bytes: u64) -> u64 {
        self.run_bytes(layers, room_bytes).min(room_bytes / 8).max(self.shortest_step_bytes())
    }

    /// The policy whose shortest steps fit in `room_bytes` with room to spare, as far as there is one.
    pub fn within(self, layers: &[LayerSize], room_bytes: u64) -> Self {
        let step_bytes = (room_bytes / 4).max(total(layers) / MOST_TINY_RUNS).max(1);
        if step_bytes >= self.shortest_step_bytes() {
            return self;
        }
        Self { run_bytes: step_bytes * LARGEST_RUN_FACTOR, ..self }
    }

    /// All the layers if a merge of them fits in `room_bytes`, and otherwise as many of the newest as do.
    pub fn choose_most(self, layers: &[LayerSize], room_bytes: u64) -> Option<Range<usize>> {
        // One layer alone is worth rewriting only if it is the oldest, where deletions are dropped.
        let mut starts = (0..layers.len()).filter(|&start| start == 0 || start + 1 < layers.len());
        let fits = |&start: &usize| {
            room_needed(&layers[start..], self.shortest_step_bytes()) <= room_bytes
        };
        Some(starts.find(fits)?..layers.len())
    }

    /// What a merge of two of the layers may need, whichever they are.
    pub fn room_for_any_two(self, layers: &[LayerSize]) -> u64 {
        let mut runs = Vec::from_iter(layers.iter().map(|layer| layer.largest_run_bytes));
        runs.sort_unstable();
        let half_read: u64 = runs.iter().rev().take(2).sum();
        total(layers).min(half_read + 2 * self.shortest_step_bytes())
    }

    pub fn shortest_step_bytes(self) -> u64 {
        self.run_bytes.div_ceil(LARGEST_RUN_FACTOR).min(MOST_SHORTEST_STEP_BYTES)
    }

    /// Layers to merge, among those from `first` on. `layers` is the whole table, oldest first, and
    /// `room_bytes` is how much of the disk a merge may take.
    pub fn choose(
        self,
        layers: &[LayerSize],
        first: usize,
        is_read_often: bool,
        room_bytes: u64,
    ) -> Option<Range<usize>> {
        // Old values of a key are dropped only when they meet the newer ones in a merge. While the
        // disk has plenty of room, that can wait.
        let is_cramped = is_cramped(layers, room_bytes);
        let is_patient = !is_read_often && !is_cramped && !self.is_urgent(layers.len());
        let enough = if is_patient { self.pile(layers) } else { self.width };
        let wanted = match layers {
            [oldest, newer @ ..] if is_cramped && first == 0 && total(newer) > oldest.bytes / 4 => {
                0..layers.len()
            }
            _ => like_sized(&layers[first..], enough).map(|it| first + it.start..first + it.end)?,
        };
        let run_bytes = self.run_bytes(layers, room_bytes);
        let starts = wanted.start..wanted.end - 1;
        let widest_within = |bytes| {
            let mut candidates = starts.clone().map(|start| start..wanted.end);
            candidates.find(|inputs| room_needed(&layers[inputs.clone()], run_bytes) <= bytes)
        };
        // One that took all of the room would leave the replica short, and none for new entries.
        let share_bytes = if is_cramped { room_bytes / 2 } else { room_bytes };
        widest_within(share_bytes).or_else(|| widest_within(room_bytes))
    }
}

/// The disk has no room for a second copy of the table.
pub fn is_cramped(layers: &[LayerSize], room_bytes: u64) -> bool {
    room_bytes < total(layers)
}

pub fn total(layers: &[LayerSize]) -> u64 {
    layers.iter().map(|layer| layer.bytes).sum()
}

/// An input's run is removed once the merge has passed its last key. So at worst the disk holds one
/// run of each input twice over, besides the run being written and the one before it.
pub fn room_needed(inputs: &[LayerSize], run_bytes: u64) -> u64 {
    let half_read: u64 = inputs.iter().map(|layer| layer.largest_run_bytes).sum();
    total(inputs).min(half_read + 2 * run_bytes)
}

/// The newest stretch of at least `enough` layers in which none dwarfs all the newer ones.
fn like_sized(layers: &[LayerSize], enough: usize) -> Option<Range<usize>> {
    let (mut end, mut largest) = (layers.len(), 0);
    for (at, layer) in layers.iter().enumerate().rev() {
        if layer.bytes > largest * 3 {
            if end - (at + 1) >= enough {
                return Some(at + 1..end);
            }
            end = at + 1;
        }
        largest = largest.max(layer.bytes);
    }
    (end >= enough).then_some(0..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLICY: Policy = Policy { width: 3, run_bytes: 10, can_trim: true, stagger: 0 };
    const PLENTY: u64 = u64::MAX;

    fn layers(sizes: &[u64]) -> Vec<LayerSize> {
        sizes.iter().map(|&bytes| LayerSize { bytes, largest_run_bytes: bytes.min(10) }).collect()
    }

    #[test]
    fn much_larger_layers_are_left_alone() {
        let choose = |sizes: &[u64]| POLICY.choose(&layers(sizes), 0, true, PLENTY);
        assert_eq!(choose(&[80, 10, 12]), None);
        assert_eq!(choose(&[80, 10, 12, 9]), Some(1..4));
        assert_eq!(choose(&[80, 1, 70, 10]), Some(0..3));
    }

    #[test]
    fn a_table_that_nobody_reads_is_patient_until_the_disk_is_cramped() {
        let table = layers(&[1_000, 10, 10, 10]);
        assert_eq!(POLICY.choose(&table, 0, false, PLENTY), None);
        assert_eq!(POLICY.choose(&table, 0, false, 500), Some(1..4));
        assert_eq!(POLICY.choose(&layers(&[1_000, 300]), 0, false, 500), Some(0..2));
    }

    #[test]
    fn tables_that_fill_together_begin_their_large_merges_at_different_times() {
        let first_merge = |stagger| {
            let policy = Policy { stagger, ..POLICY };
            (1..).find(|&count| {
                policy.choose(&layers(&vec![10 << 20; count]), 0, false, PLENTY).is_some()
            })
        };
        assert_eq!([i8::MIN, 0, i8::MAX].map(first_merge), [12, 18, 23].map(Some));
    }

    #[test]
    fn merges_that_are_behind_take_longer_steps_unless_the_disk_is_cramped() {
        let run_bytes = |count, room| POLICY.run_bytes(&layers(&vec![10; count]), room);
        assert_eq!([run_bytes(53, PLENTY), run_bytes(54, 540), run_bytes(54, 539)], [10, 80, 10]);
    }

    #[test]
    fn a_compaction_takes_the_oldest_layer_however_small_the_others_are() {
        let choose = |sizes: &[u64], room| POLICY.choose_most(&layers(sizes), room);
        assert_eq!([choose(&[1_000], 14), choose(&[1_000], 13)], [Some(0..1), None]);
        assert_eq!(
            [choose(&[1_000, 1, 1], 16), choose(&[1_000, 1, 1], 15)],
            [Some(0..3), Some(1..3)]
        );
        assert_eq!(choose(&[1_000, 1], 14), None);
    }

    #[test]
    fn a_merge_leaves_half_of_the_room_on_a_cramped_disk_if_a_narrower_one_can() {
        let choose = |room| POLICY.choose(&layers(&[1_000; 4]), 0, true, room);
        assert_eq!([choose(120), choose(119), choose(80)], [Some(0..4), Some(1..4), Some(2..4)]);
    }

    #[test]
    fn a_merge_needs_room_for_a_run_of_each_input_and_is_narrowed_until_it_fits() {
        let choose = |room| POLICY.choose(&layers(&[1_000; 4]), 0, true, room);
        assert_eq!(
            [choose(60), choose(59), choose(40), choose(39)],
            [Some(0..4), Some(1..4), Some(2..4), None]
        );
    }
}
