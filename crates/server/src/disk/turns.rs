//! Keeps a device's queue short, for all the nodes that share it.
//!
//! A sync of a log is two or three requests in a row, and each waits for all that the device was given before it.
//! When the device slows, every flush and merge soon has a piece in that queue. So those take turns: one or two
//! have a piece at the device, and the rest wait here, where the logs can pass them.
//!
//! That shortens the queue, but spares the device nothing: while one writer rests, another has the turn. So flushes that can
//! be put off also count as one writer, and all rest when any does. See `journal/slow-spells-of-the-host.md`.
//!
//! A turn is a lock on an empty directory, which ends with its process. Only speed depends on it, so a writer
//! never waits long for one, and goes without after any error. See `journal/what-slows-a-sync.md`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use super::urgency;

/// How long a piece waits at most. So every writer keeps some speed, whatever has become of the turns' holders.
const PATIENCE: Duration = Duration::from_millis(200);
const URGENT_PATIENCE: Duration = Duration::from_millis(50);
/// A hundred flushes may be waiting, and even at this rate they write 16 MB/s.
const DEFERRED_PATIENCE: Duration = Duration::from_millis(1_600);
/// Between two tries.
const SHORTEST_PAUSE: Duration = Duration::from_micros(500);
const LONGEST_PAUSE: Duration = Duration::from_millis(40);

pub struct Turns {
    /// The first is only for urgent work.
    locks: [PathBuf; 2],
    deferrable: [PathBuf; 1],
}

impl Turns {
    /// They are shared with every process that gives the same `directory` and `device`.
    pub fn new(directory: &Path, device: u64) -> Self {
        let lock = |turn| directory.join(format!("turn.{device}.{turn}"));
        Self { locks: [0, 1].map(lock), deferrable: [lock(2)] }
    }

    /// Returns also how long the piece took once it had begun.
    pub fn write<T>(&self, is_urgent: bool, piece: impl FnOnce() -> T) -> (T, Duration) {
        let _turn = self.take(is_urgent, if is_urgent { URGENT_PATIENCE } else { PATIENCE });
        let began = Instant::now();
        (piece(), began.elapsed())
    }

    /// Meanwhile the other callers wait, so they share whatever rest this one takes.
    pub fn as_one_writer<T>(&self, piece_and_rest: impl FnOnce() -> T) -> T {
        let _turn = take_one_of(&self.deferrable, DEFERRED_PATIENCE);
        piece_and_rest()
    }

    fn take(&self, is_urgent: bool, patience: Duration) -> io::Result<Option<fs::File>> {
        take_one_of(&self.locks[usize::from(!is_urgent)..], patience)
    }
}

/// The turn lasts until the file is closed.
fn take_one_of(locks: &[PathBuf], patience: Duration) -> io::Result<Option<fs::File>> {
    let began = Instant::now();
    loop {
        if let Some(turn) = locks.iter().find_map(|it| try_lock(it).transpose()) {
            return turn.map(Some);
        }
        let waited = began.elapsed();
        if waited >= URGENT_PATIENCE && urgency::is_raised() {
            return Ok(None);
        }
        let Some(left) = patience.checked_sub(waited) else {
            // Its holder is left with a lock that nobody asks for, so a paused node costs only one wait.
            fs::remove_dir(&locks[0])?;
            return try_lock(&locks[0]);
        };
        // Pauses grow, so that a long line costs few wake-ups.
        let pause = SHORTEST_PAUSE + waited.min(LONGEST_PAUSE).mul_f32(fastrand::f32());
        thread::sleep(pause.min(left));
    }
}

fn try_lock(path: &Path) -> io::Result<Option<fs::File>> {
    let open = || fs::File::open(path);
    let lock = open().or_else(|_| fs::create_dir(path).and_then(|()| open()))?;
    match lock.try_lock() {
        Ok(()) => Ok(Some(lock)),
        Err(fs::TryLockError::WouldBlock) => Ok(None),
        Err(fs::TryLockError::Error(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    fn free(turns: &Turns) -> [bool; 2] {
        turns.locks.each_ref().map(|it| try_lock(it).unwrap().is_some())
    }

    #[test]
    fn patient_writers_of_many_nodes_are_at_the_device_one_at_a_time() {
        let (dir, at_the_device) = (tempfile::tempdir().unwrap(), AtomicUsize::new(0));
        assert_eq!(free(&Turns::new(dir.path(), 1)), [true; 2]);
        let write = || {
            let _turn = Turns::new(dir.path(), 1).take(false, Duration::MAX).unwrap();
            assert_eq!(at_the_device.fetch_add(1, SeqCst), 0);
            thread::sleep(Duration::from_millis(2));
            at_the_device.fetch_sub(1, SeqCst);
        };
        thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(write))));
    }

    #[test]
    fn work_that_can_wait_leaves_a_turn_for_urgent_work_and_both_of_another_device() {
        let dir = tempfile::tempdir().unwrap();
        let [turns, elsewhere] = [1, 2].map(|device| Turns::new(dir.path(), device));
        let (meanwhile, _) = turns.write(false, || [free(&turns), free(&elsewhere)]);
        assert_eq!(meanwhile, [[true, false], [true; 2]]);
    }

    #[test]
    fn only_one_write_waits_for_a_node_that_is_paused_in_its_turn() {
        let dir = tempfile::tempdir().unwrap();
        let turns = Turns::new(dir.path(), 1);
        let _paused = turns.take(false, Duration::ZERO).unwrap();
        assert_eq!(free(&turns), [true, false]);
        assert_eq!(turns.write(false, || free(&turns)).0, [true, false]);
        assert_eq!(free(&turns), [true; 2]);
    }

    #[test]
    fn the_rest_of_one_deferrable_writer_is_that_of_all_and_holds_up_no_other_work() {
        let dir = tempfile::tempdir().unwrap();
        let [turns, neighbours] = [1, 1].map(|device| Turns::new(dir.path(), device));
        let is_open = || try_lock(&neighbours.deferrable[0]).unwrap().is_some();
        let resting = turns.as_one_writer(|| {
            turns.write(false, || ());
            (is_open(), free(&neighbours))
        });
        assert_eq!((resting, is_open()), ((false, [true; 2]), true));
    }

    #[test]
    fn a_writer_stops_waiting_for_its_turn_when_urgent_work_waits_for_it() {
        let dir = tempfile::tempdir().unwrap();
        let (turns, urgency) = (Turns::new(dir.path(), 1), urgency::Urgency::default());
        let _taken = take_one_of(&turns.deferrable, Duration::ZERO).unwrap();
        urgency.raise();
        urgency.heed();
        assert!(take_one_of(&turns.deferrable, 4 * DEFERRED_PATIENCE).unwrap().is_none());
    }

    #[test]
    fn a_write_goes_ahead_though_the_directory_of_the_turns_is_gone() {
        let turns = Turns::new(&tempfile::tempdir().unwrap().path().join("gone"), 1);
        assert_eq!(turns.write(false, || "written").0, "written");
    }
}
