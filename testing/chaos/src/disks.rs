//! What can be done to the data directory of a node that is not running.

use std::path::{Path, PathBuf};
use std::{fs, io};

use fastrand::Rng;

/// Runs are never written again, so the copy shares them.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    for file in files(from)? {
        let target = to.join(file.strip_prefix(from).expect("it was found there"));
        fs::create_dir_all(target.parent().expect("it is in a directory"))?;
        if is_run(&file) {
            fs::hard_link(&file, target)?;
        } else {
            fs::copy(&file, target)?;
        }
    }
    Ok(())
}

/// Returns the file and the offset, unless the directory holds no data.
pub fn flip_a_byte(dir: &Path, rng: &mut Rng) -> io::Result<Option<(PathBuf, usize)>> {
    let of_replicas = files(dir)?
        .into_iter()
        .filter(|it| it.parent() != Some(dir) && !it.starts_with(dir.join("runtime")));
    let (runs, others): (Vec<_>, Vec<_>) = of_replicas.partition(|file| is_run(file));
    let mut candidates = if rng.bool() { [runs, others] } else { [others, runs] };
    candidates.iter_mut().for_each(|files| rng.shuffle(files));
    for file in candidates.into_iter().flatten() {
        let mut bytes = fs::read(&file)?;
        // Much of a log is padding, where damage would prove nothing.
        let used = (0..bytes.len()).filter(|&at| bytes[at] != 0);
        let Some(at) = used.clone().nth(rng.usize(..used.count().max(1))) else { continue };
        bytes[at] ^= rng.u8(1..);
        // As a new file, because a copy may share the old one.
        fs::remove_file(&file)?;
        fs::write(&file, bytes)?;
        return Ok(Some((file, at)));
    }
    Ok(None)
}

fn is_run(file: &Path) -> bool {
    file.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"run-"))
}

/// A data directory has one subdirectory for each replica, one for the record of its runtime directory, and an
/// empty file that names its cluster version.
fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_file() {
            files.push(path);
            continue;
        }
        for file in fs::read_dir(path)? {
            files.push(file?.path());
        }
    }
    files.sort();
    Ok(files)
}
