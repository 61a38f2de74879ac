//! `ledgerline init`: a cluster file and keys for real hosts.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Result, ensure};
use ledgerline_local::{Host, Layout, StoreLayout, say};
use ledgerline_model::TxnId;

use crate::{cluster::group_size, rekey::AuthorityArg};

/// Write a cluster file and keys, spreading replicas and leaders evenly over hosts and zones
#[derive(clap::Args)]
pub struct Args {
    /// At least three, each `name` or `name@zone`. A host gets as many nodes as it takes
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST,...")]
    hosts: Vec<Host>,
    /// At least three more, for the coordinators alone [default: they share --hosts]
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    coordinator_hosts: Vec<Host>,
    /// A store; repeat for each. The types are kv, ledger and documents
    #[arg(long = "store", required = true, value_name = "NAME:TYPE:SHARDS")]
    stores: Vec<StoreLayout>,
    /// Coordinator nodes: a multiple of three, or with five replicas or more any number from that
    /// [default: as many as one group has replicas]
    #[arg(long)]
    coordinators: Option<usize>,
    /// Replicas of the catalog and of each decision group. With five, any two coordinators may fail.
    /// With as many as there are coordinators, any majority is enough. Shards always have three
    /// [default: 5 if there are five coordinators on five hosts, else 3]
    #[arg(long, value_name = "3|5..12", value_parser = group_size)]
    coordinator_replicas: Option<usize>,
    /// Groups that decide transactions [default: enough that each of the coordinators' hosts leads
    /// one, or the catalog. With over five replicas, one for every three coordinators]
    #[arg(long)]
    decision_groups: Option<usize>,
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
    let Args { hosts, coordinator_hosts, stores, out, authority, insecure, .. } = args;
    let coordinators = args.coordinators.or(args.coordinator_replicas).unwrap_or(3);
    let machines = if coordinator_hosts.is_empty() { hosts.len() } else { coordinator_hosts.len() };
    let usual = Layout::usual(coordinators, machines, args.coordinator_replicas, stores);
    let decision_groups = args.decision_groups.unwrap_or(usual.decision_groups);
    let layout = Layout { decision_groups, ..usual };
    let (id, mut ports) = (TxnId::generate().to_string(), BTreeMap::new());
    let mut file = layout.cluster_file(id, &hosts, &coordinator_hosts, |host| {
        let next = ports.entry(host.name.clone()).or_insert(u32::from(args.base_port));
        *next += 1;
        format!("{}:{}", host.name, *next - 1)
    })?;
    ensure!(ports.values().all(|&next| next <= 1 << 16), "--base-port leaves too few ports");
    file.check_addresses()?;

    // The file holds the cluster's id, without which its disks cannot be opened.
    ensure!(!out.exists(), "{} exists", out.display());
    let advice = (!insecure).then(|| authority.issue(&mut file, &out)).transpose()?;
    crate::cluster::save(&file, &out)?;

    let (out, flag) = (out.display(), if insecure { " --insecure" } else { "" });
    say!("Wrote {out}. Copy it to every host, and run there, for each NAME below:\n");
    say!(
        "  ledgerline node --cluster {out} --name NAME --data-dir /var/lib/ledgerline/NAME{flag}\n"
    );
    for Host { name: host, .. } in coordinator_hosts.iter().chain(&hosts) {
        let here = file.nodes.iter().filter(|node| node.peer.starts_with(&format!("{host}:")));
        let names: Vec<_> = here.map(|node| node.name.as_str()).collect();
        say!("  {host}: {}", names.join(" "));
    }
    if let Some(advice) = advice {
        say!("\n{advice}");
    }
    say!("\nThen, once: ledgerline bootstrap --cluster {out}");
    Ok(())
}
