//! Which timestamps were issued in which second, as the catalog's log has it.
//!
//! The leader logs a [`DateMark`] as each second begins. Both of its fields ascend, so time never goes back in
//! commit order. The latest marks are in memory and in each checkpoint. Older ones are in the table, a *sheet*
//! to a row, once under its last second and once under its last timestamp. A second in which nothing was
//! issued takes no room.
//!
//! A mark that repeats the second of the one before it is an *end*: the leader no longer knew the date, or could
//! not log it. The timestamps from there to the next mark have no date, and the seconds have no timestamp.

use ledgerline_model::Timestamp;
use ledgerline_protocol::codec;
use ledgerline_storage::{Fault, Table};
use serde::{Deserialize, Serialize};

/// A sheet's last mark is also the first of the next, so any two neighbours are on one sheet.
const SHEET_MARKS: usize = 32;
/// The table's two families.
const BY_SECOND: u64 = 1;
const BY_TIMESTAMP: u64 = 2;

/// The timestamps above `after` were issued in this second or later, and those below it earlier.
/// The leader sets `after` aside for the mark, so no commit has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateMark {
    pub unix_s: u64,
    pub after: Timestamp,
}

/// Where a second began.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Beginning {
    At(Timestamp),
    /// No later than the first mark of all.
    BeforeAll(DateMark),
    /// Somewhere between an end and the next mark.
    Between(DateMark, DateMark),
}

impl Beginning {
    pub fn at_the_latest(self) -> Timestamp {
        match self {
            Self::At(timestamp) => timestamp,
            Self::BeforeAll(next) | Self::Between(_, next) => next.after,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Calendar {
    recent: Vec<DateMark>,
}

impl Calendar {
    pub fn latest(&self) -> Option<DateMark> {
        self.recent.last().copied()
    }

    /// Whether the latest mark is an end.
    pub fn has_ended(&self) -> bool {
        ends(&self.recent)
    }

    pub fn apply(&mut self, mark: DateMark, table: &mut Table) {
        self.recent.pop_if(|last| last.after == mark.after);
        if self.recent.len() == SHEET_MARKS {
            let (sheet, last) = (pack(&self.recent), self.recent[SHEET_MARKS - 1]);
            for key in [key(BY_SECOND, last.unix_s), key(BY_TIMESTAMP, last.after.0)] {
                table.push(&key, |row| row.extend(&sheet));
            }
            self.recent = vec![last];
        }
        self.recent.push(mark);
    }

    /// Leaves the timestamps after the latest mark without a date, by turning that into an end.
    pub fn end_at_the_latest(&mut self) {
        match &mut self.recent[..] {
            [.., before, last] => last.unix_s = before.unix_s,
            _ => self.recent.clear(),
        }
    }

    /// `None` until the log has reached that second.
    pub fn beginning_of(&self, unix_s: u64, table: &Table) -> Result<Option<Beginning>, Fault> {
        let sheet = self.sheet_reaching(BY_SECOND, unix_s, |it| it.unix_s, table)?;
        let (before, rest) = sheet.split_at(sheet.partition_point(|it| it.unix_s < unix_s));
        let Some(&next) = rest.first() else { return Ok(None) };
        Ok(Some(match before.last() {
            None => Beginning::BeforeAll(next),
            Some(&last) if next.after.0 - last.after.0 > 1 && self.ends(before, table)? => {
                Beginning::Between(last, next)
            }
            Some(_) => Beginning::At(next.after),
        }))
    }

    /// The dates of the first of these timestamps, which are in order, and of the others on its sheet.
    pub fn dates_of(&self, stamps: &[Timestamp], table: &Table) -> Result<Vec<Option<u64>>, Fault> {
        let sheet = self.sheet_reaching(BY_TIMESTAMP, stamps[0].0, |it| it.after.0, table)?;
        let last = sheet.last().copied().filter(|it| Some(*it) != self.latest());
        let covered = stamps.iter().take_while(|it| last.is_none_or(|last| **it <= last.after));
        let marks_before = |at: &Timestamp| sheet.partition_point(|it| it.after < *at);
        let mut dates = Vec::new();
        for alike in stamps[..covered.count()].chunk_by(|a, b| marks_before(a) == marks_before(b)) {
            let before = &sheet[..marks_before(&alike[0])];
            let mark = if self.ends(before, table)? { None } else { before.last() };
            dates.extend(alike.iter().map(|_| mark.map(|it| it.unix_s)));
        }
        Ok(dates)
    }

    /// Whether the last of these marks, with which a sheet begins, is an end.
    fn ends(&self, marks: &[DateMark], table: &Table) -> Result<bool, Fault> {
        let [only] = marks else { return Ok(ends(marks)) };
        let sheet = self.sheet_reaching(BY_TIMESTAMP, only.after.0, |it| it.after.0, table)?;
        Ok(ends(&sheet[..sheet.partition_point(|it| it.after <= only.after)]))
    }

    /// The first sheet whose last mark has at least that `field`, or else the recent marks.
    fn sheet_reaching(
        &self,
        family: u64,
        least: u64,
        field: fn(&DateMark) -> u64,
        table: &Table,
    ) -> Result<Vec<DateMark>, Fault> {
        if self.recent.first().is_some_and(|first| least <= field(first)) {
            let rows = table.seek(&key(family, least))?;
            if let Some((_, row)) = rows.row().filter(|it| it.0.starts_with(&family.to_be_bytes()))
            {
                return Ok(unpack(row));
            }
        }
        Ok(self.recent.clone())
    }
}

fn ends(marks: &[DateMark]) -> bool {
    matches!(marks, [.., before, last] if before.unix_s == last.unix_s)
}

fn key(family: u64, last: u64) -> Vec<u8> {
    [family.to_be_bytes(), last.to_be_bytes()].concat()
}

/// Each mark as its distance from the one before, which takes about four bytes.
fn pack(marks: &[DateMark]) -> Vec<u8> {
    let (mut row, mut last) = (Vec::new(), DateMark::default());
    for &mark in marks {
        codec::encode_into(&(mark.unix_s - last.unix_s, mark.after.0 - last.after.0), &mut row);
        last = mark;
    }
    row
}

fn unpack(row: &[u8]) -> Vec<DateMark> {
    let step = |last: &mut DateMark, distance: Result<(u64, u64), _>| {
        let (seconds, stamps) = distance.expect("rows are checksummed");
        *last = DateMark { unix_s: last.unix_s + seconds, after: Timestamp(last.after.0 + stamps) };
        Some(*last)
    };
    codec::decode_each(row).scan(DateMark::default(), step).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledgerline_storage::MemoryDisk;

    use super::*;

    /// 372662da logged these two marks, and no end, if its clocks failed from second 10 to 20 while sales went on.
    // Known issue: upgrade-changes-told-dates
    #[test]
    #[should_panic(expected = "is placed after every sale of the gap")]
    fn a_second_in_a_gap_that_an_earlier_build_left_is_not_placed() {
        let disk = Arc::new(MemoryDisk::default());
        let mut table = Table::open(disk, &[], &[], &<_>::default()).unwrap();
        let mut calendar = Calendar::default();
        for (unix_s, after) in [(10, Timestamp(5)), (20, Timestamp(50))] {
            calendar.apply(DateMark { unix_s, after }, &mut table);
        }
        let found = calendar.beginning_of(15, &table).unwrap();
        let late = Some(Beginning::At(Timestamp(50)));
        assert_ne!(found, late, "second 15 is placed after every sale of the gap");
    }
}
