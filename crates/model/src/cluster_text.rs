//! The cluster file as text, with a comment that shows whether it has been edited.

use crate::{Topology, cluster::ClusterFile};

const LAYOUT_COMMENT: &str =
    "# Nodes refuse any later edit of the id, names, groups or stores. Layout ";

impl ClusterFile {
    /// It begins with a comment that records the layout, so that an edit which changes that can be noticed.
    pub fn to_toml(&self) -> String {
        let body =
            toml::to_string(self).expect("a cluster file has only strings, numbers and tables");
        let Ok(topology) = Topology::new(self.clone()) else { return body };
        format!("{LAYOUT_COMMENT}{:016x}\n{body}", topology.fingerprint())
    }

    /// The [fingerprint](Topology::fingerprint) that this text had when it was written, if it says.
    pub fn layout_as_written(text: &str) -> Option<u64> {
        let digits = text.lines().find_map(|line| line.strip_prefix(LAYOUT_COMMENT))?;
        u64::from_str_radix(digits, 16).ok()
    }
}
