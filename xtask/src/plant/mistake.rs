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

impl Mistake {
    /// In the order of their names.
    pub fn load_all(root: &Path) -> Result<Vec<Self>> {
        let mut mistakes = Vec::new();
        for entry in root.join("testing/planted").read_dir()? {
            let path = entry?.path();
            let name = path.file_stem().unwrap_or_default().to_string_lossy();
            let mistake = Self::parse(root, &name, &fs::read_to_string(&path)?);
            mistakes.push(mistake.with_context(|| format!("update testing/planted/{name}.toml"))?);
        }
        mistakes.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(mistakes)
    }

    fn parse(root: &Path, name: &str, description: &str) -> Result<Self> {
        let Description { about, caught_by, edits } = toml::from_str(description)?;
        let mut files = Files::new();
        for edit in edits {
            let text = match files.remove(&edit.file) {
                Some(edited) => edited,
                None => fs::read_to_string(root.join(&edit.file))?,
            };
            files.insert(edit.file.clone(), edit.apply(text)?);
        }
        Ok(Self { name: name.into(), about: about.trim().into(), caught_by, files })
    }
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
