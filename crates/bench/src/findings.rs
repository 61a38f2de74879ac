//! The violations found during a run and by its audit. Any one of them voids the run.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Mutex;

use serde::{Deserialize, Serialize};

const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    WholeReads,
    ReadBack,
    OneOutcome,
    AllOrNothing,
    OneOwner,
    Balances,
    TrueRefusals,
    BestSeats,
    UnsoldSeats,
    LocksClear,
    Readable,
}

impl Rule {
    pub fn promise(self) -> &'static str {
        match self {
            Self::WholeReads => "No read shows part of a checkout",
            Self::ReadBack => "A purchase can be read back at once",
            Self::OneOutcome => "Every id has one outcome, matching every answer given",
            Self::AllOrNothing => "A checkout left its seats, payment and order, or nothing",
            Self::OneOwner => "No seat had two owners at once",
            Self::Balances => "Balances and counters add up, and were never overdrawn",
            Self::TrueRefusals => "Refusals were true",
            Self::BestSeats => "A claim got adjacent seats, and a lone one the best",
            Self::UnsoldSeats => "Unsold seats can be bought",
            Self::LocksClear => "No lock is older than 5 s while every group has a majority",
            Self::Readable => "The audit can read everything",
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

pub type ByRule = BTreeMap<Rule, Violations>;

#[derive(Default)]
pub struct Findings(Mutex<ByRule>);

impl Findings {
    pub fn add(&self, rule: Rule, what: impl Display) {
        self.merge([(rule, Violations { count: 1, examples: vec![format!("{what:#}")] })].into());
    }

    pub fn merge(&self, others: ByRule) {
        let mut found = self.0.lock().expect("nothing panics under this lock");
        for (rule, Violations { count, examples }) in others {
            let violations = found.entry(rule).or_default();
            violations.count += count;
            violations.examples.extend(examples);
            violations.examples.truncate(EXAMPLES);
        }
    }

    pub fn take(&self) -> ByRule {
        std::mem::take(&mut self.0.lock().expect("nothing panics under this lock"))
    }
}
