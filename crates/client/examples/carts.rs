//! Opens many carts, pays for half of them, lets the rest lapse, and audits every one.
//!
//! `testing/carts.py` runs it while leaders are killed. It prints how late the lapses were, by the second of
//! their deadlines, and fails if a cart was early, or is neither wholly bought nor wholly undone.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledgerline_client::model::{Answer, Date, Op, Read, Timestamp, Transaction, TxnId, kv};
use ledgerline_client::{Client, Documents, Kv, Ledger, Verdict};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

const PRICE: i64 = 4_500;
const CARTS_EACH: usize = 10;
const EVENTS: usize = 64;

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, env = "LEDGERLINE_URLS", value_delimiter = ',')]
    urls: Vec<String>,
    /// A multiple of ten
    #[arg(long, default_value_t = 1_000_000)]
    carts: usize,
    /// Carts opened each second
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    /// How long all of them stay open together, in seconds
    #[arg(long, default_value_t = 10)]
    rest: u64,
}

struct Cart {
    key: String,
    buyer: String,
    block: String,
    event: String,
    reserve: String,
}

fn stores() -> (Kv, Ledger, Documents) {
    (Kv::new("seats"), Ledger::new("payments"), Documents::new("orders"))
}

impl Cart {
    /// A quarter of the carts are for one event.
    fn new(number: usize, carts: usize) -> Self {
        let luck = fastrand::Rng::with_seed(number as u64).f64();
        let event = format!("event-{}", (EVENTS as f64 * luck.powi(3)) as usize);
        let (key, buyer) = (number.to_string(), format!("buyer-{}", number % (carts / CARTS_EACH)));
        Self {
            key,
            buyer,
            block: format!("{event}/{}", number / 2_000),
            reserve: format!("{event}/carts"),
            event,
        }
    }

    fn opening(&self, lasts: Duration) -> Vec<Op> {
        let ((seats, payments, orders), Self { key, buyer, block, reserve, .. }) = (stores(), self);
        let undoing = vec![
            seats.delete(block, key).if_equals(buyer.as_str()).into(),
            seats.add(buyer, "tickets", -1).into(),
            payments.transfer(reserve, buyer, PRICE).into(),
            orders.put(buyer, key, json!("lapsed")).into(),
        ];
        vec![
            seats.put(block, key, buyer).if_absent().into(),
            seats.add(buyer, "tickets", 1).max(CARTS_EACH as i64).into(),
            payments.transfer(buyer, reserve, PRICE).into(),
            seats.set_timer(buyer, key, lasts, undoing),
        ]
    }

    fn payment(&self) -> Vec<Op> {
        let ((seats, payments, orders), Self { key, buyer, block, event, reserve }) =
            (stores(), self);
        vec![
            seats.cancel_timer(buyer, key),
            // A timer that has failed can be cancelled too, so that says nothing of the seat.
            seats.check(block, key).if_equals(buyer.as_str()).into(),
            payments.transfer(reserve, event, PRICE).into(),
            orders.put(buyer, key, json!("paid")).into(),
        ]
    }
}

/// The id under which the operations committed, unless they are refused for good.
async fn settle(client: &Client, ops: Vec<Op>) -> Result<Option<TxnId>> {
    let mut id = client.new_id();
    loop {
        match client.commit(Transaction { id, ops: ops.clone(), basis: None }).await? {
            Verdict::Committed(_) => return Ok(Some(id)),
            Verdict::Aborted { reason, .. } if reason.is_transient() => id = client.new_id(),
            Verdict::Aborted { .. } => return Ok(None),
            Verdict::Unknown(_) => {}
        }
    }
}

async fn read(client: &Client, reads: Vec<Read>) -> Result<Vec<Answer>> {
    Ok(client.with_timeout(Duration::from_secs(30)).read(reads).await?.results)
}

fn now_ms() -> u64 {
    Date::from(SystemTime::now()).0
}

struct Fate {
    opened_ms: u64,
    due_ms: u64,
    paid_ms: Option<u64>,
}

/// One payer in a hundred races the timer.
async fn visit(
    client: Client,
    cart: Cart,
    number: usize,
    lasts: Duration,
    rest_ms: u64,
) -> Result<Fate> {
    let Some(id) = Box::pin(settle(&client, cart.opening(lasts))).await? else {
        bail!("cart {number} was refused")
    };
    let (opened_ms, due_ms) = (now_ms(), id.unix_ms() + lasts.as_millis() as u64);
    let mut paid_ms = None;
    if fastrand::bool() {
        let pay_ms = if fastrand::u32(..100) == 0 {
            due_ms + fastrand::u64(..400)
        } else {
            due_ms - rest_ms / 2
        };
        sleep(Duration::from_millis(pay_ms.saturating_sub(now_ms()))).await;
        paid_ms = Box::pin(settle(&client, cart.payment())).await?.map(|_| pay_ms);
    }
    Ok(Fate { opened_ms, due_ms, paid_ms })
}

/// Returns the deadline and the timestamp of each of the buyer's lapses.
async fn audit_buyer(
    client: &Client,
    buyer: usize,
    fates: &[Fate],
) -> Result<Vec<(u64, Timestamp)>> {
    let ((seats, payments, orders), name) = (stores(), &format!("buyer-{buyer}"));
    let numbers = (buyer..fates.len()).step_by(fates.len() / CARTS_EACH);
    let mut reads = vec![payments.balance(name), seats.get(name, "tickets")];
    for Cart { key, block, .. } in numbers.clone().map(|it| Cart::new(it, fates.len())) {
        reads.extend([seats.timer(name, &key), seats.get(block, &key), orders.get(name, &key)]);
    }
    let (answers, mut lapses) = (read(client, reads).await?, Vec::new());
    for (number, found) in numbers.zip(answers[2..].chunks(3)) {
        let [Answer::Timer(None), Answer::Value(seat), Answer::Document(Some(order))] = found
        else {
            bail!("cart {number} has not ended: {found:?}")
        };
        let is_paid = fates[number].paid_ms.is_some();
        ensure!(
            [seat.is_some(), order.value.0 == "\"paid\""] == [is_paid; 2],
            "cart {number}: {found:?}"
        );
        lapses.extend((!is_paid).then_some((fates[number].due_ms, order.version)));
    }
    let [Answer::Balance(balance), Answer::Value(Some(tickets)), ..] = &answers[..] else {
        bail!("{answers:?}")
    };
    ensure!(*balance == Some(lapses.len() as i64 * PRICE), "{name} has {balance:?}");
    ensure!(
        tickets.value == kv::Value::Counter((CARTS_EACH - lapses.len()) as i64),
        "{name} has {tickets:?}"
    );
    Ok(lapses)
}

async fn open_accounts(client: &Client, buyers: usize) -> Result<()> {
    let payments = stores().1;
    let events = (0..EVENTS).flat_map(|it| [format!("event-{it}"), format!("event-{it}/carts")]);
    let accounts = events.map(|it| payments.open(it)).chain([payments.open("bank").overdraft()]);
    ensure!(
        settle(client, accounts.map(Op::from).collect()).await?.is_some(),
        "the cluster is not new"
    );
    let fund = |name: &String| {
        [
            payments.open(name).into(),
            payments.transfer("bank", name, CARTS_EACH as i64 * PRICE).into(),
        ]
    };
    for names in Vec::from_iter((0..buyers).map(|it| format!("buyer-{it}"))).chunks(1_000) {
        settle(client, names.iter().flat_map(fund).collect()).await?;
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let Args { urls, carts, rate, rest } = Args::parse();
    let client = Client::connect(&urls).await?;
    open_accounts(&client, carts / CARTS_EACH).await?;
    let (start, gap) = (Instant::now(), Duration::from_secs(1) / rate);
    let lasts = Duration::from_secs(rest + (gap * carts as u32).as_secs());
    println!("{}", json!({"first_deadline_ms": now_ms() + lasts.as_millis() as u64}));

    // By each of these dates, the timestamps up to this one had been issued.
    let mut clock = Vec::new();
    let watch = async {
        loop {
            clock.extend(client.read(Vec::new()).await.map(|it| (it.snapshot, now_ms())));
            sleep(Duration::from_millis(10)).await;
        }
    };
    let sale = async {
        let (mut visits, mut fates) = (Vec::new(), Vec::new());
        for number in 0..carts {
            if number % 64 == 0 {
                sleep_until(start + gap * number as u32).await;
            }
            visits.push(tokio::spawn(visit(
                client.clone(),
                Cart::new(number, carts),
                number,
                lasts,
                rest * 1_000,
            )));
        }
        for visit in visits {
            fates.push(visit.await??);
        }
        let end_ms = fates.iter().map(|it| it.due_ms + 5_000).max().unwrap_or(0);
        sleep(Duration::from_millis(end_ms.saturating_sub(now_ms()))).await;
        anyhow::Ok(fates)
    };
    let fates = tokio::select! { fates = sale => fates?, never = watch => never };

    let audits =
        stream::iter(0..carts / CARTS_EACH).map(|buyer| audit_buyer(&client, buyer, &fates));
    let lapses: Vec<_> = audits.buffer_unordered(128).try_concat().await?;
    let reserves = (0..EVENTS).map(|it| stores().1.balance(format!("event-{it}/carts")));
    let reserves = read(&client, reserves.collect()).await?;
    ensure!(
        reserves.iter().all(|it| *it == Answer::Balance(Some(0))),
        "money is left: {reserves:?}"
    );

    let mut late_ms = BTreeMap::<u64, Vec<u64>>::new();
    for (due_ms, at) in lapses {
        let seen_ms = clock.get(clock.partition_point(|it| it.0 < at)).map_or(now_ms(), |it| it.1);
        ensure!(seen_ms >= due_ms, "a cart lapsed {} ms early", due_ms - seen_ms);
        late_ms.entry(due_ms / 1_000).or_default().push(seen_ms - due_ms);
    }
    let first_end_ms = fates.iter().map(|it| it.paid_ms.unwrap_or(it.due_ms).min(it.due_ms)).min();
    let together = fates.iter().filter(|it| Some(it.opened_ms) < first_end_ms).count();
    println!("{}", json!({"open_together": together, "late_ms": late_ms}));
    Ok(())
}
