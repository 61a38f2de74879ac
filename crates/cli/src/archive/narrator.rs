//! Shows how a long command gets on: as a bar on a terminal, and otherwise as a line now and then.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use ledgerline_archive::Progress;
use ledgerline_local::note;

use super::s3;

/// Between two lines on the same subject.
const QUIET: Duration = Duration::from_secs(5);

pub struct Narrator {
    bar: RefCell<ProgressBar>,
    bytes: Cell<u64>,
    last_progress: Cell<Instant>,
    /// Until then, silence may mean only a slow link. A setback ends that.
    writing_until: Cell<Instant>,
    last_line: Cell<Instant>,
    last_setback: RefCell<Option<(String, Instant)>>,
}

impl Narrator {
    pub fn new() -> Self {
        let (bar, now) = (ProgressBar::hidden().into(), Cell::new(Instant::now()));
        let (bytes, last_setback) = Default::default();
        Self {
            bar,
            bytes,
            last_progress: now.clone(),
            writing_until: now.clone(),
            last_line: now,
            last_setback,
        }
    }

    pub fn tell(&self, progress: Progress) {
        let bar = self.bar.borrow().clone();
        match progress {
            Progress::Step(name, parts) => {
                bar.finish_and_clear();
                let template = "{prefix:<32} [{bar:24}] {pos}/{len} {elapsed:>4}  {wide_msg}";
                let style = ProgressStyle::with_template(template).expect("it is well formed");
                let next = ProgressBar::new(parts).with_style(style.progress_chars("=> "));
                if next.is_hidden() {
                    note!("{name}");
                }
                self.bar.replace(next.with_prefix(name.to_owned()));
                self.bytes.set(0);
                self.last_line.set(Instant::now());
            }
            Progress::Done(parts) => bar.inc(parts),
            Progress::Copied { bytes } => {
                self.bytes.update(|sum| sum + bytes);
                bar.set_message(HumanBytes(self.bytes.get()).to_string());
            }
            Progress::Writing { bytes } => {
                return self
                    .writing_until
                    .update(|it| it.max(Instant::now() + s3::time_to_write(bytes)));
            }
            Progress::Setback(error) => {
                self.writing_until.set(Instant::now());
                let mut last = self.last_setback.borrow_mut();
                if last.as_ref().is_none_or(|(_, told)| told.elapsed() >= QUIET) {
                    bar.suspend(|| note!("warning: {error:#}. Trying again"));
                    *last = Some((format!("{error:#}"), Instant::now()));
                }
                return;
            }
            Progress::Based(earliest) => {
                bar.finish_and_clear();
                return note!("A base is complete. It can be restored from {earliest} on");
            }
        }
        self.last_progress.set(Instant::now());
        if bar.is_hidden() && self.last_line.get().elapsed() >= QUIET {
            match bar.length() {
                Some(parts) => {
                    note!("{}: {} of {parts} {}", bar.prefix(), bar.position(), bar.message())
                }
                None => note!("Copying the log: {}", bar.message()),
            }
            self.last_line.set(Instant::now());
        }
    }

    /// Ends once there has been no progress for so long, with the last setback.
    pub async fn stalled_for(&self, patience: Duration) -> anyhow::Error {
        while Instant::now() < self.writing_until.get().max(self.last_progress.get() + patience) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let cause = self.last_setback.take().map_or("nobody answers".into(), |(cause, _)| cause);
        anyhow!("no progress for {} s: {cause}", patience.as_secs())
    }
}

impl Drop for Narrator {
    fn drop(&mut self) {
        self.bar.get_mut().finish_and_clear();
    }
}
