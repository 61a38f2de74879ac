//! Which nodes their hypervisors would tell of a resumption from a snapshot.

use std::collections::BTreeMap;

use ledgerline_model::{overview::ClusterStatus, status::GenerationIdSource};

/// One line, which names the nodes only if their sources differ.
pub fn summary(status: &ClusterStatus) -> String {
    let mut by_source = BTreeMap::<_, Vec<&str>>::new();
    for node in &status.nodes {
        let Some(status) = &node.status else { continue };
        let source = match status.generation_id_source {
            None => "none",
            Some(GenerationIdSource::Vmclock) => "vmclock",
            Some(GenerationIdSource::Vmgenid) => "vmgenid",
            Some(GenerationIdSource::File) => "file",
        };
        by_source.entry(source).or_default().push(&node.name);
    }
    let parts = by_source.iter().map(|(source, names)| match by_source.len() {
        1 => source.to_string(),
        _ => format!("{source} on {}", names.join(", ")),
    });
    format!("Source of the VM generation id: {}.", Vec::from_iter(parts).join("; "))
}
