//! The conformance suite's driver of the Rust client. `sdk/conformance/README.md` has its protocol.

mod steps;

use std::time::{Duration, Instant};
use std::{env, fs, future::pending, io, sync::Arc};

use anyhow::{Result, anyhow};
use ledgerline_client::model::{Answer, Date, Rejection, Topology, TxnId, cluster::ClusterFile};
use ledgerline_client::model::{export::Row, export::StoreScan, kv};
use ledgerline_client::{Client, Credentials, Error, Verdict, WithSeats, model::Transaction};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use steps::{ops, orders, payments, read, seats, shown, text};

fn main() -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let client = runtime.block_on(connect())?;
    for line in io::stdin().lines() {
        let request: Value = serde_json::from_str(&line?)?;
        let client = client.with_timeout(milliseconds(&request["timeout_ms"]));
        runtime.spawn(async move {
            let patience = milliseconds(&request["cancel_after_ms"]);
            let mut said = match tokio::time::timeout(patience, perform(&client, &request)).await {
                Ok(said) => said.unwrap_or_else(failure),
                Err(_) => json!({"outcome": "unknown", "id": request["id"]}),
            };
            said["n"] = request["n"].clone();
            println!("{said}");
        });
    }
    Ok(())
}

/// This client dials the addresses in the cluster file, so the suite writes its relays there.
async fn connect() -> Result<Client> {
    let file = ClusterFile::parse(&fs::read_to_string(env::var("LEDGERLINE_CLUSTER")?)?)?;
    let credentials = Credentials {
        token: env::var("LEDGERLINE_TOKEN").ok().map(|it| it.parse()).transpose()?,
        authority: env::var("LEDGERLINE_CA").ok().map(fs::read_to_string).transpose()?,
        app: None,
    };
    Ok(Client::new_as(Arc::new(Topology::new(file)?), credentials))
}

async fn perform(client: &Client, request: &Value) -> Result<Value> {
    let saved: Option<TxnId> = request["id"].as_str().map(str::parse).transpose()?;
    if saved.is_none() && matches!(text(request, "call"), "new_id" | "commit") {
        client.check_clock().await;
    }
    let id = saved.unwrap_or_else(|| client.new_id());
    let WithSeats { outcome: verdict, claimed, at } = match text(request, "call") {
        "new_id" => return Ok(json!({"id": id})),
        "commit" => client.claim(Transaction { id, ops: ops(request), basis: None }).await?,
        "lookup" => match client.lookup_claim(id).await? {
            Some(found) => found.map(Verdict::from),
            None => return Ok(outcome(id, Verdict::Unknown(id))),
        },
        "resolve" => client.resolve_claim(id).await?.map(Verdict::from),
        "changes" => {
            let (mut feed, mut heard) =
                (client.changes(text(request, "snapshot").parse()?), Vec::new());
            if let Some(prefix) = request["partition"].as_str() {
                feed = feed.within(prefix);
            }
            while heard.iter().all(|(it, _)| *it != id) {
                heard
                    .extend(feed.next().await?.transactions.iter().map(|it| (it.id, it.ops.len())));
            }
            return Ok(json!({"results": heard}));
        }
        "read" => {
            let steps = steps::list(request, "reads");
            let reads = steps.iter().map(|step| read(step, None)).collect();
            let response = match request["snapshot"].as_str() {
                Some(at) => client.read_at(at.parse()?, reads).await?,
                None => client.read(reads).await?,
            };
            let results = steps.iter().zip(response.results).map(|(step, it)| shown(step, it).0);
            return Ok(json!({"snapshot": response.snapshot, "results": Vec::from_iter(results)}));
        }
        "timestamp_at" => {
            let date = Date(request["unix_ms"].as_u64().unwrap_or(0));
            return Ok(json!({"timestamp": client.timestamp_at(date).await?}));
        }
        "pin" => {
            let (ttl, at) = (milliseconds(&request["for_ms"]), request["snapshot"].as_str());
            let pinned = client.pin(text(request, "key"), ttl, at.map(str::parse).transpose()?);
            return Ok(json!({"snapshot": pinned.await?}));
        }
        "unpin" => return Ok(client.unpin(text(request, "key")).await.map(|()| json!({}))?),
        "rows" => return rows(client, request).await,
        "scan" => return scan(client, request).await,
        "body" => return body(client, request).await,
        "count" => return count(client, request, saved).await,
        _ => return Ok(sell(client, request).await),
    };
    let mut said = outcome(id, verdict);
    if !claimed.is_empty() {
        said["claimed"] = json!(claimed);
    }
    if let Some(at) = at.filter(|_| request["placed"] == true) {
        said["at"] = json!(at);
    }
    Ok(said)
}

async fn scan(client: &Client, request: &Value) -> Result<Value> {
    let (step, mut items) = (&request["reads"][0], Vec::new());
    let mut response = client.read(vec![read(step, None)]).await?;
    response.warnings.iter().for_each(|it| eprintln!("ledgerline: {it}"));
    if !ops(request).is_empty() {
        let _ = client.commit(ops(request)).await?;
    }
    loop {
        let (page, next) = shown(step, response.results.remove(0));
        items.extend(page.as_array().into_iter().flatten().cloned());
        if next.is_none() {
            return Ok(json!({"results": items}));
        }
        response = client.read_at(response.snapshot, vec![read(step, next)]).await?;
    }
}

async fn rows(client: &Client, request: &Value) -> Result<Value> {
    let (at, mut found) = (text(request, "snapshot").parse()?, Vec::new());
    let limit = request["limit"].as_u64().unwrap_or(0) as u32;
    let mut scans =
        Vec::from_iter((0..3).map(|part| StoreScan { part, parts: 3, after: None, limit }));
    while let Some(scan) = scans.pop() {
        let page = client.scan_store(text(request, "key"), at, scan.clone()).await?;
        scans.extend(page.next.map(|next| StoreScan { after: Some(next), ..scan }));
        found.extend(page.items.into_iter().map(|row| match row {
            Row::Value { partition, item } => match item.value {
                kv::Value::Text(it) => json!([partition, item.key, it, item.version]),
                kv::Value::Counter(it) => {
                    json!([partition, item.key, it.to_string(), item.version])
                }
            },
            Row::Document { partition, item } => {
                json!([partition, item.key, item.body.as_str(), item.version])
            }
            Row::Account { account, balance, overdraft, currency } => {
                json!([account, currency.unwrap_or_default(), balance.to_string(), overdraft])
            }
        }));
    }
    Ok(json!({"results": found}))
}

async fn count(client: &Client, request: &Value, saved: Option<TxnId>) -> Result<Value> {
    let (mut meanwhile, other, request) = (ops(request), client.clone(), request.clone());
    let body = async move |transaction: &mut ledgerline_client::Interactive| {
        let (partition, key) = (text(&request, "partition"), text(&request, "key"));
        let answers = transaction.read(vec![orders().get(partition, key)]).await?;
        let [Answer::Document(Some(found))] = &answers[..] else { return Err(anyhow!("absent")) };
        let mut fields: steps::Fields = serde_json::from_str(found.value.as_str())?;
        let count = fields["count"].get().parse::<i64>()? + 1;
        if Some(count) > request["most"].as_i64() {
            return Err(anyhow!("sold out"));
        }
        fields.insert("count".into(), serde_json::value::to_raw_value(&count)?);
        let body = steps::document(&serde_json::to_string(&fields)?);
        transaction.push(orders().put(partition, key, body));
        if !meanwhile.is_empty() {
            let _ = other.commit(std::mem::take(&mut meanwhile)).await?;
        }
        Ok(count)
    };
    let (verdict, value) = match saved {
        Some(id) => client.transact_with_id(id, body).await?,
        None => client.transact(body).await.map(|(verdict, value)| (verdict, Some(value)))?,
    };
    let mut said = outcome(saved.unwrap_or_else(TxnId::generate), verdict);
    said["value"] = json!(value);
    Ok(said)
}

/// Takes a seat, and leaves the payment to other work. Only what the body awaits can borrow its transaction.
async fn body(client: &Client, request: &Value) -> Result<Value> {
    let (client, way, ops) = (client.clone(), text(request, "key").to_owned(), ops(request));
    let body = async move |transaction: &mut ledgerline_client::Interactive| {
        if way == "does-nothing" {
            return Ok(());
        }
        transaction.push(ops[0].clone());
        match way.as_str() {
            "throws" => panic!("no price"),
            "failed" => return Err(anyhow!("no price")),
            "cancelled" => pending().await,
            "finished" => tokio::task::yield_now().await,
            "leaves-other-work" | "starts-a-worker" => drop(tokio::spawn(pending::<()>())),
            _ => return Err(anyhow!("no such way")),
        }
        transaction.push(ops[1].clone());
        Ok(())
    };
    let patience = milliseconds(&request["timeout_ms"]);
    let call = async move { tokio::time::timeout(patience, client.transact(body)).await };
    let (verdict, ()) = tokio::spawn(call).await???;
    Ok(outcome(TxnId::generate(), verdict))
}

async fn sell(client: &Client, request: &Value) -> Value {
    let (end, mut callers) = (Instant::now() + milliseconds(&request["for_ms"]), JoinSet::new());
    for caller in 0..request["callers"].as_u64().unwrap_or(0) {
        let (client, sale) = (client.clone(), text(request, "sale").to_owned());
        callers.spawn(async move {
            let (mut committed, mut failures) = (0, Vec::new());
            for n in (0..).take_while(|_| Instant::now() < end) {
                let event = &*format!("{sale}/event-{}", (64.0 * fastrand::f64().powi(3)) as u32);
                let buyer = &*format!("{sale}/buyer-{}", fastrand::u32(..1000));
                let order = &*format!("{caller}-{n}");
                let body = json!({"event": event, "total": 4500});
                let checkout = vec![
                    seats().put(event, order, buyer).if_absent().into(),
                    payments().transfer(buyer, event, 4500).into(),
                    orders().put(buyer, order, body).if_absent().into(),
                ];
                let id = client.new_id();
                match client.commit(Transaction { id, ops: checkout, basis: None }).await {
                    Ok(Verdict::Committed(_)) => committed += 1,
                    Ok(verdict) => failures.push(outcome(id, verdict)),
                    Err(rejection) => failures.push(failure(rejection.into())),
                }
            }
            (committed, failures)
        });
    }
    let (committed, failures): (Vec<u64>, Vec<_>) = callers.join_all().await.into_iter().unzip();
    json!({"committed": committed.iter().sum::<u64>(), "failures": failures.concat()})
}

fn outcome(id: TxnId, verdict: Verdict) -> Value {
    match verdict {
        Verdict::Committed(at) => json!({"outcome": "committed", "id": id, "timestamp": at}),
        Verdict::Aborted { reason, op } => {
            json!({"outcome": "aborted", "reason": reason, "op": op.map_or(-1, i32::from)})
        }
        Verdict::Unknown(id) => json!({"outcome": "unknown", "id": id}),
    }
}

fn failure(error: anyhow::Error) -> Value {
    match (error.downcast_ref::<Error>(), error.downcast_ref::<Rejection>()) {
        (Some(Error::Rejected(rejection)), _) | (_, Some(rejection)) => {
            json!({"outcome": "rejected", "field": rejection.field()})
        }
        (Some(error), _) => json!({"outcome": "unavailable", "detail": error.to_string()}),
        _ => json!({"outcome": error.to_string()}),
    }
}

/// A time that is not given is a day.
fn milliseconds(count: &Value) -> Duration {
    Duration::from_millis(count.as_u64().unwrap_or(86_400_000))
}
