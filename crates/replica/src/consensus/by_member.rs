//! Encodes an array with a place for each member of the largest group, without the unused places at its end.
//! Every message carries several, and most groups have three members.

use ledgerline_model::Membership;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<T, S>(all: &[T; Membership::MOST], serializer: S) -> Result<S::Ok, S::Error>
where
    T: Default + PartialEq + Serialize,
    S: Serializer,
{
    let used = all.iter().rposition(|it| *it != T::default()).map_or(0, |last| last + 1);
    all[..used].serialize(serializer)
}

pub fn deserialize<'a, T, D>(deserializer: D) -> Result<[T; Membership::MOST], D::Error>
where
    T: Default + Deserialize<'a>,
    D: Deserializer<'a>,
{
    deserializer.deserialize_seq(Places(Default::default()))
}

struct Places<T>([T; Membership::MOST]);

impl<'a, T: Deserialize<'a>> Visitor<'a> for Places<T> {
    type Value = [T; Membership::MOST];

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("at most one value for each member")
    }

    fn visit_seq<A: SeqAccess<'a>>(mut self, mut values: A) -> Result<Self::Value, A::Error> {
        let mut places = self.0.iter_mut();
        while let Some(value) = values.next_element()? {
            *places.next().ok_or_else(|| A::Error::custom("too many members"))? = value;
        }
        Ok(self.0)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::codec;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Members(#[serde(with = "super")] [u64; Membership::MOST]);

    #[test]
    fn unused_members_take_no_room_and_too_many_are_refused() {
        for used in [0, 3, Membership::MOST] {
            let members = Members(std::array::from_fn(|at| if at < used { at as u64 } else { 0 }));
            let bytes = codec::encode(&members);
            assert_eq!((bytes.len(), codec::decode(&bytes)), (1 + used, Ok(members)));
        }
        assert!(codec::decode::<Members>(&codec::encode(&vec![1; Membership::MOST + 1])).is_err());
    }
}
