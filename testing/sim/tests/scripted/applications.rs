//! Requests of applications that have tokens. The history knows of none, so these go past it.

use anyhow::{Result, ensure};
use ledgerline_model::{AppId, GroupId, NodeId, Outcome, Reason, Rejection, Transaction};
use ledgerline_protocol::{CommitPlan, Credential, EntryTag, Request, RequestId, Response, TxnKey};
use ledgerline_protocol::{Message, Resolves, codec};
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const SHOP: AppId = AppId(7);
const RIVAL: AppId = AppId(8);

impl Script {
    fn sale_by_the_shop(&mut self) -> Result<CommitPlan> {
        let (id, ops) = (self.new_id(0), vec![ops::put("block", "1", "ann")]);
        Ok(CommitPlan::new(&self.setup.topology, SHOP, &Transaction { id, ops, basis: None })?)
    }

    /// Returns the next response to this or an earlier request, if one comes in that time.
    fn submit(&mut self, via: NodeId, request: Request, wait_ms: u64) -> Option<Response> {
        let id = RequestId(1 << 40 | self.now().as_micros() as u64);
        self.cluster.submit(via, id, request, ms(5_000), ms(0));
        self.next_response(wait_ms)
    }

    /// The leader has heard of the token, as its API layer would see to.
    fn sale_with_a_token(&mut self) -> Result<Request> {
        self.set_token(Some(""))?;
        self.tell_the_leader()?;
        let token = Some(EntryTag::of("token"));
        Ok(Request::Commit(CommitPlan { token, ..self.sale_by_the_shop()? }))
    }

    fn set_token(&mut self, value: Option<&'static str>) -> Result<()> {
        let (name, value) = ("token".into(), value.map(Into::into));
        let done = self.submit(C0, Request::Register { name, value, removals: 0, by: None }, 1_000);
        ensure!(matches!(done, Some(Response::Done)), LOST_TRACK);
        Ok(())
    }

    fn tell_the_leader(&mut self) -> Result<()> {
        let copy = self.submit(C2, Request::Registry, 1_000);
        ensure!(matches!(copy, Some(Response::Registry(_))), LOST_TRACK);
        Ok(())
    }

    fn next_response(&mut self, wait_ms: u64) -> Option<Response> {
        let until = self.now() + ms(wait_ms);
        self.cluster.run_until(until)?.1
    }
}

fn is_committed(response: &Option<Response>) -> bool {
    matches!(response, Some(Response::Decided(Outcome::Committed(_))))
}

fn is_refused(response: &Option<Response>) -> bool {
    matches!(response, Some(Response::Rejected(Rejection::Forbidden(_))))
}

#[test]
fn an_administrator_who_names_the_wrong_application_waits_for_a_sale_that_is_under_way()
-> Result<()> {
    let mut script = Script::new();
    let sale = script.sale_by_the_shop()?;
    let mistaken = Request::ResolveAsAdmin(TxnKey { app: RIVAL, ..sale.key }, None);
    script.hold(|link, message| link == (SEATS[0], C2) && message.is_vote());
    ensure!(script.submit(C0, Request::Commit(sale), 50).is_none(), LOST_TRACK);
    let early = script.submit(C1, mistaken, 100);
    ensure!(early.is_none(), "it was told {early:?}");
    script.release();
    ensure!(is_committed(&script.next_response(1_000)), LOST_TRACK);
    let told = script.next_response(1_000);
    ensure!(is_refused(&told), "it was told {told:?}");
    Ok(())
}

/// The commit arrives after the answer, or while that is on its way through the log. The application
/// that was named may have cancelled the id before.
#[test]
fn an_administrator_who_names_the_wrong_application_stops_a_sale_that_has_yet_to_arrive()
-> Result<()> {
    let cancelled = Outcome::Aborted { reason: Reason::Cancelled, op: None };
    let is_cancelled = |told: &_| matches!(told, Some(Response::Decided(it)) if *it == cancelled);
    for (was_cancelled, is_close) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut script = Script::new();
        let sale = script.sale_by_the_shop()?;
        let (shops, rivals) = (sale.key, TxnKey { app: RIVAL, ..sale.key });
        if was_cancelled {
            script.submit(C1, Request::Resolve(rivals, None), 1_000);
        }
        script.hold(|(_, to), message| to == C2 && message.is_within(GroupId(1)));
        let mut told = vec![script.submit(C1, Request::ResolveAsAdmin(rivals, None), 50)];
        if is_close {
            told.push(script.submit(C0, Request::Commit(sale.clone()), 50));
        }
        ensure!(told.iter().all(Option::is_none), "before the log has it: {told:?}");
        script.release();
        told.fill_with(|| script.next_response(1_000));
        told.push(script.submit(C0, Request::Commit(sale), 1_000));
        told.extend([shops, rivals].map(|it| script.submit(C0, Request::Lookup(it), 1_000)));
        told.push(script.submit(C1, Request::ResolveAsAdmin(rivals, None), 1_000));
        ensure!(told.iter().all(is_cancelled), "they were told {told:?}");

        let others = script.submit(C0, Request::Lookup(TxnKey { app: AppId(9), ..shops }), 1_000);
        ensure!(matches!(others, Some(Response::Undecided)), "a stranger sees {others:?}");
    }
    Ok(())
}

#[test]
fn and_though_the_application_that_was_named_has_the_same_id_under_way() -> Result<()> {
    let mut script = Script::new();
    let sale = script.sale_by_the_shop()?;
    let key = TxnKey { app: RIVAL, ..sale.key };
    script.hold(|link, message| link == (SEATS[0], C2) && message.is_vote());
    let rivals = Request::Commit(CommitPlan { key, ..sale.clone() });
    ensure!(script.submit(C0, rivals, 50).is_none(), LOST_TRACK);
    let told =
        [script.submit(C1, Request::ResolveAsAdmin(key, None), 500), script.next_response(500)];
    ensure!(told.iter().all(|it| it.is_some() && !is_committed(it)), "{told:?}");
    script.release();
    let told = script.submit(C0, Request::Commit(sale), 1_000);
    ensure!(matches!(told, Some(Response::Decided(Outcome::Aborted { .. }))), "{told:?}");
    Ok(())
}

#[test]
fn a_commit_that_a_link_has_delayed_does_not_outlive_its_token() -> Result<()> {
    for (is_revoked, is_leader_told) in [(false, true), (true, true), (true, false)] {
        let mut script = Script::new();
        let sale = script.sale_with_a_token()?;
        let lookup = Request::Lookup(sale.txn().expect(LOST_TRACK));
        script.hold(|link, message| link == (C1, C2) && message.is_forwarded_commit());
        ensure!(!is_committed(&script.submit(C1, sale, 6_000)), LOST_TRACK);
        if is_revoked {
            script.set_token(None)?;
        }
        script.next_response(10_000);
        if is_leader_told {
            script.tell_the_leader()?;
        }
        script.release();
        script.next_response(500);
        let found = script.submit(C0, lookup, 1_000);
        ensure!(is_committed(&found) != is_revoked, "revoked: {is_revoked}, and it is {found:?}");
    }
    Ok(())
}

#[test]
fn a_commit_whose_token_is_revoked_while_it_waits_for_a_vote_takes_no_effect() -> Result<()> {
    let mut script = Script::new();
    let sale = script.sale_with_a_token()?;
    script.hold(|link, message| link == (SEATS[0], C2) && message.is_vote());
    let resolve = Request::Resolve(sale.txn().expect(LOST_TRACK), None);
    ensure!(script.submit(C1, sale, 50).is_none(), LOST_TRACK);
    script.set_token(None)?;
    script.tell_the_leader()?;
    script.release();
    let told = script.next_response(1_000);
    ensure!(matches!(told, Some(Response::Unavailable(_))), "{told:?}");
    let told = script.submit(C0, resolve, 1_000);
    ensure!(matches!(told, Some(Response::Decided(Outcome::Aborted { .. }))), "{told:?}");
    Ok(())
}

/// A leader that has not heard of the token cannot tell it from a new one, and must not wait to find out.
#[test]
fn a_resolve_that_a_link_has_delayed_does_not_outlive_its_token() -> Result<()> {
    for resolve in [Request::Resolve, Request::ResolveAsAdmin] {
        for (is_revoked, is_leader_told) in [(false, false), (false, true), (true, true)] {
            let mut script = Script::new();
            script.tell_the_leader()?;
            script.set_token(Some(""))?;
            let sale = script.sale_by_the_shop()?;
            let token = Credential { tag: EntryTag::of("token"), removals: 0 };
            script.hold(|link, message| link == (C1, C2) && message.is_forwarded_resolve());
            let told = script.submit(C1, resolve(sale.key, Some(token)), 6_000);
            ensure!(matches!(told, Some(Response::Unavailable(_))), LOST_TRACK);
            if is_revoked {
                script.set_token(None)?;
            }
            if is_leader_told {
                script.tell_the_leader()?;
            }
            script.release();
            script.next_response(500);
            let told = script.submit(C0, Request::Commit(sale), 1_000);
            ensure!(is_committed(&told) == is_revoked, "revoked: {is_revoked}, and it is {told:?}");
        }
    }
    Ok(())
}

#[test]
fn nor_do_resolves_that_go_together() -> Result<()> {
    for is_revoked in [false, true] {
        let mut script = Script::new();
        script.set_token(Some(""))?;
        let sales = [script.sale_by_the_shop()?, script.sale_by_the_shop()?];
        if is_revoked {
            script.set_token(None)?;
        }
        script.tell_the_leader()?;
        let token = Some(Credential { tag: EntryTag::of("token"), removals: 0 });
        let calls = Vec::from_iter(sales.iter().map(|it| (RequestId(1), it.key)));
        let request = Request::Resolves(Resolves { token, calls }.into());
        let delayed = Message::Request(RequestId(1), request, ms(5_000));
        script
            .cluster
            .release((C1, C2), codec::encode(&ledgerline_node::Message::Protocol(delayed)));
        script.next_response(500);
        for sale in sales {
            let told = script.submit(C0, Request::Commit(sale), 1_000);
            ensure!(is_committed(&told) == is_revoked, "revoked: {is_revoked}, and it is {told:?}");
        }
    }
    Ok(())
}

#[test]
fn a_revocation_that_a_link_has_delayed_does_not_outlive_its_makers_token() -> Result<()> {
    let mut script = Script::new();
    script.set_token(Some(""))?;
    let shops = |value, by| Request::Register { name: "shop".into(), value, removals: 0, by };
    script.submit(C0, shops(Some("".into()), None), 1_000);
    script.hold(|link, message| link == (C1, C0) && message.is_forwarded_registration());
    let told = script.submit(C1, shops(None, Some("token".into())), 6_000);
    ensure!(matches!(told, Some(Response::Unavailable(_))), LOST_TRACK);
    script.set_token(None)?;
    script.release();
    script.next_response(500);
    let copy = script.submit(C0, Request::Registry, 1_000);
    ensure!(matches!(&copy, Some(Response::Registry(it)) if it.contains_key("shop")), "{copy:?}");
    Ok(())
}

/// The refusal shows the commit, so it waits for a tally as the commit's own answer does.
#[test]
fn an_administrator_hears_of_anothers_commit_no_sooner_than_a_shard_does() -> Result<()> {
    let mut script = Script::new();
    let sale = script.sale_by_the_shop()?;
    let mistaken = Request::ResolveAsAdmin(TxnKey { app: RIVAL, ..sale.key }, None);
    script.hold(|_, message| message.is_tally());
    ensure!(script.submit(C0, Request::Commit(sale), 50).is_none(), LOST_TRACK);
    let early = script.submit(C1, mistaken, 100);
    ensure!(early.is_none(), "it was told {early:?}");
    script.release();
    let told = [script.next_response(1_000), script.next_response(1_000)];
    ensure!(told.iter().any(is_committed) && told.iter().any(is_refused), "{told:?}");
    Ok(())
}
