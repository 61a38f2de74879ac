//! `ledgerline old-disks`: how many of the coordinators' disks may be old at once.

use anyhow::{Context, Result, ensure};
use ledgerline_local::{Resumption, say};
use ledgerline_model::GroupId;
use ledgerline_model::layout::{Change, OldDisks, Unconfirmed};

use crate::cluster::ClusterArg;

/// Say how many coordinators may be on old copies of their disks at once
///
/// The fewer, the fewer must return from a power cut for sales to resume without an operator. If more are old than
/// you have said, confirmed commits can be lost. A resumed snapshot counts, and so does a replaced machine that
/// returns. An empty or damaged disk does not. It needs the root token, and can be repeated.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A number, or `default` for any minority
    #[arg(value_name = "N|default", value_parser = parse)]
    limit: OldDisks,
}

fn parse(text: &str) -> Result<OldDisks> {
    let number = (text != "default").then(|| text.parse()).transpose();
    Ok(OldDisks { old_disks: number.context("must be a small number, or `default`")? })
}

pub fn run(Args { cluster, limit }: Args) -> Result<()> {
    let topology = cluster.load_current()?;
    let wanted = topology.with_layout(Change::OldDisks(limit).apply(&topology, GroupId(0))?)?;
    let answer = crate::block_on(async {
        cluster.client()?.limit_old_disks(limit).await.context("it may or may not have changed")
    });
    let Unconfirmed { unconfirmed } = answer?;
    ensure!(
        unconfirmed.is_empty(),
        "the layout has it, but {} may not. An earlier, lower number may still apply, so put no disk \
         back. Start them or remove their hosts, and run this again",
        unconfirmed.join(", ")
    );
    say!("Every coordinator has it. {}", Resumption::of(&wanted));
    Ok(())
}
