//! What one run is to do.

use crate::{Overrides, Part, Workload};

pub struct Bench {
    /// Of the workload, for the report.
    pub title: String,
    pub workload: Workload,
    pub overrides: Overrides,
    /// Goes into every stored name. No earlier run on the same system may have had it.
    pub run: String,
    pub part: Part,
}
