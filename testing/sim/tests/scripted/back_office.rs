//! Past balances, scans of timers, and the feed of a prefix.

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_model::past_balance::PastBalance;
use ledgerline_model::{
    Answer, Limits, Outcome, Query, Read, ReadRequest, Reason, Rejection, Timestamp, timer,
};
use ledgerline_protocol::{Request, Response};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::stale_pages::cart;
use crate::{C0, C1, C2, Script};

fn balance_before(before: Timestamp) -> Read {
    let past = PastBalance { account: "gala".into(), before, resume: None };
    ops::read(Query::PastBalance(past.into()))
}

fn timers(partition: Option<&str>, failed: Option<bool>) -> Read {
    let scan = timer::Scan { partition: partition.map(Into::into), failed, after: None, limit: 2 };
    ops::read(Query::Timers(scan.into()))
}

impl Script {
    fn ask_for(&mut self, reads: Vec<Read>) -> Option<Response> {
        self.call(C1, Ask::Read(ReadRequest { snapshot: None, reads }), ms(5_000))
    }

    /// Gala has 7 before the instant that it returns.
    fn open_gala(&mut self) -> Result<Timestamp> {
        let sale = ops::transfer("bank", "gala", 7, None);
        self.commit(C2, vec![ops::open("bank", true), ops::open("gala", false), sale])?;
        match self.ask_for(Vec::new()) {
            Some(Response::Read(response)) => Ok(response.snapshot),
            other => bail!("{other:?}"),
        }
    }

    /// The answers to a read, and to those that go on from it.
    fn read_through(&mut self, read: Read) -> Result<Vec<Answer>> {
        let (mut reads, mut answers) = (vec![read], Vec::new());
        while let Some(read) = reads.pop() {
            answers.push(self.read_one(read.clone())?);
            reads = ops::next_pages(&[read], &answers[answers.len() - 1..]);
        }
        Ok(answers)
    }
}

#[test]
fn a_past_balance_is_resumed_within_a_commit_after_its_snapshot_has_gone() -> Result<()> {
    let mut script = Script::new();
    let midnight = script.open_gala()?;
    let memo = "x".repeat(1_000);
    for amount in 1..=12 {
        script
            .commit(C2, vec![ops::transfer("bank", "gala", amount, Some(memo.clone())); 1_500])?;
    }
    let read = balance_before(midnight);
    let first = script.read_one(read.clone())?;
    let Some(rest) = ops::next_pages(&[read], std::slice::from_ref(&first)).pop() else {
        bail!("it should be unfinished: {first:?}")
    };
    script.run_for(ms(130_000));
    script.commit(C2, vec![ops::transfer("gala", "bank", 9, None)])?;
    let last = script.read_one(rest)?;
    ensure!(last == Answer::Balance(Some(7)), "{last:?}");
    script.finish()
}

#[test]
fn a_past_balance_waits_for_a_transfer_whose_outcome_the_shard_has_not_heard() -> Result<()> {
    let mut script = Script::new();
    let midnight = script.open_gala()?;
    script.hold(|_, sent| sent.carries_a_finish());
    script.commit_unlogged(C2, vec![ops::transfer("bank", "gala", 5, None)])?;
    let Some(Response::Read(later)) = script.ask_for(Vec::new()) else { bail!("no snapshot") };
    script.lose_held();
    for (before, balance) in [(later.snapshot, 12), (midnight, 7)] {
        let found = script.read_one(balance_before(before))?;
        ensure!(found == Answer::Balance(Some(balance)), "{found:?}");
    }
    script.finish()
}

#[test]
fn each_listed_timer_counts_its_partitions_name_towards_the_size_of_an_answer() -> Result<()> {
    let (mut script, partition) = (Script::new(), "x".repeat(512));
    script.commit(C2, (0..100).map(|it| cart(&partition, &it.to_string())).collect())?;
    let scan =
        timer::Scan { partition: Some(partition.into()), failed: None, after: None, limit: 100 };
    for (pages, fits) in [(70, true), (200, false)] {
        match script.ask_for(vec![ops::read(Query::Timers(scan.clone().into())); pages]) {
            Some(Response::Read(_)) if fits => {}
            Some(Response::Rejected(_)) if !fits => {}
            other => bail!("{pages} pages got {:.200}", format!("{other:?}")),
        }
    }
    script.finish()
}

#[test]
fn a_lone_page_of_timers_ends_before_it_is_too_large_and_no_transaction_rests_on_it() -> Result<()>
{
    let limits = Limits { page_bytes: 8_000, answer_bytes: 32_000, ..Limits::DEFAULT };
    let mut script = Script::with(Setup::steady(Shape::default()).with_limits(limits));
    let partition = "x".repeat(512);
    script.commit(C2, (0..100).map(|it| cart(&partition, &it.to_string())).collect())?;
    let scan =
        timer::Scan { partition: Some(partition.into()), failed: None, after: None, limit: 100 };
    let (read, mut counts) = (ops::read(Query::Timers(scan.into())), Vec::new());
    for answer in script.read_through(read.clone())? {
        let Answer::Timers(page) = answer else { bail!("{answer:?}") };
        counts.push(page.items.len());
    }
    ensure!(matches!(counts[..], [first, rest] if first + rest == 100), "{counts:?}");
    let basis = script.basis(read)?;
    let ask = script.interactive(basis, ops::put("gala", "1", ""));
    let told = script.call(C2, ask, ms(5_000));
    ensure!(
        matches!(told, Some(Response::Decided(Outcome::Aborted { reason: Reason::TooLarge, .. }))),
        "{told:?}"
    );
    script.finish()
}

#[test]
fn a_partitions_timers_are_listed_by_their_state() -> Result<()> {
    let mut script = Script::new();
    let set = |key: &str, after_ms| {
        ops::set_timer("ann", key, after_ms, vec![ops::transfer("no", "body", 1, None)], key)
    };
    let carts = [("a", 900_000), ("b", 0), ("c", 900_000), ("d", 900_000)];
    script.commit(C2, Vec::from(carts.map(|(key, after_ms)| set(key, after_ms))))?;
    script.run_for(ms(2_000));
    for (failed, wanted) in [(None, "abcd"), (Some(false), "acd"), (Some(true), "b")] {
        let mut keys = String::new();
        for answer in script.read_through(timers(Some("ann"), failed))? {
            let Answer::Timers(page) = answer else { bail!("{answer:?}") };
            keys.extend(page.items.iter().map(|it| it.key.as_str()));
        }
        ensure!(keys == wanted, "{failed:?} lists {keys}");
    }
    script.finish()
}

#[test]
fn both_are_rejected_until_the_upgrade_is_finished() -> Result<()> {
    let setup = Setup::steady(Shape::default()).with_first_version(ClusterVersion::OLDEST);
    let mut script = Script::with(setup);
    let reads = [balance_before(script.open_gala()?), timers(Some("ann"), None)];
    for read in reads.clone() {
        let told = script.ask_for(vec![read]);
        let is_rejected = matches!(&told, Some(Response::Rejected(Rejection::Invalid(it)))
            if it.problem.contains("upgrade finish"));
        ensure!(is_rejected, "{told:?}");
    }
    let [required, active] = [ClusterVersion::PAST_BALANCES_AND_TIMER_SCANS; 2];
    script.cluster.ask(C0, Request::Reshape(Change::Upgrade(Versions { required, active }).into()));
    script.run_for(ms(500));
    let told = script.ask_for(reads.into());
    ensure!(matches!(told, Some(Response::Read(_))), "{told:?}");
    script.finish()
}

/// The consumer also reads the feed of the prefix `account-1`.
#[test]
fn the_feed_of_a_prefix_has_the_transfers_from_it_and_to_it() -> Result<()> {
    let mut script = Script::new();
    script.commit(C0, vec![ops::open("bank", true), ops::open("account-1", true)])?;
    script.commit(C0, vec![ops::transfer("bank", "account-1", 7, None)])?;
    script.commit(C0, vec![ops::transfer("account-1", "bank", 2, None)])?;
    script.read_the_whole_feed()?;
    script.finish()
}
