//! Makes keys for nodes that join a cluster later.
//!
//! The cluster's authority can sign no more, because its key was never written down. So they get an authority
//! of their own, which the layout then has every node trust.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};
use ledgerline_model::cluster::{ClusterFile, NodeEntry};

use super::{create, new_authority, params_with_role, write_key};
use crate::{Keys, authorities::FOR_STORES};

/// Who signs the new nodes' certificates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Signer {
    NewAuthority,
    /// The operator's own authority, which gets a signing request for each.
    Operator,
}

/// Adds their files to `keys`, durably. A new authority's certificate goes beside each node's.
pub fn issue_for_added(
    file: &ClusterFile,
    nodes: &[NodeEntry],
    keys: &Keys,
    signer: Signer,
) -> Result<()> {
    let sync = |path: &Path| {
        File::open(path)
            .and_then(|it| it.sync_all())
            .with_context(|| format!("syncing {}", path.display()))
    };
    let write = |path: &Path, text: &str| create(path, text).and_then(|()| sync(path));
    DirBuilder::new().mode(0o700).recursive(true).create(&keys.0)?;
    let is_coordinator = |node: &NodeEntry| file.spare_coordinators.contains(&node.name);
    for alike in nodes.chunk_by(|one, next| is_coordinator(one) == is_coordinator(next)) {
        let role = if is_coordinator(&alike[0]) { "" } else { FOR_STORES };
        // Some clients try only the first authority of each name.
        let subject = format!("Ledgerline {} {}{role}", file.id, alike[0].name);
        let issuer =
            (signer == Signer::NewAuthority).then(|| new_authority(&subject)).transpose()?;
        for node in alike {
            let params = params_with_role(&file.id, node, is_coordinator(node))?;
            write_key(keys, &node.name, params, issuer.as_ref(), write)?;
            if let Some(issuer) = &issuer {
                write(&keys.authority_of(&node.name), &issuer.pem())?;
            }
        }
    }
    sync(&keys.0)
}
