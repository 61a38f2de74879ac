//! Shows how a long command gets on: as a bar on a terminal, and otherwise as a line now and then.

use std::cell::{Cell, RefCell};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use indicatif::{HumanBytes, ProgressBar, ProgressStyle};
use ledgerline_archive::Progress;
use ledgerline_local::note;

use super::s3;

/// Between two lines on the same subject.
const QUIET: Duration = Duration::from_secs(5);

/// A download that has come so far is no mere poll.
const LARGE_BYTES: usize = 64 << 10;

/// Until then, a lack of news may mean only a slow link. A setback ends that.
static TRANSFERRING_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);

fn transferring_until() -> MutexGuard<'static, Option<Instant>> {
    TRANSFERRING_UNTIL.lock().expect("it is held only to be read or set")
}

fn allow_time_for(bytes: usize) {
    let mut until = transferring_until();
    *until = until.max(Some(Instant::now() + s3::time_to_write(bytes)));
}

/// So much of one answer or file has arrived, and more may follow.
pub fn note_download(bytes: usize) {
    if bytes > LARGE_BYTES {
        allow_time_for(0);
    }
}

pub struct Narrator {
    bar: RefCell<ProgressBar>,
    bytes: Cell<u64>,
    last_progress: Cell<Instant>,
    last_line: Cell<Instant>,
    last_setback: RefCell<Option<(String, Instant)>>,
}

impl Narrator {
    pub fn new() -> Self {
        let (bar, now) = (ProgressBar::hidden().into(), Cell::new(Instant::now()));
        let (bytes, last_setback) = Default::default();
        Self { bar, bytes, last_progress: now.clone(), last_line: now, last_setback }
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
            Progress::Writing { bytes } => return allow_time_for(bytes),
            Progress::Setback(error) => {
                *transferring_until() = None;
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
        let deadline = || transferring_until().max(Some(self.last_progress.get() + patience));
        while Some(Instant::now()) < deadline() {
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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_long_download_is_no_stall_until_something_fails() {
        let narrator = Narrator::new();
        let has_stalled = || narrator.stalled_for(Duration::ZERO).now_or_never().is_some();
        note_download(LARGE_BYTES);
        assert!(has_stalled());
        note_download(LARGE_BYTES + 1);
        assert!(!has_stalled());
        narrator.tell(Progress::Setback(&anyhow!("it has failed")));
        assert!(has_stalled());
    }
}
