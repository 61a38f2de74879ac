//! A path, with the file or directory that it led to when it was opened.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

pub struct HeldPath {
    path: PathBuf,
    /// While it is open, no other file can get its number.
    pub file: fs::File,
}

impl HeldPath {
    pub fn open(path: &Path, options: &fs::OpenOptions) -> io::Result<Self> {
        Ok(Self { file: options.open(path)?, path: path.into() })
    }

    /// Fails with [`io::ErrorKind::NotFound`] if the path now leads nowhere, or elsewhere.
    pub fn check(&self) -> io::Result<()> {
        let held = self.file.metadata()?;
        match fs::metadata(&self.path) {
            Ok(found) if (found.dev(), found.ino()) == (held.dev(), held.ino()) => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => {
                let problem = format!("{:?} has been removed or replaced", self.path);
                Err(io::Error::new(io::ErrorKind::NotFound, problem))
            }
        }
    }
}
