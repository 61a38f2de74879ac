//! What has been fetched for a consumer of the change feed, and is yet to be merged into its pages.

use std::collections::VecDeque;

use ledgerline_model::{Committed, Timestamp, Topology, TxnId, layout::Layout};
use ledgerline_protocol::{changes::LoggedCommit, codec, lending::ChangePage};

#[derive(Clone)]
pub struct Backlog {
    after: Timestamp,
    pub(crate) until: Timestamp,
    /// In the order of the decision groups.
    pub(crate) groups: Vec<Fetched>,
}

/// One group's commits from the consumer's cursor up to `through`.
#[derive(Clone, Default)]
pub(crate) struct Fetched {
    pub through: Timestamp,
    pub bytes: usize,
    /// None is empty.
    pages: VecDeque<ChangePage>,
}

impl Backlog {
    /// The groups must have been asked to move their marks to `until`.
    pub fn new(topology: &Topology, after: Timestamp, until: Timestamp) -> Self {
        let nothing = Fetched { through: after, ..Fetched::default() };
        Self { after, until, groups: vec![nothing; topology.decision_groups().len()] }
    }

    /// The consumer's cursor.
    pub fn after(&self) -> Timestamp {
        self.after
    }

    pub fn bytes(&self) -> usize {
        self.groups.iter().map(|it| it.bytes).sum()
    }

    /// Whether it is known to end within so many bytes.
    pub fn is_shorter_than(&self, bytes: usize) -> bool {
        self.groups.iter().all(|it| it.through >= self.until) && self.bytes() < bytes
    }

    pub fn extended_to(mut self, topology: &Topology, until: Timestamp) -> Self {
        let nothing = Fetched { through: self.after, ..Fetched::default() };
        self.groups.resize(self.groups.len().max(topology.decision_groups().len()), nothing);
        Self { until, ..self }
    }

    pub fn has_ended(&self) -> bool {
        self.after >= self.until
    }

    /// Takes the next transactions, and moves the cursor past them. It gives at `most` so many, and ends with
    /// the one that reaches so many bytes. Each is encoded at once, while it is in the processor's cache.
    ///
    /// `None` if it needs a later layout, or a replica has sent what cannot be decoded.
    pub fn take_page<T>(
        mut self,
        layout: &Layout,
        (most, most_bytes): (usize, usize),
        (wanted, prefix): (impl Fn(&str) -> bool, &str),
        encode: impl Fn(Committed) -> T,
    ) -> Option<(Vec<T>, Self)> {
        self.after = self.groups.iter().map(|it| it.through).min()?;
        let mut firsts = self.groups.iter().map(Fetched::first).collect::<Option<Vec<_>>>()?;
        let (mut page, mut bytes) = (Vec::new(), 0);
        while let Some((group, first)) =
            self.groups.iter_mut().zip(&mut firsts).min_by_key(|(_, first)| **first)
            && *first <= self.after
        {
            let commits = &group.pages.front()?.commits;
            let (commit, rest) = codec::decode_first::<LoggedCommit>(commits).ok()?;
            let committed = commit.assemble_within(layout, &wanted, prefix)?;
            page.extend(Some(committed).filter(|it| !it.ops.is_empty()).map(&encode));
            let length = commits.len() - rest.len();
            bytes += length;
            if page.len() >= most || bytes >= most_bytes {
                self.after = *first;
            }
            drop(commit);
            group.skip(length);
            *first = group.first()?;
        }
        Some((page, self))
    }
}

impl Fetched {
    pub fn add(&mut self, page: ChangePage) {
        self.through = page.through;
        self.bytes += page.commits.len();
        self.pages.extend(Some(page).filter(|it| !it.commits.is_empty()));
    }

    /// The timestamp of its first commit, or else the highest there is.
    fn first(&self) -> Option<Timestamp> {
        self.pages.front().map_or(Some(Timestamp::MAX), |page| {
            codec::decode::<(TxnId, Timestamp)>(&page.commits).ok().map(|it| it.1)
        })
    }

    fn skip(&mut self, bytes: usize) {
        self.bytes -= bytes;
        _ = self.pages[0].commits.split_to(bytes);
        self.pages.pop_front_if(|it| it.commits.is_empty());
    }
}
