//! The workload's random choices: who buys, in which slot and block, and how many.

use std::time::Duration;

use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

use crate::workload::Sellout;
use crate::{Part, Way, Workload};

pub type Rng = rand::rngs::Xoshiro256PlusPlus;

/// A slot's popularity rank, from 0.
pub type Rank = u32;

pub struct Draws {
    accounts: Skewed,
    blocks: Skewed,
    slot_ids: Permutation,
    /// The slots that this part of the generator drives, and their weights if it drives any.
    slots: Vec<Rank>,
    slot_weights: Option<WeightedIndex<f64>>,
    /// Their share of all buyers.
    pub share: f64,
    /// Of all slots.
    total_weight: f64,
    racers: f64,
    parties: WeightedIndex<f64>,
    workload: Workload,
}

impl Draws {
    pub fn new(workload: &Workload, part: Part) -> Self {
        let rng = &mut Rng::seed_from_u64(workload.seed as u64);
        let weight = |rank: Rank| f64::from(rank + 1).powf(-workload.event_skew);

        // A slot has one book, so it belongs to one part: the one with the fewest buyers so far.
        let mut loads = vec![0.0_f64; part.count as usize];
        let mut slots = Vec::new();
        for rank in 0..workload.events {
            let lightest = (0..loads.len()).min_by(|&a, &b| loads[a].total_cmp(&loads[b]));
            let lightest = lightest.expect("there is a part");
            loads[lightest] += weight(rank);
            if lightest == part.index as usize {
                slots.push(rank);
            }
        }
        Self {
            accounts: Skewed::new(workload.funded_accounts(), workload.account_skew, rng),
            blocks: Skewed::new(workload.blocks, workload.block_skew, rng),
            slot_ids: Permutation::new(workload.events, rng),
            slot_weights: WeightedIndex::new(slots.iter().map(|&rank| weight(rank))).ok(),
            slots,
            share: loads[part.index as usize] / loads.iter().sum::<f64>(),
            total_weight: loads.iter().sum(),
            racers: workload.races().map(|(race, _)| f64::from(race.buyers)).sum(),
            parties: WeightedIndex::new(&workload.party).expect("the workload was checked"),
            workload: workload.clone(),
        }
    }

    pub fn buyer(&self, rng: &mut Rng) -> u32 {
        if rng.random_bool(self.workload.underfunded_share) {
            return rng.random_range(self.workload.funded_accounts()..self.workload.accounts);
        }
        self.accounts.sample(rng)
    }

    pub fn slot(&self, rng: &mut Rng) -> Rank {
        let weights = self.slot_weights.as_ref().expect("a part without slots has no arrivals");
        self.slots[weights.sample(rng)]
    }

    /// The share of this part's buyers who come to general admission.
    pub fn standing_share(&self) -> f64 {
        let Some(weights) = &self.slot_weights else { return 0.0 };
        let standing = self.slots.partition_point(|&rank| rank < self.workload.ga_events);
        weights.weights().take(standing).sum::<f64>() / weights.total_weight()
    }

    pub fn drives(&self, rank: Rank) -> bool {
        self.slots.binary_search(&rank).is_ok()
    }

    /// The number under which the slot is stored.
    pub fn slot_id(&self, rank: Rank) -> u32 {
        self.slot_ids.apply(rank)
    }

    /// How many of a slot's events are loaded beforehand, if any must be: enough for all its buyers, and a tenth more.
    pub fn preloaded_events(&self, rank: Rank) -> Option<u32> {
        let workload = &self.workload;
        if !workload.is_preloaded() || rank < workload.ga_events {
            return None;
        }
        if workload.sellout == Sellout::Stay {
            return Some(1);
        }
        let share = f64::from(rank + 1).powf(-workload.event_skew) / self.total_weight;
        let losers = if rank == 0 && workload.retries > 0 { self.racers } else { 0.0 };
        let sizes = workload.party.iter().zip(1..).map(|(weight, size)| weight * f64::from(size));
        let party = sizes.sum::<f64>() / workload.party.iter().sum::<f64>();
        let seats = (workload.buyers() as f64 * share + losers) * party * 1.1;
        Some((seats / workload.places() as f64) as u32 + 1)
    }

    /// Draws nothing in a workload without claims, whose buyers so stay the same for each seed.
    pub fn way(&self, rng: &mut Rng) -> Way {
        if !self.workload.is_preloaded() || !rng.random_bool(self.workload.claim_share) {
            return Way::Named;
        }
        if rng.random_bool(self.workload.hold_share) { Way::Hold } else { Way::Claim }
    }

    pub fn block(&self, rng: &mut Rng) -> u32 {
        self.blocks.sample(rng)
    }

    pub fn party(&self, rng: &mut Rng) -> u8 {
        self.parties.sample(rng) as u8 + 1
    }

    pub fn think(&self, rng: &mut Rng) -> Duration {
        Duration::from_secs_f64(rng.random::<f64>() * self.workload.think_ms * 2e-3)
    }

    /// How long after the original a duplicate is sent: log-uniform from 0.1 ms to 5 s.
    pub fn duplicate_delay(rng: &mut Rng) -> Duration {
        Duration::from_secs_f64(1e-4 * 5e4_f64.powf(rng.random()))
    }

    pub fn price(rank: Rank, places: u8) -> u16 {
        (40 + (rank + 1) % 40) as u16 * u16::from(places)
    }
}

/// Draws a rank with weight *k*^-*s*, and gives its stored id.
struct Skewed {
    ranks: Zipf<f64>,
    ids: Permutation,
}

impl Skewed {
    fn new(count: u32, skew: f64, rng: &mut Rng) -> Self {
        let ranks = Zipf::new(count.into(), skew).expect("the workload was checked");
        Self { ranks, ids: Permutation::new(count, rng) }
    }

    fn sample(&self, rng: &mut Rng) -> u32 {
        self.ids.apply(self.ranks.sample(rng) as u32 - 1)
    }
}

/// *x* to *ax* + *b* modulo *n*: a permutation of 30 million numbers that needs no table.
struct Permutation {
    stride: u64,
    offset: u64,
    count: u64,
}

impl Permutation {
    fn new(count: u32, rng: &mut Rng) -> Self {
        fn gcd(a: u64, b: u64) -> u64 {
            if b == 0 { a } else { gcd(b, a % b) }
        }
        let count = u64::from(count);
        let stride = (rng.random_range(0..count)..).find(|&stride| gcd(stride, count) == 1);
        let stride = stride.expect("count + 1 is coprime to count");
        Self { stride, offset: rng.random_range(0..count), count }
    }

    fn apply(&self, rank: u32) -> u32 {
        ((self.stride * u64::from(rank) + self.offset) % self.count) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_permutation_reaches_every_id() {
        for count in [1, 2, 60, 67, 1_024] {
            let permutation = Permutation::new(count, &mut Rng::seed_from_u64(count.into()));
            let ids: BTreeSet<_> = (0..count).map(|rank| permutation.apply(rank)).collect();
            assert_eq!(ids, (0..count).collect());
        }
    }

    #[test]
    fn parts_together_keep_the_top_slot_at_its_share() {
        let workload = Workload { event_skew: 1.0, ..Workload::default() };
        let parts = [0, 1, 2].map(|index| Draws::new(&workload, Part { index, count: 3 }));
        assert!((0..300).all(|rank| parts.iter().filter(|part| part.drives(rank)).count() == 1));
        assert!(parts.iter().all(|part| (part.share - 1.0 / 3.0).abs() < 0.01));

        let rng = &mut Rng::seed_from_u64(1);
        let top = (0..100_000).filter(|_| parts[0].slot(rng) == 0).count() as f64 / 1e5;
        assert!((top * parts[0].share - 0.159).abs() < 0.005, "{top}");
    }
}
