//! `ledgerline send`, `lookup` and `resolve`: each prints an id's outcome, and exits with it.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use ledgerline_api::json::{Draft, Outcome};
use ledgerline_client::{Encoded, Error, Verdict, WithSeats};
use ledgerline_local::note;
use ledgerline_model::{Action, Op, Rejection, TxnId, limits, timer};
use ledgerline_text_file as text_file;

use crate::{cluster::ClusterArg, restore::POSTPONED_MS, table::printable};

const EXIT_CODES: &str = "Exit codes:
  0  committed
  1  an error: this command changed nothing
  2  wrong arguments
  3  aborted
  4  unknown: it may have committed, or may yet. `ledgerline resolve` settles it";

/// Commit a transaction from a JSON file
#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct Args {
    /// A body for POST /v1/transactions, or - for standard input
    file: PathBuf,
    /// From `ledgerline id`. With no id here or in the file, each run is a new transaction
    #[arg(long)]
    id: Option<TxnId>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
#[command(after_help = EXIT_CODES)]
pub struct IdArgs {
    /// The transaction's id
    id: TxnId,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Print the outcome as the HTTP API does
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[command(mut_arg("cluster", |it| it.required(false)))]
pub struct NewIdArgs {
    #[command(flatten)]
    cluster: Option<ClusterArg>,
}

/// An id needs no cluster. With one, it is dated no later than that cluster's clocks allow.
pub fn print_new_id(NewIdArgs { cluster }: NewIdArgs) -> Result<()> {
    let dated = cluster.map(|cluster| {
        crate::block_on(async {
            let client = cluster.client()?;
            ensure!(client.check_clock().await, "no coordinator has told the date");
            Ok(client.new_id())
        })
    });
    let dated = dated.transpose().unwrap_or_else(|error| {
        note!("the id is dated by this machine's clock: {error:#}");
        None
    });
    Ok(writeln!(io::stdout(), "{}", dated.unwrap_or_else(TxnId::generate))?)
}

pub fn run(Args { file, id, common }: Args) -> Result<ExitCode> {
    let draft = Draft::read(read_file(&file)?.as_bytes())?;
    if let (Some(given), Some(in_file)) = (id, draft.id) {
        ensure!(given == in_file, "--id differs from the file's id, {in_file}");
    }
    let timeout = draft.timeout.unwrap_or(limits::TIMEOUT_DEFAULT);
    let (id, verdict, cause) = crate::block_on(async {
        let client = common.cluster.client()?.with_timeout(timeout);
        let given = id.or(draft.id);
        if given.is_none() {
            client.check_clock().await;
        }
        let id = given.unwrap_or_else(|| client.new_id());
        let (origin, transaction) = (draft.origin, draft.under(id));
        warn_of_postponed_timers(&transaction.ops);
        // Whoever interrupts the wait needs the id to learn what happened.
        note!("sending {id}");
        Ok((
            id,
            client.claim(Encoded::with_origin(transaction, origin)).await,
            client.connection_error(),
        ))
    })?;
    let cause = cause.map(|cause| format!(" ({cause})")).unwrap_or_default();
    Ok(common.tell(match verdict {
        Ok(verdict) => outcome(id, verdict, &format!("no outcome came in time{cause}")),
        Err(rejection @ Rejection::IdExpired) => unknown(id, rejection),
        Err(rejection) => return Err(rejection.into()),
    }))
}

/// Whoever replays `undone.jsonl` may expect a cart to lapse by itself, and nothing else would tell them otherwise.
fn warn_of_postponed_timers(ops: &[Op]) {
    for Op { store, action } in ops {
        if let Action::Timer(timer::Op { partition, key, change }) = action
            && matches!(change, timer::Change::Set { after_ms: POSTPONED_MS.., .. })
        {
            note!(
                "warning: the timer {} waits over three years. If a restore has postponed it and no later line \
                 ends it, you must: see step 6 of \"After a mass deletion\" in docs/backup.md",
                printable(&format!("{store}/{partition}/{key}"))
            );
        }
    }
}

pub fn lookup(IdArgs { id, common }: IdArgs) -> Result<ExitCode> {
    let found =
        crate::block_on(async { Ok(common.cluster.client_of_an_app()?.lookup_claim(id).await) })?;
    common.tell_found(id, found)
}

pub fn resolve(IdArgs { id, common }: IdArgs) -> Result<ExitCode> {
    let found =
        crate::block_on(async { Ok(common.cluster.client_of_an_app()?.resolve_claim(id).await) })?;
    common.tell_found(id, found.map(Some))
}

pub fn read_file(file: &Path) -> Result<String> {
    let text = if file == "-" { text_file::read_from(io::stdin()) } else { text_file::read(file) };
    text.with_context(|| file.display().to_string())
}

impl Common {
    fn tell_found(
        &self,
        id: TxnId,
        found: Result<Option<WithSeats<ledgerline_model::Outcome>>, Error>,
    ) -> Result<ExitCode> {
        Ok(self.tell(match found {
            Ok(Some(found)) => outcome(id, found.map(Verdict::from), ""),
            Ok(None) => unknown(id, "it is in flight, or was never seen from this application"),
            Err(error @ (Error::Unavailable(_) | Error::Rejected(Rejection::IdExpired))) => {
                unknown(id, error)
            }
            Err(error) => return Err(error.into()),
        }))
    }

    fn tell(&self, outcome: Outcome) -> ExitCode {
        let (code, text) = match &outcome {
            Outcome::Committed { id, timestamp, claimed } => {
                let seats =
                    (!claimed.is_empty()).then(|| format!(", claiming {}", claimed.join(" ")));
                (
                    0,
                    format!(
                        "{id} committed at {timestamp}{}",
                        printable(&seats.unwrap_or_default())
                    ),
                )
            }
            Outcome::Aborted { id, reason, op, at } => {
                let at = at.as_ref().map(|at| printable(&format!(", at {at}"))).unwrap_or_default();
                let blame = op.map(|op| format!(", in ops[{op}]")).unwrap_or_default();
                (3, format!("{id} aborted: {reason}{blame}{at}"))
            }
            Outcome::Unknown { id, detail } => (4, format!("{id} unknown: {detail}")),
        };
        let json = || serde_json::to_string(&outcome).expect("it is JSON");
        // A closed pipe must not turn a commit into "changed nothing".
        let _ = writeln!(io::stdout(), "{}", if self.json { json() } else { text });
        ExitCode::from(code)
    }
}

fn outcome(id: TxnId, verdict: WithSeats<Verdict>, if_unknown: &str) -> Outcome {
    let (claimed, at) = (verdict.claimed, verdict.at.map(|it| *it));
    match verdict.outcome {
        Verdict::Committed(timestamp) => Outcome::Committed { id, timestamp, claimed },
        Verdict::Aborted { reason, op } => Outcome::Aborted { id, reason, op, at },
        Verdict::Unknown(_) => unknown(id, if_unknown),
    }
}

fn unknown(id: TxnId, detail: impl ToString) -> Outcome {
    Outcome::Unknown { id, detail: detail.to_string() }
}
