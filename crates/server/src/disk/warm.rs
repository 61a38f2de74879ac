//! Fills the page cache after a reboot.
//!
//! A leader reads only the blocks that it needs. Left to those reads, the cache would take minutes to
//! fill, just when a backlog of requests is waiting.
//!
//! Logs come first, also those that other nodes on the same disk have yet to read. So this reads a piece at a
//! time, and stands back from a queue as a flush does. See `journal/a-start-after-a-power-cut.md`.

use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{cmp::Reverse, fs, thread};

use ledgerline_storage::Lane;

use super::file::{PIECE_BYTES, rest_after, stand_back_as};
use crate::os;

/// For each replica. The newest rows are the likeliest to be asked for.
const WARM_BYTES: u64 = 1 << 30;

/// In the background, after `delay`. A failure does no harm, and whoever needs the file will meet it again.
pub fn warm(replicas: Vec<PathBuf>, delay: Duration) -> io::Result<()> {
    let work = move || {
        os::lower_thread_priority();
        stand_back_as(Lane::Checkpoint, false);
        thread::sleep(delay);
        replicas.iter().for_each(|path| drop(read_newest_runs(path)));
    };
    thread::Builder::new().name("warm".into()).spawn(work).map(drop)
}

fn read_newest_runs(replica: &Path) -> io::Result<()> {
    let entries = fs::read_dir(replica)?.flatten();
    let mut runs: Vec<_> =
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("run-")).collect();
    runs.sort_by_cached_key(|run| Reverse(run.metadata().and_then(|it| it.modified()).ok()));
    let (mut room, mut piece) = (WARM_BYTES, vec![0; PIECE_BYTES]);
    for file in runs.iter().flat_map(|run| fs::File::open(run.path())) {
        os::read_nothing_ahead(&file);
        let (mut file, mut began) = (file.take(room), Instant::now());
        while file.read(&mut piece)? > 0 {
            thread::sleep(rest_after(began.elapsed()));
            began = Instant::now();
        }
        room = file.limit();
    }
    Ok(())
}
