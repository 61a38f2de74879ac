//! `ledgerline timers`: the timers that have neither fired nor been cancelled.

use std::io::{self, Write};

use anyhow::{Result, bail};
use ledgerline_api::json;
use ledgerline_client::Kv;
use ledgerline_local::note;
use ledgerline_model::{Answer, Text, limits, timer};

use crate::{cluster::ClusterArg, table::table};

pub const HEAD: [&str; 5] = ["PARTITION", "KEY", "VERSION", "DUE", "STATE"];

/// List the pending and failed timers
///
/// Each page is read as of its own instant, so a timer that lasts throughout is listed once, however long that takes.
#[derive(clap::Args)]
pub struct Args {
    /// A key-value store
    store: Text,
    /// Without one, the whole store is searched, in no order
    partition: Option<Text>,
    #[arg(long)]
    state: Option<State>,
    /// Print one JSON object on each line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArg,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum State {
    Pending,
    Failed,
}

pub fn run(Args { store, partition, state, json, cluster }: Args) -> Result<()> {
    crate::block_on(async {
        let client = cluster.client()?;
        let mut scan = Kv::new(store).timers().limit(limits::PAGE_ITEMS);
        scan = partition.into_iter().fold(scan, |it, partition| it.of_partition(partition));
        scan = state.into_iter().fold(scan, |it, state| it.failed(state == State::Failed));
        let (mut out, mut rows, mut count) = (io::stdout().lock(), Vec::new(), 0);
        loop {
            let answer = client.read(vec![scan.clone().into()]).await?.results.pop();
            let Some(Answer::Timers(page)) = answer else {
                bail!("the answer is no page of timers")
            };
            count += page.items.len();
            let mut lines = String::new();
            for item in page.items {
                match json {
                    true => lines += &(serde_json::to_string(&json::Item::from(item))? + "\n"),
                    false => rows.push(row(item)),
                }
            }
            // A long list comes as several tables, so that it need not fit in memory.
            if rows.len() >= limits::PAGE_ITEMS as usize || page.next.is_none() && !rows.is_empty()
            {
                lines = table(HEAD, rows.drain(..)) + "\n";
            }
            out.write_all(lines.as_bytes())?;
            let Some(next) = page.next else { break };
            scan = scan.after(next);
        }
        if count == 0 && !json {
            note!("no timers");
        }
        Ok(())
    })
}

pub fn row(timer::Item { partition, key, state, version }: timer::Item) -> [String; 5] {
    [partition.into(), key.into(), version.to_string(), state.due.to_string(), standing(state)]
}

pub fn standing(state: timer::State) -> String {
    state.failure.map_or("pending".into(), |timer::Failure { reason, op }| {
        let blamed = op.map(|it| format!(" in operation {it}")).unwrap_or_default();
        format!("failed: {reason}{blamed}")
    })
}
