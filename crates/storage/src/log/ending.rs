//! What a start makes of the bytes after the last intact frame.

use std::io;

use super::{HEADER_BYTES, Header, Segment, SegmentSpec};
use crate::PAGE_BYTES;

/// The least that a disk writes whole or not at all.
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    Clean,
    /// One frame is broken, as an interrupted write could leave it, and nothing shows that another followed.
    Torn,
    /// No interrupted write explains it, so there is no telling how many frames were there.
    Damaged,
}

/// Where the intact frames end.
pub struct Tail {
    /// The number of the last, or 0.
    pub last: u64,
    pub current: usize,
    pub offset: u64,
    /// That segment has no older frame further on.
    pub is_first_lap: bool,
    pub salt: u64,
    pub spec: SegmentSpec,
}

impl Tail {
    /// The next frame went either here, or to the beginning of a segment.
    pub fn examine(&self, segments: &[Segment]) -> io::Result<Ending> {
        let was_blank = self.last > 0 && self.is_first_lap;
        let here = self.examine_place(&segments[self.current], self.offset, was_blank)?;
        segments.iter().try_fold(here, |worst, it| Ok(worst.max(self.examine_place(it, 0, false)?)))
    }

    fn examine_place(&self, segment: &Segment, offset: u64, was_blank: bool) -> io::Result<Ending> {
        if self.is_untouched(segment, offset, was_blank)? {
            return Ok(Ending::Clean);
        }
        let Some(page) = page_at(segment, offset)? else { return Ok(Ending::Damaged) };
        let is_torn = match Header::read(&page, 0, self.salt).filter(|it| it.has_salt) {
            Some(Header { id, records, .. }) => {
                let next = offset + records.end.next_multiple_of(PAGE_BYTES) as u64;
                // A file grows only if it was not filled that far.
                let was_growing = next > segment.file.size()? && self.may_end_at(next - 1);
                // It may be the second copy of the last frame.
                (self.last..=self.last + 1).contains(&id.number)
                    && records.end > SECTOR_BYTES
                    && (was_growing || self.is_untouched(segment, next, was_blank)?)
            }
            None => is_blank(&page[..SECTOR_BYTES]),
        };
        Ok(if is_torn { Ending::Torn } else { Ending::Damaged })
    }

    /// A segment that is being reused can have any bytes there, so only a header shows a write.
    fn is_untouched(&self, segment: &Segment, offset: u64, was_blank: bool) -> io::Result<bool> {
        Ok(match page_at(segment, offset)? {
            // Only whole pages are written, so a part of one is what remains of a frame.
            None => offset >= segment.file.size()? && (!was_blank || self.may_end_at(offset)),
            Some(page) if was_blank => is_blank(&page),
            Some(page) => !(1..=2).any(|ahead| self.has_trace_of(self.last + ahead, &page)),
        })
    }

    fn may_end_at(&self, offset: u64) -> bool {
        !self.spec.is_filled || offset >= self.spec.bytes
    }

    /// Whether the page's header has that number, or a hash that fits it. Damage to one leaves the other.
    fn has_trace_of(&self, number: u64, page: &[u8]) -> bool {
        let number = number.to_le_bytes();
        let mended = [&number, &page[number.len()..HEADER_BYTES]].concat();
        page.starts_with(&number)
            || Header::read(&mended, 0, self.salt).is_some_and(|it| it.has_salt)
    }
}

fn page_at(segment: &Segment, offset: u64) -> io::Result<Option<Vec<u8>>> {
    if offset + PAGE_BYTES as u64 > segment.file.size()? {
        return Ok(None);
    }
    let mut page = vec![0; PAGE_BYTES];
    segment.file.read_at(offset, &mut page).map(|()| Some(page))
}

fn is_blank(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;

    use super::*;
    use crate::{Log, memory_disk::MemoryDisk};

    /// Frames of one page, two pages and two pages.
    fn ending_after(is_filled: bool, harm: impl FnOnce(&mut Vec<u8>)) -> Ending {
        let disk = Arc::new(MemoryDisk::default());
        let spec = SegmentSpec { bytes: 1 << 16, is_filled };
        let (mut log, ..) = Log::open(disk.clone(), 7, 1, spec).unwrap();
        for bytes in [10, 5_000, 5_000] {
            log.append(&Bytes::from(vec![1; bytes]));
            log.write(false).1.run().unwrap();
            log.handle_synced();
        }
        let mut bytes = disk.contents()["log-0"].clone();
        harm(&mut bytes);
        disk.put("log-0", &bytes);
        Log::open(disk, 7, 2, spec).unwrap().0.ending
    }

    #[test]
    fn no_way_to_tear_the_last_frame_passes_for_damage() {
        for lost in 1..1 << 10 {
            let ending = ending_after(true, |log| {
                let sectors = log[3 * PAGE_BYTES..].chunks_mut(SECTOR_BYTES).take(10).enumerate();
                sectors.filter(|(n, _)| lost >> n & 1 == 1).for_each(|(_, it)| it.fill(0));
            });
            assert_ne!(ending, Ending::Damaged, "without the sectors {lost:b}");
        }
        assert_eq!(ending_after(false, |log| log.truncate(4 * PAGE_BYTES)), Ending::Torn);
    }

    #[test]
    fn harm_that_reaches_a_sealed_frame_does_not_pass_for_a_tear() {
        let harms: [fn(&mut Vec<u8>); 5] = [
            |log| log[PAGE_BYTES..5 * PAGE_BYTES].fill(0xa5),
            |log| log[2 * PAGE_BYTES..4 * PAGE_BYTES].fill(0xa5),
            |log| [2, 4].into_iter().for_each(|page| log[page * PAGE_BYTES] ^= 1),
            |log| log.truncate(PAGE_BYTES),
            |log| log.truncate(2 * PAGE_BYTES),
        ];
        for (case, harm) in harms.into_iter().enumerate() {
            assert_eq!(ending_after(true, harm), Ending::Damaged, "in case {case}");
        }
    }
}
