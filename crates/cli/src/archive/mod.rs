//! `ledgerline backup` and `ledgerline archive`.

mod drafts;
mod links;
pub mod narrator;
pub mod place;
mod s3;
mod source;

use std::time::Duration;

use anyhow::{Context, Result};
use ledgerline_archive::{
    Archive, Archiver, Identity, Progress, Reach, Source, check_version, release,
};
use ledgerline_client::Client;
use ledgerline_local::{note, say};
use ledgerline_model::{Date, cluster::ClusterFile};
use tokio::signal::unix::{SignalKind, signal};
use tokio::{sync::Notify, time::timeout};

use self::narrator::Narrator;
use self::place::{Address, Objects};
use self::source::Nodes;
use crate::cluster::ClusterArg;

/// A backup gives up once it has made no progress, or has kept failing, for so long.
const PATIENCE: Duration = Duration::from_secs(60);
/// For the last commits, when an archiver is told to stop.
const FAREWELL: Duration = Duration::from_secs(3);
/// For a base that an archiver lacks when it is stopped.
const LAST_BASE: Duration = Duration::from_secs(10);
const PRUNE_PERIOD: Duration = Duration::from_secs(600);
const HOUR: Duration = Duration::from_secs(3_600);

/// Copy a running cluster, with every commit that has been acknowledged
///
/// Run it again to go on after an interruption, or to add a later backup to the same place.
#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_… variables
    #[arg(long, value_name = "PLACE")]
    to: Address,
}

/// Copy a running cluster and then each commit, so that it can be restored to any instant
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    upkeep: Option<Upkeep>,
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_… variables
    #[arg(long, value_name = "PLACE", required = true)]
    to: Option<Address>,
    #[command(flatten)]
    cluster: Option<ClusterArg>,
    #[command(flatten)]
    schedule: Schedule,
}

#[derive(clap::Args)]
pub struct Schedule {
    /// Copy every group's files again after this many hours. A restore replays the log from the last copy
    #[arg(long, value_name = "HOURS", default_value = "6", value_parser = hours)]
    base_every: Duration,
    /// Prune what only a restore to more than this many hours before the archive's end could need
    /// [default: keep everything]
    #[arg(long, value_name = "HOURS", value_parser = hours)]
    keep: Option<Duration>,
}

impl Default for Schedule {
    fn default() -> Self {
        Self { base_every: 6 * HOUR, keep: None }
    }
}

#[derive(clap::Subcommand)]
enum Upkeep {
    /// Read all of an archive or a backup, and say which instants it can restore
    Verify { place: Address },
    /// Remove what only a restore to before some date could need. The newest base always stays
    Prune {
        place: Address,
        /// As in 2027-01-31T18:00:00Z
        #[arg(long, value_name = "DATE")]
        before: Date,
    },
    /// Tell the cluster that an archiver has stopped for good, which ends its alert
    Release {
        #[command(flatten)]
        cluster: ClusterArg,
        /// The archive's place
        #[arg(long, value_name = "PLACE", required_unless_present = "id")]
        to: Option<Address>,
        /// For an archive whose files are gone: the number that its archiver printed
        #[arg(long, conflicts_with = "to")]
        id: Option<u64>,
    },
}

fn hours(text: &str) -> Result<Duration> {
    let duration = Duration::try_from_secs_f64(text.parse::<f64>()? * HOUR.as_secs_f64()).ok();
    duration.filter(|it| it.as_secs() > 0).context("it must come to a second or more")
}

pub fn backup(BackupArgs { cluster, to }: BackupArgs) -> Result<()> {
    crate::block_on(async {
        let ((nodes, archive), narrator) =
            (connect(cluster.client()?, &to).await?, Narrator::new());
        let report = |progress: Progress| narrator.tell(progress);
        let archiver = Archiver::new(&nodes, &archive, false, &report).await?;
        let result = tokio::select! {
            through = archiver.copy_logs_during(archiver.take_base_or_give_up(PATIENCE)) => through,
            stall = narrator.stalled_for(PATIENCE) => Err(stall),
        };
        // The hold would lapse anyway.
        _ = archiver.release().await;
        result.map(|through| say!("Backed up every commit up to {through} to {to}"))
    })
}

pub fn run(Args { upkeep, to, cluster, schedule }: Args) -> Result<()> {
    crate::block_on(async {
        match upkeep {
            Some(Upkeep::Verify { place }) => verify(&place).await,
            Some(Upkeep::Prune { place, before }) => {
                let pruned = place.open(&[]).await?.prune(before.unix_s() * 1_000).await;
                pruned.map(|files| say!("Removed {files} files")).with_context(|| place.to_string())
            }
            Some(Upkeep::Release { cluster, to, mut id }) => {
                let client = cluster.client()?;
                if let Some(to) = to {
                    let archive = to.open(&[]).await?;
                    archive
                        .check_cluster(&name_of(client.topology().file()))
                        .context(to.to_string())?;
                    id = Some(archive.reader);
                }
                release(&Nodes::new(client), id.expect("the parser demands one"), true).await
            }
            None => {
                let (cluster, to) = cluster.zip(to).expect("the parser demands them");
                let ready = || say!("ready: archiving to {to}");
                let (client, stop) = (cluster.client()?, told_to_stop()?);
                let access = |it: &ClusterFile| {
                    (it.nodes.clone(), it.security.clone().map(|it| it.root_token))
                };
                let first = access(client.topology().file());
                let is_outdated = || cluster.load().is_ok_and(|it| access(it.file()) != first);
                keep_archive(client, &to, schedule, ready, (stop, is_outdated)).await
            }
        }
    })
}

/// Archives until `stop` ends. It calls `ready` once the archive can be restored up to the present.
/// It fails once it is shut out, and only a new start can read other keys or addresses. `is_outdated` says whether the
/// cluster file has others by now.
pub async fn keep_archive(
    client: Client,
    to: &Address,
    Schedule { base_every, keep }: Schedule,
    ready: impl FnOnce(),
    (stop, is_outdated): (impl Future<Output = ()>, impl Fn() -> bool),
) -> Result<()> {
    let ((nodes, archive), narrator) = (connect(client, to).await?, Narrator::new());
    let report = |progress: Progress| narrator.tell(progress);
    let archiver = Archiver::new(&nodes, &archive, true, &report).await;
    let archiver = archiver.with_context(|| to.to_string())?;
    let is_prune_due = Notify::new();
    let take_bases = async {
        archiver.resume().await;
        ready();
        loop {
            is_prune_due.notify_one();
            archiver.until_a_base_is_due(base_every).await;
            archiver.take_base().await;
        }
    };
    // It waits for no write, since the place may be full.
    let prune = async {
        while let Some(keep) = keep {
            if let Err(error) = prune_to(&archive, keep).await {
                report(Progress::Setback(&error.context("pruning")));
            }
            _ = timeout(PRUNE_PERIOD.min(base_every), is_prune_due.notified()).await;
        }
        std::future::pending().await
    };
    let until_stopped = async {
        tokio::select! { () = stop => {}, () = take_bases => {}, () = prune => {} }
        let through = timeout(FAREWELL, archiver.catch_up()).await?;
        if timeout(FAREWELL, archiver.lacks_a_base()).await == Ok(true)
            && timeout(LAST_BASE, archiver.take_base()).await.is_err()
        {
            note!("warning: the last commits cannot be restored until there is a new base");
        }
        anyhow::Ok(through)
    };
    let ending = tokio::select! {
        ending = archiver.copy_logs_during(until_stopped) => ending,
        error = nodes.until_shut_out(is_outdated) => return Err(error),
    };
    match ending {
        Ok(through) => note!("The archive's log has every commit up to {through}"),
        Err(_) => note!("warning: the archive may lack the last commits"),
    }
    Ok(())
}

/// It counts back from the last date that the cluster has logged. This machine's clock may be wrong.
async fn prune_to(archive: &Archive<Objects>, keep: Duration) -> Result<()> {
    if archive.has_a_base().await? {
        let end = Duration::from_millis(archive.latest_unix_ms().await?);
        archive.prune(end.saturating_sub(keep).as_millis() as u64).await?;
    }
    Ok(())
}

/// Ends with SIGINT or SIGTERM.
pub fn told_to_stop() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    })
}

/// A wrong token or cluster file fails here, before anything is written.
async fn connect(client: Client, to: &Address) -> Result<(Nodes, Archive<Objects>)> {
    let (file, nodes) = (client.topology().file().clone(), Nodes::new(client));
    check_version(&nodes.follow(Vec::new()).await?.1)?;
    let identity = Identity {
        id: fastrand::u64(..),
        cluster: name_of(&file),
        retention: file.retention,
        is_secure: file.security.is_some(),
    };
    let archive = async { Archive::open_for(to.make()?, identity).await };
    let archive = archive.await.with_context(|| to.to_string())?;
    if let Some(original) = archive.copied_from {
        note!(
            "This archive was copied from another place, and the cluster now keeps the log for each. If the \
             other has ended, end its alert with `ledgerline archive release --id {original}`"
        );
    }
    Ok((nodes, archive))
}

/// Two restores into one file are two clusters, and an archive can have the history of only one.
fn name_of(ClusterFile { id, restore, .. }: &ClusterFile) -> String {
    restore.as_ref().map_or(id.clone(), |mark| format!("{id} (restore {mark})"))
}

async fn verify(place: &Address) -> Result<()> {
    let (archive, narrator) = (place.open(&[]).await?, Narrator::new());
    let reaches =
        archive.verify(&|it| narrator.tell(it)).await.with_context(|| place.to_string())?;
    drop(narrator);
    say!("The archive of cluster {} is intact. It can be restored", archive.identity.cluster);
    let mut reaches = reaches.into_iter().peekable();
    while let Some(Reach { earliest, latest, seconds, limit, unreached }) = reaches.next() {
        let dates = seconds
            .map(|(first, last)| format!(", or {} to {}", Date(first * 1_000), Date(last * 1_000)));
        say!("  from {earliest} to {latest}{}", dates.unwrap_or_default());
        if let Some(limit) = limit {
            say!("    {limit}");
        }
        match reaches.peek() {
            Some(next) => say!("  but not in the gap between {latest} and {}", next.earliest),
            None => say!("No commit after {latest} can be restored"),
        }
        if let Some(end) = unreached {
            note!("warning: the log goes on until {end}, but that part needs a new base");
        }
    }
    Ok(())
}
