//! Lets go of what nobody needs any more: outcomes once their ids have expired, and the commits in
//! a feed once the shard has logged them. A survey now and then replaces an acknowledgment for each.

use std::{mem, time::Duration};

use ledgerline_model::{ByGroup, GroupId, Term};
use ledgerline_protocol::{Every, FeedOffset, Moment, ToShard, probe};

use super::{Context, DecisionLeader};
use crate::Shared;
use crate::decision::feeds::Feeds;
use crate::decision::horizon::Tick;
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

const LONGEST_PERIOD: Duration = Duration::from_secs(60);
const SURVEY_PERIOD: Duration = Duration::from_millis(60);
/// Once a group has had outcomes in so many periods in a row, its shards are likely to log only once in as many.
const STREAM_PERIODS: u64 = 4;
/// While the feeds take less than one part in so many of their room, nobody is in a hurry for it. That is some 250 checkouts.
const SHORT_FEEDS: usize = 256;

pub struct Collector {
    /// How much of each feed has been proposed for dropping.
    proposed: ByGroup<FeedOffset>,
    /// Where each feed ended when this leader began.
    inherited: ByGroup<FeedOffset>,
    retention: Duration,
    last_step: Moment,
    surveying: Every,
    /// The count of outcomes as the last period ended, and in how many in a row it has risen.
    count: u64,
    streak: u64,
}

impl Collector {
    /// `last_tick` is when this replica applied one, which is no sooner than it was proposed. Counting from
    /// then, an election leaves the horizon no lag. An outage is still for the ids to make up.
    pub fn new(last_tick: Moment, feeds: &Feeds, shared: &Shared) -> Self {
        let retention = Duration::from_secs(shared.topology.file().retention.outcomes_s);
        let most = 2 * period_of(retention).as_micros() as u64;
        Self {
            proposed: ByGroup::default(),
            inherited: feeds.iter().map(|(shard, feed)| (shard, feed.end)).collect(),
            retention,
            last_step: last_tick.max(Moment(shared.clock.now.0.saturating_sub(most))),
            surveying: Every::new(SURVEY_PERIOD),
            count: 0,
            streak: 0,
        }
    }

    /// Returns whether to ask the shards. Under a light load each question wakes one, and the answers take an entry
    /// of their own. See `journal/fixed-costs.md`.
    fn end_period(&mut self, cx: &Context) -> bool {
        let has_risen = mem::replace(&mut self.count, cx.state.count) < cx.state.count;
        self.streak = if has_risen { self.streak + 1 } else { 0 };
        let bytes: usize = cx.state.feeds.iter().map(|(_, feed)| feed.bytes()).sum();
        self.streak < STREAM_PERIODS
            || self.streak.is_multiple_of(STREAM_PERIODS)
            || bytes >= cx.shared.tuning.feed_bytes / SHORT_FEEDS
    }
}

fn period_of(retention: Duration) -> Duration {
    LONGEST_PERIOD.min(retention / 8)
}

impl DecisionLeader {
    pub(super) fn move_horizon(&mut self, cx: &mut Context) {
        let Collector { retention, last_step, .. } = &mut self.collector;
        let (elapsed, dates) = (cx.now - *last_step, &cx.shared.dates);
        let needs_setting = cx.state.horizon.needs_setting(&dates.bounds_ms());
        let date_ms = if needs_setting { dates.bounds_ms() } else { dates.settled_bounds_ms() };
        let is_urgent = needs_setting && self.proposals.is_empty();
        if elapsed < period_of(*retention) && !is_urgent {
            return;
        }
        *last_step = cx.now;
        let [elapsed_ms, retention_ms] = [elapsed, *retention].map(|it| it.as_millis() as u64);
        let tick = Tick { date_ms, elapsed_ms, retention_ms };
        self.proposals.push(&Record::Expire(tick), cost::VISIT);
    }

    pub(super) fn survey(&mut self, cx: &mut Context) {
        if !self.collector.surveying.is_due(cx.now) {
            return;
        }
        let asks = self.collector.end_period(cx);
        let Shared { topology, directory, waves, .. } = cx.shared;
        let is_owed = |shard| cx.state.feeds.of(shard).start().is_some();
        let owed = topology.shards().iter().filter(|it| asks && is_owed(it.id));
        let leaders = owed.filter_map(|shard| directory.leader_of(shard.id));
        leaders.for_each(|leader| waves.hold(leader.node, ToShard::Survey(self.group)));
        // A founder may have failed after its fence. A leader that is left would never learn that it is deposed.
        for shard in topology.shards().iter().filter(|it| self.fences[it.id].opens_an_era()) {
            let news = ToShard::Superseded(self.fences[shard.id]);
            shard.members.into_iter().for_each(|member| waves.hold(member, news.clone()));
        }
    }

    pub fn handle_surveyed(
        &mut self,
        (shard, term): (GroupId, Term),
        logged: FeedOffset,
        cx: &Context,
    ) {
        if term < self.fences[shard] {
            return;
        }
        let feed = cx.state.feeds.of(shard);
        // After a loss, a shard counts the forgotten commits until it has logged one of this leader's.
        let logged = if logged > feed.end { self.collector.inherited[shard] } else { logged };
        let Some(start) = feed.start().filter(|&start| start <= logged) else { return };
        probe!("a shard has logged part of its feed");
        let proposed = &mut self.collector.proposed[shard];
        *proposed = start.previous().max(*proposed);
        while let count @ 1.. = logged.min(feed.end).beyond(*proposed) {
            // A long feed is dropped over several entries, so that no turn is long.
            let count = count.min(cx.shared.tuning.turn_work.div_ceil(cost::VISIT));
            proposed.0 += u128::from(count);
            self.proposals.push(&Record::Logged(shard, *proposed), count * cost::VISIT);
        }
    }
}
