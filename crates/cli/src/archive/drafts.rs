//! In a directory, `object_store` first writes each file as `NAME#N`, and can neither list nor remove such a *draft*.

use std::{fs, io, path::Path, time::Duration};

/// A younger one may have a writer, who would publish whatever came to have its name.
const ABANDONED_AFTER: Duration = Duration::from_secs(3_600);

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
