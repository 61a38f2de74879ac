//! `ledgerline groups`: giving a running cluster more decision groups.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use ledgerline_client::Client;
use ledgerline_local::{note, say};
use ledgerline_model::layout::MoreGroups;
use ledgerline_model::overview::GrowthStatus;
use ledgerline_model::{Date, GroupKind};

use crate::cluster::ClusterArg;
use crate::store::explain;

const POLL: Duration = Duration::from_millis(100);
/// A later date than this has been forced by an id from a clock that is ahead.
const SOON: Duration = Duration::from_secs(30);

/// Give a running cluster more decision groups
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add decision groups while sales go on, and wait until they take ids. It can be interrupted and repeated
    ///
    /// Every id keeps its outcome, and clients need no change. Groups cannot be removed again, and
    /// all of them take new ids from then on.
    Grow {
        /// How many there are to be. More than one for each of the coordinators' machines seldom help
        count: usize,
        #[command(flatten)]
        cluster: ClusterArg,
        /// Even if a backlog in every group could exceed a coordinator's memory budget
        #[arg(long)]
        overcommit: bool,
        /// How long to wait. The cluster goes on with the change afterwards
        #[arg(long, default_value_t = 120)]
        timeout_s: u64,
    },
}

pub fn run(Args { action }: Args) -> Result<()> {
    let Action::Grow { count, cluster, overcommit, timeout_s } = action;
    crate::block_on(async {
        let client = cluster.client()?;
        explain(client.add_groups(&MoreGroups { count, overcommit }).await)?;
        await_switch(client, count, Duration::from_secs(timeout_s)).await
    })
}

async fn await_switch(mut client: Client, count: usize, patience: Duration) -> Result<()> {
    let (began, mut told) = (Instant::now(), None);
    loop {
        client = client.refreshed().await;
        let groups = client.topology().groups().iter();
        if groups.filter(|it| it.kind == GroupKind::Decision).count() >= count {
            match GrowthStatus::new(client.topology()) {
                None => {
                    say!("The cluster has {count} decision groups.");
                    return Ok(());
                }
                Some(GrowthStatus { from_ms: Some(from_ms), detail }) => {
                    let now_ms = Date::from(SystemTime::now()).0;
                    let left = Duration::from_millis(from_ms.saturating_sub(now_ms));
                    if left <= SOON {
                        tokio::time::sleep(left).await;
                    } else {
                        note!(
                            "An id that is dated ahead, or a recent restore, allows no earlier date"
                        );
                    }
                    say!("{detail}.");
                    return Ok(());
                }
                Some(GrowthStatus { detail, .. }) => {
                    if told.replace(detail.clone()).as_ref() != Some(&detail) {
                        note!("{detail}");
                    }
                }
            }
        }
        ensure!(
            began.elapsed() < patience,
            "the groups have been added, but take no ids yet. They will once every coordinator and \
             shard is up: see `ledgerline status`. Run this again to wait for that"
        );
        tokio::time::sleep(POLL).await;
    }
}
