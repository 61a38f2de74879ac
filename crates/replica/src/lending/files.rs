//! The trail's files. Each stands alone, and its name says what it has.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::{io, mem};

use bytes::Bytes;
use ledgerline_model::Timestamp;
use ledgerline_protocol::lending::{LogCursor, Stretch};
use ledgerline_protocol::{codec, probe};
use ledgerline_storage::{Access, Disk, Fault, directory::TRAIL, seal, unseal};
use serde::{Deserialize, Serialize};

use super::cursor_after;

/// A file that may not be whole yet is called `trail-draft-N`.
const DRAFT: &str = "draft-";

/// The trail shares it with its jobs.
pub struct Files {
    pub disk: Arc<dyn Disk>,
    drafts: AtomicU64,
    /// Those that reads have found damaged, and have removed.
    damaged: Mutex<Vec<Span>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub index: u64,
    pub mark: Timestamp,
}

/// What a file has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub after: Place,
    pub through: Place,
    pub closed_ms: u64,
    pub bytes: u64,
}

impl From<LogCursor> for Place {
    fn from(LogCursor { index, mark, .. }: LogCursor) -> Self {
        Self { index, mark }
    }
}

impl Span {
    pub fn has(&self, index: u64) -> bool {
        self.after.index < index && index <= self.through.index
    }

    /// `None` unless these are the bytes of such a file.
    pub fn decode(&self, file: &[u8]) -> Option<Stretch> {
        let stretch: Stretch = codec::decode(unseal(file)?).ok()?;
        let ends = [0, stretch.entries.len()].map(|it| Place::from(cursor_after(&stretch, it)));
        (ends == [self.after, self.through]).then_some(stretch)
    }

    fn file_name(&self) -> String {
        let Self { after, through, closed_ms, bytes } = self;
        let marks = format!("{}-{}", after.mark.0, through.mark.0);
        format!("{TRAIL}{}-{}-{marks}-{closed_ms}-{bytes}", after.index, through.index)
    }

    fn named(name: &str) -> Option<Self> {
        let numbers = name.strip_prefix(TRAIL)?.split('-').map(|it| it.parse().ok());
        let numbers: [u64; 6] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let place = |at: usize| Place { index: numbers[at], mark: Timestamp(numbers[at + 2]) };
        let (closed_ms, bytes) = (numbers[4], numbers[5]);
        Some(Self { after: place(0), through: place(1), closed_ms, bytes })
            .filter(|it| it.file_name() == name)
    }
}

impl Files {
    /// Also returns those that the disk has up to this index, oldest first.
    pub fn open(disk: Arc<dyn Disk>, index: u64) -> io::Result<(Self, Vec<Span>)> {
        let names = disk.list()?;
        for draft in names.iter().filter(|it| it.starts_with(&format!("{TRAIL}{DRAFT}"))) {
            disk.remove(draft)?;
        }
        let mut spans = Vec::from_iter(names.iter().filter_map(|name| Span::named(name)));
        // Nothing says that these are of this log.
        for later in spans.extract_if(.., |it| it.through.index > index) {
            disk.remove(&later.file_name())?;
        }
        spans.sort_unstable();
        Ok((Self { disk, drafts: 0.into(), damaged: Mutex::default() }, spans))
    }

    /// Returns false if there is no room. The directory has yet to be synced.
    pub fn write(&self, span: Span, stretch: &Stretch) -> io::Result<bool> {
        let mut content = Vec::with_capacity(span.bytes as usize);
        codec::encode_into(stretch, &mut content);
        seal(&mut content, 0);
        let draft = format!("{TRAIL}{DRAFT}{}", self.drafts.fetch_add(1, Relaxed));
        let Some(file) = self.disk.create_if_room(&draft, &content)? else { return Ok(false) };
        file.sync()?;
        match self.disk.rename_if_room(&draft, &span.file_name()) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                self.disk.remove_if_there(&draft).map(|()| false)
            }
            result => result.map(|()| true),
        }
    }

    pub fn read(&self, span: Span) -> Option<Stretch> {
        let stretch = match self.read_piece(span, 0, usize::MAX).map_err(Fault::from) {
            // It may pass, as when the process is out of descriptors.
            Err(Fault::Io(_)) => return None,
            file => file.ok().and_then(|(bytes, _)| span.decode(&bytes)),
        };
        if stretch.is_none() && self.remove(span).is_ok() {
            probe!("a file of the trail is damaged or missing");
            self.damaged.lock().expect("no holder panics").push(span);
        }
        stretch
    }

    /// One that is damaged on the device is written again if the page cache still has it, and is otherwise removed.
    pub fn scrub(&self, span: Span) -> io::Result<()> {
        let stored = self.disk.open(&span.file_name(), Access::Bulk).and_then(|file| {
            let mut bytes = vec![0; file.size()? as usize];
            file.read_from_device(0, &mut bytes).map(|()| bytes)
        });
        if !stored.is_ok_and(|it| unseal(&it).is_some_and(|it| !it.is_empty()))
            && let Some(stretch) = self.read(span)
            && self.write(span, &stretch)?
        {
            self.disk.sync()?;
        }
        Ok(())
    }

    /// Unchecked. Also returns whether the file ends there.
    pub fn read_piece(&self, span: Span, offset: u64, most: usize) -> io::Result<(Bytes, bool)> {
        let file = self.disk.open(&span.file_name(), Access::Bulk)?;
        let left = file.size()?.saturating_sub(offset) as usize;
        let mut bytes = vec![0; left.min(most)];
        file.read_at(offset, &mut bytes).map(|()| (bytes.into(), left <= most))
    }

    pub fn remove(&self, span: Span) -> io::Result<()> {
        self.disk.remove_if_there(&span.file_name())
    }

    pub fn take_damaged(&self) -> Vec<Span> {
        mem::take(&mut self.damaged.lock().expect("no holder panics"))
    }
}
