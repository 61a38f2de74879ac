//! The entries that a parent's replica has lately applied.
//!
//! A point of the log is named by its encoded [`Progress`], and not by its index: a shard that is refounded
//! uses its indexes again, for other entries.

use std::collections::VecDeque;

use bytes::Bytes;
use ledgerline_protocol::codec;

use crate::state::Progress;

pub struct Trail {
    /// Each point, and the rows that led to it from the one before. There is always one.
    points: VecDeque<(Bytes, Bytes)>,
    bytes: usize,
    most_bytes: usize,
}

impl Trail {
    pub fn new(progress: &Progress, most_bytes: usize) -> Self {
        let mut trail = Self { points: VecDeque::new(), bytes: 0, most_bytes };
        trail.push(progress, Bytes::new());
        trail
    }

    pub fn push(&mut self, progress: &Progress, rows: Bytes) {
        while self.bytes > self.most_bytes && self.points.len() > 1 {
            self.bytes -= size(&self.points.pop_front().expect("there are several"));
        }
        let point = (codec::encode(progress).into(), rows);
        self.bytes += size(&point);
        self.points.push_back(point);
    }

    pub fn find(&self, progress: &Bytes) -> Option<usize> {
        self.points.iter().rposition(|(it, _)| it == progress)
    }

    pub fn end(&self) -> usize {
        self.points.len() - 1
    }

    pub fn progress(&self, at: usize) -> Bytes {
        self.points[at].0.clone()
    }

    pub fn rows(&self, at: usize) -> &[u8] {
        &self.points[at].1
    }
}

fn size(point: &(Bytes, Bytes)) -> usize {
    size_of_val(point) + point.0.len() + point.1.len()
}
