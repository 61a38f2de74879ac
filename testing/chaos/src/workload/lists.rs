//! Lists that are only ever appended to, in all three stores.
//!
//! A key-value string or a document holds its list as a JSON array, and is appended to by an
//! interactive transaction. An account's list is the amounts of its entries, so it is appended to
//! blindly, by a transfer. Every element is unique in its list: it is the number of its visit.

use ledgerline_client::{Documents, Kv, Ledger};
use ledgerline_model::{Action, Answer, Basis, Json, Op, Read, doc, kv, ledger};

use super::{ORDERS, PAYMENTS, SEATS, Visit, Workload};

const KIND: &str = "list";
const KEY: &str = "elements";
/// The most lists in one transaction.
pub const WIDEST: usize = 4;
const LISTS: u64 = 6_000;
const LISTS_IN_USE: u64 = 36;
const VISITS_PER_LIST: u64 = 50;

#[derive(Clone, Copy, PartialEq)]
enum Home {
    Seats,
    Payments,
    Orders,
}

struct List {
    name: String,
    home: Home,
}

pub fn accounts(workload: &Workload) -> impl Iterator<Item = String> {
    let lists = (0..LISTS).map(|number| List::new(workload, number));
    lists.filter(|list| list.home == Home::Payments).map(|list| list.name)
}

/// The list that was read and its elements, if a list was read.
pub fn observed<'a>(read: &'a Read, answer: &Answer) -> Option<(&'a str, Vec<i64>)> {
    let name = Some(read.query.partition()).filter(|name| name.starts_with(KIND))?;
    let of_value = |value: &kv::Value| match value {
        kv::Value::Text(text) => parse(text),
        kv::Value::Counter(count) => vec![*count],
    };
    let elements = match answer {
        Answer::Value(found) => found.as_ref().map(|it| of_value(&it.value)),
        Answer::Values(page) => page.items.first().map(|it| of_value(&it.value)),
        Answer::Document(found) => found.as_ref().map(|it| parse(it.value.as_str())),
        Answer::Documents(page) => page.items.first().map(|it| parse(it.body.as_str())),
        Answer::Entries(page) => Some(page.items.iter().map(|entry| entry.amount).collect()),
        Answer::Balance(_)
        | Answer::Timer(_)
        | Answer::Timers(_)
        | Answer::Resume(_)
        | Answer::Rows(_) => return None,
    };
    Some((name, elements.unwrap_or_default()))
}

/// The list that is appended to and its new element, if that is what the operation does.
pub fn appended(op: &Op) -> Option<(&str, i64)> {
    let name = op.action.partitions().find(|name| name.starts_with(KIND))?;
    match &op.action {
        Action::Kv(kv::Op { change: kv::Change::Put(text), .. }) => {
            Some((name, parse(text).pop()?))
        }
        Action::Doc(doc::Op { change: doc::Change::Put(Json(text)), .. }) => {
            Some((name, parse(text).pop()?))
        }
        Action::Ledger(ledger::Op::Transfer { amount, .. }) => Some((name, *amount)),
        _ => None,
    }
}

/// Anything else is left to the checker of reads, which knows what was written.
fn parse(text: &str) -> Vec<i64> {
    serde_json::from_str(text).unwrap_or_default()
}

impl List {
    fn new(workload: &Workload, number: u64) -> Self {
        let home = [Home::Seats, Home::Payments, Home::Orders][(number % 3) as usize];
        Self { name: workload.name(KIND, number % LISTS), home }
    }

    fn read(&self) -> Read {
        match self.home {
            Home::Seats => Kv::new(SEATS).get(&self.name, KEY),
            Home::Payments => Ledger::new(PAYMENTS).entries(&self.name).limit(2_000).into(),
            Home::Orders => Documents::new(ORDERS).get(&self.name, KEY),
        }
    }

    fn append(&self, mut elements: Vec<i64>, element: i64, mint: String) -> Op {
        elements.push(element);
        let array = serde_json::Value::from(elements);
        match self.home {
            Home::Seats => Kv::new(SEATS).put(&self.name, KEY, array.to_string()).into(),
            Home::Payments => Ledger::new(PAYMENTS).transfer(mint, &self.name, element).into(),
            Home::Orders => Documents::new(ORDERS).put(&self.name, KEY, array).into(),
        }
    }
}

impl Visit {
    pub(super) async fn read_lists(&mut self) {
        let reads = self.some_lists().iter().map(List::read).collect();
        self.read(reads).await;
    }

    /// Some of the lists are only read, which is where write skew would show.
    pub(super) async fn append_to_lists(&mut self) {
        let lists = self.some_lists();
        let written = self.rng.usize(1..=lists.len());
        let is_blind = |at: usize| at < written && lists[at].home == Home::Payments;
        let reads =
            Vec::from_iter((0..lists.len()).filter(|&at| !is_blind(at)).map(|at| lists[at].read()));
        let (mut basis, mut seen) = (None, Vec::new());
        if !reads.is_empty() {
            let Some(response) = self.read(reads.clone()).await else { return };
            let answers = reads.iter().zip(&response.results);
            seen.extend(answers.filter_map(|(read, it)| Some(observed(read, it)?.1)));
            basis = Some(Basis::new(response.snapshot, reads));
        }
        let mut seen = seen.into_iter();
        let append = |at: usize| {
            let elements = if is_blind(at) { None } else { seen.next() };
            let element = self.number as i64 + 1;
            lists[at].append(elements.unwrap_or_default(), element, self.workload.mint(at))
        };
        let ops = (0..written).map(append).collect();
        self.commit(ops, basis).await;
    }

    fn some_lists(&mut self) -> Vec<List> {
        let (first, count) = (self.number / VISITS_PER_LIST, self.rng.usize(1..=WIDEST));
        let mut numbers = Vec::from_iter(first..first + LISTS_IN_USE);
        self.rng.shuffle(&mut numbers);
        numbers[..count].iter().map(|&number| List::new(&self.workload, number)).collect()
    }
}
