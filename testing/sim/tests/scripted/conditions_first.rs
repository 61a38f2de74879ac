//! What an interactive buyer is told whose reads are stale, with the option and without it.

use anyhow::{Result, bail};
use ledgerline_model::{Basis, Outcome, Query, Read, Reason, ledger};
use ledgerline_protocol::Response;
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, Script};

const CONFLICT: Outcome = Outcome::Aborted { reason: Reason::Conflict, op: None };
const TAKEN: Outcome = Outcome::Aborted { reason: Reason::ConditionFailed, op: Some(0) };

/// Bob makes the read. Ann then takes seat 1 and opens her account, and Bob tries for `seat`.
/// Returns what he is told by default, and what with the option.
fn bob_is_told(read: Read, seat: &str) -> Result<[Outcome; 2]> {
    let mut script = Script::new();
    let basis = script.basis(read)?;
    script.commit(C0, vec![ops::take("block", "1", "ann"), ops::open("ann", false)])?;
    let mut try_for_seat = |conditions_first| {
        let basis = Basis { conditions_first, ..basis.clone() };
        let ask = script.interactive(basis, ops::take("block", seat, "bob"));
        match script.call(C0, ask, ms(1_000)) {
            Some(Response::Decided(outcome)) => Ok(outcome),
            other => bail!("expected an outcome, not {other:?}"),
        }
    };
    let told = [try_for_seat(false)?, try_for_seat(true)?];
    script.finish().map(|()| told)
}

fn balance() -> Read {
    ops::read(Query::Ledger(ledger::Query::Balance { account: "ann".into() }))
}

#[test]
fn a_seat_that_was_read_and_then_sold_is_called_taken() -> Result<()> {
    assert_eq!(bob_is_told(ops::get("block", "1"), "1")?, [CONFLICT, TAKEN]);
    Ok(())
}

#[test]
fn a_taken_seat_goes_before_a_stale_read_in_another_store() -> Result<()> {
    assert_eq!(bob_is_told(balance(), "1")?, [CONFLICT, TAKEN]);
    Ok(())
}

#[test]
fn a_stale_read_is_still_a_conflict_if_every_condition_holds() -> Result<()> {
    assert_eq!(bob_is_told(ops::get("block", "1"), "2")?, [CONFLICT; 2]);
    assert_eq!(bob_is_told(balance(), "2")?, [CONFLICT; 2]);
    Ok(())
}
