//! `ledgerline locks`: who holds keys, and who waits for them.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use ledgerline_model::overview::ShardLock;
use ledgerline_model::status::LockState;

use crate::{cluster::ClusterArg, table::table};

/// List who holds keys and who waits for them, oldest first. Fails if a shard is silent
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The most to list
    #[arg(long, default_value_t = 50)]
    limit: u32,
    /// Print them as the HTTP API does
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let all = crate::block_on(async { Ok(args.cluster.client()?.locks(args.limit).await?) })?;
    let text = if args.json {
        serde_json::to_string(&all)?
    } else if all.locks.is_empty() && all.silent.is_empty() {
        "No key is held.".into()
    } else {
        table(["TRANSACTION", "STATE", "AGE", "SHARD", "KEYS"], all.locks.iter().map(row))
    };
    writeln!(io::stdout(), "{text}")?;
    ensure!(all.silent.is_empty(), "no leader answered for {}", all.silent.join(", "));
    Ok(())
}

fn row(ShardLock { shard, holder }: &ShardLock) -> [String; 5] {
    let state = match holder.state {
        LockState::Waiting => "waiting",
        LockState::Voted => "voted",
        LockState::InDoubt => "in doubt",
    };
    let keys = holder.keys.iter().map(|(partition, key)| format!("{partition} {key}"));
    let keys = keys.map(|key| key.trim_end().to_owned()).collect::<Vec<_>>().join(", ");
    let age = format!("{} ms", holder.age_ms);
    [holder.transaction.to_string(), state.into(), age, shard.clone(), keys]
}
