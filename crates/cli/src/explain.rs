//! `ledgerline explain`: why a transaction was slow or refused, and its earlier tries too.

use std::io::{self, Write};

use anyhow::Result;
use ledgerline_client::Explained;
use ledgerline_model::{TxnId, explain::Step};

use crate::{cluster::ClusterArg, table::printable, table::table};

/// Anyone can name any id as an earlier try, so the links may form a circle.
const MOST_TRIES: usize = 20;

/// Say why a transaction was slow or refused: the time of each step, and whom it waited for
#[derive(clap::Args)]
pub struct Args {
    /// The transaction's id. Its earlier tries are shown too
    id: TxnId,
    #[command(flatten)]
    cluster: ClusterArg,
    /// Print each try as the HTTP API does, a line for each
    #[arg(long)]
    json: bool,
}

pub fn run(Args { id, cluster, json }: Args) -> Result<()> {
    crate::block_on(async {
        let (client, mut next, mut seen) = (cluster.client_of_an_app()?, Some(id), Vec::new());
        while let Some(id) = next.filter(|it| !seen.contains(it) && seen.len() < MOST_TRIES) {
            let found = client.explain(id).await?;
            let text = match json {
                true => serde_json::to_string(&found)?,
                false => describe(&found, client.topology().file().security.is_some()),
            };
            writeln!(io::stdout(), "{}{text}", if json || seen.is_empty() { "" } else { "\n" })?;
            seen.push(id);
            next = found.explain.and_then(|it| it.retry_of);
        }
        Ok(())
    })
}

fn describe(found: &Explained, is_secure: bool) -> String {
    let Explained { id, outcome, reason, at, explain, rest } = found;
    let mut head = format!("{id} {outcome}");
    head.extend(reason.map(|it| format!(": {it}")));
    head.extend(rest.get("op").filter(|it| it.is_u64()).map(|it| format!(", in ops[{it}]")));
    head.extend(at.as_ref().map(|it| format!(", at {it}")));
    let Some(explain) = explain else {
        let none = "No timings are kept of it. It was quick and no retry, or it is too long ago, or was \
                    not sampled under overload, or its coordinator is away.";
        let whose = match is_secure && outcome == "unknown" {
            true => {
                "It may be another application's id, which shows only with `admin` and --as-app. Otherwise:\n"
            }
            false => "",
        };
        return format!("{}\n{whose}{none}", printable(&head));
    };
    let row = |it: &Step| [it.step.as_str().into(), format!("{:.1}", it.ms), it.detail.clone()];
    let mut lines = vec![
        printable(&head),
        printable(&explain.summary),
        table(["STEP", "MS", "WHAT HAPPENED"], explain.steps.iter().map(row)),
        format!("It began at {}.", printable(&explain.began)),
    ];
    lines.extend(explain.traceparent.as_ref().map(|it| format!("Its trace: {}", printable(it))));
    lines.extend(explain.retry_of.map(|it| format!("It is a retry of {it}.")));
    lines.join("\n")
}
