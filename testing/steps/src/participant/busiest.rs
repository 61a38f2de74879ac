//! The two shards whose one thread sets a limit: the hottest payee's, and that of a block which everybody claims from.

use std::collections::VecDeque;

use ledgerline_model::claim::{Claim, Run};
use ledgerline_model::{Action, StoreKind, Text, kv};
use ledgerline_protocol::{FrameWriter, Reply, Step};

use super::checkouts::{BUYERS, commit_in_waves, only, open_account, order_id, payment};
use super::rig::{Branch, Cost, Rig};

pub const LEGS: usize = 512_000;
pub const CLAIMS: usize = BLOCKS * BLOCK_SEATS / PARTY;
const BLOCKS: usize = 8;
const BLOCK_SEATS: usize = 50_000;
const ROW_SEATS: usize = 20;
const PARTY: usize = 4;
const SEATS_AT_ONCE: usize = 100;

/// Four legs in five credit one account. So many come in each wave, and so many stay undecided.
pub fn pay_one_account(wave: usize, pending: usize) -> Cost {
    let mut rig = Rig::of(StoreKind::Ledger);
    commit_in_waves(&mut rig, 0..BUYERS + 1, open_account);
    (rig.cost, rig.frames) = (Cost::default(), Some(FrameWriter::default()));
    let mut waves = VecDeque::new();
    for wave in Vec::from_iter(0..LEGS).chunks(wave) {
        let leg = |&n: &usize| rig.prepare_steps(payment(n, u8::from(n % 5 > 0)), None);
        waves.push_back(Vec::from_iter(wave.iter().map(leg)));
        rig.run(1);
        if waves.len() * wave.len() > pending {
            commit_oldest(&mut rig, &mut waves);
        }
    }
    commit_all(rig, waves)
}

/// Blocks sell out in turn. A wave has 100 claims, and stays undecided for eight more.
pub fn claim_from_one_block() -> Cost {
    let mut rig = Rig::of(StoreKind::Kv);
    // The later blocks push those that are sold out of the memtable.
    commit_in_waves(&mut rig, 0..2 * BLOCKS * BLOCK_SEATS / SEATS_AT_ONCE, free_seats);
    rig.run(1_000);
    (rig.cost, rig.frames) = (Cost::default(), Some(FrameWriter::default()));
    let mut waves = VecDeque::new();
    for wave in Vec::from_iter(0..CLAIMS).chunks(100) {
        let pick = |&n: &usize| rig.prepare_steps(only(0, Action::Claim(claim(n).into())), None);
        let branches = Vec::from_iter(wave.iter().map(pick));
        rig.run(1);
        for (&n, &branch) in std::iter::zip(wave, &branches) {
            let Some(Reply::Picked(first)) = rig.reply_to(branch) else {
                panic!("it has no seats")
            };
            let keys = Vec::from_iter(Run::new(&first, PARTY as u32).expect("a run").keys());
            rig.bind(branch, claim(n).takings(&keys).map(step).collect());
        }
        rig.run(1);
        waves.push_back(branches);
        if waves.len() > 8 {
            commit_oldest(&mut rig, &mut waves);
        }
    }
    commit_all(rig, waves)
}

/// Decisions come in the order of their last votes, which is not quite that of the attempts.
fn commit_oldest(rig: &mut Rig, waves: &mut VecDeque<Vec<Branch>>) {
    let wave = waves.pop_front().expect("there is one");
    for near in wave.chunks(128) {
        (0..near.len()).for_each(|it| rig.commit(near[it * 37 % near.len()]));
    }
    rig.raise_floor(wave[wave.len() - 1] + 1);
}

fn commit_all(mut rig: Rig, mut waves: VecDeque<Vec<Branch>>) -> Cost {
    while !waves.is_empty() {
        commit_oldest(&mut rig, &mut waves);
        rig.run(1);
    }
    rig.cost
}

fn free_seats(n: usize) -> Vec<Step> {
    let put = |seat: usize| {
        let key = format!("{:04}-{:02}", seat % BLOCK_SEATS / ROW_SEATS, seat % ROW_SEATS).into();
        let change = kv::Change::Put("free".into());
        step(kv::Op { partition: block_of(seat), key, change, condition: None })
    };
    (n * SEATS_AT_ONCE..(n + 1) * SEATS_AT_ONCE).map(put).collect()
}

fn claim(n: usize) -> Claim {
    let (partition, from, value) = (block_of(n * PARTY), "free".into(), order_id(n));
    Claim { partition, count: PARTY as u32, from, value, list_in: None, release_in: None }
}

fn block_of(seat: usize) -> Text {
    format!("gala/block-{}", seat / BLOCK_SEATS).into()
}

fn step(op: kv::Op) -> Step {
    Step { op: 0, leg: 0, action: Action::Kv(op) }
}
