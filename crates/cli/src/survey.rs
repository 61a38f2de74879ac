//! What the nodes say of themselves, and whether the command knows the layout that they have.

use anyhow::{Context, Result, bail};
use ledgerline_client::{Client, Error};
use ledgerline_local::note;
use ledgerline_model::overview::ClusterStatus;
use ledgerline_model::{NodeId, Timestamp, Topology, status::NodeStatus};

use crate::cluster::BY_THE_FILE;

/// The layout may change again during each survey, as it does while replicas move.
const CATCH_UPS: usize = 5;

pub struct Survey {
    /// It has the layout by which the nodes were asked.
    pub client: Client,
    /// In the order of [`Topology::nodes`]. Those that gave no report are `None`.
    pub nodes: Vec<Option<NodeStatus>>,
    /// Those that are up, and do not take the caller's token.
    pub refusing: Vec<NodeId>,
}

/// Each node's own status, once it is known to be that node's.
pub async fn survey(client: &Client) -> Vec<Result<NodeStatus>> {
    let topology = client.topology();
    let check = |(node, status): (NodeId, Result<NodeStatus, _>)| {
        let status = status?.checked(node, topology);
        status.context("another node listens there; is this the right cluster file?")
    };
    topology.nodes().zip(client.survey().await).map(check).collect()
}

impl Survey {
    /// By the latest layout that any coordinator which answers will give. It fails if no node gives a report.
    pub async fn take(client: &Client) -> Result<Self> {
        let mut latest = Self::by(client.refreshed().await).await?;
        for _ in 0..CATCH_UPS {
            let Some(ahead) = latest.coordinator_ahead() else { break };
            let Ok(layout) = latest.client.node(ahead).layout().await else { break };
            latest = Self::by(latest.client.with_layout(layout)?).await?;
        }
        Ok(latest)
    }

    async fn by(client: Client) -> Result<Self> {
        let (topology, mut answers) = (client.topology(), survey(&client).await);
        if answers.iter().all(Result::is_err) {
            let first = topology.node(topology.nodes().next().expect("there are nodes"));
            let why = answers.remove(0).unwrap_err();
            bail!("no node answered. {} at {}: {why:#}", first.name, first.api);
        }
        let refuses = |(_, answer): &(NodeId, &Result<_>)| {
            let error = answer.as_ref().err().and_then(|it| it.downcast_ref());
            error.is_some_and(Error::is_about_the_token)
        };
        let refusing = topology.nodes().zip(&answers).filter(refuses).map(|it| it.0).collect();
        Ok(Self { nodes: answers.into_iter().map(Result::ok).collect(), refusing, client })
    }

    pub fn topology(&self) -> &Topology {
        self.client.topology()
    }

    pub fn status(&self) -> ClusterStatus {
        ClusterStatus::new(self.topology(), self.nodes.clone())
    }

    /// The nodes that have a later layout than the command. Their groups may have other members than it thinks.
    pub fn ahead(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().flatten().filter(|it| it.layout > self.topology().version())
    }

    /// While there is none, a catalog that serves has the command's layout, whatever a store node may claim.
    pub fn coordinator_ahead(&self) -> Option<NodeId> {
        let coordinators = self.ahead().filter(|it| self.topology().is_coordinator(it.node));
        coordinators.max_by_key(|it| it.layout).map(|it| it.node)
    }

    /// Says so if there may be stores, nodes or moves that the command does not know of.
    pub fn note_doubts(&self) {
        let topology = self.topology();
        let ahead = Vec::from_iter(self.ahead().map(|it| &*topology.node(it.node).name));
        if !ahead.is_empty() {
            note!(
                "These nodes have a later layout than any coordinator gave in time, so stores, hosts and moves \
                 may be missing here: {}.",
                ahead.join(" ")
            );
        } else if topology.version() == Timestamp::default()
            && !self.nodes.iter().flatten().any(|it| topology.is_coordinator(it.node))
        {
            note!("{BY_THE_FILE}.");
        }
    }
}
