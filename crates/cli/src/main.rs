//! The `ledgerline` command. Each subcommand is a module with its `Args` and its `run`.

mod bench;
mod bootstrap;
mod cluster;
mod demo;
mod dev;
mod init;
mod node;
mod status;
mod vouch;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// All-or-nothing updates across independent, replicated data stores.
#[derive(Parser)]
#[command(name = "ledgerline", version)]
enum Command {
    Demo(demo::Args),
    Bench(bench::Args),
    Dev(dev::Args),
    Init(init::Args),
    Node(node::Args),
    Bootstrap(bootstrap::Args),
    Status(status::Args),
    Vouch(vouch::Args),
}

fn main() -> ExitCode {
    let result = match Command::parse() {
        Command::Demo(args) => demo::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Dev(args) => dev::run(args),
        Command::Init(args) => init::run(args),
        Command::Node(args) => node::run(args),
        Command::Bootstrap(args) => bootstrap::run(args),
        Command::Status(args) => status::run(args),
        Command::Vouch(args) => vouch::run(args),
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
