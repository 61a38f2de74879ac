//! Tells clients of the present coordinators, so that they outlast those that they were given.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use ledgerline_model::{Timestamp, Topology};
use ledgerline_proto::{EXPECTED_CLUSTER, pb};
use serde::Serialize;
use utoipa::ToSchema;

/// Its value changes whenever the layout in [`Coordinators`] does.
pub const LAYOUT_HEADER: HeaderName = HeaderName::from_static("ledgerline-layout");

#[derive(Serialize, ToSchema)]
pub struct Coordinators {
    /// Send it as the header `Expected-Cluster` to the addresses. Another cluster's node then answers 503.
    cluster: String,
    /// The layout's.
    #[schema(value_type = String)]
    version: Timestamp,
    /// Each is `host:port`.
    addresses: Vec<String>,
    /// In PEM, those that have issued the certificates of added hosts.
    authorities: String,
    /// For how long this coordinator keeps outcomes.
    outcomes_s: u64,
}

impl Coordinators {
    pub fn of(topology: &Topology) -> Self {
        let addresses = topology.coordinators().iter().map(|&it| topology.node(it).api.clone());
        Self {
            cluster: topology.cluster_name(),
            version: topology.version(),
            addresses: addresses.collect(),
            authorities: topology.with_added_authorities(String::new()),
            outcomes_s: topology.file().retention.outcomes_s,
        }
    }
}

impl From<Coordinators> for pb::Coordinators {
    fn from(Coordinators { cluster, version, addresses, authorities, .. }: Coordinators) -> Self {
        let addresses = addresses.into_iter().map(Into::into).collect();
        Self {
            cluster: cluster.into(),
            version: version.0,
            addresses,
            authorities: authorities.into(),
        }
    }
}

pub fn layout_tag(topology: &Topology) -> HeaderValue {
    let tag = format!("{}-{}", topology.cluster_name(), topology.version());
    tag.try_into().expect("it is plain text")
}

pub fn is_for_another_cluster(topology: &Topology, headers: &HeaderMap) -> bool {
    headers.get(EXPECTED_CLUSTER).is_some_and(|it| *it != topology.cluster_name())
}
