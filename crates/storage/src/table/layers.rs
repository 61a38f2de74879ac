//! The part of the table that is on disk: its layers, and how far each merge has got.
//!
//! A merge proceeds in *steps*, each of which writes one run. After every step the layers are a
//! complete table, which a checkpoint can record: the merge's output has the keys below some key,
//! and its inputs have the rest.
//!
//! ```text
//!             keys ->            next step
//! input       ........[####|###][########]     [ ] is a run, and . was one that has been removed.
//! input       ............[|#######][####]
//! output      [#####][####]|
//! ```
//!
//! So a merge needs little room however large it is, and survives a restart. And between two steps
//! of a long merge there is time for a short one, of the layers that have been flushed meanwhile.
//!
//! Even so, the disk holds twice what has been merged of each input's first run. If it has no room for that,
//! each step *trims* those runs, and the merge then needs little more room than one step writes. Where
//! the file system cannot do that, the merge is left as it is, and narrower ones take its place. So it is with
//! runs that have value logs. A compaction first rewrites those, a few at a time.

use std::{mem, ops::Range, sync::Arc};

use ledgerline_protocol::{prefetch, probe, work::Allowance};

use super::layer::{Layer, LayerInfo};
use super::merging::{self, LayerSize, Policy};
use super::run::{CacheSize, Reader, Run};
use crate::Fault;

/// About as many loads as a core can have under way (guessed).
const PREFETCHED_LAYERS: usize = 16;

pub struct Layers {
    /// Oldest first. One may have no runs, while a merge is under way.
    layers: Vec<Layer>,
    /// Those that have begun. A later merge is of newer layers, and is finished first.
    merges: Vec<Merge>,
    /// About the most that the step under way will write.
    step_bytes: Option<u64>,
    /// A step has ended since the last flush began.
    pub has_merged_since_flush: bool,
    /// See [`Table::lend_below`](super::Table::lend_below).
    lent_below: u64,
    cache_size: CacheSize,
    /// The layer and the run whose cache is swept next.
    hand: (usize, usize),
}

struct Merge {
    /// Its output is the layer before them.
    inputs: Range<usize>,
    /// The most that it may yet add to the table, because its inputs' runs are removed only whole.
    growth_bytes: u64,
}

/// What one step of a merge is to do.
pub struct Step {
    /// Oldest first.
    pub inputs: Vec<Layer>,
    /// No layer is older than the inputs, so a tombstone has nothing to hide.
    pub is_oldest: bool,
    pub run_bytes: u64,
    /// See [`merging::is_cramped`].
    pub is_cramped: bool,
    pub trims: bool,
    pub is_urgent: bool,
}

impl Layers {
    pub fn new(runs: Vec<Arc<Run>>, infos: &[LayerInfo]) -> Self {
        let cache_size = CacheSize::default();
        let mut runs = runs.into_iter().map(|run| Reader::cached(run, &cache_size));
        let layer = |info: &LayerInfo| Layer {
            runs: runs.by_ref().take(info.runs).collect(),
            from: info.from.clone(),
        };
        let layers = infos.iter().map(layer).collect();
        assert!(runs.next().is_none(), "every run is in a layer");
        let merges = infos.iter().zip(1..).filter_map(|(info, first)| {
            let (count, growth_bytes) = info.merge?;
            Some(Merge { inputs: first..first + count, growth_bytes })
        });
        let merges = merges.collect();
        Self {
            layers,
            merges,
            step_bytes: None,
            has_merged_since_flush: false,
            lent_below: 0,
            cache_size,
            hand: (0, 0),
        }
    }

    /// All that [`new`](Self::new) needs to go on with the merges. To begin them again would take more room.
    pub fn infos(&self) -> impl Iterator<Item = LayerInfo> {
        self.layers.iter().zip(1..).map(|(layer, next)| {
            let merge = self.merges.iter().find(|merge| merge.inputs.start == next);
            LayerInfo { merge: merge.map(|it| (it.inputs.len(), it.growth_bytes)), ..layer.info() }
        })
    }

    /// The room that lets the merges under way end, and lets any two layers be merged after that, among them
    /// new ones of these sizes. With so much, the whole table can be merged by degrees.
    pub fn room_to_merge(&self, policy: Policy, new_layers: [u64; 2]) -> u64 {
        let mut sizes = self.sizes();
        let under_way = self.merges.iter().map(|merge| {
            let steps = 2 * policy.shortest_step_bytes();
            merging::total(&sizes[merge.inputs.clone()]).min(merge.growth_bytes + steps)
        });
        let under_way: u64 = under_way.sum();
        sizes.extend(new_layers.map(|bytes| LayerSize { bytes, largest_run_bytes: bytes }));
        under_way.max(policy.room_for_any_two(&sizes))
    }

    /// Oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Layer> {
        self.layers.iter().filter(|layer| !layer.runs.is_empty())
    }

    /// Newest first, for a lookup of this key. Each layer's filter costs a miss in the CPU's caches, and one
    /// after another those were most of a lookup's time. So a group's lines are loaded together beforehand.
    pub fn prefetching(&self, key: &[u8], hash: u64) -> impl Iterator<Item = &Layer> {
        self.layers.rchunks(PREFETCHED_LAYERS).flat_map(move |group| {
            group.iter().filter_map(|layer| layer.filter_line(key, hash)).for_each(prefetch);
            group.iter().rev()
        })
    }

    /// Of the layers after the newest `depth`, how many of the newest have only values of `key` to `skip`.
    /// It stops short of the oldest layer that begins with such a value.
    pub fn count_skippable(
        &self,
        depth: usize,
        key: &[u8],
        hash: u64,
        skip: impl Fn(&[u8]) -> bool,
    ) -> Result<usize, Fault> {
        let older = &self.layers[..self.layers.len() - depth];
        let newest_value = |at: usize| -> Result<Option<bool>, Fault> {
            let rows = older[older.len() - 1 - at].find(key, hash)?;
            let row = rows.as_ref().and_then(|rows| rows.row()).filter(|(found, _)| *found == key);
            Ok(row.map(|(_, value)| skip(value)))
        };
        let (mut low, mut high) = (0, older.len());
        while low + 1 < high {
            let middle = low.midpoint(high);
            let mut holders = (middle..high).filter_map(|at| {
                newest_value(at).map(|it| it.map(|is_skipped| (at, is_skipped))).transpose()
            });
            match holders.next().transpose()? {
                Some((at, true)) => low = at,
                Some((_, false)) | None => high = middle,
            }
        }
        Ok(low)
    }

    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &Arc<Run>> {
        self.layers.iter().flat_map(|layer| &layer.runs).map(|reader| &reader.run)
    }

    pub fn len(&self) -> usize {
        self.layers.len()
    }

    pub fn step_bytes(&self) -> Option<u64> {
        self.step_bytes
    }

    pub fn has_unfinished_merge(&self) -> bool {
        !self.merges.is_empty()
    }

    pub fn cache_bytes(&self) -> usize {
        self.cache_size.get()
    }

    pub fn add_flushed(&mut self, run: Run) {
        let runs = vec![Reader::cached(Arc::new(run), &self.cache_size)];
        self.layers.push(Layer { runs, from: None });
    }

    pub fn lend_below(&mut self, name: u64) {
        self.lent_below = name;
    }

    pub fn can_merge_all(&self, policy: Policy, room_bytes: u64) -> bool {
        policy.choose_most(&self.sizes(), room_bytes).is_some_and(|it| it.start == 0)
    }

    /// Returns whether a merge of all layers has begun. One of only the newer ones may have.
    pub fn begin_compaction(&mut self, policy: Policy, room_bytes: u64) -> bool {
        let sizes = self.sizes();
        if !self.merges.is_empty() || self.first_mergeable(&sizes, room_bytes) > 0 {
            return false;
        }
        let by_trimming = || {
            if !policy.can_trim {
                return None;
            }
            let left = self.layers.iter().map(|layer| LayerSize {
                largest_run_bytes: largest(layer, Run::untrimmable_bytes),
                ..measure(layer)
            });
            policy.within(&sizes, room_bytes).choose_most(&Vec::from_iter(left), room_bytes)
        };
        let most = policy.choose_most(&sizes, room_bytes);
        let all = most.clone().filter(|it| it.start == 0);
        let chosen = all.or_else(|| self.value_logs_within(&sizes, room_bytes));
        let Some(inputs) = chosen.or(most).or_else(by_trimming) else { return false };
        let is_whole = inputs == (0..sizes.len());
        self.begin_merge(inputs);
        is_whole
    }

    /// The newest stretch of layers that have value logs, and whose merge fits without trimming.
    fn value_logs_within(&self, sizes: &[LayerSize], room_bytes: u64) -> Option<Range<usize>> {
        let fits = |inputs: Range<usize>| {
            self.layers[inputs.start].has_value_log()
                && merging::total(&sizes[inputs]) <= room_bytes
        };
        let end = (1..=sizes.len()).rfind(|&end| fits(end - 1..end))?;
        probe!("a compaction begins with runs that have value logs");
        Some((0..end).rev().take_while(|&start| fits(start..end)).last()?..end)
    }

    /// A layer from `first` on that has a value log, and is scanned often.
    fn slowing_scans(
        &self,
        first: usize,
        sizes: &[LayerSize],
        room_bytes: u64,
    ) -> Option<Range<usize>> {
        let is_slow = |&at: &usize| self.layers[at].runs.iter().any(Reader::is_worth_rewriting);
        let at = (first..sizes.len()).rfind(is_slow)?;
        (!merging::is_cramped(sizes, room_bytes)).then_some(at..at + 1)
    }

    /// The next step, unless one is under way, or none is wanted, or none fits in `room_bytes`.
    pub fn begin_step(
        &mut self,
        policy: Policy,
        is_read_often: bool,
        room_bytes: u64,
    ) -> Option<Step> {
        if self.step_bytes.is_some() {
            return None;
        }
        // It might take all of the room and still not end.
        let lacks_room = |merge: &Merge, layers: &[Layer]| {
            room_bytes < merge.growth_bytes
                && (!policy.can_trim
                    || layers[merge.inputs.clone()].iter().any(Layer::has_value_log))
        };
        while self.merges.pop_if(|merge| lacks_room(merge, &self.layers)).is_some() {
            self.remove_empty_layers();
        }
        let mut sizes = self.sizes();
        let first_mergeable = self.first_mergeable(&sizes, room_bytes);
        let first_free = self.first_outside_merges().max(first_mergeable);
        // Each replica flushes at its own moments, so their runs differ.
        let stagger = self.runs().next().map_or(0, |oldest| oldest.info.hash as i8);
        let policy = Policy { stagger, ..policy };
        let chosen = policy.choose(&sizes, first_free, is_read_often, room_bytes);
        let chosen = chosen.or_else(|| self.slowing_scans(first_free, &sizes, room_bytes));
        let may_begin = |it: &Range<usize>| {
            self.merges.is_empty() || policy.may_overtake(it.len(), &sizes, room_bytes)
        };
        if let Some(inputs) = chosen.filter(may_begin) {
            if !self.merges.is_empty() {
                probe!("a merge begins between two steps of another");
            }
            self.begin_merge(inputs);
            sizes = self.sizes();
        }
        let inputs =
            self.merges.last().filter(|it| it.inputs.start >= first_mergeable)?.inputs.clone();
        let run_bytes = policy.within(&sizes, room_bytes).step_bytes(&sizes, room_bytes);
        let step_bytes = merging::total(&sizes[inputs.clone()]).min(run_bytes);
        if room_bytes < step_bytes {
            return None;
        }
        self.step_bytes = Some(step_bytes);
        Some(Step {
            trims: policy.can_trim
                && room_bytes < merging::room_needed(&sizes[inputs.clone()], run_bytes),
            is_oldest: self.layers[..inputs.start - 1].iter().all(|layer| layer.runs.is_empty()),
            inputs: self.layers[inputs].iter().map(Layer::uncached).collect(),
            run_bytes,
            is_cramped: merging::is_cramped(&sizes, room_bytes),
            is_urgent: policy.is_urgent(self.layers.len()),
        })
    }

    /// The step has written `run`, and stopped before `next_key` unless it has reached the end.
    /// Returns the runs that have left the table.
    pub fn end_step(&mut self, run: Option<Run>, next_key: Option<&[u8]>) -> Vec<Reader> {
        let inputs = self.merges.last().expect("a step is of the latest merge").inputs.clone();
        (self.step_bytes, self.has_merged_since_flush) = (None, true);
        let written_bytes = run.as_ref().map_or(0, |run| run.info.bytes);
        let output = run.map(|run| Reader::cached(Arc::new(run), &self.cache_size));
        self.layers[inputs.start - 1].runs.extend(output);
        let gone = match next_key {
            Some(key) => {
                probe!("a merge takes several steps");
                let inputs = &mut self.layers[inputs];
                let gone = Vec::from_iter(inputs.iter_mut().flat_map(|it| it.drop_below(key)));
                let gone_bytes: u64 = gone.iter().map(|reader| reader.run.info.bytes).sum();
                let growth = &mut self.merges.last_mut().expect("it was just here").growth_bytes;
                *growth =
                    (*growth + gone_bytes).saturating_sub(written_bytes).min(half_read(inputs));
                gone
            }
            None => {
                probe!("runs are merged");
                self.merges.pop();
                self.layers.drain(inputs).flat_map(|layer| layer.runs).collect()
            }
        };
        self.remove_empty_layers();
        gone
    }

    /// The step has left nothing behind, and can be taken again.
    pub fn cancel_step(&mut self) {
        self.step_bytes = None;
    }

    /// Puts a trimmed run in the place of the one that it was made from, and returns that, unless it has left.
    pub fn trim(&mut self, trimmed: Arc<Run>) -> Option<Reader> {
        let mut firsts = self.layers.iter_mut().filter_map(|layer| layer.runs.first_mut());
        let first = firsts.find(|first| first.run.info.name == trimmed.info.name)?;
        Some(mem::replace(first, Reader::cached(trimmed, &self.cache_size)))
    }

    /// Takes out the runs that have only families below this one.
    pub fn expire(&mut self, lowest_family: u64) -> Vec<Reader> {
        let is_expired = |reader: &mut Reader| reader.last_family() < lowest_family;
        let layers = self.layers.iter_mut();
        let gone = layers.flat_map(|layer| layer.runs.extract_if(.., is_expired)).collect();
        self.remove_empty_layers();
        gone
    }

    /// Evicts pages until the cache is within `most_bytes`, or the allowance is spent.
    pub fn trim_cache(&mut self, most_bytes: usize, allowance: Allowance) {
        self.cache_size.end_turn();
        // Two rounds evict everything. What is still counted then belongs to runs that have left.
        let mut rounds = 0;
        while self.cache_size.get() > most_bytes && rounds < 3 && !allowance.is_spent() {
            let (layer, run) = self.hand;
            self.hand = match self.layers.get_mut(layer).map(|layer| layer.runs.get_mut(run)) {
                Some(Some(reader)) => {
                    reader.sweep();
                    (layer, run + 1)
                }
                Some(None) => (layer + 1, 0),
                None => {
                    rounds += 1;
                    (0, 0)
                }
            };
        }
    }

    fn begin_merge(&mut self, inputs: Range<usize>) {
        let growth_bytes = half_read(&self.layers[inputs.clone()]);
        self.layers.insert(inputs.start, Layer::default());
        self.merges.push(Merge { inputs: inputs.start + 1..inputs.end + 1, growth_bytes });
    }

    fn first_outside_merges(&self) -> usize {
        self.merges.last().map_or(0, |merge| merge.inputs.end)
    }

    /// On a cramped disk, no merge takes a layer that has a lent run, or an older layer.
    fn first_mergeable(&self, sizes: &[LayerSize], room_bytes: u64) -> usize {
        let is_lent =
            |layer: &Layer| layer.runs.iter().any(|it| it.run.info.name < self.lent_below);
        let last_lent = self.layers.iter().rposition(is_lent);
        last_lent.filter(|_| merging::is_cramped(sizes, room_bytes)).map_or(0, |last| last + 1)
    }

    pub fn sizes(&self) -> Vec<LayerSize> {
        self.layers.iter().map(measure).collect()
    }

    /// Those that a merge counts on stay where they are.
    fn remove_empty_layers(&mut self) {
        let first_free = self.first_outside_merges();
        self.layers.extract_if(first_free.., |layer| layer.runs.is_empty()).for_each(drop);
    }
}

fn half_read(inputs: &[Layer]) -> u64 {
    inputs.iter().map(|layer| measure(layer).largest_run_bytes).sum()
}

fn measure(layer: &Layer) -> LayerSize {
    let bytes = layer.runs.iter().map(|reader| reader.run.info.bytes).sum();
    LayerSize { bytes, largest_run_bytes: largest(layer, |run| run.info.bytes) }
}

fn largest(layer: &Layer, bytes: impl Fn(&Run) -> u64) -> u64 {
    layer.runs.iter().map(|reader| bytes(&reader.run)).max().unwrap_or(0)
}
