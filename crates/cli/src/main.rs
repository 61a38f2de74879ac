//! The `ledgerline` command. Each subcommand is a module with its `Args` and its `run`.

#![deny(clippy::print_stdout, clippy::print_stderr)]

mod allocator;
mod archive;
mod bench;
mod bootstrap;
mod changes;
mod cluster;
mod demo;
mod dev;
mod explain;
mod export;
mod groups;
mod home;
mod host;
mod init;
mod locks;
mod losses;
mod node;
mod old_disks;
mod read;
mod rekey;
mod restore;
mod send;
mod shard;
mod status;
mod store;
mod survey;
mod table;
mod timers;
mod token;
mod upgrade;
mod upkeep;
mod vouch;

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use ledgerline_local::note;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

/// All-or-nothing updates across independent, replicated data stores.
#[derive(Parser)]
#[command(name = "ledgerline", version)]
enum Command {
    Demo(demo::Args),
    Bench(bench::Args),
    Dev(dev::Args),
    /// Print a fresh transaction id. Sent again under the same id, a transaction commits only once
    Id(send::NewIdArgs),
    Send(send::Args),
    Read(read::Args),
    Timers(timers::Args),
    Timestamp(read::DateArgs),
    /// Show an id's outcome, changing nothing
    Lookup(send::IdArgs),
    /// Give an id's final outcome, cancelling it if it has none
    Resolve(send::IdArgs),
    Explain(explain::Args),
    Changes(changes::Args),
    Export(export::Args),
    Locks(locks::Args),
    Init(init::Args),
    Node(node::Args),
    Bootstrap(bootstrap::Args),
    Status(status::Args),
    Host(host::Args),
    Home(home::Args),
    Store(store::Args),
    Backup(archive::BackupArgs),
    Archive(archive::Args),
    Restore(restore::Args),
    Shard(shard::Args),
    Groups(groups::Args),
    Upgrade(upgrade::Args),
    OldDisks(old_disks::Args),
    Vouch(vouch::Args),
    Losses(losses::Args),
    /// Have a node hand over what it leads, and not ask to lead until it restarts
    Drain(upkeep::Args),
    /// Hash a node's data, reading all of it. Replicas that have applied as much must agree
    Digest(upkeep::Args),
    Token(token::Args),
    Rekey(rekey::Args),
    /// Print a shell's completion script. For bash: source <(ledgerline completions bash)
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    // Memory that goes back to the system has to be faulted in again, in the middle of a turn.
    // A node's needs come round with each checkpoint, so it keeps what it frees for a while.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 30_000);
    // A restore has every replica's files open at once, and a survey a connection to every node.
    ledgerline_server::raise_open_file_limit();
    run(Command::parse()).unwrap_or_else(|error| {
        note!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> Result<ExitCode> {
    let result = match command {
        Command::Send(args) => return send::run(args),
        Command::Lookup(args) => return send::lookup(args),
        Command::Resolve(args) => return send::resolve(args),
        Command::Status(args) => return status::run(args),
        Command::Node(args) => return node::run(args),
        Command::Id(args) => send::print_new_id(args),
        Command::Read(args) => read::run(args),
        Command::Timers(args) => timers::run(args),
        Command::Timestamp(args) => read::timestamp(args),
        Command::Explain(args) => explain::run(args).or_else(unless_the_reader_has_left),
        Command::Locks(args) => locks::run(args),
        Command::Demo(args) => demo::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Dev(args) => dev::run(args),
        Command::Init(args) => init::run(args),
        Command::Bootstrap(args) => bootstrap::run(args),
        Command::Host(args) => host::run(args),
        Command::Home(args) => home::run(args),
        Command::Groups(args) => groups::run(args),
        Command::Store(args) => store::run(args),
        Command::Changes(args) => changes::run(args).or_else(unless_the_reader_has_left),
        Command::Export(args) => export::run(args).or_else(unless_the_reader_has_left),
        Command::Backup(args) => archive::backup(args),
        Command::Archive(args) => archive::run(args),
        Command::Restore(args) => restore::run(args),
        Command::Shard(args) => shard::run(args),
        Command::Upgrade(args) => upgrade::run(args),
        Command::OldDisks(args) => old_disks::run(args),
        Command::Vouch(args) => vouch::run(args),
        Command::Losses(args) => losses::run(args),
        Command::Drain(args) => upkeep::drain(args),
        Command::Digest(args) => upkeep::digest(args),
        Command::Token(args) => token::run(args),
        Command::Rekey(args) => rekey::run(args),
        Command::Completions { shell } => completions(shell),
    };
    result.map(|()| ExitCode::SUCCESS)
}

/// A reader such as `head` wants no more, which is no failure.
fn unless_the_reader_has_left(error: anyhow::Error) -> Result<()> {
    let kind = error.downcast_ref().map(std::io::Error::kind);
    if kind == Some(std::io::ErrorKind::BrokenPipe) { Ok(()) } else { Err(error) }
}

fn completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "ledgerline", &mut script);
    Ok(io::stdout().write_all(&script)?)
}

/// Runs a command that mostly waits for the network.
fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
