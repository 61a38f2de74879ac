//! Frees the room of removed files a little at a time.
//!
//! A file's blocks are freed when it has no name and its last handle is closed. A file system that discards them
//! can then keep the device from all other work, for a tenth of a second after a large merge. So that last handle
//! goes to a thread which shortens the file by degrees. See `journal/what-slows-a-sync.md`.

use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use super::file_system;
use crate::os;

/// To discard this takes about as long as to write one piece.
const STEP_BYTES: u64 = 1 << 20;
/// After each step the thread rests for so many times as long, within a limit that keeps it ahead of merges.
const REST_FACTOR: u32 = 8;
const LONGEST_REST: Duration = Duration::from_millis(10);
/// The inputs of a few wide merges. Any further file is freed at once.
const MOST_FILES: usize = 256;
/// So is every file, if no more than one part in so many of the disk is free. A replica may be waiting for the room.
const ROOMY_DIVISOR: u64 = 4;
/// Or no more than this, since replicas keep a larger share of a small disk in reserve.
const ROOMY_BYTES: u64 = 4 << 30;

pub struct Freeing {
    queue: SyncSender<fs::File>,
}

impl Freeing {
    pub fn start(spare_descriptors: usize) -> io::Result<Self> {
        let (queue, files) = sync_channel(spare_descriptors.min(MOST_FILES));
        // Whatever a failure leaves is freed as the file is closed.
        let work = move || files.iter().for_each(|file| drop(shorten(&file, is_roomy)));
        thread::Builder::new().name("freeing".into()).spawn(work)?;
        Ok(Self { queue })
    }

    /// For any file. One that has a name, or that is open elsewhere, is only closed.
    pub fn close(&self, file: fs::File) {
        if file.metadata().is_ok_and(|it| it.nlink() == 0 && it.len() > STEP_BYTES)
            && is_roomy(&file)
        {
            drop(self.queue.try_send(file));
        }
    }
}

fn is_roomy(file: &fs::File) -> bool {
    file_system::space_around(file)
        .is_ok_and(|it| it.free_bytes > ROOMY_BYTES.max(it.total_bytes / ROOMY_DIVISOR))
}

/// It touches only a file that nobody can ever read again, in this process or another.
fn shorten(file: &fs::File, may_linger: impl Fn(&fs::File) -> bool) -> io::Result<()> {
    let metadata = file.metadata()?;
    if metadata.nlink() > 0 || !os::is_only_handle(file) {
        return Ok(());
    }
    // Otherwise a power cut might undo the removal, and bring back a part of the file.
    file.sync_all()?;
    let steps = (0..metadata.len().div_ceil(STEP_BYTES)).rev();
    for step in steps.take_while(|_| may_linger(file)) {
        let began = Instant::now();
        file.set_len(step * STEP_BYTES)?;
        thread::sleep(LONGEST_REST.min(began.elapsed() * REST_FACTOR));
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::cell::RefCell;

    use super::*;

    const BYTES: u64 = 2 * STEP_BYTES + 7;

    fn size(file: &fs::File) -> u64 {
        file.metadata().unwrap().len()
    }

    #[test]
    fn a_file_stays_whole_while_it_has_another_name_or_another_reader() {
        let dir = tempfile::tempdir().unwrap();
        let [run, link] = ["run-0", "an-operators-link"].map(|name| dir.path().join(name));
        let file = fs::File::create(&run).unwrap();
        file.set_len(BYTES).unwrap();
        let size_after_a_try = || shorten(&file, |_| true).map(|()| size(&file)).unwrap();

        fs::hard_link(&run, &link).unwrap();
        fs::remove_file(&run).unwrap();
        assert_eq!(size_after_a_try(), BYTES);
        let reader = fs::File::open(&link).unwrap();
        fs::remove_file(&link).unwrap();
        assert_eq!(size_after_a_try(), BYTES);
        drop(reader);
        assert_eq!(size_after_a_try(), 0);
    }

    #[test]
    fn it_goes_by_steps_until_the_room_is_wanted() {
        let (file, seen) = (tempfile::tempfile().unwrap(), RefCell::new(Vec::new()));
        file.set_len(BYTES).unwrap();
        let may_linger = |file: &fs::File| {
            seen.borrow_mut().push(size(file));
            size(file) > STEP_BYTES
        };
        shorten(&file, may_linger).unwrap();
        assert_eq!(seen.take(), [BYTES, 2 * STEP_BYTES, STEP_BYTES]);
        assert_eq!(size(&file), STEP_BYTES);
    }
}
