//! A generator that is split over several processes or machines.
//!
//! Each part loads a share of the accounts and drives whole slots, so every book stays exact and
//! the hottest event is as contended as ever. Afterwards each audits its own ids and seats, and a
//! share of the buyers, whose records they swap. They meet only through [`Servers::gather`](crate::Servers::gather).

use std::str::FromStr;

use anyhow::{Context, Result, ensure};

/// Lane numbers that a part may use: for its generator, then for its audits.
const LANES_PER_PART: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// From 0.
    pub index: u32,
    pub count: u32,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub(crate) fn lane(self, index: u32) -> u32 {
        assert!(index < LANES_PER_PART);
        self.index * LANES_PER_PART + index
    }
}

/// Written `2/3`, counting from 1.
impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (nth, count) = text.split_once('/').context("write a part like 2/3")?;
        let (nth, count) = (nth.parse::<u32>()?, count.parse::<u32>()?);
        ensure!((1..=count).contains(&nth), "parts are numbered from 1 to {count}");
        ensure!(count <= 1_000, "there can be at most 1,000 parts");
        Ok(Self { index: nth - 1, count })
    }
}
