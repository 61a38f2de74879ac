//! Against real servers. Without PostgreSQL these are skipped, unless
//! `LEDGERLINE_REQUIRE_POSTGRES` is set.

use std::io::{Write, stderr};
use std::path::Path;

use anyhow::Result;
use futures_util::future::try_join_all;
use ledgerline_bench::{Bench, Overrides, Part, Servers, Workload};
use ledgerline_model::{Outcome, Reason, Timestamp, TxnId};

use crate::coordinator::Coordinator;
use crate::decisions::{Decisions, aborted};
use crate::{Peer, postgres::Installation, run, site::Site, system::System};

fn find() -> Result<Option<Installation>> {
    match Installation::find() {
        Ok(installation) => Ok(Some(installation)),
        Err(error) if std::env::var_os("LEDGERLINE_REQUIRE_POSTGRES").is_some() => Err(error),
        // The test harness would hide `eprintln!`.
        Err(error) => Ok(writeln!(stderr(), "SKIPPED a test of the peer: {error}").map(|()| None)?),
    }
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

#[test]
fn the_smoke_workload_passes_the_audit_before_and_after_a_crash() -> Result<()> {
    passes_audits(2, Peer::TwoPhase, "smoke.toml", Overrides::default())
}

/// The buyers are few and poor, so batches race for the last of their money.
#[test]
fn batched_checkouts_pass_the_audit() -> Result<()> {
    let (accounts, set) = (Some(100), vec!["balance=2000".into()]);
    let overrides =
        Overrides { rate_scale: 0.03, time_scale: 0.1, accounts, set, ..Overrides::default() };
    passes_audits(1, Peer::Batched { workers: 4.try_into().ok() }, "checkout.toml", overrides)
}

fn passes_audits(audits: usize, peer: Peer, file: &str, overrides: Overrides) -> Result<()> {
    let Some(installation) = find()? else { return Ok(()) };
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(file);
    let (title, workload) = Workload::read(&path, &overrides)?;
    let bench = Bench { title, workload, overrides, run: "peer".into(), part: Part::WHOLE };
    let report = run(peer, &bench, Site::new()?, installation)?;

    assert!(report.passed() && report.audits.len() == audits, "{report}");
    let waits = &report.phases[1].waits;
    assert!(waits.bought > 0 && waits.taken > 0 && waits.funds > 0, "{report}");
    Ok(())
}

#[test]
fn recovery_commits_what_was_decided_and_rolls_back_the_rest() -> Result<()> {
    let Some(installation) = find()? else { return Ok(()) };
    let system = System::start(Site::new()?, installation, 0)?;
    let [decided, refused, undecided] = [(); 3].map(|()| TxnId::generate());
    let committed = Outcome::Committed(Timestamp(7));
    let coordinator = system.coordinator()?;
    block_on(async move {
        let Coordinator { seats, payments, orders, decisions, .. } = &*coordinator;
        payments.query("INSERT INTO buyers SELECT generate_series(0, 2), 100", &[]).await?;
        for (n, id) in [decided, refused, undecided].into_iter().enumerate() {
            let votes = [
                seats.prepare(id, &format!("take(0,0,0,'{{{n}}}',{n})")).await?,
                payments.prepare(id, &format!("pay({n},0,40,'{id}',NULL)")).await?,
                orders.prepare(id, &format!("place({n},{n},40,'')")).await?,
            ];
            assert_eq!(votes, [Ok(()); 3]);
        }
        decisions.record(refused, aborted(Reason::Busy)).await?;
        decisions.record(decided, committed).await?;
        seats.finish(decided, true).await
    })?;

    system.crash_and_restart()?;
    let coordinator = system.coordinator()?;
    block_on(async {
        let left = ["seat FROM seats", "buyer FROM transfers", "buyer FROM orders"];
        for (store, left) in coordinator.stores().into_iter().zip(left) {
            let rows = store.query(&format!("SELECT {left}"), &[]).await?;
            assert_eq!(rows.iter().map(|row| row.get(0)).collect::<Vec<i32>>(), [0]);
            assert_eq!(store.in_doubt().await?, []);
        }
        let resolve = |id| coordinator.decide(id, Err(Reason::Cancelled));
        let outcomes = try_join_all([decided, refused, undecided].map(resolve)).await?;
        assert_eq!(outcomes, [committed, aborted(Reason::Busy), aborted(Reason::Cancelled)]);
        Ok(())
    })
}

#[test]
fn a_record_after_a_torn_one_never_comes_back() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let path = dir.path().join("decisions");
    let ids = [(); 4].map(|()| TxnId::generate());
    let record = |ids: &[TxnId]| {
        let (log, _) = Decisions::open(&path, 0)?;
        ids.iter().try_for_each(|&id| block_on(log.record(id, aborted(Reason::Busy))))
    };
    record(&ids[..3])?;
    let mut bytes = std::fs::read(&path)?;
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(&path, bytes)?;

    record(&ids[3..])?;
    assert!(Decisions::open(&path, 0)?.1.into_keys().eq([ids[0], ids[3]]));
    Ok(())
}
