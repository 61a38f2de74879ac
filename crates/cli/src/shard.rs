//! `ledgerline shard`: splitting and merging a running cluster's shards.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_client::Client;
use ledgerline_local::{note, say};
use ledgerline_model::Topology;
use ledgerline_model::layout::{OldShards, Stage, Succession};

use crate::cluster::ClusterArg;
use crate::store::explain;

const POLL: Duration = Duration::from_millis(200);
/// By now the coordinators that answer have the layout in which the change began.
const NEWS: Duration = Duration::from_secs(3);

/// Split or merge the shards of a running cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Replace a shard by two, each with half of its slots. It can be interrupted and repeated
    ///
    /// It takes six spares, and gives three back. Sales go on, but for one short pause.
    Split {
        /// As `ledgerline status` names it
        #[arg(value_name = "GROUP")]
        shard: String,
        #[command(flatten)]
        options: Options,
    },
    /// Replace two shards with neighbouring slots by one. It can be interrupted and repeated
    ///
    /// It takes three spares, and gives six back. Sales go on, but for one short pause.
    Merge {
        #[arg(value_name = "GROUP", num_args = 2, required = true)]
        shards: Vec<String>,
        #[command(flatten)]
        options: Options,
    },
}

#[derive(clap::Args)]
struct Options {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Give the change up, unless the new shards have taken over
    #[arg(long)]
    cancel: bool,
    /// How long to wait without any progress. The cluster goes on with the change afterwards
    #[arg(long, default_value_t = 120)]
    timeout_s: u64,
}

pub fn run(args: Args) -> Result<()> {
    let (shards, Options { cluster, cancel, timeout_s }) = match args.action {
        Action::Split { shard, options } => (vec![shard], options),
        Action::Merge { shards, options } => (shards, options),
    };
    let old = OldShards { shards, cancel };
    crate::block_on(async {
        let client = cluster.client()?.try_refreshed().await.context("fetching the layout")?;
        explain(client.replace_shards(&old).await)?;
        if cancel {
            say!("No change to {} is under way.", old.shards.join(" and "));
            return Ok(());
        }
        follow(client, &old, Duration::from_secs(timeout_s)).await
    })
}

async fn follow(mut client: Client, old: &OldShards, patience: Duration) -> Result<()> {
    let (began, earlier) = (Instant::now(), client.topology().version());
    let (mut told, mut last_progress) = (String::new(), began);
    loop {
        client = client.refreshed().await;
        match old.succession(client.topology()) {
            Ok(Some(done)) if done.stage == Stage::Done => {
                show(done, client.topology());
                return Ok(());
            }
            Ok(Some(_)) => {}
            _ => ensure!(
                began.elapsed() < NEWS || client.topology().version() == earlier,
                "the change has been cancelled, and the shards are as they were. Either somebody asked for \
                 that, or the copy fell too far behind, as it can when nodes restart. Run this again to begin afresh"
            ),
        }
        let under_way = client.status().await.into_iter().flat_map(|it| it.layout.successions);
        for own in under_way.filter(|it| it.parents.contains(&old.shards[0])) {
            if own.detail != told {
                note!("{}", own.detail);
                told = own.detail;
                // One try after another is no progress.
                if own.copied_percent < 100 {
                    last_progress = Instant::now();
                }
            }
        }
        ensure!(
            last_progress.elapsed() < patience,
            "the change has begun, but is held up: see `ledgerline status`. Run this again to wait for it, \
             or with --cancel to give it up"
        );
        tokio::time::sleep(POLL).await;
    }
}

fn show(done: &Succession, topology: &Topology) {
    let nodes_of =
        |shard| topology.group(shard).members.map(|it| &*topology.node(it).name).join(" ");
    say!("{}.", done.describe(topology));
    for &heir in &done.heirs {
        let group = topology.group(heir);
        match topology.lineage().end_of(heir).filter(|_| group.is_retired) {
            Some(later) => say!("Since then, {}.", later.describe(topology)),
            None => say!("{} has the slots {:?}, on {}", group.name, group.slots, nodes_of(heir)),
        }
    }
}
