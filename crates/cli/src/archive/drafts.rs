//! In a directory, each file is first written as `NAME#N`. `object_store` can neither list nor remove such a *draft*.
//!
//! It could write them, but it hands the device a whole file at once, and a node's log on the same device would wait
//! behind each. See `journal/a-gentle-archiver.md`.

use std::io::{self, Write};
use std::time::{Duration, Instant};
use std::{fs, path::Path, thread};

use tempfile::TempPath;

/// The device is given a piece at each interval, which makes 130 MB/s.
const PIECE_BYTES: usize = 256 << 10;
const INTERVAL: Duration = Duration::from_millis(2);
/// A larger file goes faster, since the archiver must keep up with any cluster.
const LONGEST_SPREAD: Duration = Duration::from_millis(150);
const MOST_BYTES: usize = 1 << 20;
/// A younger one may have a writer, who would publish whatever came to have its name.
const ABANDONED_AFTER: Duration = Duration::from_secs(3_600);

/// Durably, and all or nothing. Returns false if a file that it may not replace is in the way.
pub fn write(root: &Path, name: &str, content: &[u8], may_replace: bool) -> io::Result<bool> {
    let (path, draft) = (root.join(name), root.join(format!("{name}#{}", fastrand::u32(..))));
    let directories = Vec::from_iter(Path::new(name).ancestors().skip(1).map(|it| root.join(it)));
    fs::create_dir_all(&directories[0])?;
    let (file, draft) = (fs::File::create_new(&draft)?, TempPath::try_from_path(draft)?);
    fill(file, content)?;
    let result = if may_replace { draft.persist(path) } else { draft.persist_noclobber(path) };
    let is_own = match result.map_err(io::Error::from) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists && !may_replace => false,
        Err(error) if !may_replace && error.kind() != io::ErrorKind::StorageFull => {
            let need = "the file system needs hard links, or a rename that replaces nothing";
            return Err(io::Error::new(error.kind(), format!("{need}: {error}")));
        }
        result => result.map(|()| true)?,
    };
    // Another writer's file is relied on too, and that writer may have been killed before it came so far.
    directories.iter().try_for_each(|it| fs::File::open(it)?.sync_all()).map(|()| is_own)
}

fn fill(mut file: fs::File, content: &[u8]) -> io::Result<()> {
    let pieces = content.len().div_ceil(PIECE_BYTES).max(1);
    let (began, interval) = (Instant::now(), INTERVAL.min(LONGEST_SPREAD / pieces as u32));
    let mut offset = 0;
    while offset < content.len() {
        thread::sleep((interval * (offset / PIECE_BYTES) as u32).saturating_sub(began.elapsed()));
        // A distant device takes longer than that to answer, and keeps up only if it gets all that is overdue.
        let due = (began.elapsed().div_duration_f64(interval) as usize + 1) * PIECE_BYTES;
        let end = due.clamp(offset + PIECE_BYTES, offset + MOST_BYTES).min(content.len());
        file.write_all(&content[offset..end])?;
        ledgerline_server::write_back(&file, offset as u64, (end - offset) as u64)?;
        offset = end;
    }
    file.sync_all()
}

/// Removes the abandoned drafts of the files that `is_own` accepts, and returns how many there were.
pub fn remove(root: &Path, is_own: fn(&str) -> bool) -> io::Result<usize> {
    let runs = names_in(root, "runs/")?.into_iter().map(|it| it + "/");
    let mut count = 0;
    for directory in
        ["", "log/", "bases/", "layouts/", "pruned/"].map(String::from).into_iter().chain(runs)
    {
        for name in names_in(root, &directory)? {
            let Some((file, number)) = name.split_once('#') else { continue };
            let is_numbered = number.parse::<u32>().is_ok_and(|it| it.to_string() == number);
            if is_numbered && is_own(file) && is_abandoned(&root.join(&name)) {
                fs::remove_file(root.join(&name))?;
                count += 1;
            }
        }
    }
    Ok(count)
}

fn is_abandoned(path: &Path) -> bool {
    let written = path.symlink_metadata().ok().filter(|it| it.is_file());
    written.and_then(|it| it.modified().ok()?.elapsed().ok()) >= Some(ABANDONED_AFTER)
}

fn names_in(root: &Path, directory: &str) -> io::Result<Vec<String>> {
    let path = root.join(directory);
    if !path.is_dir() {
        return Ok(Vec::new());
    }
    fs::read_dir(path)?.map(|it| Ok(format!("{directory}{}", it?.file_name().display()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_any_size_is_written_whole_and_is_replaced_only_if_that_is_allowed() {
        let (root, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        for size in [0, 1, PIECE_BYTES, 3 * MOST_BYTES + 7] {
            let (name, mut content) = (format!("runs/{size}/piece"), vec![0; size]);
            let found = || fs::read(root.path().join(&name)).unwrap();
            rng.fill(&mut content);
            assert!(write(root.path(), &name, &content, false).unwrap());
            assert!(!write(root.path(), &name, b"another", false).unwrap() && found() == content);
            assert!(write(root.path(), &name, b"another", true).unwrap() && found() == b"another");
            assert_eq!(names_in(root.path(), &format!("runs/{size}/")).unwrap(), [name]);
        }
    }
}
