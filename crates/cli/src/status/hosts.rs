//! The part of `status` that shows the layout: hosts, zones, spares, and stores that are being added.

use ledgerline_model::overview::LayoutStatus;

use crate::table::table;

pub fn summary(layout: &LayoutStatus) -> String {
    let rows = layout.hosts.iter().map(|host| {
        let zone = host.zone.clone().unwrap_or("-".into());
        [host.name.clone(), zone, format!("{} of {}", host.up, host.nodes), host.spares.to_string()]
    });
    let mut lines = vec![table(["HOST", "ZONE", "NODES UP", "SPARES UP"], rows)];
    lines.extend(layout.forming.iter().map(|store| {
        format!(
            "The store {store} is being added. It opens once each of its shards has had a leader."
        )
    }));
    lines.join("\n")
}
