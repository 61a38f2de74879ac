//! An on-sale, with everything in short supply: seats, money and stock.

use ledgerline_client::{Documents, Kv, Ledger};
use ledgerline_model::{Answer, Op, ReadRequest, Versioned, kv};
use serde_json::json;

use super::{ORDERS, PAYMENTS, SEATS, Visit, Workload};

const BUYERS: u64 = 400;
const EVENTS: u64 = 2;
/// Accounts with so little money that nearly every transfer depends on those still undecided.
const PURSES: u64 = 6;
const COUNTERS: u64 = 4;
const SECTION_SEATS: u32 = 32;
const SECTIONS_ON_SALE: u64 = 4;
const VISITS_PER_SECTION: u64 = 60;
const PRICE: i64 = 10;

pub fn accounts(workload: &Workload) -> impl Iterator<Item = String> {
    let all = |kind, count| (0..count).map(move |number| workload.name(kind, number));
    all("buyer", BUYERS).chain(all("event", EVENTS)).chain(all("purse", PURSES))
}

pub fn funds(workload: &Workload) -> impl Iterator<Item = Op> {
    let all = |kind, count, amount| {
        let fund = move |it| Ledger::new(PAYMENTS).transfer(workload.mint(0), it, amount).into();
        (0..count).map(move |number| fund(workload.name(kind, number)))
    };
    all("buyer", BUYERS, 10 * PRICE).chain(all("purse", PURSES, 20))
}

impl Visit {
    pub(super) async fn check_out(&mut self) {
        let (seats, payments) = (Kv::new(SEATS), Ledger::new(PAYMENTS));
        let ((section, event), buyer) = (self.section(), self.one_of("buyer", BUYERS));
        let (order, count) = (self.number.to_string(), self.rng.u32(1..=4));
        let first = self.rng.u32(..=SECTION_SEATS - count);
        let take = |seat: u32| seats.put(&section, seat.to_string(), format!("{buyer} {order}"));
        let mut ops = Vec::from_iter((first..first + count).map(|it| take(it).if_absent().into()));
        let body = json!({"section": section, "first": first, "count": count});
        ops.extend([
            payments.transfer(&buyer, &event, PRICE * i64::from(count)).into(),
            Documents::new(ORDERS).put(&buyer, order, body).if_absent().into(),
            seats.add(event, "sold", count.into()).into(),
        ]);
        self.commit(ops, None).await;
        if self.rng.u32(..6) == 0 {
            let top_up = payments.transfer(self.workload.mint(0), buyer, 5 * PRICE);
            self.commit(vec![top_up.into()], None).await;
        }
    }

    /// Frees a seat, so that "taken" can stop being true.
    pub(super) async fn refund(&mut self) {
        let (seats, (section, event)) = (Kv::new(SEATS), self.section());
        let seat = self.rng.u32(..SECTION_SEATS).to_string();
        let Some(response) = self.read(vec![seats.get(&section, &seat)]).await else { return };
        let [Answer::Value(Some(Versioned { value: kv::Value::Text(holder), version }))] =
            &response.results[..]
        else {
            return;
        };
        let Some((buyer, order)) = holder.split_once(' ') else { return };
        let ops = vec![
            seats.delete(section, &seat).if_version(*version).into(),
            Ledger::new(PAYMENTS).transfer(&event, buyer, PRICE).memo("refund").into(),
            Documents::new(ORDERS).patch(buyer, order, json!({seat: "refunded"})).into(),
            seats.add(event, "sold", -1).min(0).into(),
        ];
        self.commit(ops, None).await;
    }

    pub(super) async fn pass_money_around(&mut self) {
        let from = self.rng.u64(..PURSES);
        let [from, to] = [from, (from + self.rng.u64(1..PURSES)) % PURSES]
            .map(|purse| self.workload.name("purse", purse));
        let transfer = Ledger::new(PAYMENTS).transfer(from, to, self.rng.i64(1..=20));
        self.commit(vec![transfer.into()], None).await;
    }

    /// A third are bound to abort in another store, so that undoing races with others' commits.
    pub(super) async fn count(&mut self) {
        let (seats, partition) = (Kv::new(SEATS), self.one_of("counter", COUNTERS));
        let mut ops = vec![seats.add(&partition, "visits", self.rng.i64(1..1_000)).into()];
        if self.rng.bool() {
            ops.push(seats.add(&partition, "stock", self.rng.i64(-5..=5)).min(0).max(20).into());
        }
        if self.rng.u32(..3) == 0 {
            let nowhere = self.one_of("buyer", BUYERS);
            ops.push(Documents::new(ORDERS).check(nowhere, "no such order").if_present().into());
        }
        self.commit(ops, None).await;
    }

    /// Looks at every store at once, and sometimes at the same snapshot again.
    pub(super) async fn audit(&mut self) {
        let (seats, payments) = (Kv::new(SEATS), Ledger::new(PAYMENTS));
        let ((section, event), buyer) = (self.section(), self.one_of("buyer", BUYERS));
        let mut reads = vec![
            seats.scan(section).into(),
            seats.get(&event, "sold"),
            payments.balance(event),
            payments.balance(&buyer),
            Documents::new(ORDERS).scan(buyer).limit(5).into(),
            seats.scan(self.one_of("counter", COUNTERS)).into(),
        ];
        reads.extend((0..PURSES).map(|purse| payments.balance(self.workload.name("purse", purse))));
        let Some(response) = self.read(reads.clone()).await else { return };
        if self.rng.u32(..4) == 0 {
            let (way, snapshot) = (self.way(), Some(response.snapshot));
            self.workload.recorder.read(way, ReadRequest { snapshot, reads }).await;
        }
    }

    /// One of the few that are on sale now, and its event.
    fn section(&mut self) -> (String, String) {
        let section = self.number / VISITS_PER_SECTION + self.rng.u64(..SECTIONS_ON_SALE);
        (self.workload.name("section", section), self.workload.name("event", section % EVENTS))
    }

    fn one_of(&mut self, kind: &str, count: u64) -> String {
        self.workload.name(kind, self.rng.u64(..count))
    }
}
