//! An account's balance before a timestamp, however long ago that was.
//!
//! Old versions of a balance are dropped, but entries are kept for good. So a shard takes the balance at the
//! read's snapshot, and goes through the entries since the timestamp, taking each off. If there are more than one
//! request may examine, it answers with how far it has come. Entries never change, so that holds at every later snapshot.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::form::{self, Checked};
use crate::{Invalid, Limits, Question, Text, Timestamp, partition_hash};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastBalance {
    pub account: Text,
    pub before: Timestamp,
    pub resume: Option<Progress>,
}

/// The past balance is `balance`, less the entries from `from` through `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// It wraps around, since only the last difference need fit.
    pub balance: i64,
    /// A commit, and how many of its operations have been passed. `None` once no entry is left.
    pub from: Option<(Timestamp, u32)>,
    pub through: Timestamp,
    /// [Ties](PastBalance::mark) it to its read.
    pub mark: u64,
}

impl PastBalance {
    /// A restored cluster has another name, and may lack some of the entries that were taken off.
    pub fn mark(&self, cluster: &str, progress: &Progress) -> u64 {
        let unmarked = Progress { mark: 0, ..*progress };
        partition_hash(&format!("{cluster} {} {unmarked} {}", self.before, self.account))
    }

    pub fn check_mark(&self, cluster: &str) -> Checked {
        let is_own = self.resume.is_none_or(|it| it.mark == self.mark(cluster, &it));
        if is_own { Ok(()) } else { Err(foreign()) }
    }

    /// The read's snapshot must be no earlier than this, which that field gives.
    pub fn latest(&self) -> (Timestamp, &'static str) {
        self.resume.map_or((self.before, "before"), |it| (it.through, "resume"))
    }
}

fn foreign() -> Invalid {
    Invalid::new("resume", "must be this cluster's answer for this `account` and `before`")
}

impl Question for PastBalance {
    fn check(&self, limits: &Limits) -> Checked {
        form::name(limits, "account", &self.account)?;
        let is_sound = self.resume.is_none_or(|it| it.from.is_some() && it.through >= self.before);
        if is_sound { Ok(()) } else { Err(foreign()) }
    }

    fn respelled(&self, _: &Limits) -> Checked<Option<Self>> {
        Ok(None)
    }

    fn describe<'c>(&self, content: &'c mut Content) -> &'c mut Content {
        content.add("ledger.balance, before").add(&self.account).add(&(self.before.0 as i64))
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { balance, from, through, mark } = self;
        let (from, op) = from.unwrap_or_default();
        write!(f, "{balance:x}.{from}.{op:x}.{through}.{mark:x}")
    }
}

impl FromStr for Progress {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let numbers = text.splitn(5, '.').map(|it| u64::from_str_radix(it, 16).ok());
        let Some(&[balance, from, op, through, mark]) =
            numbers.collect::<Option<Vec<_>>>().as_deref()
        else {
            return Err(foreign());
        };
        let from = Some((Timestamp(from), op.try_into().map_err(|_| foreign())?));
        Ok(Self { balance: balance as i64, from, through: Timestamp(through), mark })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn progress_is_taken_back_only_unchanged_for_its_own_read_and_cluster() {
        let mut read = PastBalance { account: "gala".into(), before: Timestamp(5), resume: None };
        let from = Some((Timestamp(7), 4_096));
        let mut progress = Progress { balance: i64::MIN + 1, from, through: Timestamp(9), mark: 0 };
        progress.mark = read.mark("ours", &progress);
        read.resume = Some(progress.to_string().parse().unwrap());
        assert_eq!(read.resume, Some(progress));
        assert!(read.check_mark("ours").is_ok() && read.check_mark("restored").is_err());
        for other in [
            PastBalance { account: "opera".into(), ..read.clone() },
            PastBalance { before: Timestamp(6), ..read.clone() },
            PastBalance { resume: Some(Progress { balance: 0, ..progress }), ..read.clone() },
        ] {
            assert!(other.check_mark("ours").is_err(), "{other:?}");
        }
        for text in ["", "1.2.3.4", "1.2.3.4.5.6", "1.2.100000000.4.5", "x.2.3.4.5"] {
            assert!(text.parse::<Progress>().is_err(), "{text}");
        }
    }
}
