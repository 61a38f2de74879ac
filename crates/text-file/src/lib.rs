//! Reads the text files that people write: requests, cluster files, workloads, certificates and tokens.
//!
//! Windows editors begin UTF-8 with a byte-order mark, and PowerShell's `>` writes UTF-16 with one. A file
//! without a mark must be UTF-8, because a wrong guess at its encoding would commit another key.

use std::{fs::File, io, io::Read, path::Path};

pub fn read(path: impl AsRef<Path>) -> io::Result<String> {
    read_from(File::open(path)?)
}

pub fn read_from(mut source: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes)?;
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    // UTF-16 without a mark passes for UTF-8 that is full of zeros.
    let is_wrong = |it| it == '\0' || is_malformed && it == char::REPLACEMENT_CHARACTER;
    match text.lines().position(|line| line.contains(is_wrong)) {
        None => Ok(text.into_owned()),
        Some(index) => {
            let (line, name) = (index + 1, encoding.name());
            let problem = format!("line {line} is not text in {name}: save the file as UTF-8");
            Err(io::Error::new(io::ErrorKind::InvalidData, problem))
        }
    }
}
