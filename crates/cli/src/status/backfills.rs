//! Which replicas have yet to copy the change feed.

use ledgerline_model::overview::ClusterStatus;

pub fn summary(status: &ClusterStatus) -> Option<String> {
    let nodes = status.nodes.iter().filter(|it| it.status.iter().any(|it| it.is_backfilling));
    let names = Vec::from_iter(nodes.map(|it| &*it.name)).join(", ");
    (!names.is_empty()).then(|| {
        format!("Still copying the change feed: {names}. Empty no other coordinator's disk yet.")
    })
}
