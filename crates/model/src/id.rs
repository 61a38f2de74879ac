//! Names for things. Each is its own type, so that one cannot be passed for another.

use std::{fmt, str::FromStr, time::SystemTime};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use uuid::Uuid;

use crate::{Date, Invalid};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// A node's permanent number in the [layout](crate::layout).
    NodeId(u16)
}
number! {
    /// A replicated group's permanent number in the [layout](crate::layout).
    GroupId(u16)
}
number! {
    /// One leader's reign over a group.
    Term(u64)
}
number! {
    /// The application that sent a request. Each has its own space of transaction ids.
    /// The default stands for every caller of a cluster without authentication.
    AppId(u64)
}

/// A shard's terms come in *eras*. Elections never cross from one to the next: only refounding does.
impl Term {
    /// A round number keeps terms easy to read, and a small one keeps them short on the wire.
    pub const PER_ERA: u64 = 1_000_000;
    const PER_AGE: u64 = 100 * Self::PER_ERA;

    /// The fence of a shard that its heirs have replaced. Nobody ever leads in it.
    pub const RETIRED: Self = Self(u64::MAX);

    /// The first term of this one's era.
    pub fn era(self) -> Self {
        Self(self.0 - self.0 % Self::PER_ERA)
    }

    pub fn next_era(self) -> Option<Self> {
        self.era().0.checked_add(Self::PER_ERA).map(Self)
    }

    /// The first term of this one's *age*, which is a hundred eras. A founder after a power cut begins the next.
    pub fn age(self) -> Self {
        Self(self.0 - self.0 % Self::PER_AGE)
    }

    pub fn next_age(self) -> Option<Self> {
        self.age().0.checked_add(Self::PER_AGE).map(Self)
    }

    /// Nobody leads in such a term. A founder has it logged as a fence, and then leads in the next.
    pub fn opens_an_era(self) -> bool {
        self.0 > 0 && self == self.era()
    }
}

impl AppId {
    /// What stands for the application where its name is not known. No name has a space.
    pub fn alias(self) -> crate::Text {
        compact_str::format_compact!("app {:016x}", self.0).as_str().into()
    }
}

impl GroupId {
    /// No group ever has this number.
    pub const NONE: Self = Self(u16::MAX);
}

/// Text for people and JSON, fixed-width bytes on disk and between nodes.
macro_rules! text_or_bytes {
    ($name:ident($int:ty)) => {
        impl Serialize for $name {
            #[inline]
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    crate::words::serialize(&self.0.to_be_bytes(), serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    let text = String::deserialize(deserializer)?;
                    text.parse().map_err(|invalid: Invalid| de::Error::custom(invalid.problem))
                } else {
                    crate::words::deserialize(deserializer).map(<$int>::from_be_bytes).map(Self)
                }
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

/// A place in the one order of all commits: the catalog's term, then a counter.
/// No clock is involved. Its text sorts as it does.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub u64);

text_or_bytes!(Timestamp(u64));

impl Timestamp {
    pub const MAX: Self = Self(u64::MAX);
    /// How many timestamps one term of the catalog can issue.
    pub const PER_TERM: u64 = 1 << 40;
    /// A catalog that may be on old disks allows for so many terms that only reads have seen.
    pub const UNLOGGED_TERMS: u64 = 64;

    pub fn new(term: Term, counter: u64) -> Self {
        assert!(counter < Self::PER_TERM);
        Self(term.0 * Self::PER_TERM + counter)
    }

    /// Of the catalog's leader that issued it.
    pub fn term(self) -> Term {
        Term(self.0 / Self::PER_TERM)
    }
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Timestamp {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let well_formed = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        u64::from_str_radix(text, 16)
            .ok()
            .filter(|_| well_formed)
            .map(Self)
            .ok_or_else(|| Invalid::new("timestamp", "must be a timestamp that Ledgerline gave"))
    }
}

/// The client's name for a transaction: a UUIDv7. An id has exactly one outcome.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TxnId(u128);

text_or_bytes!(TxnId(u128));

impl TxnId {
    /// A new id, from the system's clock and randomness.
    pub fn generate() -> Self {
        // The library's own date never goes back, even after a clock is put right.
        Self::generate_at(Date::from(SystemTime::now()).0)
    }

    /// A new id for a date other than this machine's.
    pub fn generate_at(unix_ms: u64) -> Self {
        let random = Uuid::now_v7().as_u128() & ((1 << 80) - 1);
        Self(u128::from(unix_ms.min(Self::LAST_UNIX_MS)) << 80 | random)
    }

    /// The latest date that an id has room for.
    pub const LAST_UNIX_MS: u64 = (1 << 48) - 1;

    /// The id made at `unix_ms` from the low 74 bits of `random`.
    pub fn from_parts(unix_ms: u64, random: u128) -> Self {
        let (high, low) = ((random >> 62) & 0xfff, random & ((1 << 62) - 1));
        Self(u128::from(unix_ms) << 80 | 7 << 76 | high << 64 | 0b10 << 62 | low)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Invalid> {
        Self::checked(Uuid::from_slice(bytes).ok())
    }

    /// Undoes [`to_bytes`](Self::to_bytes), with no check.
    pub fn from_stored(bytes: [u8; 16]) -> Self {
        Self(u128::from_be_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_be_bytes()
    }

    /// When the client says that it made the id. Used for clean-up, never for ordering.
    pub fn unix_ms(self) -> u64 {
        (self.0 >> 80) as u64
    }

    fn checked(uuid: Option<Uuid>) -> Result<Self, Invalid> {
        uuid.filter(|uuid| uuid.get_version_num() == 7)
            .map(|uuid| Self(uuid.as_u128()))
            .ok_or_else(|| Invalid::new("id", "must be a UUIDv7"))
    }
}

impl fmt::Display for TxnId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_u128(self.0).fmt(f)
    }
}

impl FromStr for TxnId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        Self::checked(Uuid::try_parse(text).ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_made_from_parts_is_a_uuid_v7_that_knows_its_time() {
        let id = TxnId::from_parts(1_800_000_000_000, u128::MAX);
        assert_eq!(id.to_string().parse(), Ok(id));
        assert_eq!(id.unix_ms(), 1_800_000_000_000);
        assert!("6ba7b810-9dad-41d1-80b4-00c04fd430c8".parse::<TxnId>().is_err());
    }

    #[test]
    fn timestamps_sort_as_text() {
        let earlier = Timestamp::new(Term(9), Timestamp::PER_TERM - 1);
        let later = Timestamp::new(Term(16), 0);
        assert!(earlier.to_string() < later.to_string());
        assert_eq!(later.to_string().parse(), Ok(later));
    }
}
