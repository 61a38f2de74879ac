//! `ledgerline restore`: a new cluster from an archive.

mod directories;
mod firings;
mod spool;
mod undone;

use std::path::{Path, PathBuf};
use std::{fs, sync::Arc, time::SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ledgerline_archive::restore::{Instant, Point, Restore};
use ledgerline_archive::{Archive, Limit};
use ledgerline_local::{Layout, LocalCluster, Shape, StoreLayout, note, say};
use ledgerline_model::layout::{self, Pool};
use ledgerline_model::{Date, Topology, cluster::ClusterFile};
use ledgerline_protocol::Tuning;

use self::directories::{DATA, Directories, UNDONE, UNFINISHED};
pub use self::firings::POSTPONED_MS;
use crate::archive::narrator::Narrator;
use crate::archive::place::{Address, Objects};
use crate::cluster;

/// What a local cluster writes in its directory, besides its data and logs.
const LOCAL_FILES: [&str; 5] = ["cluster.toml", "keys", "lock", "unformed", "env"];
/// Among an unfinished restore's files, it shows that those are the restore's own.
const LOCAL: &str = "local";

/// Make a new cluster that has exactly an archive's commits up to some instant
///
/// It writes each node's directory under DIR/data, and needs room for four times the data. If it is
/// interrupted, run it again with the same --at.
#[derive(clap::Args)]
pub struct Args {
    /// A directory, or s3://BUCKET/PREFIX, that `backup` or `archive` has written
    #[arg(long, value_name = "PLACE")]
    from: Address,
    /// The timestamp of the last commit to keep, or a date like 2027-01-31T18:00:00Z [default: the
    /// archive's end]
    #[arg(long, value_name = "T", value_parser = instant)]
    at: Option<Instant>,
    /// Where to write
    #[arg(long, default_value = "restored")]
    dir: PathBuf,
    /// The new cluster's file, from `init`. It needs the same stores, with any number of shards. The restore
    /// adds a line to it [default: a cluster on this machine, for `dev --dir DIR`]
    #[arg(long, value_name = "FILE")]
    into: Option<PathBuf>,
    /// Do without a damaged base, as in bases/000003, without `head`, `identity` or a layout, or without the
    /// log from a damaged file on
    #[arg(long, value_name = "FILE")]
    without: Vec<String>,
    /// You will send the lines of undone.jsonl. A timer that fired after --at then waits for its line, as `failed`
    #[arg(long)]
    for_replay: bool,
}

/// What to restore.
pub struct Origin {
    pub from: Address,
    pub at: Option<Instant>,
    pub without: Vec<String>,
    pub for_replay: bool,
}

pub fn instant(text: &str) -> Result<Instant> {
    let date = |_| text.parse().map(|it: Date| Instant::Second(it.unix_s()));
    let instant = text.parse().map(Instant::At).or_else(date);
    instant.map_err(|_| anyhow!("it must be a timestamp, or a date like 2027-01-31T18:00:00Z"))
}

pub fn run(Args { from, at, dir, into, without, for_replay }: Args) -> Result<()> {
    let origin = Origin { from, at, without, for_replay };
    let Some(file) = into else {
        restore_locally(&origin, &dir, None)?;
        say!("Start it with: ledgerline dev --dir {}", dir.display());
        return Ok(());
    };
    crate::block_on(async {
        let (archive, point) = find(&origin, &dir).await?;
        build(&archive, &origin, point, &file, &dir).await.with_context(|| origin.from.to_string())
    })?;
    let data = dir.join(DATA).join("NAME");
    say!("Changed {}. Copy it to every host.", file.display());
    say!("Move each {} to its host, and start the node with that --data-dir.", data.display());
    say!("The cluster serves once all of them run. It needs no `bootstrap`.");
    Ok(())
}

pub fn is_unfinished(dir: &Path) -> bool {
    dir.join(UNFINISHED).exists() && !dir.join(DATA).exists()
}

/// Leaves a local cluster in `dir`. Without a shape, it has that of the archived one.
pub fn restore_locally(origin: &Origin, dir: &Path, shape: Option<&Shape>) -> Result<()> {
    crate::block_on(async {
        let (archive, point) = find(origin, dir).await?;
        let own = dir.join(UNFINISHED).join(LOCAL);
        if !own.exists() {
            leave_alone(dir, &LOCAL_FILES)?;
        }
        let (binary, shape) = (std::env::current_exe()?, shape_for(&point.layout, shape));
        fs::create_dir_all(own)?;
        let local = LocalCluster::prepare(&binary, Some(dir), &shape)?;
        let local = if archive.identity.is_secure { local.secure()? } else { local };
        let (path, retention) = (local.cluster_file(), archive.identity.retention);
        cluster::save(&ClusterFile { retention, ..local.topology().file().clone() }, &path)?;
        local.skip_bootstrap()?;
        build(&archive, origin, point, &path, dir).await.with_context(|| origin.from.to_string())
    })
}

fn leave_alone(dir: &Path, names: &[&str]) -> Result<()> {
    match names.iter().map(|it| dir.join(it)).find(|it| it.symlink_metadata().is_ok()) {
        Some(path) => bail!("{} would be replaced. Restore to another --dir", path.display()),
        None => Ok(()),
    }
}

async fn find(origin: &Origin, dir: &Path) -> Result<(Archive<Objects>, Point)> {
    ensure!(
        !dir.join(DATA).exists(),
        "{0} already has a cluster. Restore to another directory, or start that one: ledgerline dev --dir {0}",
        dir.display()
    );
    if !is_unfinished(dir) {
        leave_alone(dir, &[UNDONE])?;
    }
    let archive = origin.from.open(&origin.without).await?;
    let point = Point::find(&archive, origin.at.unwrap_or_default(), &origin.without).await;
    Ok((archive, point.with_context(|| origin.from.to_string())?))
}

/// The cluster in `file`, with a new [mark](ClusterFile::restore), and the archived one's registrars.
fn marked(file: &Path, dir: &Path, point: &Point) -> Result<Arc<Topology>> {
    let given = cluster::load(file)?.file().clone();
    // Its mark is never replaced, since that cluster may be serving, and its disks need this file.
    ensure!(
        given.restore.as_ref().is_none_or(|mark| directories::is_unfinished_mark(dir, mark)),
        "{} belongs to an earlier restore. Make another file with `init`. Or, to give up that \
         restore's directories for good, delete its line `restore = …`",
        file.display()
    );
    let restore = Some(format!("{:016x}", fastrand::u64(..)));
    Ok(Arc::new(Topology::new(ClusterFile { restore, ..given }.with_registrars_of(&point.layout))?))
}

/// Only the log shows where a base's history ends. So the last instant that can be restored may take a second try.
async fn build(
    archive: &Archive<Objects>,
    origin: &Origin,
    mut point: Point,
    file: &Path,
    dir: &Path,
) -> Result<()> {
    while let Err(error) = build_at(archive, &point, file, dir, origin.for_replay).await {
        let limit = error.downcast::<Limit>()?;
        ensure!(origin.at.is_none(), limit);
        note!("warning: {limit}");
        let earlier = Point::find(archive, Instant::LatestUpTo(limit.latest), &origin.without);
        point = earlier.await.context(limit)?;
    }
    if point.losses() > 0 {
        note!(
            "warning: the cluster had gone on from a loss by then. `ledgerline losses` will list it"
        );
    }
    if archive.identity.is_secure && origin.without.iter().any(|it| it.starts_with("log/")) {
        note!(
            "warning: a token works again if only a lost file had its revocation. Check the tokens"
        );
    }
    Ok(())
}

async fn build_at(
    archive: &Archive<Objects>,
    point: &Point,
    file: &Path,
    dir: &Path,
    for_replay: bool,
) -> Result<()> {
    let (topology, began) = (marked(file, dir, point)?, SystemTime::now());
    note!("Restoring cluster {} --at {}", archive.identity.cluster, point.through);
    let (mut directories, narrator) =
        (Directories::begin(dir, topology.clone(), point.through, for_replay)?, Narrator::new());
    let (tuning, report) =
        (Tuning::within(0), &|it: ledgerline_archive::Progress| narrator.tell(it));
    let restore = Restore { archive, point, topology: topology.clone(), tuning, report };
    restore.run(&mut directories, fastrand::u64(..)).await?;
    drop(narrator);
    directories.note_mark()?;
    cluster::save(topology.file(), file)?;
    let (undone::Tally { count, unchecked, racing, stolen, postponed, gaps, loss, .. }, took) =
        (directories.finish()?, began.elapsed().unwrap_or_default());
    note!("Restored every commit up to {}, in {took:.1?}", point.through);
    note!("The log ends at {}. Any commit after that may be missing", point.resolved);
    if count > 0 {
        note!("The archive has {count} later ones, listed in {}", dir.join(UNDONE).display());
    }
    if unchecked > 0 {
        note!("{unchecked} of them are marked `unchecked`: what they read may differ now");
    }
    if stolen > 0 {
        note!("{stolen} of them are marked `stolen_token`: a thief may have set their timers");
    }
    if racing > 0 {
        note!(
            "{racing} of them are marked `races_a_timer`: a timer may now fire out of their turn"
        );
    }
    if racing > 0 && !for_replay {
        note!("With --for-replay, only timers that outlast the archive can do so");
    }
    if postponed > 0 {
        note!(
            "They set {postponed} timers that went on to end. Those have {POSTPONED_MS} ms added, to wait for their \
             own lines. After a replay, see to any that is left"
        );
    }
    if let Some(after) = loss {
        note!("warning: the commits after {after} may follow a loss, and contradict earlier ones");
    }
    for (after, through) in gaps {
        let end = through.map(|it| format!(" and up to {it}")).unwrap_or_default();
        note!("warning: the log has a gap, so {UNDONE} may lack any commit after {after}{end}");
    }
    Ok(())
}

/// A store that the shape does not name gets one shard.
fn shape_for(old: &layout::Layout, shape: Option<&Shape>) -> Shape {
    let wished = shape.map(Shape::layout);
    let stores = old.stores.iter().enumerate().map(|(number, store)| {
        let shards = match &wished {
            Some(it) => it.stores.iter().find(|it| it.name == store.name).map_or(1, |it| it.shards),
            None => old.serving_shards().filter(|it| it.store() == Some(number)).count().max(1),
        };
        StoreLayout { name: store.name.clone(), kind: store.kind, shards }
    });
    let stores = stores.collect();
    let coordinators = old.nodes.iter().filter(|it| it.pool == Pool::Coordinators).count();
    Shape::Custom(match wished {
        Some(wished) => Layout { stores, ..wished },
        None => Layout::local(coordinators, old.groups[0].members.len(), stores),
    })
}
