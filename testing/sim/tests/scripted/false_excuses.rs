//! Violations that look like something the simulator excuses. Each test plants one, and the check must name it.

use std::{cell::Cell, ops::Range, rc::Rc};

use anyhow::{Result, ensure};
use ledgerline_follow::Replicas;
use ledgerline_model::GroupId;
use ledgerline_model::layout::ClusterVersion;
use ledgerline_protocol::lending::LogCursor;
use ledgerline_sim::clients::ops;
use ledgerline_sim::readers::{check_trails, check_trails_with};
use ledgerline_sim::{ms, recovery};
use ledgerline_storage::directory::TRAIL;

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, Script};

#[track_caller]
fn assert_says(result: Result<()>, words: &str) {
    let failure = format!("{:#}", result.expect_err("it has passed"));
    assert!(failure.contains(words), "{failure}");
}

impl Script {
    /// The orders lose power and a disk, and so need a founder.
    fn unseat_the_orders(&mut self) {
        let shard = self.group_of(ORDERS[0]);
        ORDERS.into_iter().for_each(|node| self.cluster.cut_power(node));
        self.cluster.swap_files(ORDERS[0], shard, Default::default());
    }

    /// No decision group may speak for a founder after this.
    fn strand_the_orders(&mut self) {
        self.unseat_the_orders();
        self.restart(&[C0, C1, C2]);
    }

    fn in_use() -> Result<Self> {
        let mut script = Self::new();
        script.run_for(ms(3_000));
        recovery::all_within_five_seconds(&mut script)?;
        script.run_for(ms(1_000));
        Ok(script)
    }

    /// A timer that needs only the seats is due a second before the five are over.
    fn with_a_timer_beside_stranded_orders() -> Result<Self> {
        let mut script = Self::in_use()?;
        let later = vec![ops::put("block", "1", "")];
        script.commit(C0, vec![ops::set_timer("block", "cart", 4_000, later, "cart")])?;
        script.strand_the_orders();
        Ok(script)
    }

    fn with_whole_trails() -> Result<(Self, GroupId)> {
        let (mut script, group) = Self::with_an_unread_feed(ClusterVersion::NEWEST)?;
        script.finish()?;
        check_trails(&mut script, group).map(|()| (script, group))
    }

    /// Every member loses the files that a read from these cursors needs.
    fn damage_every_copy_of(&mut self, group: GroupId, cursors: Range<u64>) {
        for node in [C0, C1, C2] {
            let mut drive = self.cluster.host(node).drive.state();
            for (name, file) in &drive.directory(group).files {
                if span_of(name).is_some_and(|it| it.start < cursors.end && cursors.start < it.end)
                {
                    file.content().flip_bit(10, 0);
                }
            }
        }
    }

    fn starts_of_files(&mut self, group: GroupId) -> Vec<u64> {
        let mut drive = self.cluster.host(C0).drive.state();
        drive.directory(group).files.keys().filter_map(|name| Some(span_of(name)?.start)).collect()
    }
}

fn span_of(name: &str) -> Option<Range<u64>> {
    let mut numbers = name.strip_prefix(TRAIL)?.split('-').map_while(|it| it.parse().ok());
    Some(numbers.next()?..numbers.next()?)
}

#[test]
fn a_shard_may_await_a_decision_group_that_has_restarted() -> Result<()> {
    let mut script = Script::with_a_timer_beside_stranded_orders()?;
    let healed = script.now();
    recovery::all_within_five_seconds(&mut script)?;
    ensure!(script.now() > healed + recovery::BOUND, LOST_TRACK);
    Ok(())
}

#[test]
fn a_shard_may_not_await_a_decision_group_that_nothing_has_happened_to() -> Result<()> {
    let mut script = Script::in_use()?;
    script.unseat_the_orders();
    script.hold(|(_, to), sent| ORDERS.contains(&to) && sent.contains("has_known_a_leader"));
    assert_says(recovery::all_within_five_seconds(&mut script), "no decision group has cause");
    Ok(())
}

#[test]
fn nor_one_that_restarted_while_the_shards_leader_still_had_its_followers() -> Result<()> {
    let mut script = Script::in_use()?;
    script.restart(&[C0, C1, C2]);
    script.run_for(ms(1_000));
    recovery::all_within_five_seconds(&mut script)?;
    script.cut(&ORDERS[..1], &ORDERS[1..]);
    script.run_for(ms(100));
    let id = script.new_id(0);
    let writes = recovery::write_everywhere(&script, id);
    script.commit(C0, writes)?;
    script.unseat_the_orders();
    script.hold(|(_, to), sent| ORDERS.contains(&to) && sent.contains("has_known_a_leader"));
    assert_says(recovery::all_within_five_seconds(&mut script), "no decision group has cause");
    Ok(())
}

#[test]
fn a_timer_may_not_hold_keys_because_a_shard_waits_that_it_does_not_touch() -> Result<()> {
    let mut script = Script::with_a_timer_beside_stranded_orders()?;
    let (is_lossy, world) = (Rc::new(Cell::new(false)), script.tasks().world.clone());
    let switch = is_lossy.clone();
    script.tasks().spawn(async move {
        for (after_ms, is_on) in [(3_500, true), (2_000, false)] {
            world.sleep(ms(after_ms)).await;
            switch.set(is_on);
        }
    });
    script.hold(move |_, sent| is_lossy.get() && sent.carries_a_finish());
    assert_says(recovery::all_within_five_seconds(&mut script), "a timer that nothing holds up");
    Ok(())
}

#[test]
fn the_end_of_the_trail_may_not_be_lost_by_every_member() -> Result<()> {
    let (mut script, group) = Script::with_whole_trails()?;
    let starts = script.starts_of_files(group);
    script.damage_every_copy_of(group, starts[starts.len() / 2]..u64::MAX);
    assert_says(check_trails(&mut script, group), "every member lacks");
    Ok(())
}

#[test]
fn the_middle_of_the_trail_may_not_be_lost_by_every_member() -> Result<()> {
    let (mut script, group) = Script::with_whole_trails()?;
    let starts = script.starts_of_files(group);
    let middle = starts[starts.len() / 2];
    script.damage_every_copy_of(group, middle..middle + 1);
    assert_says(check_trails(&mut script, group), "every member lacks");
    Ok(())
}

/// Each time that the members are compared, one refuses its first file once. It has a damaged file too, which no read needs.
#[test]
fn a_damaged_file_excuses_the_refusal_of_no_other() -> Result<()> {
    let (mut script, group) = Script::with_whole_trails()?;
    let first = script.starts_of_files(group)[0];
    {
        let mut drive = script.cluster.host(C0).drive.state();
        let mut copies = drive.directory(group).copy().files.into_iter();
        let (_, file) = copies.find(|it| it.0.starts_with(TRAIL)).expect(LOST_TRACK);
        file.content().flip_bit(10, 0);
        drive.directory(group).files.insert(format!("{TRAIL}8000000-9000000"), file);
    }
    let last_asked = Cell::new(C1);
    let refuses = move |node, after: LogCursor| {
        after.index == first && last_asked.replace(node) != C0 && node == C0
    };
    assert_says(check_trails_with(&mut script, group, Rc::new(refuses)), "0 lacks some of");
    Ok(())
}
