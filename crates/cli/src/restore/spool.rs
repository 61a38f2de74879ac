//! Keeps the commits after the restored instant until the last has come, since a line depends on later firings.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};

use ledgerline_model::{Action, Committed, Query, Timestamp, timer};
use ledgerline_model::{access::TokenId, layout::Layout};
use ledgerline_protocol::{BranchBody, Step, changes::LoggedCommit, codec};

use super::undone::Undone;

pub struct Spool<W> {
    /// Each commit with its reads and the token that set its timers, after its length.
    records: BufWriter<File>,
    pub undone: Undone<W>,
    /// No restored timer fires by itself if a line does its work.
    pub is_for_replay: bool,
    pub stolen: BTreeSet<TokenId>,
}

fn is_a_firing(step: &Step) -> bool {
    matches!(step.action, Action::Timer(timer::Op { change: timer::Change::Fire(_), .. }))
}

fn setters_token(step: &Step) -> Option<TokenId> {
    let Action::Timer(op) = &step.action else { return None };
    op.change.setter()?.1.token
}

impl<W: Write> Spool<W> {
    pub fn new(scratch: File, undone: Undone<W>) -> Self {
        let (records, stolen) = (BufWriter::new(scratch), BTreeSet::new());
        Self { records, undone, is_for_replay: false, stolen }
    }

    pub fn add(&mut self, commit: &LoggedCommit, layout: &Layout) -> io::Result<()> {
        let Some(Committed { id, timestamp, ops }) = commit.assemble(layout, |_| true) else {
            self.undone.tally.note_gap(Timestamp(commit.at.0 - 1), None);
            return Ok(());
        };
        let (mut reads, mut has_fired, mut token) = (Vec::new(), false, None);
        for &(shard, body) in &commit.branches {
            let body: BranchBody = codec::decode(body).map_err(io::Error::other)?;
            let (store, _) = layout.slots_of(shard).expect("it has been assembled");
            has_fired |= body.steps.iter().any(is_a_firing);
            token = token.or(body.steps.iter().find_map(setters_token));
            for step in &body.steps {
                if let Action::Timer(timer::Op {
                    partition,
                    key,
                    change: timer::Change::Fail(..),
                }) = &step.action
                {
                    self.undone.firings.foresee_end([&store.name, partition, key]);
                }
            }
            reads.extend(body.reads.into_iter().map(|it| (&*store.name, it)));
        }
        // It only cleared up after a timer, or noted its failure, so the feed does not have it either.
        if ops.is_empty() {
            return Ok(());
        }
        self.undone.firings.foresee(&ops, has_fired && !self.is_for_replay);
        let record = codec::encode(&(id, timestamp, ops, reads, token));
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
            let (id, timestamp, ops, reads, token): (_, _, _, Vec<(&str, Query)>, Option<_>) =
                codec::decode(&record).map_err(io::Error::other)?;
            let stolen_token = token.filter(|it| self.stolen.contains(it));
            self.undone.write(Committed { id, timestamp, ops }, &reads, stolen_token)?;
        }
        Ok(self.undone)
    }
}
