//! Checks that the Markdown pages' links lead somewhere, and that the commits they cite are in the history.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, process::Command};

use anyhow::{Result, ensure};
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

/// What one page refers to, and what can be referred to in it.
#[derive(Default)]
struct Page {
    links: Vec<String>,
    commits: Vec<String>,
    anchors: Vec<String>,
}

pub fn lint(root: &Path) -> Result<()> {
    let history = history(root);
    if history.is_none() {
        eprintln!("SKIPPED: the check of cited commits. This copy has no full git history.");
    }
    let problems = problems(&root.canonicalize()?, history.as_deref())?;
    ensure!(problems.is_empty(), "the documents have mistakes:\n{}", problems.join("\n"));
    Ok(())
}

/// The hashes of `HEAD` and its ancestors, one a line. `None` in an archive, or a shallow or squashed copy.
fn history(root: &Path) -> Option<String> {
    let git = |words: &str| {
        let output = Command::new("git").current_dir(root).args(words.split(' ')).output().ok()?;
        String::from_utf8(output.stdout).ok().filter(|_| output.status.success())
    };
    let is_full =
        root.join(".git").exists() && git("rev-parse --is-shallow-repository")? == "false\n";
    git("rev-list HEAD").filter(|hashes| is_full && hashes.lines().count() > 1)
}

fn problems(root: &Path, history: Option<&str>) -> Result<Vec<String>> {
    let mut pages = BTreeMap::new();
    read_pages(root, &mut pages)?;
    let mut problems = Vec::new();
    for (path, page) in &pages {
        let name = path.strip_prefix(root)?.display();
        let broken = page.links.iter().filter(|link| !leads_somewhere(link, path, &pages));
        problems.extend(broken.map(|link| format!("{name}: the link to {link} is broken")));
        let is_unknown = |commit: &&String| {
            history.is_some_and(|hashes| !hashes.lines().any(|hash| hash.starts_with(*commit)))
        };
        let unknown = page.commits.iter().filter(is_unknown);
        problems
            .extend(unknown.map(|commit| format!("{name}: {commit} is not an ancestor of HEAD")));
    }
    Ok(problems)
}

fn read_pages(dir: &Path, pages: &mut BTreeMap<PathBuf, Page>) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name());
        if name == "target" || name == "node_modules" || name.as_encoded_bytes().starts_with(b".") {
            continue;
        } else if entry.file_type()?.is_dir() {
            read_pages(&path, pages)?;
        } else if path.extension().is_some_and(|ending| ending == "md") {
            pages.insert(path.clone(), Page::parse(&fs::read_to_string(path)?));
        }
    }
    Ok(())
}

/// Links to other sites are taken on trust, so that the check needs no network.
fn leads_somewhere(link: &str, from: &Path, pages: &BTreeMap<PathBuf, Page>) -> bool {
    if link.contains(':') {
        return true;
    }
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let path = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    let Ok(path) = path.canonicalize() else { return false };
    anchor.is_empty()
        || pages.get(&path).is_none_or(|page| page.anchors.iter().any(|it| it == anchor))
}

impl Page {
    fn parse(markdown: &str) -> Self {
        let (mut page, mut heading) = (Self::default(), String::new());
        for event in Parser::new_ext(markdown, Options::ENABLE_TABLES) {
            match &event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.to_string());
                }
                Event::Start(Tag::Heading { .. }) => heading.clear(),
                Event::End(TagEnd::Heading(_)) => page.add_anchor(&heading),
                Event::Code(text) if is_hash(text) => {
                    page.commits.push(text.to_string());
                    heading += text;
                }
                Event::Code(text) | Event::Text(text) => {
                    page.commits.extend(hashes_in(text).map(String::from));
                    heading += text;
                }
                _ => {}
            }
        }
        page
    }

    /// As GitHub names it.
    fn add_anchor(&mut self, heading: &str) {
        let kept = heading.replace(|it: char| !it.is_alphanumeric() && !" -_".contains(it), "");
        let plain = kept.to_lowercase().replace(' ', "-");
        let numbered = (1..).map(|number| format!("{plain}-{number}"));
        let mut names = std::iter::once(plain.clone()).chain(numbered);
        let free = names.find(|name| !self.anchors.contains(name));
        self.anchors.extend(free);
    }
}

/// Commits are cited by seven digits, or by all forty.
fn is_hash(word: &str) -> bool {
    matches!(word.len(), 7 | 40) && word.bytes().all(|it| matches!(it, b'0'..=b'9' | b'a'..=b'f'))
}

/// Amid other text only a mixture of letters and digits counts. The rest are numbers and words.
fn hashes_in(text: &str) -> impl Iterator<Item = &str> {
    let is_mixed =
        |word: &str| word.contains(char::is_alphabetic) && word.contains(char::is_numeric);
    text.split(|it: char| !it.is_alphanumeric()).filter(move |word| is_hash(word) && is_mixed(word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_files_anchors_and_commits_are_named() {
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path().canonicalize().unwrap();
        fs::create_dir(root.join("docs")).unwrap();
        let guide = "# Why `fsync`, then?\n# Steps\n# Steps\n[up](../README.md) [a](#steps-1) [b](#steps-2)";
        let readme = "[a](docs/guide.md#why-fsync-then) [b](docs) [c](https://example.com) `[d](code)` \
            ![e](gone.png) [f](docs/guide.md#why) `1234567` `7654321` abc1234 on 3000000, not fed9876";
        fs::write(root.join("docs/guide.md"), guide).unwrap();
        fs::write(root.join("README.md"), readme).unwrap();
        assert_eq!(
            problems(&root, Some("1234567aa\nabc1234ff\n")).unwrap(),
            [
                "README.md: the link to gone.png is broken",
                "README.md: the link to docs/guide.md#why is broken",
                "README.md: 7654321 is not an ancestor of HEAD",
                "README.md: fed9876 is not an ancestor of HEAD",
                "docs/guide.md: the link to #steps-2 is broken",
            ]
        );
        assert_eq!(problems(&root, None).unwrap().len(), 3);
    }
}
