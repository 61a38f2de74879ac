//! A clock's reading that has been held up, in a socket or on a link, is not taken for the present date.

use anyhow::{Result, bail, ensure};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{Answer, NodeId, Outcome, Topology, Transaction, TxnId};
use ledgerline_protocol::Response;
use ledgerline_sim::{Setup, Shape, Time, clients::ops, ms, unix_ms};

use crate::dates::{commit, dates_of};
use crate::{C0, C1, C2, LOST_TRACK, Script, both_ways};

const HOUR_MS: i64 = 3_600_000;
const PAUSE: Time = Time::from_secs(12);

impl Script {
    fn with_slow_clocks(setup: Setup, slow: &[NodeId]) -> Result<Self> {
        let mut script = Self::with(setup);
        commit(&mut script)?;
        slow.iter().for_each(|&node| script.cluster.host(node).clocks.jump_ms = -HOUR_MS / 2);
        script.run_for(ms(4_000));
        Ok(script)
    }

    /// Those who die send it one more reminder first. It is left paused.
    fn sleep_through_deaths(&mut self, sleeper: NodeId, dying: &[NodeId], length: Time) {
        self.cluster.pause(sleeper);
        self.run_for(ms(260));
        dying.iter().for_each(|&node| self.cluster.crash(node));
        self.run_for(length - ms(260));
    }

    /// Each of the next sales has no date, or one from less than three seconds before its call.
    fn dates_no_sale_early(mut self, via: NodeId, dead: &[NodeId]) -> Result<()> {
        let mut sales = Vec::new();
        for seat in 0..60 {
            let ask = self.transaction(vec![ops::put("block", &seat.to_string(), "")]);
            sales.push((unix_ms(self.now()), self.send(via, ask, ms(20_000))));
            self.run_for(ms(40));
        }
        dead.iter().for_each(|&node| self.cluster.start(node));
        self.run_for(ms(6_000));
        for (sent_ms, call) in sales {
            let Some(&Response::Decided(Outcome::Committed(at))) = self.response(call) else {
                bail!("{:?}", self.response(call))
            };
            let date_ms = dates_of(&mut self, vec![at])?[0].map(|it| it * 1_000);
            ensure!(date_ms.is_none_or(|it| it + 3_000 > sent_ms), "{sent_ms} is {date_ms:?}");
        }
        self.finish()
    }

    /// Sets a cart under an id of that coordinator's, which it may have to wait for.
    fn sets_no_cart_early(&mut self, via: NodeId, key: &str) -> Result<()> {
        let (sent_ms, random) = (unix_ms(self.now()), self.now().as_micros());
        let Some(date_ms) = self.cluster.date_ms(via) else { bail!(LOST_TRACK) };
        let ops = vec![ops::set_timer("ann", key, 600_000, vec![], key)];
        let id = TxnId::from_parts(date_ms, random);
        let ask = self.history.add(Transaction { id, ops, basis: None });
        self.decide(via, ask)?;
        self.has_no_early_cart(key, sent_ms)
    }

    fn has_no_early_cart(&mut self, key: &str, sent_ms: u64) -> Result<()> {
        let Answer::Timer(Some(timer)) = self.read_one(ops::get_timer("ann", key))? else {
            bail!("it is not set")
        };
        let early_ms = (sent_ms + 600_000).saturating_sub(timer.value.due.0);
        ensure!(early_ms <= 20, "it is due {early_ms} ms early");
        Ok(())
    }
}

fn three() -> Setup {
    Setup::steady(Shape::default())
}

#[test]
fn a_dead_coordinators_reading_and_a_slow_clock_misdate_no_sale() -> Result<()> {
    for (setup, unnoticed) in [
        (three(), Time::ZERO),
        (three(), PAUSE),
        (three().with_first_version(ClusterVersion::OLDEST), Time::ZERO),
    ] {
        let mut script = Script::with_slow_clocks(setup, &[C2])?;
        script.sleep_through_deaths(C0, &[C1], PAUSE);
        script.cluster.resume(C0, unnoticed);
        script.dates_no_sale_early(C0, &[C1])?;
    }
    Ok(())
}

#[test]
fn nor_do_they_make_a_cart_due_early() -> Result<()> {
    for (unnoticed, awake_ms) in [(0, 50), (0, 700), (0, 1_500), (12_000, 700), (12_000, 1_500)] {
        let mut script = Script::with_slow_clocks(three(), &[C1])?;
        script.sleep_through_deaths(C0, &[C2], PAUSE);
        script.cluster.resume(C0, ms(unnoticed));
        script.run_for(ms(awake_ms));
        script.sets_no_cart_early(C0, "cart")?;
    }
    Ok(())
}

/// The reading is young enough to count, and the slow clock is the gateway's own.
#[test]
fn nor_after_a_short_pause() -> Result<()> {
    for pause_ms in [600, 900, 1_700] {
        let mut script = Script::with_slow_clocks(three(), &[C0])?;
        script.sleep_through_deaths(C0, &[C2], ms(pause_ms));
        script.cluster.resume(C0, Time::ZERO);
        script.run_for(ms(400));
        script.sets_no_cart_early(C0, "cart")?;
    }
    Ok(())
}

#[test]
fn nor_does_such_a_reading_outvote_a_right_clock_when_the_sleepers_own_goes_back() -> Result<()> {
    for pause_ms in [2_300, 2_800, 3_300] {
        let mut script = Script::with_slow_clocks(three(), &[])?;
        script.sleep_through_deaths(C0, &[C1], ms(pause_ms));
        script.cluster.host(C0).clocks.jump_ms = -HOUR_MS;
        script.cluster.resume(C0, Time::ZERO);
        script.dates_no_sale_early(C0, &[C1])?;
    }
    Ok(())
}

#[test]
fn nor_when_both_of_the_sleepers_clocks_stood_still() -> Result<()> {
    let mut script = Script::with_slow_clocks(three(), &[])?;
    script.sleep_through_deaths(C0, &[C1], PAUSE);
    script.cluster.resume_unaware(C0, PAUSE);
    script.dates_no_sale_early(C0, &[C1])
}

/// The catalog is on the first three. The sleeper's vote elects a leader, which is itself if its log is the longer.
#[test]
fn nor_do_two_of_them_and_two_slow_clocks_of_six_mislead_a_new_leader() -> Result<()> {
    let setup = Setup::steady(Shape { coordinators: 6, ..Shape::default() });
    let members = Vec::from_iter(setup.topology.group(Topology::CATALOG).members);
    let others = Vec::from_iter((0..6).map(NodeId).filter(|it| !members.contains(it)));
    let (&[leader, sleeper, third], &[dead, slow, _]) = (&members[..], &others[..]) else {
        bail!(LOST_TRACK)
    };
    let mut script = Script::with_slow_clocks(setup, &[third, slow])?;
    script.cut(&[leader], &[third]);
    script.await_entry(sleeper)?;
    script.sleep_through_deaths(sleeper, &[leader, dead], PAUSE);
    script.cluster.network.heal();
    script.cluster.resume(sleeper, Time::ZERO);
    script.dates_no_sale_early(sleeper, &[leader, dead])
}

#[test]
fn nor_does_a_reading_that_a_link_has_held_up() -> Result<()> {
    let mut script = Script::with_slow_clocks(three(), &[C1])?;
    script.hold(|link, sent| link == (C2, C0) && sent.is_reminder());
    script.run_for(PAUSE);
    let (link, oldest) = script.lose_held().remove(0);
    script.hold(|link, sent| link == (C2, C0) && sent.is_reminder());
    script.cluster.release(link, oldest);
    script.run_for(ms(700));
    script.sets_no_cart_early(C0, "cart")
}

/// What was sent to it meanwhile is lost, so the cart comes before any stopwatch.
fn frozen(via: NodeId, dead: &[NodeId], length: Time) -> Result<Script> {
    let mut script = Script::with_slow_clocks(three(), &[])?;
    script.cut(&[via], &Vec::from_iter([C0, C1, C2].into_iter().filter(|it| *it != via)));
    script.sleep_through_deaths(via, dead, length);
    script.cluster.network.heal();
    script.cluster.resume_unaware(via, length);
    Ok(script)
}

#[test]
fn nor_is_a_cart_early_that_is_set_just_as_both_clocks_go_on() -> Result<()> {
    for (via, dead) in [(C0, &[][..]), (C0, &[C2]), (C2, &[])] {
        for (length, awake_ms) in [(PAUSE, 0), (PAUSE, 5), (PAUSE, 60), (ms(1_500), 0)] {
            let mut script = frozen(via, dead, length)?;
            script.run_for(ms(awake_ms));
            script.sets_no_cart_early(via, "cart")?;
        }
    }
    Ok(())
}

/// The first copy of the commit is held up until the leader has heard the gateway's clock again, and so trusts it.
fn cart_of_a_frozen_gateway(is_first_copy_lost: bool) -> Result<()> {
    let mut script = frozen(C1, &[], PAUSE)?;
    let sent_ms = unix_ms(script.now());
    let Some(date_ms) = script.cluster.date_ms(C1) else { bail!(LOST_TRACK) };
    let ops = vec![ops::set_timer("ann", "cart", 600_000, vec![], "cart")];
    let id = TxnId::from_parts(date_ms, 1);
    let ask = script.history.add(Transaction { id, ops, basis: None });
    script.hold(|_, sent| sent.is_forwarded_commit());
    let call = script.send(C1, ask, ms(10_000));
    script.run_for(ms(1_500));
    if is_first_copy_lost {
        script.lose_held();
    } else {
        script.release();
    }
    script.until(script.now() + ms(5_000), "it is answered", |it| it.response(call).is_some())?;
    script.has_no_early_cart("cart", sent_ms)
}

#[test]
fn nor_if_the_gateway_has_to_send_it_again() -> Result<()> {
    cart_of_a_frozen_gateway(true)
}

#[test]
fn nor_if_its_next_readings_overtake_it() -> Result<()> {
    cart_of_a_frozen_gateway(false)
}

#[test]
fn nor_if_they_stood_still_for_half_a_second() -> Result<()> {
    for via in [C0, C1, C2] {
        for length in [ms(500), ms(900)] {
            frozen(via, &[], length)?.sets_no_cart_early(via, "cart")?;
        }
    }
    Ok(())
}

// Known issue: frozen-gateway-shortens-a-cart
#[test]
#[should_panic(expected = "it is due 30")]
fn nor_if_they_stood_still_for_hardly_longer_than_between_two_reminders() {
    frozen(C0, &[], ms(300)).unwrap().sets_no_cart_early(C0, "cart").unwrap();
}

/// They are a minority of the coordinators, and a majority of the catalog.
// Known issue: distant-catalog-gives-no-dates
#[test]
#[should_panic(expected = "it has no date")]
fn a_sale_is_dated_though_two_of_five_are_behind_slow_links() {
    let setup = Setup::steady(Shape { coordinators: 5, ..Shape::default() });
    let mut script = Script::with_slow_clocks(setup, &[]).unwrap();
    script.cluster.network.delay(&both_ways(&[C0, C1], &[2, 3, 4].map(NodeId)), ms(1_200));
    script.run_for(ms(8_000));
    let ask = script.transaction(vec![ops::put("block", "late", "")]);
    let Some(Response::Decided(Outcome::Committed(at))) = script.call(C2, ask, ms(20_000)) else {
        panic!("it did not commit")
    };
    script.run_for(ms(3_000));
    script.cluster.network.heal();
    script.run_for(ms(6_000));
    assert!(dates_of(&mut script, vec![at]).unwrap()[0].is_some(), "it has no date");
}
