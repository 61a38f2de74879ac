//! `ledgerline changes`: the change feed.

use std::io::{self, BufWriter, Write};

use anyhow::Result;
use ledgerline_api::json::Change;
use ledgerline_client::Error;
use ledgerline_local::note;
use ledgerline_model::Timestamp;

use crate::cluster::ClusterArg;

/// Print the committed transactions in order, one JSON object on each line
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A timestamp, or `now` [default: the cluster's beginning]
    #[arg(long, value_name = "T", value_parser = start)]
    after: Option<Start>,
    /// Go on for ever. Otherwise it ends once it has every commit that was acknowledged before it began
    #[arg(long)]
    follow: bool,
    /// Only the operations on these [default: all that the token may read]
    #[arg(long, value_delimiter = ',', value_name = "STORE,...")]
    stores: Vec<String>,
    /// Only the operations on partitions that begin so, and the transfers from or to such accounts
    #[arg(long, value_name = "PREFIX")]
    partition_prefix: Option<String>,
}

#[derive(Clone, Copy)]
enum Start {
    Now,
    After(Timestamp),
}

fn start(text: &str) -> Result<Start, &'static str> {
    let start = if text == "now" { Some(Start::Now) } else { text.parse().ok().map(Start::After) };
    start.ok_or("it must be `now` or a timestamp. `ledgerline timestamp DATE` gives a date's")
}

pub fn run(Args { cluster, after, follow, stores, partition_prefix }: Args) -> Result<()> {
    crate::block_on(async {
        let client = cluster.client()?;
        let after = match after {
            None => Timestamp::default(),
            Some(Start::After(timestamp)) => timestamp,
            Some(Start::Now) => client.read(Vec::new()).await?.snapshot,
        };
        let (mut feed, mut end) = (client.changes(after).of_stores(&stores), None);
        if let Some(prefix) = &partition_prefix {
            feed = feed.within(prefix);
        }
        let mut out = BufWriter::with_capacity(1 << 20, io::stdout().lock());
        loop {
            let page = match feed.next().await {
                Err(Error::Unavailable(cause)) if follow && end.is_some() => {
                    note!("warning: {cause}. Trying again");
                    continue;
                }
                page => page?,
            };
            for transaction in page.transactions {
                serde_json::to_writer(&mut out, &Change::from(transaction))
                    .map_err(io::Error::from)?;
                writeln!(out)?;
            }
            out.flush()?;
            if page.through >= *end.get_or_insert(page.latest) && !follow {
                return Ok(());
            }
        }
    })
}
