//! Pays one account as fast as its shard allows, and checks its balance.
//!
//! The payers are all on other shards, so the payee's leader does nothing else. It needs a new cluster whose
//! `payments` store has several shards, and prints the credits of each second.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures_util::future::try_join_all;
use ledgerline_client::model::{Answer, Op, Transaction};
use ledgerline_client::{Client, Ledger, Verdict};
use tokio::time::{Instant, sleep_until};

const PAYEE: &str = "organizer";

#[derive(Parser)]
struct Args {
    #[arg(long, env = "LEDGERLINE_URLS", value_delimiter = ',')]
    urls: Vec<String>,
    #[arg(long, default_value_t = 100_000)]
    payers: usize,
    /// Each has a client of its own
    #[arg(long, default_value_t = 3)]
    threads: usize,
    /// Transactions under way on each thread
    #[arg(long, default_value_t = 1_500)]
    under_way: usize,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

/// Returns whether the operations committed.
async fn commit(client: &Client, ops: impl Fn() -> Vec<Op>) -> Result<bool> {
    let id = client.new_id();
    loop {
        match client.commit(Transaction { id, ops: ops(), basis: None }).await? {
            Verdict::Committed(_) => return Ok(true),
            Verdict::Aborted { .. } => return Ok(false),
            Verdict::Unknown(_) => {}
        }
    }
}

struct Sale {
    args: Args,
    payers: Vec<String>,
    end: Instant,
    credits: AtomicI64,
}

#[tokio::main(flavor = "current_thread")]
async fn pay(sale: &Sale) -> Result<()> {
    let (client, payments) = (Client::connect(&sale.args.urls).await?, Ledger::new("payments"));
    let pay_in_turn = async |_| {
        while Instant::now() < sale.end {
            let payer = fastrand::choice(&sale.payers).context("payments has only one shard")?;
            let ops = || vec![payments.transfer(payer, PAYEE, 1).into()];
            sale.credits.fetch_add(commit(&client, ops).await?.into(), Relaxed);
        }
        Ok(())
    };
    try_join_all((0..sale.args.under_way).map(&pay_in_turn)).await.map(drop)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    let (client, payments) = (Client::connect(&args.urls).await?, Ledger::new("payments"));
    let topology = client.topology();
    let store = topology.store_named("payments").context("there is no store named payments")?;
    let shard = store.shard_of(PAYEE);
    println!("The payee is on {}.", topology.group(shard).name);

    let payers = (0..args.payers).map(|it| format!("payer-{it}"));
    let payers = Vec::from_iter(payers.filter(|it| store.shard_of(it) != shard));
    for names in payers.chunks(1_000).chain([&[PAYEE.to_owned()][..]]) {
        let ops = || names.iter().map(|it| payments.open(it).overdraft().into()).collect();
        ensure!(commit(&client, ops).await?, "the cluster is not new");
    }

    let (start, seconds) = (Instant::now(), args.seconds);
    let end = start + Duration::from_secs(seconds);
    let sale = Arc::new(Sale { args, payers, end, credits: 0.into() });
    let threads = std::iter::repeat_n(sale.clone(), sale.args.threads);
    let threads = Vec::from_iter(threads.map(|it| tokio::task::spawn_blocking(move || pay(&it))));
    let mut before = 0;
    for second in 1..=seconds {
        sleep_until(start + Duration::from_secs(second)).await;
        let credits = sale.credits.load(Relaxed);
        println!("{second}: {} credits", credits - std::mem::replace(&mut before, credits));
    }
    try_join_all(threads).await?.into_iter().collect::<Result<()>>()?;

    let found = client.read(vec![payments.balance(PAYEE)]).await?.results;
    let credits = sale.credits.load(Relaxed);
    ensure!(found == [Answer::Balance(Some(credits))], "{credits} credits left {found:?}");
    println!("The balance is right.");
    Ok(())
}
