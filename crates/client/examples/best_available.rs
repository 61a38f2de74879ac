//! Sells the best four seats from one block of 50,000 after another, and then has 5,000 buyers race for 100 seats.
//!
//! Buyers arrive on a schedule, and each wait counts from there. It needs a new cluster, and checks every seat at the end.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{Parser, ValueEnum};
use futures_util::future::try_join_all;
use ledgerline_client::model::{Answer, Json, Op, Reason, Text, kv};
use ledgerline_client::{Client, Documents, Kv, Ledger, Verdict, WithSeats};
use tokio::time::{Instant, sleep_until};

const BLOCK_SEATS: usize = 50_000;
const ROW_SEATS: usize = 20;
const PARTY: usize = 4;
const PAYERS: usize = 20_000;
const RACERS: usize = 5_000;
const RACE_SEATS: usize = 100;

#[derive(Parser)]
struct Args {
    #[arg(long, env = "LEDGERLINE_URLS", value_delimiter = ',')]
    urls: Vec<String>,
    /// Buyers a second
    #[arg(long, default_value_t = 30_000)]
    rate: u32,
    #[arg(long, default_value_t = 12)]
    blocks: usize,
    #[arg(long, value_enum, default_value_t = Way::Claim)]
    way: Way,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Way {
    Claim,
    /// With a timer that would release the seats.
    Hold,
    /// For comparison, each buyer names four seats that nobody else wants. There is no race.
    Named,
}

/// A buyer's block, its seats, and its wait.
type Sale = (usize, Vec<Text>, Duration);

fn seat(number: usize) -> String {
    format!("{:04}-{:02}", number / ROW_SEATS, number % ROW_SEATS)
}

fn checkout(way: Way, block: usize, buyer: usize) -> (Vec<Op>, Vec<Text>) {
    let (seats, block, order) = (Kv::new("seats"), format!("block-{block}"), buyer.to_string());
    let payer = format!("payer-{}", buyer % PAYERS);
    let claim = seats.claim(&block, PARTY as u32, "free", &order).list_in(2, "seats");
    let first = buyer * PARTY % BLOCK_SEATS;
    let named = (first..first + PARTY).filter(|_| way == Way::Named).map(|it| seat(it).into());
    let named: Vec<Text> = named.collect();
    let mut ops = match way {
        Way::Claim => vec![claim.into()],
        Way::Hold => vec![claim.release_in(3).into()],
        Way::Named => {
            named.iter().map(|it| seats.put(&block, it, &order).if_equals("free").into()).collect()
        }
    };
    ops.push(Ledger::new("payments").transfer(&payer, "organizer", 180).into());
    ops.push(Documents::new("orders").put(&payer, &order, Json(r#"{"total":180}"#.into())).into());
    let hold = || seats.set_timer(&block, &order, Duration::from_secs(3_600), Vec::new());
    ops.extend((way == Way::Hold).then(hold));
    (ops, named)
}

async fn buy(client: Client, way: Way, block: usize, buyer: usize, due: Instant) -> Result<Sale> {
    loop {
        let (ops, named) = checkout(way, block, buyer);
        let WithSeats { outcome, claimed, .. } = client.claim(ops).await?;
        match outcome {
            Verdict::Committed(_) | Verdict::Aborted { reason: Reason::NoneLeft, .. } => {
                return Ok((block, [named, claimed].concat(), due.elapsed()));
            }
            Verdict::Aborted { reason, .. } if reason.is_transient() => {}
            other => bail!("buyer {buyer} was told {other:?}"),
        }
    }
}

async fn commit_all(client: &Client, ops: impl Iterator<Item = Op>) -> Result<()> {
    for ops in Vec::from_iter(ops).chunks(2_000) {
        let verdict = client.commit(ops.to_vec()).await?;
        ensure!(matches!(verdict, Verdict::Committed(_)), "is the cluster new? {verdict:?}");
    }
    Ok(())
}

fn report(what: &str, sales: &[Sale]) {
    let mut waits = Vec::from_iter(sales.iter().map(|it| it.2));
    waits.sort();
    let [median, p99, most] = [500, 990, 1_000].map(|it| waits[(waits.len() - 1) * it / 1_000]);
    let served = sales.iter().filter(|it| !it.1.is_empty()).count();
    println!("{what}: {served} served, median {median:.1?}, p99 {p99:.1?}, at most {most:.1?}");
}

/// Each seat of the block must have gone to exactly one buyer, who was told so.
async fn check(client: &Client, block: usize, size: usize, sales: &[Sale]) -> Result<()> {
    let sales = sales.iter().enumerate().filter(|(_, sale)| sale.0 == block);
    let told = sales.flat_map(|(buyer, sale)| sale.1.iter().map(move |key| (key, buyer)));
    let (count, owners) = (told.clone().count(), BTreeMap::from_iter(told));
    ensure!(count == size && owners.len() == size, "block {block} has sold {count} seats");
    for owners in Vec::from_iter(owners).chunks(1_000) {
        let gets = owners.iter().map(|it| Kv::new("seats").get(format!("block-{block}"), it.0));
        for ((key, buyer), found) in owners.iter().zip(client.read(gets.collect()).await?.results) {
            let wanted = kv::Value::from(buyer.to_string());
            ensure!(
                matches!(found, Answer::Value(Some(it)) if it.value == wanted),
                "{key} is lost"
            );
        }
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let Args { urls, rate, blocks, way } = Args::parse();
    let client = Client::connect(&urls).await?.with_timeout(Duration::from_secs(30));
    let accounts = (0..PAYERS).map(|it| format!("payer-{it}")).chain(["organizer".into()]);
    commit_all(&client, accounts.map(|it| Ledger::new("payments").open(it).overdraft().into()))
        .await?;
    let size_of = |block| if block < blocks { BLOCK_SEATS } else { RACE_SEATS };
    for block in 0..=blocks {
        let put = |it| Kv::new("seats").put(format!("block-{block}"), seat(it), "free").into();
        commit_all(&client, (0..size_of(block)).map(put)).await?;
    }

    println!("The sale begins.");
    let (start, buyers) = (Instant::now(), blocks * BLOCK_SEATS / PARTY);
    let mut tasks = Vec::with_capacity(buyers);
    for buyer in 0..buyers {
        let due = start + Duration::from_secs(buyer as u64) / rate;
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let block = buyer * PARTY / BLOCK_SEATS;
        tasks.push(tokio::spawn(buy(client.clone(), way, block, buyer, due)));
    }
    let mut sales = try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?;
    report(&format!("{rate} a second"), &sales);

    if way != Way::Named {
        let start = Instant::now();
        let race = |buyer| tokio::spawn(buy(client.clone(), way, blocks, buyer, start));
        let racers = try_join_all((buyers..buyers + RACERS).map(race)).await?;
        sales.extend(racers.into_iter().collect::<Result<Vec<_>>>()?);
        report(&format!("{RACERS} racers"), &sales[buyers..]);
    }
    for block in 0..blocks + usize::from(way != Way::Named) {
        check(&client, block, size_of(block), &sales).await?;
    }
    println!("Every seat was sold once.");
    Ok(())
}
