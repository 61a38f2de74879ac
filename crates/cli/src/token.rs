//! `ledgerline token`: who may do what.

use std::io::{self, IsTerminal, Write};

use anyhow::{Context, Result};
use ledgerline_client::{Client, Error};
use ledgerline_local::{note, say};
use ledgerline_model::access::{Grant, Permission, TokenEntry};
use ledgerline_model::{Rejection, layout::ClusterVersion};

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
    /// End a token, also on connections that are open. Its timers still fire, unless it is --stolen
    Revoke {
        #[command(flatten)]
        cluster: ClusterArg,
        /// As `create` and `list` show it
        id: String,
        /// Also stop every timer that it has set, honest ones too
        #[arg(long)]
        stolen: bool,
        /// A routine change, after which its carts must still lapse. With neither flag, a terminal is asked
        #[arg(long, conflicts_with = "stolen")]
        replaced: bool,
    },
    /// Stop every timer that a token has set, if it turns out after its revocation to have been stolen
    StopTimers {
        #[command(flatten)]
        cluster: ClusterArg,
        /// As `revoke` was given it
        id: String,
        /// Take the id unchecked, as for a token that was revoked before a restore, or 2,048 revocations ago
        #[arg(long)]
        unlisted: bool,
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
            Action::Revoke { cluster, id, stolen, replaced } => {
                let client = cluster.client()?;
                // No question may hold up the revocation itself.
                match client.revoke_token(&id).await {
                    // An earlier try may have got only as far as the revocation.
                    Err(Error::Rejected(Rejection::Invalid(_))) if stolen => {
                        return stop_timers(&client, &id, false).await;
                    }
                    result => result?,
                }
                say!("Revoked {id}.");
                if stolen || !replaced && is_said_to_be_stolen()? {
                    stop_timers(&client, &id, true).await?;
                } else if !replaced {
                    note!("Its timers still fire. If it was stolen, run {}.", stopping(&id));
                }
            }
            Action::StopTimers { cluster, id, unlisted } => {
                stop_timers(&cluster.client()?, &id, unlisted).await?
            }
        }
        Ok(())
    })
}

/// Asks until it is answered, if there is somebody to ask.
fn is_said_to_be_stolen() -> Result<bool> {
    if !io::stdin().is_terminal() || !io::stdout().is_terminal() {
        return Ok(false);
    }
    loop {
        say!("Was it stolen? Then its timers must be stopped, or they can still move money. [y/n]");
        let Some(answer) = io::stdin().lines().next().transpose()? else { return Ok(false) };
        match answer.trim().to_lowercase().as_str() {
            "y" | "yes" => return Ok(true),
            "n" | "no" => return Ok(false),
            _ => {}
        }
    }
}

async fn stop_timers(client: &Client, id: &str, may_be_unlisted: bool) -> Result<()> {
    let failure = || format!("its timers can still fire, until {} succeeds", stopping(id));
    client.stop_timers_of(id, may_be_unlisted).await.with_context(failure)?;
    say!("Each timer that {id} has set will fail when it is due.");
    if client.topology().file().first_version < ClusterVersion::TIMERS_TOKENS {
        note!("Those from before the upgrade to cluster version 18 name no token, and still fire.");
    }
    Ok(())
}

fn stopping(id: &str) -> String {
    format!("`ledgerline token stop-timers {id}`")
}
