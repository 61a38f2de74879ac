//! What a caller is told of where an abort happened, and of where a transaction's time went.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Invalid, Text, TxnId};

/// A transaction that takes longer is slow, and has an explanation.
pub const SLOW: Duration = Duration::from_millis(100);

/// The place that an abort is blamed on. What is not known, or not for this caller to see, is left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct At {
    pub store: Text,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<Text>,
    /// Or a ledger's account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub partition: Option<Text>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<Text>,
}

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.partition, &self.key) {
            (Some(partition), Some(key)) => write!(f, "key {key:?} of {partition:?} in ")?,
            (Some(partition), None) => write!(f, "{partition:?} in ")?,
            (None, _) => {}
        }
        match &self.shard {
            Some(shard) => write!(f, "shard {shard}"),
            None => write!(f, "store {}", self.store),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    /// What mattered most, for people to read.
    pub summary: String,
    /// When a coordinator first had it, by that one's clock.
    pub began: String,
    pub total_ms: f64,
    /// In order. They add up to the total.
    pub steps: Vec<Step>,
    pub retry_of: Option<TxnId>,
    pub traceparent: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub step: StepName,
    pub ms: f64,
    pub waited_for: WaitedFor,
    /// For people to read.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StepName {
    Forward,
    Queue,
    Vote,
    Timestamp,
    Log,
    Tally,
    /// In place of the last five, if the decision leader has kept nothing.
    Decide,
}

impl StepName {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Forward => "forward",
            Self::Queue => "queue",
            Self::Vote => "vote",
            Self::Timestamp => "timestamp",
            Self::Log => "log",
            Self::Tally => "tally",
            Self::Decide => "decide",
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct WaitedFor {
    /// Shards, decision groups or the catalog.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition: Option<Text>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<Text>,
    /// The transaction that held the key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub held_by: Option<TxnId>,
    /// How many were waiting for the key, this one included, soon after it began to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub in_line: Option<u16>,
    /// How long a write to the decision leader's own log took meanwhile.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sync_ms: Option<u16>,
}

/// A caller's place in a distributed trace, as in W3C Trace Context.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceParent {
    pub trace: u128,
    pub span: u64,
    pub flags: u8,
}

impl FromStr for TraceParent {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let mut fields = text.split('-');
        let mut next = |digits| {
            let is_digit = |it| matches!(it, b'0'..=b'9' | b'a'..=b'f');
            let field = fields.next().filter(|it| it.len() == digits && it.bytes().all(is_digit));
            u128::from_str_radix(field?, 16).ok()
        };
        // A later version may have more fields.
        match ([2, 32, 16, 2].map(&mut next), fields.next()) {
            ([Some(version @ ..0xff), Some(trace @ 1..), Some(span @ 1..), Some(flags)], more)
                if version > 0 || more.is_none() =>
            {
                Ok(Self { trace, span: span as u64, flags: flags as u8 })
            }
            _ => Err(Invalid::new("traceparent", "must be as in W3C Trace Context")),
        }
    }
}

impl fmt::Display for TraceParent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "00-{:032x}-{:016x}-{:02x}", self.trace, self.span, self.flags)
    }
}

/// What a commit says of where it comes from. That is no part of its content, and changes no outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub retry_of: Option<TxnId>,
    pub trace: Option<TraceParent>,
}

impl Origin {
    /// The trace in a request's header is for those of its commits that name none.
    pub fn within(self, trace: Option<TraceParent>) -> Self {
        Self { trace: self.trace.or(trace), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_traceparent_is_read_as_the_standard_says() {
        let good = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
        assert_eq!(good.parse::<TraceParent>().unwrap().to_string(), good);
        let later = format!("01{}-more", &good[2..]);
        assert_eq!(later.parse::<TraceParent>().unwrap().to_string(), good);
        for bad in [
            String::new(),
            format!("{good}-more"),
            format!("ff{}", &good[2..]),
            good.to_uppercase(),
            good.replace("4bf9", "+bf9"),
            good.replace("4bf9", "4bf"),
            good.replace("00f067aa0ba902b7", &"0".repeat(16)),
            format!("00-{}{}", "0".repeat(32), &good[35..]),
        ] {
            assert!(bad.parse::<TraceParent>().is_err(), "{bad}");
        }
    }
}
