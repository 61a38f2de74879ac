//! The two ways of writing a file. Both serve one end: a short wait for a sync of the log.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{
    cell::Cell, cell::RefCell, fs, io, ops::Deref, ops::Range, path::Path, sync::Arc, thread,
};

use ledgerline_storage::{Access, File, Lane, PAGE_BYTES};
use rustix::io::Errno;

use super::{freeing::Freeing, turns::Turns, urgency};
use crate::os;

/// The most that a bulk file's writer gives the device at once.
pub const PIECE_BYTES: usize = 256 << 10;
/// The same for a log. Each piece waits out the device's whole queue, while the next frame grows. So with
/// smaller ones, a busy log would fall ever further behind once that queue was 20 ms long.
const LOG_PIECE_BYTES: usize = 2 << 20;

/// A piece that takes longer has met a queue. Its writer then stands back, for so many times the
/// excess, and leaves the disk to the logs. Tables have room in memory for several seconds of that.
const UNQUEUED: Duration = Duration::from_millis(2);
const YIELD_FACTOR: u32 = 10;
const LONGEST_REST: Duration = Duration::from_millis(100);

/// A merge stands back for this many times as long as it wrote, queue or no queue.
const GENTLE_FACTOR: u32 = 8;

/// For so long a deferrable job rests with the others, and then only by itself. Together they can stay behind for good,
/// until all turn urgent at once. It is random so that they catch up in turns. See `journal/flushes-that-fall-behind.md`.
const DEFERRAL_MS: Range<u64> = 4_000..12_000;

thread_local! {
    static STANDS_BACK_AS: Cell<Option<Lane>> = const { Cell::new(None) };
    static DEFERRED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// From now on this thread leaves the disk to the logs, as much as befits that lane.
pub fn stand_back_as(lane: Lane, is_deferrable: bool) {
    STANDS_BACK_AS.set(Some(lane));
    let deferral = is_deferrable.then(|| Duration::from_millis(fastrand::u64(DEFERRAL_MS)));
    DEFERRED_UNTIL.set(deferral.map(|it| Instant::now() + it));
}

fn stands_back_as() -> Option<Lane> {
    STANDS_BACK_AS.get().filter(|_| !urgency::is_raised())
}

fn is_deferred_at(now: Instant) -> bool {
    DEFERRED_UNTIL.get().is_some_and(|until| now < until)
}

/// After a piece of a bulk file that took this long.
pub fn rest_after(took: Duration) -> Duration {
    let Some(lane) = stands_back_as() else { return Duration::ZERO };
    let for_queue = took.saturating_sub(UNQUEUED) * YIELD_FACTOR;
    let for_gentleness = if lane == Lane::Merge { took * GENTLE_FACTOR } else { Duration::ZERO };
    LONGEST_REST.min(for_queue.max(for_gentleness))
}

/// Repeats a write for as long as the disk has no room for it. A replica keeps a reserve, so this
/// takes something else filling the disk. To the replica it is then a disk that has stalled: it stops
/// leading, and goes on when there is room. A write is safe to repeat. A sync is not, and never is.
pub fn wait_for_room<T>(write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    wait_for_room_in("the disk", write)
}

pub fn wait_for_room_in<T>(place: &str, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_waited = false;
    loop {
        match write() {
            Err(error) if is_full(&error) => {
                if !std::mem::replace(&mut has_waited, true) {
                    tracing::error!(%error, "a write waits until {place} has room");
                }
                thread::sleep(LONGEST_REST);
            }
            result => return result,
        }
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// A sector that the device cannot read is repaired like one with a bad checksum: from the others.
pub fn lost_if_unreadable(error: io::Error) -> io::Error {
    let is_lost = Errno::from_io_error(&error).is_some_and(|it| os::UNREADABLE.contains(&it));
    if is_lost { io::Error::new(io::ErrorKind::InvalidData, error) } else { error }
}

/// What the files of a data directory share.
pub struct Device {
    turns: Turns,
    pub freeing: Freeing,
}

impl Device {
    /// The one that holds `data`. The nodes on it take turns if they give the same `meeting_place`.
    pub fn of(
        data: &Path,
        meeting_place: &Path,
        spare_descriptors: usize,
    ) -> io::Result<Arc<Self>> {
        let turns = Turns::new(meeting_place, data.metadata()?.dev());
        Ok(Arc::new(Self { turns, freeing: Freeing::start(spare_descriptors)? }))
    }
}

/// It may be the last of a file that has been removed.
struct Handle {
    file: Option<fs::File>,
    device: Arc<Device>,
}

impl Deref for Handle {
    type Target = fs::File;

    fn deref(&self) -> &fs::File {
        self.file.as_ref().expect("it is open until it is dropped")
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.file.take().into_iter().for_each(|file| self.device.freeing.close(file));
    }
}

pub struct RealFile {
    file: Handle,
    access: Access,
    residence: Residence,
}

/// Finds out what the page cache has, on a file system that has no reads without waiting, such as overlayfs.
#[derive(Default)]
struct Residence {
    /// Since the last read.
    has_missed: AtomicBool,
    /// Some, such as ZFS, keep their cache elsewhere. Every read would miss for ever, so it waits instead.
    is_unknown: AtomicBool,
}

impl Residence {
    fn would_wait(&self, file: &fs::File, offset: u64, bytes: usize) -> bool {
        let misses = !self.is_unknown.load(Relaxed)
            && os::is_cached(file, offset, bytes).is_ok_and(|it| !it);
        self.has_missed.fetch_or(misses, Relaxed);
        misses
    }

    /// What has just been read must be in the cache, if the answers are of any use. A cache under pressure
    /// can have dropped it already, so the next read gets to correct that verdict.
    fn note_read(&self, file: &fs::File, offset: u64, bytes: usize) {
        if self.has_missed.swap(false, Relaxed) || self.is_unknown.load(Relaxed) {
            self.is_unknown.store(!os::is_cached(file, offset, bytes).unwrap_or(false), Relaxed);
        }
    }
}

impl RealFile {
    pub fn wrap(file: fs::File, access: Access, device: Arc<Device>) -> io::Result<Arc<dyn File>> {
        if access == Access::Log {
            os::bypass_page_cache(&file)?;
        }
        Ok(Arc::new(Self::new(file, access, device)))
    }

    fn new(file: fs::File, access: Access, device: Arc<Device>) -> Self {
        let file = Handle { file: Some(file), device };
        Self { file, access, residence: Residence::default() }
    }

    /// Each piece goes to the device once it is whole. Left in the page cache, the file would all
    /// go at its sync, and stall every log on the same disk.
    fn write_bulk(&self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let room = PIECE_BYTES - (offset % PIECE_BYTES as u64) as usize;
            let (part, rest) = bytes.split_at(room.min(bytes.len()));
            let written = self.file.write_all_at(part, offset);
            written
                .map_err(|it| if is_full(&it) { io::ErrorKind::StorageFull.into() } else { it })?;
            (offset, bytes) = (offset + part.len() as u64, rest);
            if part.len() == room {
                // Like a sync, this must not be repeated after an error, whatever its kind.
                self.send_piece(offset - PIECE_BYTES as u64).map_err(io::Error::other)?;
            }
        }
        Ok(())
    }

    fn send_piece(&self, start: u64) -> io::Result<()> {
        let turns = &self.file.device.turns;
        let send_and_rest = || {
            let send = || os::write_back(&self.file, start, PIECE_BYTES as u64);
            let (sent, took) = turns.write(stands_back_as().is_none(), send);
            thread::sleep(rest_after(took));
            sent
        };
        if is_deferred_at(Instant::now()) && !urgency::is_raised() {
            turns.as_one_writer(send_and_rest)
        } else {
            send_and_rest()
        }
    }
}

impl File for RealFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn is_linked(&self) -> io::Result<bool> {
        Ok(self.file.metadata()?.nlink() > 1)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.access == Access::Bulk {
            self.file.read_exact_at(buffer, offset).map_err(lost_if_unreadable)?;
            self.residence.note_read(&self.file, offset, buffer.len());
            return Ok(());
        }
        // Checked first, since reading on after a short, unaligned read would be refused.
        if offset + buffer.len() as u64 > self.size()? {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        piece_offsets(offset).zip(buffer.chunks_mut(PIECE_BYTES)).try_for_each(|(offset, piece)| {
            with_aligned(piece.len(), |aligned| {
                self.file.read_exact_at(aligned, offset).map_err(lost_if_unreadable)?;
                piece.copy_from_slice(aligned);
                Ok(())
            })
        })
    }

    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        match os::read_without_waiting(&self.file, offset, buffer) {
            // If the file is cut short, the read that waits for the rest will say so.
            Ok(read) => Ok(read == buffer.len()),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error)
                if error.kind() == io::ErrorKind::Unsupported
                    && self.residence.would_wait(&self.file, offset, buffer.len()) =>
            {
                Ok(false)
            }
            // It is cached, or there is no telling. Any other error comes again.
            Err(_) => self.read_at(offset, buffer).map(|()| true),
        }
    }

    fn read_from_device(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let direct = (self.access == Access::Bulk).then(|| os::reopen_uncached(&self.file));
        let Some(direct) = direct.flatten() else { return self.read_at(offset, buffer) };
        while !buffer.is_empty() {
            // Whole pages, of which the file's last comes back short.
            let skipped = (offset % PAGE_BYTES as u64) as usize;
            let length = (skipped + buffer.len()).next_multiple_of(PAGE_BYTES).min(PIECE_BYTES);
            let taken = with_aligned(length, |pages| {
                let read = direct.read_at(pages, offset - skipped as u64);
                let read = pages[..read.map_err(lost_if_unreadable)?].get(skipped..).unwrap_or(&[]);
                let taken = read.len().min(buffer.len());
                buffer[..taken].copy_from_slice(&read[..taken]);
                io::Result::Ok(taken)
            })?;
            if taken == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            (offset, buffer) = (offset + taken as u64, &mut buffer[taken..]);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.access == Access::Bulk {
            return wait_for_room(|| self.write_bulk(offset, bytes));
        }
        let is_aligned = bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES);
        let piece_bytes = if is_aligned { LOG_PIECE_BYTES } else { PIECE_BYTES };
        let mut pieces = (offset..).step_by(piece_bytes).zip(bytes.chunks(piece_bytes));
        pieces.try_for_each(|(offset, piece)| {
            let write = |aligned: &[u8]| wait_for_room(|| self.file.write_all_at(aligned, offset));
            if is_aligned {
                return write(piece);
            }
            with_aligned(piece.len(), |aligned| {
                aligned.copy_from_slice(piece);
                write(aligned)
            })
        })
    }

    fn write_and_cache(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert_eq!(self.access, Access::Log);
        os::use_page_cache(&self.file)?;
        wait_for_room(|| self.file.write_all_at(bytes, offset))?;
        os::bypass_page_cache(&self.file)
    }

    /// Some file systems, such as ZFS, say that they have allocated it and have not.
    fn allocate(&self, bytes: u64) -> bool {
        os::allocate(&self.file, bytes).is_ok()
            && self.file.metadata().is_ok_and(|it| it.blocks() * 512 >= bytes)
            && self.file.set_len(bytes).is_ok()
    }

    fn write_if_room(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert_eq!(self.access, Access::Bulk);
        self.write_bulk(offset, bytes)
    }

    fn punch_below(&self, offset: u64) -> io::Result<()> {
        os::punch_below(&self.file, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

fn piece_offsets(first: u64) -> impl Iterator<Item = u64> {
    (first..).step_by(PIECE_BYTES)
}

/// Direct I/O needs memory that starts on a page boundary.
fn with_aligned<T>(length: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
    thread_local! {
        static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; PIECE_BYTES + PAGE_BYTES]);
    }
    BUFFER.with_borrow_mut(|buffer| {
        let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        work(&mut buffer[start..start + length])
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use ledgerline_storage::Fault;

    use super::*;

    fn bulk(file: fs::File) -> RealFile {
        let dir = tempfile::tempdir().unwrap();
        RealFile::new(file, Access::Bulk, Device::of(dir.path(), dir.path(), 1).unwrap())
    }

    #[test]
    fn flushes_that_begin_together_are_put_off_for_some_seconds_and_go_on_in_turns() {
        let deferred_after = |seconds, is_deferrable| {
            let is_deferred = |_: &u32| {
                stand_back_as(Lane::Checkpoint, is_deferrable);
                is_deferred_at(Instant::now() + Duration::from_secs(seconds))
            };
            (0..100).filter(is_deferred).count()
        };
        let counts = [0, 8, 12].map(|seconds| deferred_after(seconds, true));
        assert!(matches!(counts, [100, 1..100, 0]), "{counts:?}");
        assert_eq!(deferred_after(0, false), 0);
    }

    #[test]
    fn a_read_error_counts_as_damage_which_the_others_repair() {
        // Nothing is mapped at address zero, so this read fails as one of a bad sector does.
        let file = bulk(fs::File::open("/proc/self/mem").unwrap());
        let fault = Fault::from(file.read_at(0, &mut [0; 8]).unwrap_err());
        assert!(matches!(fault, Fault::Damaged(_)), "{fault}");
    }

    #[test]
    fn so_do_the_errors_that_direct_reads_give_for_a_bad_sector_and_no_others() {
        let is_damage =
            |errno: Errno| matches!(lost_if_unreadable(errno.into()).into(), Fault::Damaged(_));
        assert!(
            [Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN].map(is_damage) == [true; 4]
        );
        assert!(
            [Errno::NOMEM, Errno::MFILE, Errno::TIMEDOUT, Errno::ACCESS].map(is_damage)
                == [false; 4]
        );
    }

    #[test]
    fn a_write_that_can_be_given_up_does_not_wait_for_room() {
        let file = fs::File::options().write(true).open("/dev/full").unwrap();
        let error = bulk(file).write_if_room(0, b"rows").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_frame_of_a_megabyte_is_one_write_and_a_larger_one_is_still_whole() {
        let writes = || {
            let figures = fs::read_to_string("/proc/thread-self/io").ok()?;
            figures.lines().find_map(|it| it.strip_prefix("syscw: ")?.parse::<usize>().ok())
        };
        let log = RealFile { access: Access::Log, ..bulk(tempfile::tempfile().unwrap()) };
        os::bypass_page_cache(&log.file).unwrap();
        let mut memory = vec![0; 3 * LOG_PIECE_BYTES];
        fastrand::fill(&mut memory);
        let pages = &memory[memory.as_ptr().addr().wrapping_neg() % PAGE_BYTES..];
        for (bytes, expected) in [(1 << 20, 1), (2 * LOG_PIECE_BYTES + PAGE_BYTES, 3)] {
            let before = writes();
            log.write_at(PAGE_BYTES as u64, &pages[..bytes]).unwrap();
            assert_eq!(writes(), before.map(|it| it + expected));
            let mut read = vec![0; bytes];
            log.read_at(PAGE_BYTES as u64, &mut read).unwrap();
            assert!(read == pages[..bytes]);
        }
    }

    #[test]
    fn a_hole_takes_no_room_and_leaves_the_rest_of_the_file_as_it_was() {
        let bytes: Vec<u8> = (0..4 * PIECE_BYTES).map(|_| fastrand::u8(..)).collect();
        let file = bulk(tempfile::tempfile().unwrap());
        file.write_at(0, &bytes).unwrap();
        file.sync().unwrap();
        let (before, hole) = (file.file.metadata().unwrap().blocks(), 3 * PIECE_BYTES);
        match file.punch_below(hole as u64) {
            Ok(()) => assert!(file.file.metadata().unwrap().blocks() < before),
            Err(error) => assert_eq!(error.kind(), io::ErrorKind::Unsupported),
        }
        let mut rest = vec![0; PIECE_BYTES];
        file.read_at(hole as u64, &mut rest).unwrap();
        assert!(rest == bytes[hole..]);
    }

    #[test]
    fn a_file_that_is_allocated_has_its_room_and_reads_as_zeros() {
        let file = bulk(tempfile::tempfile().unwrap());
        let is_allocated = file.allocate(PIECE_BYTES as u64);
        let (metadata, mut read) = (file.file.metadata().unwrap(), vec![1; PIECE_BYTES]);
        assert_eq!(metadata.len(), if is_allocated { PIECE_BYTES as u64 } else { 0 });
        assert!(metadata.blocks() * 512 >= metadata.len());
        file.read_at(0, &mut read[..metadata.len() as usize]).unwrap();
        assert_eq!(read.iter().all(|&byte| byte == 0), is_allocated);
    }

    /// A hole that has not been read is in no cache, on any file system.
    #[test]
    fn a_miss_is_known_without_reading_unless_reads_do_not_fill_the_cache() {
        let (file, residence, hole) =
            (tempfile::tempfile().unwrap(), Residence::default(), 64 << 20);
        file.write_all_at(&[1; 3 * PAGE_BYTES], 0).unwrap();
        file.set_len(4 * hole).unwrap();
        assert!(!residence.would_wait(&file, 7, 2 * PAGE_BYTES));
        assert!(residence.would_wait(&file, hole, 9));
        residence.note_read(&file, 2 * hole, 9);
        assert!(!residence.would_wait(&file, 3 * hole, 9));
    }

    #[test]
    fn one_page_that_is_dropped_as_soon_as_it_is_read_does_not_make_every_later_read_wait() {
        let (file, residence, hole) =
            (tempfile::tempfile().unwrap(), Residence::default(), 64 << 20);
        file.write_all_at(&[1; PAGE_BYTES], 0).unwrap();
        file.set_len(4 * hole).unwrap();
        assert!(residence.would_wait(&file, hole, 9));
        residence.note_read(&file, 2 * hole, 9);
        residence.note_read(&file, 0, 9);
        assert!(residence.would_wait(&file, 3 * hole, 9));
    }

    /// Such a file rejects reads without waiting, as one on overlayfs does, and needs no mount.
    #[test]
    fn a_file_system_with_no_reads_without_waiting_still_reports_a_miss() {
        let memory = rustix::fs::memfd_create("run", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
        let (file, hole, mut read) = (bulk(memory.into()), 64 << 20, [0; 4]);
        file.file.write_all_at(b"rows", 0).unwrap();
        file.file.set_len(2 * hole).unwrap();
        assert!(file.read_if_cached(0, &mut read).unwrap() && read == *b"rows");
        assert!(!file.read_if_cached(hole, &mut read).unwrap());
    }

    /// What this thread has had the system fetch from a device.
    fn fetched_bytes() -> Option<usize> {
        let figures = fs::read_to_string("/proc/thread-self/io").ok()?;
        figures.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
    }

    #[test]
    fn a_read_from_the_device_goes_there_although_the_file_is_cached() {
        let bytes: Vec<u8> = (0..2 * PIECE_BYTES + 99).map(|_| fastrand::u8(..)).collect();
        let file = bulk(tempfile::tempfile().unwrap());
        file.write_at(0, &bytes).unwrap();
        file.sync().unwrap();
        let mut read = vec![0; bytes.len() - 7];
        let mut fetches = |how: fn(&RealFile, u64, &mut [u8]) -> io::Result<()>| {
            let before = fetched_bytes();
            how(&file, 7, &mut read).unwrap();
            assert!(read == bytes[7..]);
            fetched_bytes().zip(before).is_some_and(|(after, before)| after - before >= PIECE_BYTES)
        };
        let has_fetched = fetches(RealFile::read_from_device);

        // A file system that keeps everything in memory has no device to go to.
        rustix::fs::fadvise(&*file.file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        assert!(has_fetched || !fetches(RealFile::read_at));
        let past_the_end = file.read_from_device(8, &mut read).unwrap_err();
        assert_eq!(past_the_end.kind(), io::ErrorKind::UnexpectedEof);
    }
}
