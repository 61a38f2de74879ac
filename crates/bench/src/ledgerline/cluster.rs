//! The cluster that a run drives: one that is somewhere, or one whose processes are ours.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use ledgerline_client::Credentials;
use ledgerline_local::{LocalCluster, note};
use ledgerline_model::overview::ClusterStatus;
use ledgerline_model::{StoreKind, Topology};

use super::fault::{Fault, Saboteur, stopped};
use super::watcher::{self, Watcher};
use super::{Address, Callers, Connection, consent, meeting, schema};
use crate::crew::block_on;
use crate::{Bench, Clock, Look, Overrides, Part, Process, Report, Servers, Workload, bytes_under};

pub struct Cluster<'a> {
    topology: Arc<Topology>,
    credentials: Credentials,
    callers: Callers,
    local: Option<&'a LocalCluster>,
    faults: Vec<Fault>,
    /// Of the run, once it is claimed.
    run: Option<String>,
    part: Part,
    has_consent: bool,
}

impl<'a> Cluster<'a> {
    /// It is measured, given these faults, and crashed and restarted for a second audit.
    pub fn ours(local: &'a LocalCluster, faults: Vec<Fault>) -> Self {
        Self { local: Some(local), faults, ..Self::running(local.topology().clone()) }
    }

    pub fn running(topology: Arc<Topology>) -> Self {
        let credentials = Credentials::default();
        Self {
            topology,
            credentials,
            callers: Callers::default(),
            local: None,
            faults: Vec::new(),
            run: None,
            part: Part::WHOLE,
            has_consent: false,
        }
    }

    /// For a secure cluster. The token needs every permission on the three stores, and `monitor`.
    pub fn with_credentials(self, credentials: Credentials) -> Self {
        Self { credentials, ..self }
    }

    pub fn with_callers(self, callers: Callers) -> Self {
        Self { callers, ..self }
    }

    /// Whether to run even if the cluster may hold real data.
    pub fn with_consent(self, has_consent: bool) -> Self {
        Self { has_consent, ..self }
    }

    /// Drives it as one part of the run of this name.
    pub fn shared(self, run: String, part: Part) -> Self {
        Self { run: Some(run), part, ..self }
    }

    pub fn bench(
        mut self,
        title: String,
        workload: Workload,
        overrides: Overrides,
    ) -> Result<Report> {
        for (name, kind) in [
            (schema::SEATS, StoreKind::Kv),
            (schema::PAYMENTS, StoreKind::Ledger),
            (schema::ORDERS, StoreKind::Documents),
        ] {
            let found = self.topology.store_named(name).is_some_and(|store| store.kind == kind);
            ensure!(found, "the benchmark needs a {kind} store named `{name}`");
        }
        self.faults.iter().try_for_each(|fault| fault.check(&self.topology, workload.length()))?;
        if !self.has_consent {
            block_on(async { consent::check_harmless(&self.address().client()).await })?;
        }
        let run = block_on(self.claim_run()).context("naming the run")?;
        self.run = Some(run.clone());
        let bench = Bench { title, workload, overrides, run, part: self.part };
        let report = bench.run::<Connection>(&self.address(), &self);
        self.own_up();
        report
    }

    /// Says which nodes have stopped, before a restart or the clean-up hides it.
    fn own_up(&self) {
        for (_, story) in self.local.into_iter().flat_map(|local| stopped(local, &[])) {
            note!("{story}");
        }
    }

    fn address(&self) -> Address {
        Address {
            topology: self.topology.clone(),
            credentials: self.credentials.clone(),
            callers: self.callers,
        }
    }

    /// Unnamed runs are numbered, so that the first on every new cluster has the same names, and
    /// its hot accounts fall on the same shards.
    async fn claim_run(&self) -> Result<String> {
        let client = self.address().client();
        if let Some(run) = &self.run {
            let is_plain = run.len() <= 64 && run.bytes().all(|byte| byte.is_ascii_alphanumeric());
            ensure!(is_plain, "a name has at most 64 letters and digits");
            let is_new = meeting::claim(&client, run, self.part).await?;
            ensure!(is_new, "this cluster has already had a run named `{run}`");
            return Ok(run.clone());
        }
        let mut number = 1;
        while !meeting::claim(&client, &format!("r{number}"), self.part).await? {
            number += 1;
        }
        Ok(format!("r{number}"))
    }
}

impl Servers for Cluster<'_> {
    fn describe(&self) -> String {
        let coordinators = self.topology.coordinators().len();
        let stores = self.topology.nodes().len() - coordinators;
        let place = match self.local.map(|local| local.cores().for_generator()) {
            None => String::new(),
            Some(0) => ", on this machine".into(),
            Some(cores) => {
                format!(", on this machine, less {cores} of its cores for the generator")
            }
        };
        let tls =
            if self.topology.file().security.is_some() { ", with TLS and tokens" } else { "" };
        let callers = self.callers.describe();
        format!(
            "Ledgerline with {coordinators} coordinators and {stores} store nodes{place}{tls}{callers}"
        )
    }

    /// On cores of its own, a lane also goes before other programs, if it has the privilege.
    fn place_lane(&self) -> Result<()> {
        if self.local.map_or(Ok(false), |local| local.cores().enter_as_generator())? {
            // On Linux this applies to the calling thread.
            let _ = rustix::process::setpriority_process(None, -10);
        }
        Ok(())
    }

    fn processes(&self) -> Vec<Process> {
        let process = |node| {
            let role = if self.topology.is_coordinator(node) { "coordinators" } else { "stores" };
            Some(Process {
                pid: self.local?.pid(node)?,
                name: self.topology.node(node).name.clone(),
                role,
            })
        };
        self.topology.nodes().filter_map(process).collect()
    }

    fn disk_bytes(&self) -> Option<u64> {
        if let Some(local) = self.local {
            return Some(
                self.topology.nodes().map(|node| bytes_under(&local.data_dir(node))).sum(),
            );
        }
        let nodes = self.status()?.nodes.into_iter().filter_map(|node| node.status);
        let replicas = nodes.flat_map(|node| node.replicas).map(|replica| replica.storage);
        Some(replicas.map(|sizes| sizes.log_disk_bytes + sizes.table_disk_bytes).sum())
    }

    /// Asks each node itself: an overloaded coordinator would report most of them as silent.
    fn status(&self) -> Option<ClusterStatus> {
        let statuses = block_on(async {
            Ok(self.address().client().survey().await.into_iter().map(Result::ok).collect())
        });
        Some(ClusterStatus::new(&self.topology, statuses.ok()?))
    }

    fn watch(&self, clock: &Clock, is_over: &dyn Fn() -> bool) -> Result<Vec<Look>> {
        block_on(async {
            let mut watcher = Watcher::new(&self.address().client(), self.local);
            let mut looks = Vec::new();
            while !is_over() {
                let at = clock.now();
                looks.push(watcher.look(at).await);
                clock.sleep_until(at + watcher::INTERVAL).await;
            }
            Ok(looks)
        })
    }

    fn disturb(&self, clock: &Clock, until: Duration, note: &dyn Fn(String)) -> Result<()> {
        let Some(local) = self.local else { return Ok(()) };
        let mut saboteur = Saboteur::new(local, self.status(), note);
        for fault in self.faults.iter().sorted_by_key(|fault| fault.at) {
            clock.wait_until(fault.at);
            saboteur.inject(fault, || self.status())?;
        }
        clock.wait_until(until);
        saboteur.heal()
    }

    fn crash_and_restart(&self) -> Result<bool> {
        self.own_up();
        self.local.map(LocalCluster::restart_all).transpose().map(|restarted| restarted.is_some())
    }

    fn gather(&self, part: Part, topic: &str, message: &[u8]) -> Result<Vec<Vec<u8>>> {
        let run = self.run.as_ref().expect("it was claimed before the run began");
        block_on(async {
            meeting::gather(&self.address().client(), run, part, topic, message).await
        })
    }
}
