//! Keeps the commits after the restored instant until the last has come, since a line depends on later firings.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};

use ledgerline_model::layout::Layout;
use ledgerline_model::{Action, Committed, Query, Timestamp, timer};
use ledgerline_protocol::{BranchBody, Step, changes::LoggedCommit, codec};

use super::undone::Undone;

pub struct Spool<W> {
    /// Each commit with its reads, after its length.
    records: BufWriter<File>,
    pub undone: Undone<W>,
}

fn is_a_firing(step: &Step) -> bool {
    matches!(step.action, Action::Timer(timer::Op { change: timer::Change::Fire(_), .. }))
}

impl<W: Write> Spool<W> {
    pub fn new(scratch: File, undone: Undone<W>) -> Self {
        Self { records: BufWriter::new(scratch), undone }
    }

    pub fn add(&mut self, commit: &LoggedCommit, layout: &Layout) -> io::Result<()> {
        let Some(Committed { id, timestamp, ops }) = commit.assemble(layout, |_| true) else {
            self.undone.tally.note_gap(Timestamp(commit.at.0 - 1), None);
            return Ok(());
        };
        // It only cleared up after a timer, so the feed does not have it either.
        if ops.is_empty() {
            return Ok(());
        }
        let (mut reads, mut has_fired) = (Vec::new(), false);
        for &(shard, body) in &commit.branches {
            let body: BranchBody = codec::decode(body).map_err(io::Error::other)?;
            let (store, _) = layout.slots_of(shard).expect("it has been assembled");
            has_fired |= body.steps.iter().any(is_a_firing);
            reads.extend(body.reads.into_iter().map(|it| (&*store.name, it)));
        }
        self.undone.firings.foresee(&ops, has_fired);
        let record = codec::encode(&(id, timestamp, ops, reads));
        self.records.write_all(&record.len().to_ne_bytes())?;
        self.records.write_all(&record)
    }

    /// Writes the lines.
    pub fn finish(mut self) -> io::Result<Undone<W>> {
        let mut records = BufReader::new(self.records.into_inner()?);
        records.rewind()?;
        let (mut length, mut record) = (0_usize.to_ne_bytes(), Vec::new());
        while !records.fill_buf()?.is_empty() {
            records.read_exact(&mut length)?;
            record.resize(usize::from_ne_bytes(length), 0);
            records.read_exact(&mut record)?;
            let (id, timestamp, ops, reads): (_, _, _, Vec<(&str, Query)>) =
                codec::decode(&record).map_err(io::Error::other)?;
            self.undone.write(Committed { id, timestamp, ops }, &reads)?;
        }
        Ok(self.undone)
    }
}
