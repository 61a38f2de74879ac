//! The rows of several of a memtable's families, one after another.

use super::memtable::{self, Indexed, Row};

pub struct Families<'a> {
    memtable: Indexed<'a>,
    families: &'a [u64],
    current: Option<memtable::Rows<'a>>,
}

impl<'a> Families<'a> {
    /// At the first key not below `from`. The families must be in order.
    pub fn seek(memtable: Indexed<'a>, families: &'a [u64], from: &[u8]) -> Self {
        let mut rows = Self { memtable, families, current: None };
        rows.settle(from);
        rows
    }

    pub fn row(&self) -> Option<Row<'a>> {
        self.current.as_ref()?.row()
    }

    /// Moves within the present family, and goes on to the next if that reaches its end.
    pub fn step(&mut self, step: impl FnOnce(&mut memtable::Rows<'a>)) {
        if let Some(rows) = &mut self.current {
            step(rows);
        }
        self.settle(&[]);
    }

    fn settle(&mut self, from: &[u8]) {
        while self.row().is_none()
            && let Some(family) = self.families.split_off_first()
        {
            self.current = self.memtable.seek(from.max(&family.to_be_bytes()[..]));
        }
    }
}
