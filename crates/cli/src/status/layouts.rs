//! Which nodes lack the latest layout.

use ledgerline_model::overview::ClusterStatus;

pub fn summary(status: &ClusterStatus) -> Option<String> {
    let latest = status.layout.version;
    let nodes = status.nodes.iter().filter(|it| it.status.iter().any(|it| it.layout < latest));
    let names = Vec::from_iter(nodes.map(|it| &*it.name)).join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "Without the latest layout: {names}. If that lasts, stop each, and give it the file `layout` \
             from a coordinator's data directory."
        )
    })
}
