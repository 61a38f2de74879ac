//! The authorities of added hosts, and for how long they are trusted.

use serde::{Deserialize, Serialize};

use super::{Layout, NewHost, Pool};
use crate::{Invalid, NodeId, Topology};

/// Begins a line of text before a certificate, which PEM allows. So a catalog of any version takes it.
const ALLOWED_BY: &str = "Root token: ";

/// Whoever issued the certificates of a host that was added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority {
    /// In PEM.
    pub certificate: String,
    /// The hash of the root token that added it. New keys for the cluster end the trust in both.
    pub root_token: String,
    /// Those that it was added for. Empty if it is from before cluster version 15, and so stays.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<NodeId>,
}

impl NewHost {
    /// For the coordinator that has checked the root token. During a `rekey`, the catalog's leader may have another.
    pub fn allowed_by(self, root_token: &str) -> Self {
        let authority = self.authority.map(|it| format!("{ALLOWED_BY}{root_token}\n{it}"));
        Self { authority, ..self }
    }

    /// The layout must have the host's nodes.
    pub(super) fn add_authority(
        &self,
        layout: &mut Layout,
        topology: &Topology,
    ) -> Result<(), Invalid> {
        let Some(text) = &self.authority else { return Ok(()) };
        let Some(security) = &topology.file().security else {
            return Err(Invalid::new("authority", "means nothing to a cluster without TLS"));
        };
        let labelled = text.strip_prefix(ALLOWED_BY).and_then(|it| it.split_once('\n'));
        let (root_token, certificate) = labelled.unwrap_or((&security.root_token, text));
        let own = layout.nodes.iter().filter(|it| self.spares.contains(&it.entry()));
        let mut nodes = Vec::from_iter(own.map(|it| it.id));
        let is_same =
            |it: &&mut Authority| it.certificate == certificate && it.root_token == root_token;
        match layout.authorities.iter_mut().find(is_same) {
            Some(known) if known.nodes.is_empty() => {}
            Some(known) => {
                nodes.retain(|it| !known.nodes.contains(it));
                known.nodes.extend(nodes);
            }
            None => {
                let (certificate, root_token) = (certificate.into(), root_token.into());
                layout.authorities.push(Authority { certificate, root_token, nodes });
            }
        }
        // Not at the removal itself, since its nodes have yet to hear of that.
        layout.forget_unused_authorities();
        Ok(())
    }
}

impl Layout {
    fn forget_unused_authorities(&mut self) {
        let is_removed = |id: &NodeId| {
            let at = self.nodes.binary_search_by_key(id, |it| it.id);
            at.is_ok_and(|at| self.nodes[at].pool == Pool::Removed)
        };
        self.authorities.retain(|it| it.nodes.is_empty() || !it.nodes.iter().all(is_removed));
    }
}
