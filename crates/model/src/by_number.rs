//! One value for each group, or for each node.
//!
//! Groups and nodes are added while a node runs, and a log may name one before the node's layout does.
//! So every number has a value, which is the default until another is written.

use std::marker::PhantomData;
use std::ops::{Index, IndexMut};
use std::{fmt, slice};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{GroupId, NodeId};

pub type ByGroup<T> = ByNumber<GroupId, T>;
pub type ByNode<T> = ByNumber<NodeId, T>;

/// A permanent number.
pub trait Number: Copy {
    fn at(index: u16) -> Self;
    fn index(self) -> usize;
}

impl Number for GroupId {
    fn at(index: u16) -> Self {
        Self(index)
    }

    fn index(self) -> usize {
        self.0.into()
    }
}

impl Number for NodeId {
    fn at(index: u16) -> Self {
        Self(index)
    }

    fn index(self) -> usize {
        self.0.into()
    }
}

/// A vector that is indexed by the number, and is encoded as one. It *holds* the values up to the highest
/// number that has been written, and iterates over those.
#[derive(Clone, Default)]
pub struct ByNumber<K, T> {
    values: Vec<T>,
    /// What the numbers beyond them have.
    blank: T,
    key: PhantomData<K>,
}

impl<K: Number, T> ByNumber<K, T> {
    pub fn iter(&self) -> impl Iterator<Item = (K, &T)> + Clone {
        (0..=u16::MAX).map(K::at).zip(&self.values)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (K, &mut T)> {
        (0..=u16::MAX).map(K::at).zip(&mut self.values)
    }

    pub fn values(&self) -> slice::Iter<'_, T> {
        self.values.iter()
    }

    pub fn values_mut(&mut self) -> slice::IterMut<'_, T> {
        self.values.iter_mut()
    }

    /// Unlike indexing, this never grows the vector, so the number may be anybody's.
    pub fn get_mut(&mut self, number: K) -> Option<&mut T> {
        self.values.get_mut(number.index())
    }
}

impl<K: Number, T: Default> ByNumber<K, T> {
    #[cold]
    fn grow_to_hold(&mut self, number: K) -> &mut T {
        self.values.resize_with(number.index() + 1, T::default);
        &mut self.values[number.index()]
    }
}

impl<K: Number, T> Index<K> for ByNumber<K, T> {
    type Output = T;

    #[inline]
    fn index(&self, number: K) -> &T {
        self.values.get(number.index()).unwrap_or(&self.blank)
    }
}

impl<K: Number, T: Default> IndexMut<K> for ByNumber<K, T> {
    #[inline]
    fn index_mut(&mut self, number: K) -> &mut T {
        if number.index() < self.values.len() {
            &mut self.values[number.index()]
        } else {
            self.grow_to_hold(number)
        }
    }
}

/// The first value is that of number zero.
impl<K, T: Default> From<Vec<T>> for ByNumber<K, T> {
    fn from(values: Vec<T>) -> Self {
        Self { values, blank: T::default(), key: PhantomData }
    }
}

impl<K: Number, T: Default> FromIterator<(K, T)> for ByNumber<K, T> {
    fn from_iter<I: IntoIterator<Item = (K, T)>>(pairs: I) -> Self {
        let mut all = Self::from(Vec::new());
        pairs.into_iter().for_each(|(number, value)| all[number] = value);
        all
    }
}

impl<K, T: fmt::Debug> fmt::Debug for ByNumber<K, T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.values.fmt(f)
    }
}

impl<K, T: Serialize> Serialize for ByNumber<K, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.values.serialize(serializer)
    }
}

impl<'de, K, T: Default + Deserialize<'de>> Deserialize<'de> for ByNumber<K, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_number_has_a_value_and_only_writing_takes_room() {
        let mut terms = ByGroup::<u64>::default();
        terms[GroupId(2)] += 7;
        assert_eq!([0, 2, u16::MAX].map(|number| terms[GroupId(number)]), [0, 7, 0]);
        assert_eq!(terms.get_mut(GroupId(3)), None);
        let text = serde_json::to_string(&terms).unwrap();
        assert_eq!(text, "[0,0,7]");
        assert!(serde_json::from_str::<ByGroup<u64>>(&text).unwrap().iter().eq(terms.iter()));
    }
}
