//! The hash map of the state machines.
//!
//! Clients choose many of its keys: transaction ids, and the names of partitions. With a known seed, a
//! client could choose keys that all fall in one bucket, and make each lookup walk them all. So a
//! server seeds its maps at random. The simulator does not, because a run must replay exactly.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::fast::{FoldHasher, SeedableRandomState};

/// Its order of iteration differs between servers, so nothing that is replicated may depend on it.
pub type HashMap<K, V> = std::collections::HashMap<K, V, Seed>;

static IS_RANDOM: AtomicBool = AtomicBool::new(false);

/// Gives a secret seed to every [`HashMap`] that this process makes from now on.
pub fn seed_hash_maps_at_random() {
    IS_RANDOM.store(true, Ordering::Relaxed);
}

#[derive(Clone, Debug)]
pub struct Seed(SeedableRandomState);

impl Default for Seed {
    fn default() -> Self {
        let is_random = IS_RANDOM.load(Ordering::Relaxed);
        Self(if is_random { SeedableRandomState::random() } else { SeedableRandomState::fixed() })
    }
}

impl BuildHasher for Seed {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn keys_that_were_chosen_to_share_a_bucket_are_spread_by_a_random_seed() {
        let bucket = |seed: &Seed, key: u64| seed.hash_one(key) % 1024;
        let buckets = |keys: &[u64]| {
            let seed = Seed::default();
            keys.iter().map(|&key| bucket(&seed, key)).collect::<BTreeSet<_>>().len()
        };
        let known = Seed::default();
        let chosen: Vec<_> = (0..).filter(|&key| bucket(&known, key) == 0).take(100).collect();
        assert_eq!(buckets(&chosen), 1);
        seed_hash_maps_at_random();
        assert!(buckets(&chosen) > 50);
    }
}
