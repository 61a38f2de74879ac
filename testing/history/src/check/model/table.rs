//! Every version that every key has ever had.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use ledgerline_model::{Text, Timestamp, Versioned};

/// Stands for the version of a transaction's own write, which no condition can name.
pub const UNCOMMITTED: Timestamp = Timestamp::MAX;

/// For each partition and key, what it became at each commit that wrote it.
pub struct Table<V>(BTreeMap<Text, BTreeMap<Text, Versions<V>>>);
type Versions<V> = Vec<(Timestamp, Option<V>)>;
pub type Writes<'a, V> = BTreeMap<(&'a str, &'a str), Option<V>>;

impl<V> Default for Table<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<V: Clone> Table<V> {
    pub fn get(&self, partition: &str, key: &str, at: Timestamp) -> Option<Versioned<V>> {
        let versions = self.0.get(partition)?.get(key)?;
        let (version, value) = versions[..versions.partition_point(|it| it.0 <= at)].last()?;
        Some(Versioned { value: value.clone()?, version: *version })
    }

    pub fn scan(
        &self,
        partition: &str,
        after: &Option<Text>,
        at: Timestamp,
    ) -> impl Iterator<Item = (Text, Versioned<V>)> {
        let range = (after.clone().map_or(Unbounded, Excluded), Unbounded);
        let keys = self.0.get(partition).map(|keys| keys.range(range)).into_iter().flatten();
        keys.filter_map(move |(key, _)| Some((key.clone(), self.get(partition, key, at)?)))
    }

    /// Each with its partition and its key.
    pub fn all(&self, at: Timestamp) -> impl Iterator<Item = (Text, (Text, Versioned<V>))> {
        self.0.keys().flat_map(move |name| self.scan(name, &None, at).map(|it| (name.clone(), it)))
    }

    pub fn written(
        &self,
        partition: &str,
        start: Timestamp,
        end: Timestamp,
    ) -> impl Iterator<Item = &Text> {
        let keys = self.0.get(partition).into_iter().flatten();
        keys.filter_map(move |(key, versions)| {
            let next = versions.get(versions.partition_point(|it| it.0 <= start))?;
            (next.0 <= end).then_some(key)
        })
    }

    /// What a transaction sees: its own writes, which have no version yet, over the state.
    pub fn see(&self, own: &Writes<V>, place: (&str, &str), at: Timestamp) -> Option<Versioned<V>> {
        match own.get(&place) {
            Some(own) => own.clone().map(|value| Versioned { value, version: UNCOMMITTED }),
            None => self.get(place.0, place.1, at),
        }
    }

    pub fn keep(&mut self, writes: Writes<V>, timestamp: Timestamp) {
        for ((partition, key), value) in writes {
            let keys = self.0.entry(partition.into()).or_default();
            keys.entry(key.into()).or_default().push((timestamp, value));
        }
    }
}
