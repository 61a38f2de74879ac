//! The directory of secrets. A node needs only its own two files from it.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::{path::Path, path::PathBuf};

use anyhow::{Context, Result, ensure};
use ledgerline_text_file as text_file;

use crate::Token;

#[derive(Clone, Debug)]
pub struct Keys(pub PathBuf);

impl Keys {
    /// Where they are unless someone says otherwise.
    pub fn beside(cluster_file: &Path) -> Self {
        Self(cluster_file.with_file_name("keys"))
    }

    /// A copy of the cluster file's, for whoever calls store nodes without that.
    pub fn nodes_authority(&self) -> PathBuf {
        self.0.join("nodes-ca.crt")
    }

    /// The coordinators' part of it, for clients.
    pub fn authority(&self) -> PathBuf {
        self.0.join("ca.crt")
    }

    /// The certificate of the authority that was made for a node which joined later.
    pub fn authority_of(&self, node: &str) -> PathBuf {
        self.0.join(format!("{node}.ca.crt"))
    }

    /// The node's own certificate, then any intermediate ones.
    pub fn certificate(&self, node: &str) -> PathBuf {
        self.0.join(format!("{node}.crt"))
    }

    pub fn private_key(&self, node: &str) -> PathBuf {
        self.0.join(format!("{node}.key"))
    }

    pub fn root_token(&self) -> PathBuf {
        self.0.join("root.token")
    }

    pub fn metrics_token(&self) -> PathBuf {
        self.0.join("metrics.token")
    }

    pub fn read_root_token(&self) -> Result<Token> {
        Ok(read_secret(&self.root_token())?.parse()?)
    }
}

/// Its group may read it, because that is how orchestrators hand a secret to a process.
pub(crate) fn read_secret(path: &Path) -> Result<String> {
    let read = || {
        let file = File::open(path)?;
        let is_private = file.metadata()?.mode() & 0o027 == 0;
        ensure!(is_private, "other users have access to it; `chmod 600` it");
        Ok(text_file::read_from(file)?)
    };
    read().with_context(|| path.display().to_string())
}
