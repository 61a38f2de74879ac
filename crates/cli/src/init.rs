//! `ledgerline init`: a cluster file and keys for real hosts.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use ledgerline_local::{Host, Plan, Resumption, StoreLayout, Wishes, say};
use ledgerline_model::{Topology, TxnId};

use crate::{cluster::group_size, rekey::AuthorityArg};

/// Write a cluster file and keys for the safest layout that the hosts allow, and say what it survives
///
/// No host gets two replicas of a group. Of three zones or more, none is indispensable. Options that
/// would break either rule are refused. Of two zones, one gets every majority, so that the other may fail.
#[derive(clap::Args)]
pub struct Args {
    /// At least three, each `name` or `name@zone`. A host gets as many nodes as it takes
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST,...")]
    hosts: Vec<Host>,
    /// At least three more, for the coordinators alone [default: they share --hosts]
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    coordinator_hosts: Vec<Host>,
    /// A store; repeat for each. The types are kv, ledger and documents
    #[arg(
        long = "store",
        required = true,
        value_name = "NAME:TYPE:SHARDS",
        allow_hyphen_values = true
    )]
    stores: Vec<StoreLayout>,
    /// Coordinator nodes: at least as many as a group has replicas [default: that many, or one for each
    /// of --coordinator-hosts]
    #[arg(long)]
    coordinators: Option<usize>,
    /// Replicas of the catalog and of each decision group. Fewer than all the coordinators are
    /// quicker, but then a majority of those is not enough. Shards always have three [default: all, or
    /// as many as the hosts allow without depending more on a zone. At most 6 without
    /// --coordinators or --coordinator-hosts]
    #[arg(long, value_name = "3|5..12", value_parser = group_size)]
    coordinator_replicas: Option<usize>,
    /// Groups that decide transactions [default: as many as suit the coordinators' machines: 2 on
    /// one, 5 on six, and 6 on twelve]
    #[arg(long)]
    decision_groups: Option<usize>,
    /// Idle store nodes on each of --hosts. They take over the replicas of lost nodes, and new stores. Unless it
    /// is 0, idle coordinators are added too where needed [default: enough for two lost hosts]
    #[arg(long, value_name = "N")]
    spares: Option<usize>,
    /// The zones in which groups are led, the best first. Give it if the zones are distant regions [default:
    /// leaders are spread over all zones]
    #[arg(long, value_delimiter = ',', value_name = "ZONE,...")]
    home: Vec<String>,
    /// The most coordinators that will ever be on old copies of their disks at once. The fewer, the fewer must
    /// return from a power cut. If more are old, confirmed commits can be lost [default: any minority]
    #[arg(long, value_name = "N")]
    old_disks: Option<u8>,
    /// Each node takes its host's next two ports from here
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
    /// Where to write it. An existing file is never replaced
    #[arg(long, default_value = "cluster.toml", value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    authority: AuthorityArg,
    /// Make no keys. Whoever can reach a port can then read, write and vote
    #[arg(long, conflicts_with = "authority")]
    insecure: bool,
}

pub fn run(args: Args) -> Result<()> {
    let Args { out, authority, insecure, .. } = args;
    let wishes = Wishes {
        hosts: args.hosts,
        coordinator_hosts: args.coordinator_hosts,
        stores: args.stores,
        coordinators: args.coordinators,
        coordinator_replicas: args.coordinator_replicas,
        decision_groups: args.decision_groups,
        base_port: args.base_port,
    };
    let Plan { mut file, survival } = wishes.plan(&TxnId::generate().to_string())?;
    wishes.add_spares(&mut file, args.spares)?;
    file.homes = args.home;
    file.old_disks = args.old_disks;
    let resumption = Resumption::of(&Topology::new(file.clone())?);

    // The file holds the cluster's id, without which its disks cannot be opened.
    ensure!(!out.exists(), "{} exists", out.display());
    let advice = (!insecure).then(|| authority.issue(&mut file, &out)).transpose()?;
    crate::cluster::save(&file, &out)?;

    let (out, flag) = (out.display(), if insecure { " --insecure" } else { "" });
    say!("Wrote {out}. Copy it to every host, and run there, for each NAME below:\n");
    say!(
        "  ledgerline node --cluster {out} --name NAME --data-dir /var/lib/ledgerline/NAME{flag}\n"
    );
    for Host { name: host, .. } in wishes.coordinator_hosts.iter().chain(&wishes.hosts) {
        let here = file.all_nodes().filter(|node| node.host() == host);
        let names: Vec<_> = here.map(|node| node.name.as_str()).collect();
        say!("  {host}: {}", if names.is_empty() { "(not used)".into() } else { names.join(" ") });
    }
    say!("\nWhile the other hosts stay up:\n\n{survival}");
    say!("\n{resumption}");
    if let Some(advice) = advice {
        say!("\n{advice}");
    }
    say!("\nThen, once: ledgerline bootstrap --cluster {out}");
    Ok(())
}
