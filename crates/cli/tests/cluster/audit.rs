//! The benchmark's audit must fail when it should. Each test plants one kind of wrong in a real
//! cluster, by changing some checkouts on their way to it, and names the rules that must notice.

use std::{collections::BTreeSet, sync::Arc, thread};

use anyhow::Result;
use ledgerline_bench::ledgerline::{Connection, Schema};
use ledgerline_bench::{
    Account, Bench, Overrides, Part, Payment, ReadError, Rule, Sale, Section, Servers, Sold,
    StoredOrder, Target, Ticket, Trace, Venue, Workload,
};
use ledgerline_client::{Client, Verdict};
use ledgerline_model::{Action, Op, Outcome, Timestamp, Topology, Transaction, TxnId};

use crate::harness::{Cluster, orders, payments, seats};

const WORKLOAD: &str = "accounts = 200\nevents = 2\nblocks = 3\nblock_seats = 20\nparty = [0, 1]\n\
    collide_share = 0.3\n[[phase]]\nseconds = 1\nrate = 200\nreads = 100";

/// Changes a checkout's operations: its seats, then its transfer, then its order.
type Tamper = fn(&mut Vec<Op>);

#[tokio::test]
async fn the_audit_finds_what_was_planted_and_nothing_else() {
    let plants: [(&str, Tamper, &[Rule]); 7] = [
        ("nothing", |_| {}, &[]),
        ("doublesale", sell_regardless, &[Rule::OneOwner, Rule::AllOrNothing]),
        (
            "lostpayment",
            |ops| drop(ops.remove(ops.len() - 2)),
            &[Rule::AllOrNothing, Rule::Balances],
        ),
        ("noorder", |ops| drop(ops.pop()), &[Rule::AllOrNothing]),
        ("missingseat", |ops| drop(ops.remove(0)), &[Rule::AllOrNothing]),
        (
            "falsetaken",
            |ops| ops.push(seats().check("no", "such").if_present().into()),
            &[Rule::TrueRefusals],
        ),
        ("falsefunds", pay_too_much, &[Rule::TrueRefusals]),
    ];
    let cluster = Cluster::small().await;
    thread::scope(|scope| {
        for (name, tamper, expected) in plants {
            let address = (cluster.topology().clone(), tamper);
            scope.spawn(move || {
                let found = violated::<Planted>(name, &address, &Untouched);
                // The run's own spot checks may or may not meet a tampered checkout, and a seat
                // that is missing may be sold again.
                let by_chance = [Rule::WholeReads, Rule::ReadBack, Rule::OneOwner];
                let is_explained = |rule| {
                    expected.contains(rule) || !expected.is_empty() && by_chance.contains(rule)
                };
                assert!(expected.iter().all(|rule| found.contains(rule)), "{name}: {found:?}");
                assert!(found.iter().all(is_explained), "{name}: {found:?}");
            });
        }
    });
}

#[tokio::test]
async fn the_second_audit_finds_what_a_restart_changed() {
    struct Meddling(Arc<Topology>);

    impl Servers for Meddling {
        fn describe(&self) -> String {
            String::new()
        }

        /// Account 200 is the audit's own, which has just bought the unsold seats.
        fn crash_and_restart(&self) -> Result<bool> {
            tokio::runtime::Runtime::new()?.block_on(async {
                let stray = orders().put(
                    "restart/200",
                    "1",
                    serde_json::json!({"amount": 1, "payload": "", "status": "paid"}),
                );
                let verdict = Client::new(self.0.clone()).commit(vec![stray.into()]).await?;
                Ok(matches!(verdict, Verdict::Committed(_)))
            })
        }
    }

    let cluster = Cluster::small().await;
    let topology = cluster.topology().clone();
    let run = move || {
        violated::<Connection>("restart", &topology.clone().into(), &Meddling(topology.clone()))
    };
    assert_eq!(thread::spawn(run).join().unwrap(), [Rule::AllOrNothing].into());
}

fn sell_regardless(ops: &mut Vec<Op>) {
    for op in ops {
        if let Action::Kv(seat) = &mut op.action {
            seat.condition = None;
        }
    }
}

fn pay_too_much(ops: &mut Vec<Op>) {
    ops.push(payments().transfer("falsefunds/0", "falsefunds/1", 1 << 40).into());
}

fn violated<T: Target>(run: &str, address: &T::Address, servers: &dyn Servers) -> BTreeSet<Rule> {
    let overrides = Overrides::default();
    let workload = Workload::parse(WORKLOAD, &overrides).unwrap();
    let bench =
        Bench { title: run.into(), workload, overrides, run: run.into(), part: Part::WHOLE };
    let report = bench.run::<T>(address, servers).unwrap();
    assert_eq!(report.passed(), report.violations.is_empty());
    report.violations.into_keys().collect()
}

struct Untouched;

impl Servers for Untouched {
    fn describe(&self) -> String {
        String::new()
    }
}

/// The real connection, but for every third of the generator's checkouts.
struct Planted {
    honest: Connection,
    client: Client,
    schema: Schema,
    tamper: Tamper,
}

impl Target for Planted {
    type Address = (Arc<Topology>, Tamper);
    type View = <Connection as Target>::View;

    fn load_batch((topology, _): &Self::Address) -> u32 {
        Connection::load_batch(&topology.clone().into())
    }

    async fn connect((topology, tamper): &Self::Address, venue: &Venue) -> Result<Self> {
        let (honest, client) = (
            Connection::connect(&topology.clone().into(), venue).await?,
            Client::new(topology.clone()),
        );
        Ok(Self { honest, client, schema: Schema::new(venue)?, tamper: *tamper })
    }

    async fn checkout(
        &self,
        id: TxnId,
        order: Ticket,
        sale: &Sale,
        _: Option<&Self::View>,
    ) -> Result<Option<Outcome>> {
        let mut ops = self.schema.checkout(order, sale);
        if order.lane == 0 && order.index % 3 == 1 {
            (self.tamper)(&mut ops);
        }
        Ok(self.client.commit(Transaction { id, ops, basis: None }).await?.outcome())
    }

    async fn open(&self, accounts: &[(Account, i64)]) -> Result<()> {
        self.honest.open(accounts).await
    }

    async fn look(&self, sale: &Sale) -> Result<Self::View, ReadError> {
        self.honest.look(sale).await
    }

    async fn refund(&self, id: TxnId, order: Ticket, sale: &Sale) -> Result<Option<Outcome>> {
        self.honest.refund(id, order, sale).await
    }

    async fn resolve(&self, id: TxnId) -> Result<Outcome> {
        self.honest.resolve(id).await
    }

    async fn outcome(&self, id: TxnId) -> Result<Option<Outcome>> {
        self.honest.outcome(id).await
    }

    async fn trace(
        &self,
        id: TxnId,
        order: Ticket,
        sale: &Sale,
        since: Timestamp,
    ) -> Result<Trace> {
        self.honest.trace(id, order, sale, since).await
    }

    async fn sections(&self, sections: &[Section]) -> Result<Vec<Sold>, ReadError> {
        self.honest.sections(sections).await
    }

    async fn balances(&self, accounts: &[Account]) -> Result<Vec<Option<i64>>> {
        self.honest.balances(accounts).await
    }

    async fn payments<C: Default + Extend<Payment>>(&self, accounts: &[Account]) -> Result<Vec<C>> {
        self.honest.payments(accounts).await
    }

    async fn orders(&self, buyers: &[u32]) -> Result<Vec<Vec<StoredOrder>>> {
        self.honest.orders(buyers).await
    }
}
