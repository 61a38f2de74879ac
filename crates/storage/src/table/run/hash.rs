//! The hash of a run's file. It is a sum over the pages, so that the first ones can be taken out of it
//! without reading the rest.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::PAGE_BYTES;

#[derive(Clone, Default)]
pub struct FileHash {
    sum: u64,
    /// Where the page begins that is not complete yet, and what there is of it.
    offset: u64,
    page: Vec<u8>,
}

impl FileHash {
    pub fn starting_at(offset: u64) -> Self {
        Self { offset, ..Self::default() }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        let (head, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - self.page.len()));
        self.page.extend_from_slice(head);
        if self.page.len() < PAGE_BYTES {
            return;
        }
        let (pages, tail) = rest.as_chunks::<PAGE_BYTES>();
        for page in [&self.page[..]].into_iter().chain(pages.iter().map(|page| &page[..])) {
            self.sum = self.sum.wrapping_add(xxh3_64_with_seed(page, self.offset));
            self.offset += PAGE_BYTES as u64;
        }
        tail.clone_into(&mut self.page);
    }

    pub fn digest(&self) -> u64 {
        let last = (!self.page.is_empty()).then(|| xxh3_64_with_seed(&self.page, self.offset));
        self.sum.wrapping_add(last.unwrap_or(0))
    }
}
