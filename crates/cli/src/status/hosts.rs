//! The part of `status` that shows the layout: hosts, zones, spares, and the changes that are under way.

use ledgerline_model::Date;
use ledgerline_model::overview::LayoutStatus;

use crate::table::table;

pub fn summary(layout: &LayoutStatus) -> String {
    let rows = layout.hosts.iter().map(|host| {
        let zone = host.zone.clone().unwrap_or("-".into());
        let up = format!("{} of {}", host.up, host.nodes);
        let verdict = host.restart_obstacle.as_ref().map_or("yes".into(), |it| format!("NO: {it}"));
        [host.name.clone(), zone, up, host.spares.to_string(), verdict]
    });
    let mut lines = vec![table(["HOST", "ZONE", "NODES UP", "SPARES UP", "SAFE TO RESTART"], rows)];
    lines.extend(layout.forming.iter().map(|store| {
        format!(
            "The store {store} is being added. It opens once each of its shards has had a leader."
        )
    }));
    lines.extend(layout.moves.iter().map(ToString::to_string));
    if !layout.leaving.is_empty() {
        lines.push(format!("These nodes are being removed: {}.", layout.leaving.join(" ")));
    }
    if !layout.lacking_spares.is_empty() {
        let groups = layout.lacking_spares.join(" ");
        lines.push(format!("No spare could replace a missing replica of: {groups}. `ledgerline host add` adds some."));
    }
    lines.extend(layout.successions.iter().map(|it| format!("{}.", it.detail)));
    let now_ms = Date::from(std::time::SystemTime::now()).0;
    let growth = layout.growth.iter().filter(|it| it.from_ms.is_none_or(|it| it > now_ms));
    lines.extend(growth.map(|it| format!("{}.", it.detail)));
    lines.join("\n")
}
