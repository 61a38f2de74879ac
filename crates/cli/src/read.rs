//! `ledgerline read`: one key, partition or account by name, or any reads from a file.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use ledgerline_api::json;
use ledgerline_local::note;
use ledgerline_model::past_balance::PastBalance;
use ledgerline_model::{
    Answer, Date, Page, Query, Read, ReadRequest, Scan, StoreKind, Text, Timestamp, Topology,
    Versioned, doc, kv, ledger, limits, timer,
};

use crate::table::{printable, table};
use crate::{cluster::ClusterArg, send::read_file, timers};

const EXAMPLES: &str = "Examples:
  ledgerline read seats gala/A 12           one key
  ledgerline read orders buyer-7            a page of a partition
  ledgerline read payments buyer-7          a balance, and a page of its entries
  ledgerline read payments gala --reverse   the newest entries first
  ledgerline read payments gala --before T  the balance and the entries before a timestamp
  ledgerline read seats ann cart-1 --timer  how a timer stands
  ledgerline read --file reads.json --json  anything, as of one instant";

/// Read a key, a partition or an account
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    target: Option<Target>,
    /// Instead, a body for POST /v1/reads, or - for standard input
    #[arg(long, conflicts_with = "Target")]
    file: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArg,
    /// Print the results as the HTTP API does
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct Target {
    /// The store's name
    #[arg(required = false, required_unless_present = "file", requires = "partition")]
    store: Text,
    /// A partition, or a ledger's account
    #[arg(required = false)]
    partition: Text,
    /// Without one, a page of the partition is read
    #[arg(conflicts_with_all = ["after", "before", "reverse", "limit"])]
    key: Option<Text>,
    /// Read the timer that has the key
    #[arg(long, requires = "key")]
    timer: bool,
    /// Begin after this key, or where an earlier page ended. For entries, also a timestamp
    #[arg(long, value_name = "CURSOR")]
    after: Option<Text>,
    /// End before this key. For a balance and its entries, a timestamp: see `ledgerline timestamp`
    #[arg(long, value_name = "CURSOR")]
    before: Option<Text>,
    /// Read from the last to the first
    #[arg(long)]
    reverse: bool,
    /// The most items in the page [default: 100]
    #[arg(long)]
    limit: Option<u32>,
    /// Read as of this snapshot or commit [default: now]
    #[arg(long, value_name = "TIMESTAMP")]
    snapshot: Option<Timestamp>,
}

/// Print the timestamp that lies between the commits before a date and all later ones
#[derive(clap::Args)]
pub struct DateArgs {
    /// Such as 2027-01-31T18:00:00Z. It must have passed
    date: Date,
    #[command(flatten)]
    cluster: ClusterArg,
}

pub fn timestamp(DateArgs { date, cluster }: DateArgs) -> Result<()> {
    let timestamp = crate::block_on(async { Ok(cluster.client()?.timestamp_at(date).await?) })?;
    Ok(writeln!(io::stdout(), "{timestamp}")?)
}

pub fn run(args: Args) -> Result<()> {
    if args.file.is_none() {
        // The store may be one that was added, and its type decides what is read.
        args.cluster.load_current()?;
    }
    let mut flags = Vec::new();
    let is_part = args.target.as_ref().is_some_and(Target::shows_part_beside_the_latest_balance);
    let response = crate::block_on(async {
        let client = args.cluster.client()?;
        let (ReadRequest { snapshot, reads }, timeout) = match (args.file, args.target) {
            (Some(file), _) => json::reads(read_file(&file)?.as_bytes())?,
            (None, Some(target)) => (target.request(client.topology())?, limits::TIMEOUT_DEFAULT),
            (None, None) => unreachable!("one of the two is required"),
        };
        let is_reversed = |read: &Read| read.query.as_scan().is_some_and(|it| it.reverse);
        flags.extend(reads.iter().map(|it| if is_reversed(it) { "--before" } else { "--after" }));
        let client = client.with_timeout(timeout);
        Ok(match snapshot {
            Some(snapshot) => client.read_at(snapshot, reads).await?,
            None => client.read(reads).await?,
        })
    })?;
    for warning in &response.warnings {
        note!("warning: {}", printable(warning));
    }
    let text = if args.json {
        serde_json::to_string(&json::ReadResults::from(response))?
    } else {
        let show = |(answer, flag)| match answer {
            Answer::Balance(Some(it)) if is_part => format!("latest balance {it}"),
            answer => show(answer, flag),
        };
        response.results.into_iter().zip(flags).map(show).collect::<Vec<_>>().join("\n\n")
    };
    Ok(writeln!(io::stdout(), "{text}")?)
}

impl Target {
    /// As on a later page of a past statement, whose cursor does not say where that ends.
    fn shows_part_beside_the_latest_balance(&self) -> bool {
        match &self.before {
            Some(before) => before.parse::<Timestamp>().is_err(),
            None => self.after.is_some(),
        }
    }

    fn request(self, topology: &Topology) -> Result<ReadRequest> {
        let Self { store, partition, key, timer, after, before, reverse, limit, snapshot } = self;
        let stores = topology.stores();
        let found = stores.iter().find(|it| store == *it.name).with_context(|| {
            let names: Vec<_> = stores.iter().map(|it| it.name.as_str()).collect();
            format!("there is no store `{store}`, only {}", names.join(", "))
        })?;
        let limit = limit.unwrap_or(limits::PAGE_ITEMS_DEFAULT);
        let page =
            Scan { before, reverse, ..Scan::new(found.kind, partition.clone(), after, limit) };
        let queries = match (found.kind, key) {
            (_, Some(key)) if timer => vec![Query::Timer(timer::Get { partition, key })],
            (StoreKind::Kv, Some(key)) => vec![Query::Kv(kv::Query::Get { partition, key })],
            (StoreKind::Documents, Some(key)) => {
                vec![Query::Doc(doc::Query::Get { partition, key })]
            }
            (StoreKind::Kv | StoreKind::Documents, None) => vec![page.into()],
            (StoreKind::Ledger, Some(_)) => bail!("{store} is a ledger: name an account alone"),
            (StoreKind::Ledger, None) => {
                // Unlike a timestamp, a page's cursor leaves the balance as it is now.
                let (account, resume) = (partition, None);
                let balance = match page.before.as_ref().and_then(|it| it.parse().ok()) {
                    Some(before) => {
                        Query::PastBalance(PastBalance { account, before, resume }.into())
                    }
                    None => Query::Ledger(ledger::Query::Balance { account }),
                };
                vec![balance, page.into()]
            }
        };
        let reads = queries.into_iter().map(|query| Read { store: store.clone(), query });
        Ok(ReadRequest { snapshot, reads: reads.collect() })
    }
}

/// `flag` is the one with which a page goes on.
fn show(answer: Answer, flag: &str) -> String {
    let plain = |value| match value {
        kv::Value::Text(text) => text.into(),
        kv::Value::Counter(count) => count.to_string(),
    };
    let one = |name, value, version: Timestamp| {
        table(["VERSION", name], [[version.to_string(), value]].into_iter())
    };
    match answer {
        Answer::Value(None) | Answer::Document(None) | Answer::Timer(None) => "absent".into(),
        Answer::Value(Some(Versioned { value, version })) => one("VALUE", plain(value), version),
        Answer::Document(Some(Versioned { value, version })) => one("BODY", value.0, version),
        Answer::Timer(Some(Versioned { value, version })) => table(
            ["VERSION", "DUE", "STATE"],
            [[version.to_string(), value.due.to_string(), timers::standing(value)]].into_iter(),
        ),
        Answer::Timers(found) => page(timers::HEAD, found, flag, timers::row),
        Answer::Resume(_) => unreachable!("the client resumes a past balance"),
        Answer::Rows(rows) => page(["ROW"], rows, flag, |row| {
            [serde_json::to_string(&json::Item::from(row)).expect("plain data")]
        }),
        Answer::Balance(None) => "no such account".into(),
        Answer::Balance(Some(balance)) => format!("balance {balance}"),
        Answer::Values(values) => page(["KEY", "VERSION", "VALUE"], values, flag, |item| {
            [item.key.into(), item.version.to_string(), plain(item.value)]
        }),
        Answer::Documents(documents) => page(["KEY", "VERSION", "BODY"], documents, flag, |item| {
            [item.key.into(), item.version.to_string(), item.body.0]
        }),
        Answer::Entries(entries) => page(
            ["TRANSACTION", "AMOUNT", "COUNTERPARTY", "MEMO", "TIME", "APP"],
            entries,
            flag,
            |entry| {
                let ledger::Entry { transaction, amount, counterparty, memo, time, app, .. } =
                    entry;
                let [memo, app] = [memo, app].map(|it| it.unwrap_or_default().into());
                let time = time.map(|it| it.to_string()).unwrap_or_default();
                [
                    transaction.to_string(),
                    format!("{amount:+}"),
                    counterparty.into(),
                    memo,
                    time,
                    app,
                ]
            },
        ),
    }
}

fn page<T, const N: usize>(
    head: [&str; N],
    Page { items, next }: Page<T>,
    flag: &str,
    row: impl Fn(T) -> [String; N],
) -> String {
    let more = next.map(|next| format!("\nThere may be more: {flag} {}", printable(&next)));
    table(head, items.into_iter().map(row)) + &more.unwrap_or_default()
}
