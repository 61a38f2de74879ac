//! Looking after the log's files: finding damage in them, and removing those that are bad or spare.

use std::{cmp::Reverse, io, ops::Range};

use bytes::Bytes;

use super::{Log, Segment, scan};
use crate::{Access, Disk, Fault, Job, Lane, PAGE_BYTES};

/// A segment is read this much at a time, since it can have grown to any size. Each replica's merge thread
/// keeps this memory, and the device is given no more at once anyway.
const WINDOW_BYTES: u64 = 256 << 10;

/// What a start would have made of one segment.
pub struct Inspection {
    pub name: u64,
    pub read_bytes: u64,
    /// The newest frame that it should have and does not. If the file cannot be read, that is every frame.
    missing: Option<u64>,
}

impl Inspection {
    fn of_unreadable(name: u64) -> Self {
        Self { name, read_bytes: 0, missing: Some(u64::MAX) }
    }
}

impl Log {
    pub fn segment_names(&self) -> impl Iterator<Item = u64> {
        self.segments.iter().map(|segment| segment.name)
    }

    /// A job that reads one of the segments as a start would: by its name, and all of it. Pass its
    /// result to [`handle_inspected`](Self::handle_inspected).
    pub fn inspect(&self, name: u64) -> Job<Result<Inspection, Fault>> {
        let segment = self.segments.iter().find(|it| it.name == name).expect("it is in the pool");
        let frames =
            segment.first_frame.max(self.needed_from)..segment.last_frame.min(self.synced) + 1;
        let (disk, salt) = (self.disk.clone(), self.salt);
        Job::new(Lane::Merge, move || match read(&*disk, name, frames, salt).map_err(Fault::from) {
            Err(Fault::Damaged(_)) => Ok(Inspection::of_unreadable(name)),
            result => result,
        })
    }

    /// Gives the verdict on each of the present segments that a later [listing](Disk::list) lacks.
    pub fn find_missing(&self) -> impl FnOnce(&[String]) -> Vec<Inspection> + use<> {
        let names = Vec::from_iter(self.segment_names());
        move |listing| {
            let is_missing = |&name: &u64| !listing.contains(&Segment::file_name(name));
            names.into_iter().filter(is_missing).map(Inspection::of_unreadable).collect()
        }
    }

    /// Returns whether the segment is damaged. Frames that have been released since the job began
    /// may have been overwritten, and the file of a segment that has left the pool may be gone.
    pub fn handle_inspected(&mut self, Inspection { name, missing, .. }: &Inspection) -> bool {
        let is_damaged = missing.is_some_and(|frame| frame >= self.needed_from);
        let segment = self.segments.iter_mut().find(|it| it.name == *name && is_damaged);
        segment.map(|segment| segment.is_bad = true).is_some()
    }

    /// Whether a start would need a damaged segment. The owner must then log again what it still needs,
    /// and release the rest.
    pub fn is_damaged(&self) -> bool {
        (0..self.segments.len())
            .any(|index| self.segments[index].is_bad && !self.is_unneeded(index))
    }

    /// The size of the segments that cannot be reused or retired yet.
    pub fn needed_bytes(&self) -> u64 {
        let needed = (0..self.segments.len()).filter(|&index| !self.is_unneeded(index));
        needed.map(|index| self.segments[index].bytes).sum()
    }

    /// Frames go on past the usual end of a file, because the next is not ready yet.
    pub fn is_outgrowing_its_file(&self) -> bool {
        self.offset >= self.spec.bytes && !(0..self.segments.len()).any(|it| self.is_free(it))
    }

    /// What that file has so far, or else 0.
    pub fn outgrown_bytes(&self) -> u64 {
        if self.is_outgrowing_its_file() { self.offset } else { 0 }
    }

    pub fn largest_needed_segment_bytes(&self) -> u64 {
        let needed = (0..self.segments.len()).filter(|&index| !self.is_unneeded(index));
        needed.map(|index| self.segments[index].bytes).max().unwrap_or(0)
    }

    /// About how much can be logged in the files as they are.
    pub fn reusable_bytes(&self) -> u64 {
        let free = (0..self.segments.len()).filter(|&index| self.is_free(index));
        free.map(|index| self.segments[index].allocated_bytes).sum::<u64>()
            + self.segments[self.current].allocated_bytes.saturating_sub(self.offset)
    }

    pub fn needs_frames_before(&self, frame: u64) -> bool {
        self.needed_from < frame
    }

    /// Whether the next frame would go to a segment in which no damage is known.
    pub fn has_good_segment(&self) -> bool {
        !self.segments[self.current].is_bad || (0..self.segments.len()).any(|it| self.is_free(it))
    }

    /// Takes out of the pool the unneeded segments that are bad or shared, and others for as long as it is larger
    /// than `most_bytes`. Returns whether there were any, in which case a frame must be written.
    pub fn retire_segments(&mut self, most_bytes: u64) -> bool {
        let before = self.retired.len();
        while let Some(index) = self.next_to_retire(most_bytes) {
            self.current -= usize::from(index < self.current);
            self.retired.push((self.segments.remove(index), self.written + 1));
        }
        self.retired.len() > before
    }

    /// Whether some files wait only for a seal before they are removed.
    pub fn has_retired(&self) -> bool {
        !self.retired.is_empty()
    }

    /// A job that removes the files of retired segments, once a sealed frame no longer counts them.
    pub fn remove_retired(&mut self) -> Option<Job<io::Result<()>>> {
        let due = Vec::from_iter(self.retired.extract_if(.., |(_, frame)| *frame <= self.sealed));
        let disk = (!due.is_empty()).then(|| self.disk.clone())?;
        Some(Job::new(Lane::Cleanup, move || {
            let remove = |(it, _): (Segment, _)| disk.remove_if_there(&Segment::file_name(it.name));
            due.into_iter().try_for_each(remove)
        }))
    }

    fn next_to_retire(&self, most_bytes: u64) -> Option<usize> {
        let unneeded = || (0..self.segments.len()).filter(|&index| self.is_unneeded(index));
        let bytes = |&index: &usize| self.segments[index].bytes;
        // Of those of the usual size, the spares that stay should need no more room.
        let worst = |index: &usize| (bytes(index), Reverse(self.segments[*index].allocated_bytes));
        unneeded().find(|&index| !self.segments[index].is_reusable()).or_else(|| {
            let largest =
                unneeded().max_by_key(worst).filter(|_| self.disk_bytes() > most_bytes)?;
            // A spare of the usual size would only be made again.
            let is_spare = unneeded().count() <= super::SPARE_SEGMENTS;
            (!is_spare || bytes(&largest) > self.spec.bytes).then_some(largest)
        })
    }
}

fn read(disk: &dyn Disk, name: u64, frames: Range<u64>, salt: u64) -> io::Result<Inspection> {
    let file = disk.open(&Segment::file_name(name), Access::Log)?;
    let read_bytes = file.size()? / PAGE_BYTES as u64 * PAGE_BYTES as u64;
    let (mut wanted, mut missing) = (frames, None);
    // It begins with any frame that the last read ended in the middle of.
    let (mut window, mut offset) = (Vec::new(), 0);
    while offset < read_bytes {
        let kept = window.len();
        // The window doubles within a long frame, so that the frame is scanned only a few times.
        let more = WINDOW_BYTES.max(kept as u64).min(read_bytes - offset);
        window.resize(kept + more as usize, 0);
        file.read_from_device(offset, &mut window[kept..])?;
        offset += more;
        let (pages, mut used) = (Bytes::from(window), 0);
        for (id, _, end) in scan(pages.clone(), salt) {
            if wanted.contains(&id.number) {
                missing = if id.number > wanted.start { Some(id.number - 1) } else { missing };
                wanted.start = id.number + 1;
            }
            used = end as usize;
        }
        window = Vec::from(pages);
        window.drain(..if wanted.is_empty() { window.len() } else { used });
    }
    Ok(Inspection { name, read_bytes, missing: wanted.next_back().or(missing) })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{SegmentSpec, memory_disk::MemoryDisk};

    /// One segment with three frames, of which the second spans two windows.
    fn with_three_frames() -> (Arc<MemoryDisk>, Log) {
        with_a_second_frame_of(WINDOW_BYTES)
    }

    fn with_a_second_frame_of(length: u64) -> (Arc<MemoryDisk>, Log) {
        let disk = Arc::<MemoryDisk>::default();
        let spec = SegmentSpec { bytes: 3 * length, is_filled: true };
        let (mut log, ..) = Log::open(disk.clone(), 7, 1, spec).unwrap();
        for bytes in [100, length as usize, 100] {
            log.append(&Bytes::from(vec![1; bytes]));
            log.write(false).1.run().unwrap();
            log.handle_synced();
        }
        (disk, log)
    }

    #[test]
    fn a_segment_that_is_being_reused_is_not_taken_for_damaged_after_a_restart() {
        let disk = Arc::<MemoryDisk>::default();
        let spec = SegmentSpec { bytes: 3 * PAGE_BYTES as u64, is_filled: true };
        let (mut log, ..) = Log::open(disk.clone(), 7, 1, spec).unwrap();
        log.handle_segment(Segment::prepare(&*disk, 1, spec).unwrap());
        for frame in 1..=7 {
            log.release_before(4.min(frame));
            log.write(false).1.run().unwrap();
            log.handle_synced();
        }
        let (mut log, ..) = Log::open(disk, 7, 2, spec).unwrap();
        log.release_before(4);
        for name in [0, 1] {
            assert!(!log.handle_inspected(&log.inspect(name).run().unwrap()));
        }
    }

    #[test]
    fn inspecting_a_segment_of_small_frames_takes_little_memory() {
        let spec = SegmentSpec { bytes: 4 << 20, is_filled: true };
        let disk = Arc::<MemoryDisk>::default();
        let (mut log, ..) = Log::open(disk.clone(), 7, 1, spec).unwrap();
        log.handle_segment(Segment::prepare(&*disk, 1, spec).unwrap());
        let job = log.inspect(1);
        let used = allocation_counter::measure(|| {
            assert_eq!(job.run().unwrap().read_bytes, spec.bytes);
        });
        assert!(used.bytes_max < 1 << 20, "it took {} bytes", used.bytes_max);
    }

    #[test]
    fn damage_is_found_in_and_behind_a_frame_of_many_windows() {
        let (long, page) = (4 << 20, PAGE_BYTES as u64);
        let found = [40, long / 2, long, long + 2 * page, 2 * long].map(|offset| {
            let (disk, mut log) = with_a_second_frame_of(long);
            disk.open("log-0", Access::Log).unwrap().write_at(offset, &[9]).unwrap();
            log.handle_inspected(&log.inspect(0).run().unwrap())
        });
        assert_eq!(found, [true, true, true, true, false]);
    }

    #[test]
    fn only_damage_to_a_frame_that_is_needed_counts() {
        let page = PAGE_BYTES as u64;
        let (first, second, third, beyond) =
            (40, WINDOW_BYTES, WINDOW_BYTES + 2 * page, 2 * WINDOW_BYTES);
        for (needed_from, expected) in
            [(1, [true, true, true, false]), (3, [false, false, true, false])]
        {
            let found = [first, second, third, beyond].map(|offset| {
                let (disk, mut log) = with_three_frames();
                disk.open("log-0", Access::Log).unwrap().write_at(offset, &[9]).unwrap();
                let job = log.inspect(0);
                log.release_before(needed_from);
                log.handle_inspected(&job.run().unwrap())
            });
            assert_eq!(found, expected);
        }
    }
}
