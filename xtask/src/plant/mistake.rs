//! The files of `testing/planted`, and what each makes of the source.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::Deserialize;

use super::catcher::Catcher;

/// The texts of changed files, by their paths from the project's root.
pub type Files = BTreeMap<PathBuf, String>;

pub struct Mistake {
    pub name: String,
    pub about: String,
    pub caught_by: Catcher,
    pub files: Files,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    about: String,
    caught_by: Catcher,
    /// Edits that change no behaviour, such as a new field or method. With those made beforehand, the
    /// mistake changes only the bodies of functions, and needs no build of its own.
    #[serde(rename = "scaffold", default)]
    scaffolds: Vec<Edit>,
    #[serde(rename = "edit")]
    edits: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: PathBuf,
    /// Must occur exactly once. White space is ignored, so formatting cannot break it.
    find: String,
    replace: String,
}

/// Returns the files that have scaffolds, and the mistakes in the order of their names. Every mistake is made
/// on top of all the scaffolds.
pub fn load_all(root: &Path) -> Result<(Files, Vec<Mistake>)> {
    let advice = |name: &str| format!("update testing/planted/{name}.toml");
    let (mut descriptions, mut base) = (BTreeMap::<String, Description>::new(), Files::new());
    for entry in root.join("testing/planted").read_dir()? {
        let path = entry?.path();
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        let description = toml::from_str(&fs::read_to_string(&path)?);
        descriptions.insert(name.to_string(), description.with_context(|| advice(&name))?);
    }
    for (name, description) in &descriptions {
        base = edited(base, &description.scaffolds, root).with_context(|| advice(name))?;
    }
    let mut mistakes = Vec::new();
    for (name, Description { about, caught_by, edits, .. }) in descriptions {
        let files = edited(base.clone(), &edits, root).with_context(|| advice(&name))?;
        let files = files.into_iter().filter(|(file, text)| base.get(file) != Some(text)).collect();
        mistakes.push(Mistake { name, about: about.trim().into(), caught_by, files });
    }
    Ok((base, mistakes))
}

/// From `changed`, or else from the project.
pub fn text_of(file: &Path, changed: &Files, root: &Path) -> Result<String> {
    Ok(changed.get(file).cloned().map_or_else(|| fs::read_to_string(root.join(file)), Ok)?)
}

fn edited(mut files: Files, edits: &[Edit], root: &Path) -> Result<Files> {
    for edit in edits {
        files.insert(edit.file.clone(), edit.apply(text_of(&edit.file, &files, root)?)?);
    }
    Ok(files)
}

impl Edit {
    fn apply(&self, mut text: String) -> Result<String> {
        let (places, solid): (Vec<_>, Vec<_>) =
            text.bytes().enumerate().filter(|(_, byte)| !byte.is_ascii_whitespace()).unzip();
        let wanted = Vec::from_iter(self.find.bytes().filter(|byte| !byte.is_ascii_whitespace()));
        let windows = solid.windows(wanted.len()).enumerate();
        let found = Vec::from_iter(windows.filter(|(_, window)| *window == wanted));
        let [(at, _)] = found[..] else {
            bail!("{} has {} of `{}`", self.file.display(), found.len(), self.find.trim());
        };
        text.replace_range(places[at]..=places[at + wanted.len() - 1], &self.replace);
        Ok(text)
    }
}
