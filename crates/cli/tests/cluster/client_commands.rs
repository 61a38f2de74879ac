//! `send`, `read`, `lookup`, `resolve` and `locks`, as a script uses them.

use std::io::Write;
use std::process::{Command, Stdio};

use ledgerline_model::TxnId;
use serde_json::{Value, json};

use crate::harness::*;

const ERROR: i32 = 1;
const USAGE: i32 = 2;
const ABORTED: i32 = 3;
const UNKNOWN: i32 = 4;

/// Runs a command that must exit with `code`, and returns its output or else its complaint.
#[track_caller]
pub fn ledgerline(cluster: &Cluster, words: &str, input: &Value, code: i32) -> String {
    let mut command = Command::new(BINARY);
    command.args(words.split(' ')).env("LEDGERLINE_CLUSTER", cluster.cluster_file());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    // Most commands never read it.
    let _ = write!(child.stdin.take().unwrap(), "{input}");
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(code), "{words}: {output:?}");
    String::from_utf8(if output.stdout.is_empty() { output.stderr } else { output.stdout }).unwrap()
}

fn parsed(text: String) -> Value {
    serde_json::from_str(&text).unwrap()
}

fn take_seat(key: &str, value: &str) -> Value {
    json!({"op": "kv.put", "store": "seats", "partition": "A", "key": key, "value": value, "if": "absent"})
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_outcome_has_its_exit_code() {
    let cluster = Cluster::small().await;
    let send = |body: &Value, code| ledgerline(&cluster, "send - --json", body, code);
    let ask = |words: String, code| ledgerline(&cluster, &words, &Value::Null, code);
    let mut sale = json!({"ops": [take_seat("1", "ada")], "timeout_ms": 60_000});

    let bought = parsed(send(&sale, 0));
    let id = bought["id"].as_str().unwrap();
    assert_eq!(parsed(ask(format!("lookup {id} --json"), 0)), bought);
    assert_eq!(parsed(send(&sale, ABORTED))["reason"], "condition_failed");
    sale["id"] = id.into();
    assert_eq!(parsed(send(&sale, 0)), bought);
    sale["ops"][0]["key"] = "2".into();
    assert!(send(&sale, ERROR).contains("other content"));
    sale["ops"][0]["key"] = 2.into();
    assert!(send(&sale, ERROR).contains("ops[0].key"));

    let unused = TxnId::generate();
    assert!(ask(format!("lookup {unused}"), UNKNOWN).contains("never seen"));
    assert!(ask(format!("resolve {unused}"), ABORTED).contains("aborted: cancelled"));
    assert!(ask("lookup 17".into(), USAGE).contains("UUIDv7"));

    cluster.kill_all();
    let unsent = json!({"ops": [take_seat("3", "ada")], "timeout_ms": 200});
    assert_eq!(parsed(send(&unsent, UNKNOWN))["outcome"], "unknown");
    ask(format!("resolve {id}"), UNKNOWN);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_shows_each_type_of_store_and_no_control_characters() {
    let cluster = Cluster::small().await;
    cluster.open_accounts([("ada".to_owned(), 70)]).await;
    let before = cluster.commit(vec![seats().put("A", "1", "\x1b[2Jada").into()]).await;
    let order = orders().put("ada", "o", json!({"seat": 2}));
    cluster.commit(vec![seats().put("A", "2", "bob").into(), order.into()]).await;
    let read =
        |words: &str, code| ledgerline(&cluster, &format!("read {words}"), &Value::Null, code);

    assert!(read("seats A 1", 0).contains(r"\u{1b}[2Jada"));
    assert_eq!(read(&format!("seats A 2 --snapshot {before}"), 0), "absent\n");
    let first = read("seats A --limit 1", 0);
    assert!(!first.contains("bob") && first.contains("--after 1"), "{first}");
    let rest = read("seats A --after 1", 0);
    assert!(rest.contains("bob") && !rest.contains("ada"), "{rest}");
    assert!(read("orders ada o", 0).contains(r#"{"seat":2}"#));
    let account = read("payments ada", 0);
    assert!(account.starts_with("balance 70\n") && account.contains("+70     bank"), "{account}");
    let later_page = read(&format!("payments ada --after {before}"), 0);
    assert!(later_page.starts_with("latest balance 70\n"), "{later_page}");
    assert!(read("stock A", ERROR).contains("only seats, payments, orders"));
    read("seats", USAGE);
    read("--json", USAGE);

    let reads = json!({"reads": [{"op": "ledger.balance", "store": "payments", "account": "ada"}]});
    let results = parsed(ledgerline(&cluster, "read --file - --json", &reads, 0));
    assert_eq!(results["results"], json!([{"balance": 70, "balance_text": "70"}]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn locks_names_the_holder_and_the_silent_shard() {
    let cluster = Cluster::small().await;
    assert_eq!(ledgerline(&cluster, "locks", &Value::Null, 0), "No key is held.\n");
    cluster.group("orders-0").members.into_iter().for_each(|node| cluster.pause(node));
    let (client, order) = (cluster.client.clone(), orders().put("ada", "o", json!({})));
    let sale = vec![seats().put("A", "1", "ada").if_absent().into(), order.into()];
    let sale = ledgerline_client::Commit::encode(sale, &client);
    let id = sale.id().to_string();
    tokio::spawn(async move { client.commit(sale).await });
    until("the seat's holder to be listed", async || {
        let table = ledgerline(&cluster, "locks", &Value::Null, ERROR);
        table.lines().any(|line| line.starts_with(&id) && line.ends_with("seats-0  A 1"))
    })
    .await;
    let locks = parsed(ledgerline(&cluster, "locks --json", &Value::Null, ERROR));
    assert_eq!(locks["silent"], json!(["orders-0"]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_can_log_json() {
    let cluster = Cluster::small().await;
    let node = cluster.group("seats-0").members[0];
    cluster.kill(node);
    std::fs::remove_file(cluster.log_file(node)).unwrap();
    cluster.start_node_with(node, &cluster.cluster_file(), &["--log-format", "json"]).unwrap();
    cluster.wait_ready().unwrap();
    cluster.stop(node);
    let log = std::fs::read_to_string(cluster.log_file(node)).unwrap();
    let events: Vec<_> = log.lines().map(|line| parsed(line.into())).collect();
    assert!(!events.is_empty());
    assert!(events.iter().all(|event| event["level"].is_string() && event["message"].is_string()));
}

#[test]
fn bash_completes_a_command() {
    let script = r#"source <("$0" completions bash)
        COMP_WORDS=(ledgerline reso) COMP_CWORD=1
        _ledgerline ledgerline reso ledgerline && echo "${COMPREPLY[@]}""#;
    let output = Command::new("bash").args(["-c", script, BINARY]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "resolve\n");
}
