//! What exists before the first buyer arrives. Seats are loaded only for a workload with claims.
//! Otherwise an absent seat is free. An absent counter is always 0.

use std::ops::Range;

use anyhow::Result;

use crate::crew::Crew;
use crate::draw::Draws;
use crate::{Account, Part, Section, Target, Workload};

/// How many unsold seats one audit buys, at most.
pub const AUDIT_PURCHASES: usize = 1_000;
/// Far more than two audits can spend.
const AUDITOR_BALANCE: i64 = 1_000_000;
/// How many seats one call loads, at most.
const SEATS_AT_ONCE: u32 = 2_000;

struct Batch {
    kind: fn(u32) -> Account,
    numbers: Range<u32>,
}

impl Batch {
    fn accounts(&self) -> impl Iterator<Item = Account> {
        self.numbers.clone().map(self.kind)
    }
}

/// Every account of the run: the slots', the buyers' and the auditors'.
fn batches(workload: &Workload, part: Part, size: u32) -> Vec<Batch> {
    let cut = |kind, count: u32| {
        let firsts = (0..count).step_by(size as usize);
        firsts.map(move |first| Batch { kind, numbers: first..count.min(first + size) })
    };
    let slots = cut(Account::Slot as fn(u32) -> Account, workload.events);
    slots.chain(cut(Account::Buyer, buyers(workload, part))).collect()
}

/// How many accounts buy: the workload's, and an auditor for each part.
pub fn buyers(workload: &Workload, part: Part) -> u32 {
    workload.accounts + part.count
}

/// The buyer as whom this part's audit buys unsold seats.
pub fn auditor(workload: &Workload, part: Part) -> u32 {
    workload.accounts + part.index
}

pub fn opening_balance(workload: &Workload, account: Account) -> i64 {
    match account {
        Account::Buyer(number) if number < workload.funded_accounts() => workload.balance,
        Account::Buyer(number) if number >= workload.accounts => AUDITOR_BALANCE,
        Account::Buyer(_) | Account::Slot(_) => 0,
    }
}

pub fn load<T: Target>(crew: &Crew<T>, workload: &Workload) -> Result<()> {
    let batches = batches(workload, crew.part, T::load_batch(crew.address));
    crew.share(
        &format!("loading {} accounts", workload.accounts),
        &batches,
        async |target, batch| {
            let accounts =
                batch.accounts().map(|account| (account, opening_balance(workload, account)));
            target.open(&accounts.collect::<Vec<_>>()).await
        },
    )?;
    if !workload.is_preloaded() {
        return Ok(());
    }
    let blocks = preloaded_blocks(workload);
    let label = format!("loading {} seats", blocks.len() as u64 * u64::from(workload.block_seats));
    let firsts = (0..workload.block_seats).step_by(SEATS_AT_ONCE as usize);
    let ranges = firsts.map(|first| first..workload.block_seats.min(first + SEATS_AT_ONCE));
    let pieces = blocks.iter().flat_map(|&block| ranges.clone().map(move |seats| (block, seats)));
    let pieces = Vec::from_iter(pieces);
    let jobs = pieces.chunks((SEATS_AT_ONCE / workload.block_seats).max(1) as usize);
    crew.share(&label, &Vec::from_iter(jobs), async |target, seats| target.load_seats(seats).await)
}

/// Every block that the run can put on sale.
fn preloaded_blocks(workload: &Workload) -> Vec<Section> {
    let draws = Draws::new(workload, Part::WHOLE);
    let races = (Section::FIRST_RACE..).take(workload.races().count());
    let mut blocks =
        Vec::from_iter(races.map(|event| Section { slot: draws.slot_id(0), event, block: 0 }));
    for rank in 0..workload.events {
        let slot = draws.slot_id(rank);
        for event in 0..draws.preloaded_events(rank).unwrap_or(0) {
            blocks.extend((0..workload.blocks).map(|block| Section { slot, event, block }));
        }
    }
    blocks
}
