//! The first frame in each direction: who is speaking, and of which cluster.

use ledgerline_model::{NodeId, Topology, layout::ClusterVersion};
use ledgerline_protocol::{LayoutMark, codec};
use ledgerline_security::Ticket;
use serde::{Deserialize, Serialize};

/// A cluster version's protocol has a number that is lower by this much.
const PROTOCOL_LAG: u32 = 4;
/// All that a stranger can make us buffer.
pub const HELLO_BYTES: usize = 16 << 10;
/// How many moves one hello passes on, and the longest `host:port` that there is.
const MOVES: usize = 32;
const ADDRESS_BYTES: usize = 260;

#[derive(Serialize, Deserialize)]
pub struct Hello {
    /// The protocol of the cluster version that the sender requires. It comes first in every protocol.
    version: u32,
    cluster_id: String,
    fingerprint: u64,
    from: String,
    /// Whom the sender dialled. Its messages follow without waiting for our hello, so it is we
    /// who must notice if its address for that node is out of date.
    to: Option<String>,
    /// Where the sender listens, by its own cluster file.
    pub address: String,
    /// Others that told the sender of an address which is not in its file. Two nodes that have
    /// both moved can find each other in no other way.
    pub moves: Vec<(NodeId, String)>,
    pub layout: LayoutMark,
    /// In place of a certificate.
    pub ticket: Option<Ticket>,
}

impl Hello {
    pub fn new(
        topology: &Topology,
        fingerprint: u64,
        required: ClusterVersion,
        me: NodeId,
        to: Option<NodeId>,
    ) -> Self {
        Self {
            version: required.0 - PROTOCOL_LAG,
            cluster_id: topology.file().id.clone(),
            fingerprint,
            from: topology.node(me).name.clone(),
            to: to.map(|node| topology.node(node).name.clone()),
            address: topology.node(me).peer.clone(),
            moves: Vec::new(),
            layout: LayoutMark::of(topology),
            ticket: None,
        }
    }

    pub fn with_moves<'a>(self, moves: impl Iterator<Item = (NodeId, &'a str)>) -> Self {
        let moves = moves.filter(|(_, address)| address.len() <= ADDRESS_BYTES).take(MOVES);
        Self { moves: moves.map(|(node, address)| (node, address.into())).collect(), ..self }
    }

    pub fn required(&self) -> ClusterVersion {
        ClusterVersion(self.version + PROTOCOL_LAG)
    }

    /// What the sender of any release's hello requires, if it is of that cluster.
    pub fn required_in(payload: &[u8], cluster_id: &str) -> Option<ClusterVersion> {
        let (version, id) = codec::decode::<(u32, &str)>(payload).ok()?;
        (id == cluster_id).then(|| ClusterVersion(version.saturating_add(PROTOCOL_LAG)))
    }

    /// `newest` is this build's.
    pub fn decode(payload: &[u8], newest: ClusterVersion) -> Result<Self, String> {
        let [oldest, newest] = [ClusterVersion::OLDEST, newest].map(|it| it.0 - PROTOCOL_LAG);
        match codec::decode::<u32>(payload) {
            Ok(version) if version < oldest => Err(format!(
                "it speaks protocol version {version}, from before cluster version {}. Stop every node, \
                 and start them all on this build. To upgrade host by host instead, first run release 0.3 \
                 everywhere, and its `ledgerline upgrade finish`",
                ClusterVersion::OLDEST
            )),
            Ok(version) if version > newest => {
                Err(format!("it speaks protocol version {version}, and this node {newest}"))
            }
            _ => codec::decode(payload).map_err(|_| "it is not a Ledgerline node".into()),
        }
    }

    /// The sender's name, if it claims to be of this cluster, and the topology lacks it.
    pub fn unknown_sender(&self, topology: &Topology) -> Option<&str> {
        let is_ours = self.fingerprint == topology.fingerprint();
        let is_known =
            topology.node_named(&self.from).is_some() || topology.has_removed(&self.from);
        (is_ours && !is_known).then_some(&self.from)
    }

    /// The same, if the topology has removed it.
    pub fn removed_sender(&self, topology: &Topology) -> Option<&str> {
        let is_ours = self.fingerprint == topology.fingerprint();
        (is_ours && topology.has_removed(&self.from)).then_some(&self.from)
    }

    /// Returns the sender if this hello fits `ours`, and otherwise what an operator should hear.
    pub fn check(&self, ours: &Self, topology: &Topology) -> Result<NodeId, String> {
        let Self { cluster_id, from, .. } = self;
        if *cluster_id != ours.cluster_id {
            return Err(format!(
                "{from:?} is of cluster {cluster_id:?}, not {:?}",
                ours.cluster_id
            ));
        }
        if self.fingerprint != ours.fingerprint {
            return Err(format!(
                "{from:?} has a cluster file with other nodes, groups, stores, registrars, first_version or restore"
            ));
        }
        for (wanted, found) in [(&self.to, &ours.from), (&ours.to, from)] {
            if let Some(wanted) = wanted.as_ref().filter(|&wanted| wanted != found) {
                return Err(format!("{found:?} listens where {wanted:?} was expected"));
            }
        }
        let mut addresses = self.moves.iter().map(|it| &it.1).chain([&self.address]);
        if self.moves.len() > MOVES || addresses.any(|it| it.len() > ADDRESS_BYTES) {
            return Err(format!("{from:?} names too many addresses, or one that is too long"));
        }
        let node = topology.node_named(from).filter(|_| *from != ours.from);
        let node = node.ok_or_else(|| format!("{from:?} is not another node of this cluster"))?;
        // A store node may have been taken over, so its word shuts out no build.
        if self.version > ours.version && !topology.is_coordinator(node) {
            let version = self.required();
            return Err(format!(
                "{from:?} is at cluster version {version}, which no coordinator has confirmed yet"
            ));
        }
        Ok(node)
    }
}
