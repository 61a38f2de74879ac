//! The `ledgerline` command. Each subcommand is a module with its `Args` and its `run`.

mod cluster;
mod dev;
mod init;
mod node;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// All-or-nothing updates across independent, replicated data stores.
#[derive(Parser)]
#[command(name = "ledgerline", version)]
enum Command {
    Dev(dev::Args),
    Init(init::Args),
    Node(node::Args),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Dev(args) => dev::run(args),
        Command::Init(args) => init::run(args),
        Command::Node(args) => node::run(args),
    };
    result.map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

/// Runs a command that mostly waits for the network.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}
