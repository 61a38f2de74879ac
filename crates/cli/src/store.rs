//! `ledgerline store`: changes to a running cluster's stores.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_client::{Client, Error};
use ledgerline_local::{StoreLayout, note, say};
use ledgerline_model::{Group, layout::NewStore};

use crate::cluster::ClusterArg;

const POLL: Duration = Duration::from_millis(100);

/// Add a store to a running cluster
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Place a new store on spares, and wait until it serves. It can be interrupted and repeated
    ///
    /// Each shard takes three spares, on three hosts, and in three zones if the cluster has as many.
    Add {
        /// The types are kv, ledger and documents
        #[arg(value_name = "NAME:TYPE:SHARDS")]
        store: StoreLayout,
        #[command(flatten)]
        cluster: ClusterArg,
        /// How long to wait for its shards. The cluster goes on forming them afterwards
        #[arg(long, default_value_t = 60)]
        timeout_s: u64,
    },
}

pub fn run(Args { action: Action::Add { store, cluster, timeout_s } }: Args) -> Result<()> {
    let StoreLayout { name, kind, shards } = store;
    let store = NewStore { name, kind, shards };
    crate::block_on(async {
        let client = cluster.client()?;
        explain(client.add_store(&store).await)?;
        await_service(client, &store, Duration::from_secs(timeout_s)).await
    })
}

/// Says what a change's failure leaves behind.
pub fn explain(result: Result<(), Error>) -> Result<()> {
    match &result {
        Err(Error::Rejected(_)) => result.context("the cluster has not been changed"),
        _ => result.context("the change may or may not have been made. Run this again"),
    }
}

async fn await_service(mut client: Client, new: &NewStore, patience: Duration) -> Result<()> {
    let (began, mut told) = (Instant::now(), None);
    loop {
        client = client.refreshed().await;
        let (topology, status) = (client.topology(), client.status().await.ok());
        let store = topology.store_named(&new.name);
        let shards = store.iter().flat_map(|it| &it.shards).map(|&it| topology.group(it));
        let leader = |shard: &Group| status.as_ref()?.of_group(&shard.name)?.leader.as_ref();
        let serving = shards.clone().filter_map(leader).count();
        if told.replace(serving) != Some(serving) {
            note!("{serving} of {} shards have formed", new.shards);
        }
        if serving == new.shards && store.is_some_and(|it| !it.is_forming) {
            for shard in shards {
                say!(
                    "{}: {}",
                    shard.name,
                    shard.members.map(|it| &*topology.node(it).name).join(" ")
                );
            }
            say!("The store {} serves.", new.name);
            return Ok(());
        }
        ensure!(
            began.elapsed() < patience,
            "{} has been added, but does not serve yet. It will once its nodes and every decision group \
             are up: see `ledgerline status`. Run this again to wait for that",
            new.name
        );
        tokio::time::sleep(POLL).await;
    }
}
