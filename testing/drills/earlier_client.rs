//! An application that `earlier-clients.sh` builds against an earlier release's Rust client.
//!
//! Its argument is a name that the cluster has not seen.

use std::{env, fs};

use ledgerline_client::model::{Answer, Outcome, Reason};
use ledgerline_client::{Client, Credentials, Documents, Error, Kv, Ledger, Verdict};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let event = &env::args().nth(1).ok_or("name an event")?;
    let buyer = &format!("{event}-buyer");
    let credentials = Credentials {
        token: env::var("LEDGERLINE_TOKEN").ok().map(|it| it.parse()).transpose()?,
        authority: env::var("LEDGERLINE_CA").ok().map(fs::read_to_string).transpose()?,
        app: None,
    };
    let client = Client::connect_as(&[env::var("LEDGERLINE_URL")?], credentials).await?;
    let (seats, payments) = (Kv::new("seats"), Ledger::new("payments"));
    let orders = Documents::new("orders");

    let open = vec![payments.open(buyer).overdraft().into(), payments.open(event).into()];
    assert!(matches!(client.commit(open).await?, Verdict::Committed(_)));
    // Enough blocks that every shard has some.
    for block in (0..40).map(|number| format!("{event}/{number}")) {
        let checkout = vec![
            seats.put(&block, "12", buyer).if_absent().into(),
            payments.transfer(buyer, event, 100).into(),
            orders.put(buyer, &block, serde_json::json!({"seats": ["12"]})).into(),
        ];
        assert!(matches!(client.commit(checkout.clone()).await?, Verdict::Committed(_)));
        let taken = Verdict::Aborted { reason: Reason::ConditionFailed, op: Some(0) };
        assert_eq!(client.commit(checkout).await?, taken);
        let seat = client.read(vec![seats.get(&block, "12")]).await?.results;
        assert!(matches!(seat[..], [Answer::Value(Some(_))]));
    }

    let id = client.new_id();
    for refunded in [Some(4000), None] {
        let refund = client.transact_with_id(id, async |txn| {
            let answers = txn.read(vec![payments.balance(event)]).await?;
            let [Answer::Balance(Some(amount @ 1..))] = answers[..] else { return Ok(0) };
            txn.push(payments.transfer(event, buyer, amount));
            Ok::<_, Error>(amount)
        });
        assert!(matches!(refund.await?, (Verdict::Committed(_), amount) if amount == refunded));
    }
    let outcome = client.resolve(id).await?;
    assert!(matches!(outcome, Outcome::Committed { .. }));
    assert_eq!(client.lookup(id).await?, Some(outcome));

    let lists =
        client.read(vec![payments.entries(event).into(), orders.scan(buyer).into()]).await?;
    let [Answer::Entries(entries), Answer::Documents(bought)] = &lists.results[..] else {
        panic!("{lists:?}")
    };
    assert_eq!((entries.items.len(), bought.items.len()), (41, 40));
    Ok(())
}
