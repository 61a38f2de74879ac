//! A stolen token's timers fail, and no others do. The history knows of no tokens, so these go past it.

use anyhow::{Result, bail, ensure};
use ledgerline_model::access::{REGISTRY_PREFIX, STOLEN_PREFIX, TokenId, app_id};
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_model::{Answer, Outcome, Reason, Transaction, timer::Setter};
use ledgerline_protocol::{CommitPlan, Request, Response};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, Script};

const STOLEN: TokenId = TokenId(1);
const REPLACED: TokenId = TokenId(2);

impl Script {
    /// The timer has its token's name. Its id is so old that it is lengthened, and so sealed anew.
    fn set_a_timer_with(&mut self, token: TokenId, key: &str) -> Result<()> {
        let (id, app) = (self.new_id(-5_000), app_id("shop"));
        let ops = vec![ops::set_timer("ann", key, 30_000, vec![], key)];
        let (txn, setter) =
            (Transaction { id, ops, basis: None }, Setter { app, token: Some(token) });
        let plan = CommitPlan::with_setter(&self.cluster.topology, app, Some(setter), &txn)?;
        let response = self.answer_to(Request::Commit(plan))?;
        ensure!(matches!(response, Response::Decided(Outcome::Committed(_))), "{response:?}");
        Ok(())
    }

    /// Both tokens have been revoked, and a third has their rights.
    fn note_the_theft(&mut self) -> Result<()> {
        let writes = self.setup.topology.stores().iter().map(|it| format!("write:{}", it.name));
        let grant = format!(r#"{{"app": "shop", "permissions": {:?}}}"#, Vec::from_iter(writes));
        let former = format!("{REGISTRY_PREFIX}{STOLEN}");
        for (name, value, removals) in [
            (former.clone(), Some(grant.clone()), 0),
            (former, None, 0),
            (format!("{REGISTRY_PREFIX}{}", TokenId(3)), Some(grant), 1),
            (format!("{STOLEN_PREFIX}{STOLEN}"), Some(String::new()), 1),
        ] {
            let request =
                Request::Register { name, value: value.map(Into::into), removals, by: None };
            ensure!(matches!(self.answer_to(request)?, Response::Done), LOST_TRACK);
        }
        Ok(())
    }

    /// Every coordinator keeps fetching the registry, as its API layer would.
    fn outlast_the_timers(&mut self) -> Result<()> {
        for via in [C0, C1, C2].into_iter().cycle().take(70) {
            let world = self.tasks().world.clone();
            self.complete(async move { world.call(via, Request::Registry).await })?;
            self.run_for(ms(500));
        }
        Ok(())
    }

    fn is_stopped(&mut self, key: &str) -> Result<bool> {
        match self.read_one(ops::get_timer("ann", key))? {
            Answer::Timer(None) => Ok(false),
            Answer::Timer(Some(it))
                if it.value.failure.is_some_and(|it| it.reason == Reason::Cancelled) =>
            {
                Ok(true)
            }
            other => bail!("{key} is {other:?}"),
        }
    }
}

#[test]
fn only_the_stolen_tokens_timer_fails_though_its_shard_is_split() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape::default()).with_spares(6, 0));
    script.set_a_timer_with(STOLEN, "the thief's")?;
    script.set_a_timer_with(REPLACED, "a cart")?;
    script.note_the_theft()?;
    let store = ops::cancel_timer("ann", "a cart").store;
    let shards = script.cluster.topology.store_named(&store).expect(LOST_TRACK).shards.clone();
    script.replace(&shards)?;
    script.outlast_the_timers()?;
    ensure!(script.is_stopped("the thief's")?, "the thief's timer has fired");
    ensure!(!script.is_stopped("a cart")?, "the cart has not lapsed");
    Ok(())
}

#[test]
fn a_timer_from_before_the_upgrade_names_no_token_and_fires() -> Result<()> {
    ensure!(are_stopped_around_an_upgrade()? == [false, true]);
    Ok(())
}

// Known issue: old-timers-outlast-a-theft
#[test]
#[should_panic(expected = "the thief's timer from before the upgrade has fired")]
fn every_timer_of_a_stolen_token_fails() {
    let [before, after] = are_stopped_around_an_upgrade().unwrap();
    assert!(after, "{LOST_TRACK}");
    assert!(before, "the thief's timer from before the upgrade has fired");
}

/// Whether a thief's timer from before it is stopped, and one from after it.
fn are_stopped_around_an_upgrade() -> Result<[bool; 2]> {
    let setup = Setup::steady(Shape::default()).with_first_version(ClusterVersion::OLDEST);
    let mut script = Script::with(setup);
    script.set_a_timer_with(STOLEN, "before")?;
    for active in [ClusterVersion::OLDEST, ClusterVersion::TIMERS_TOKENS] {
        let versions = Versions { required: ClusterVersion::TIMERS_TOKENS, active };
        script.cluster.ask(C0, Request::Reshape(Change::Upgrade(versions).into()));
        script.run_for(ms(1_000));
    }
    script.set_a_timer_with(STOLEN, "after")?;
    script.note_the_theft()?;
    script.outlast_the_timers()?;
    Ok([script.is_stopped("before")?, script.is_stopped("after")?])
}
