//! `ledgerline token`: who may do what.

use std::io::{self, Write};

use anyhow::{Context, Result};
use ledgerline_local::{note, say};
use ledgerline_model::access::{Grant, Permission, TokenEntry};

use crate::cluster::ClusterArg;

/// Create, list and revoke applications' tokens. Needs the permission `admin`
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a new token. Only its hash is kept, so it cannot be shown again
    Create {
        #[command(flatten)]
        cluster: ClusterArg,
        /// Whose it is. An application's tokens share its transaction ids
        #[arg(long)]
        app: String,
        /// RIGHT:STORE or RIGHT:STORE:PREFIX, where RIGHT is read, write, open, debit, credit or overdraft.
        /// Or metrics, monitor or admin
        #[arg(value_name = "PERMISSION")]
        permissions: Vec<Permission>,
    },
    /// Show each token's id, application and permissions
    List {
        #[command(flatten)]
        cluster: ClusterArg,
    },
    /// End a token, also on connections that are open
    Revoke {
        #[command(flatten)]
        cluster: ClusterArg,
        /// As `create` and `list` show it
        id: String,
    },
}

pub fn run(args: Args) -> Result<()> {
    crate::block_on(async {
        match args.action {
            Action::Create { cluster, app, permissions } => {
                let (token, id) =
                    cluster.client()?.create_token(&Grant { app, permissions }).await?;
                note!("Created the token with id {id}:");
                writeln!(io::stdout(), "{}", token.reveal())
                    .with_context(|| format!("the token could not be shown, so revoke {id}"))?;
            }
            Action::List { cluster } => {
                let mut tokens = cluster.client()?.tokens().await?;
                tokens.sort_by(|a, b| a.grant.app.cmp(&b.grant.app));
                let width = tokens.iter().map(|token| token.grant.app.len()).max().unwrap_or(0);
                for TokenEntry { id, grant: Grant { app, permissions } } in tokens {
                    let permissions: Vec<_> = permissions.into_iter().map(String::from).collect();
                    writeln!(io::stdout(), "{id}  {app:width$}  {}", permissions.join(" "))?;
                }
            }
            Action::Revoke { cluster, id } => {
                cluster.client()?.revoke_token(&id).await?;
                say!("Revoked {id}.");
            }
        }
        Ok(())
    })
}
