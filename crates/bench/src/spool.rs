//! Lists that are kept in temporary files, so that a run's memory does not grow with its length.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::{mem, ops::Range};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};

/// Items that are written or read at once: under a megabyte in memory.
const PIECE: usize = 8_192;

/// A list that can only be added to, and is read back in pieces. All but its last piece are in a
/// file, which has no name and so goes when the process does.
pub struct Spool<T> {
    /// Made when the first piece is full.
    file: Option<File>,
    written: Vec<Range<u64>>,
    last: Vec<T>,
}

impl<T> Default for Spool<T> {
    fn default() -> Self {
        Self { file: None, written: Vec::new(), last: Vec::new() }
    }
}

impl<T: Clone + Serialize + DeserializeOwned> Spool<T> {
    pub fn len(&self) -> u64 {
        (self.written.len() * PIECE + self.last.len()) as u64
    }

    pub fn push(&mut self, item: T) -> Result<()> {
        self.last.push(item);
        if self.last.len() == PIECE {
            self.write_last().context("keeping the run's record in a temporary file")?;
        }
        Ok(())
    }

    /// The numbers for [`Self::piece`].
    pub fn pieces(&self) -> Range<usize> {
        0..self.written.len() + usize::from(!self.last.is_empty())
    }

    pub fn piece(&self, number: usize) -> Result<Vec<T>> {
        let (Some(file), Some(place)) = (&self.file, self.written.get(number)) else {
            return Ok(self.last.clone());
        };
        let mut bytes = vec![0; (place.end - place.start) as usize];
        file.read_exact_at(&mut bytes, place.start)?;
        Ok(postcard::from_bytes(&bytes)?)
    }

    pub fn try_for_each(&self, mut take: impl FnMut(T) -> Result<()>) -> Result<()> {
        self.pieces().try_for_each(|number| self.piece(number)?.into_iter().try_for_each(&mut take))
    }

    pub fn to_vec(&self) -> Result<Vec<T>> {
        let mut all = Vec::with_capacity(self.len() as usize);
        for number in self.pieces() {
            all.append(&mut self.piece(number)?);
        }
        Ok(all)
    }

    fn write_last(&mut self) -> Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        let bytes = postcard::to_stdvec(&self.last)?;
        let start = self.written.last().map_or(0, |place| place.end);
        file.write_all_at(&bytes, start)?;
        self.written.push(start..start + bytes.len() as u64);
        self.last.clear();
        Ok(())
    }
}

/// Fills a [`Spool`] for a thread that must keep time. Another thread encodes and writes, and hands
/// back the emptied buffers: the first touch of fresh memory can stop a thread for ten milliseconds.
pub struct Log<T> {
    filling: Vec<T>,
    /// Unbounded: if the disk stalls, the record takes more memory rather than the load running late.
    full: Sender<Vec<T>>,
    emptied: Receiver<Vec<T>>,
    writer: JoinHandle<Result<Spool<T>>>,
}

impl<T: Clone + Serialize + DeserializeOwned + Send + 'static> Log<T> {
    pub fn start() -> Self {
        let (full, to_write) = mpsc::channel::<Vec<T>>();
        let (hand_back, emptied) = mpsc::channel();
        let writer = thread::spawn(move || {
            let mut spool = Spool::default();
            for mut buffer in to_write {
                buffer.drain(..).try_for_each(|item| spool.push(item))?;
                let _ = hand_back.send(buffer);
            }
            Ok(spool)
        });
        Self { filling: Vec::with_capacity(PIECE), full, emptied, writer }
    }

    pub fn push(&mut self, item: T) {
        self.filling.push(item);
        if self.filling.len() == PIECE {
            let next = self.emptied.try_recv().unwrap_or_else(|_| Vec::with_capacity(PIECE));
            // If the writer has failed, `finish` says why.
            let _ = self.full.send(mem::replace(&mut self.filling, next));
        }
    }

    pub fn finish(self) -> Result<Spool<T>> {
        let _ = self.full.send(self.filling);
        drop(self.full);
        self.writer.join().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn everything_comes_back_in_order_and_less_than_a_piece_stays_in_memory() {
        for count in [0, 1, PIECE - 1, PIECE, PIECE + 1, 3 * PIECE + 7].map(|count| count as u64) {
            let mut log = Log::start();
            (0..count).for_each(|number| log.push(number * number));
            let mut spool = log.finish().unwrap();
            assert!(spool.last.len() < PIECE && spool.len() == count);

            spool.push(count * count).unwrap();
            assert!(spool.to_vec().unwrap().into_iter().eq((0..=count).map(|it| it * it)));
        }
    }
}
