//! How many old ids are taken on while an overload is remembered.
//!
//! Those who were turned away, or waited through an outage, should have whatever capacity the fresh
//! ones leave. Nobody knows how much that is, but the time to a decision tells when it is used up:
//! from there on, that time grows in proportion to the old ids under way. So their allowance is
//! scaled, again and again, by how far the time is from a small multiple of what it is without them.

use std::time::Duration;

/// Old ids may make a decision take this many times as long.
const SLOWDOWN: f64 = 2.0;
/// They may always take this part of the window, which is too little to delay anybody.
const LEAST_PART: usize = 64;

#[derive(Default)]
pub struct Allowance {
    /// Zero stands for the least.
    extra: usize,
    /// Ids that were old when they were taken on, and have no outcome yet.
    pub taken: usize,
    /// An old id has been turned away since the last adjustment.
    is_wanted: bool,
    /// The mean time to a decision when old ids were last at their least, or any lower one since.
    alone: Duration,
}

impl Allowance {
    pub fn has_room(&mut self, window: usize) -> bool {
        let has_room = self.taken < window.div_ceil(LEAST_PART) + self.extra;
        self.is_wanted |= !has_room;
        has_room
    }

    pub fn reset(&mut self) {
        (self.extra, self.is_wanted) = (0, false);
    }

    /// `mean` is the time that the decisions since the last adjustment took.
    pub fn adjust(&mut self, mean: Duration, window: usize) {
        self.alone = if self.extra == 0 { mean } else { self.alone.min(mean) };
        let most = if std::mem::take(&mut self.is_wanted) { SLOWDOWN } else { 1.0 };
        let factor = (SLOWDOWN * self.alone.div_duration_f64(mean)).min(most);
        let least = window.div_ceil(LEAST_PART);
        let allowed = ((least + self.extra) as f64 * factor).round() as usize;
        self.extra = allowed.min(window).saturating_sub(least);
    }
}
