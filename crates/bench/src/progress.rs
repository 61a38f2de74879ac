//! A progress bar on a terminal. Elsewhere, a few plain lines.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use ledgerline_local::note;

/// A step that takes less than this leaves no line behind.
const WORTH_A_LINE: Duration = Duration::from_millis(500);

pub struct Progress(ProgressBar);

impl Progress {
    pub fn new(label: &str, length: u64) -> Self {
        let template = "{prefix:<34} [{bar:24}] {percent:>3}% {elapsed:>4}  {wide_msg}";
        let style = ProgressStyle::with_template(template).expect("the template is well formed");
        let bar = ProgressBar::new(length).with_style(style.progress_chars("=> "));
        let bar = bar.with_prefix(label.to_owned());
        bar.enable_steady_tick(Duration::from_millis(250));
        Self(bar)
    }

    pub fn advance(&self, steps: u64) {
        self.0.inc(steps);
    }

    /// Without a terminal, about ten of a step's messages are printed.
    pub fn show(&self, message: String) {
        let (position, length) = (self.0.position(), self.0.length().unwrap_or(0));
        if self.0.is_hidden() && position.is_multiple_of(length.div_ceil(10)) {
            note!("{} {position}/{length}: {message}", self.0.prefix());
        }
        self.0.set_message(message);
    }

    pub fn note(&self, line: &str) {
        self.0.suspend(|| note!("{line}"));
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        let (label, took) = (self.0.prefix(), self.0.elapsed());
        self.0.finish_and_clear();
        if took >= WORTH_A_LINE {
            note!("{label:<34} {:6.1} s", took.as_secs_f64());
        }
    }
}
