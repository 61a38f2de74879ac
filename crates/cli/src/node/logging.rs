//! What a node says on standard error.
//!
//! That is often a pipe to a collector, which may stall for any length of time. So one thread does all
//! the writing, and the lines that do not fit in its queue are dropped and counted.

use std::io::{self, IsTerminal};
use std::sync::{Arc, Mutex, mpsc};
use std::{thread, time::Duration};

use ledgerline_api::Count;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// About a megabyte of ordinary lines.
const QUEUED_LINES: usize = 4_096;
/// A node that is ending waits this long for its last lines to be taken.
const PATIENCE: Duration = Duration::from_millis(500);

/// Dropping it empties the queue. It is a static because any thread may end the process, by a panic.
static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Text,
    /// One object on each line
    Json,
}

/// Returns the count of dropped lines.
pub fn start(format: Format) -> Count {
    let queue = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(QUEUED_LINES);
    let (queue, writer) = queue.thread_name("stderr").finish(io::stderr());
    *WRITER.lock().expect("nothing panics under it") = Some(writer);
    let dropped = queue.error_counter();

    let filter = EnvFilter::builder().with_env_var("LEDGERLINE_LOG");
    let filter = filter.with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_target(false);
    // The logger would write its own errors directly, on whichever thread had logged.
    let logger = logger.log_internal_errors(false).with_writer(queue);
    match format {
        Format::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        Format::Json => logger.json().flatten_event(true).init(),
    }
    Arc::new(move || dropped.dropped_lines() as u64)
}

/// Waits a little for the queued lines to be written. Nothing can be logged afterwards.
pub fn finish() {
    let writer = WRITER.lock().expect("nothing panics under it").take();
    let (done, wait) = mpsc::channel::<()>();
    // The library complains of a full queue on standard output, which may be the same stalled pipe.
    let _ = thread::Builder::new().spawn(move || drop((writer, done)));
    let _ = wait.recv_timeout(PATIENCE);
}

/// As [`finish`], for a caller that then says on standard error why the process ends, and ends it.
/// If that write stalls, `end` is called in its place.
pub fn finish_for_last_words(end: fn() -> !) {
    finish();
    let _ = thread::Builder::new().spawn(move || {
        thread::sleep(4 * PATIENCE);
        end()
    });
}
