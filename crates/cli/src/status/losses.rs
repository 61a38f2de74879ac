//! The losses that nobody has cleared, in words.

use ledgerline_model::overview::{ClusterStatus, GroupStatus, LossReport};
use time::OffsetDateTime;

/// A line for each loss and one of advice, if there are any.
pub fn report(status: &ClusterStatus) -> Option<String> {
    let ids = Vec::from_iter(all(status).map(|(_, it)| it.loss.id.to_string())).join(",");
    let lines = String::from_iter(all(status).map(|(group, LossReport { loss, detail })| {
        format!("LOSS {}, {}: {} {detail}.\n", loss.id, date(loss.unix_ms), group.name)
    }));
    (!ids.is_empty()).then(|| {
        format!(
            "{lines}Transactions may be missing or partial. Compare the stores and repair them, and \
             then run `ledgerline losses --clear {ids}`."
        )
    })
}

pub fn all(status: &ClusterStatus) -> impl Iterator<Item = (&GroupStatus, &LossReport)> {
    status.groups.iter().flat_map(|group| group.losses.iter().map(move |loss| (group, loss)))
}

fn date(unix_ms: u64) -> String {
    match OffsetDateTime::from_unix_timestamp((unix_ms / 1_000) as i64) {
        Ok(at) => {
            format!("{} {:02}:{:02}:{:02} UTC", at.date(), at.hour(), at.minute(), at.second())
        }
        Err(_) => "date unknown".into(),
    }
}
