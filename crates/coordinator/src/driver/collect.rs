//! Lets old outcomes go, in two steps.
//!
//! First ids *expire*: from then on they can get no outcome, and clients are told just that. But a
//! shard that was away may still hold an intent for one, and would take "no record" for an abort.
//! So the records are *collected* only after every shard has said that its log holds no intent that
//! old, however long that takes. One survey a minute replaces an acknowledgment for every commit.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_model::GroupId;
use ledgerline_protocol::{Moment, ToShard, codec, probe};

use super::{Context, Driver};
use crate::{Shared, outcomes::Record};

const LONGEST_PERIOD: Duration = Duration::from_secs(60);

pub struct Collector {
    retention: Duration,
    last_step: Moment,
    survey: Option<Survey>,
}

struct Survey {
    /// The horizon that had been applied before it began.
    expired_before_ms: u64,
    silent: BTreeSet<GroupId>,
    oldest_ms: u64,
}

impl Collector {
    pub fn new(shared: &Shared) -> Self {
        let retention = Duration::from_secs(shared.topology.file().retention.outcomes_s);
        Self { retention, last_step: shared.clock.now, survey: None }
    }
}

impl Driver {
    pub(super) fn move_horizons(&mut self, cx: &mut Context) {
        let Collector { retention, last_step, survey } = &mut self.collector;
        let (elapsed, expired_before_ms) = (cx.now - *last_step, cx.horizons.expired_before_ms);
        let unset = expired_before_ms == 0 && self.batch.is_empty();
        if elapsed < LONGEST_PERIOD.min(*retention / 8) && !unset {
            return;
        }
        *last_step = cx.now;

        // Once set, the horizon moves no faster than time passes, so a clock that jumps ahead
        // expires nothing.
        let mut before_ms =
            cx.shared.clock.unix_ms.saturating_sub(retention.as_millis() as u64).max(1);
        if expired_before_ms > 0 {
            before_ms = before_ms.min(expired_before_ms + elapsed.as_millis() as u64);
        }
        codec::encode_into(&Record::Expire { before_ms }, &mut self.batch);

        // A survey goes by its horizon, so any answer to it was given after that had been applied.
        if survey.is_none() && expired_before_ms > cx.horizons.collected_before_ms {
            let silent = cx.shared.topology.shards().iter().map(|shard| shard.id).collect();
            *survey = Some(Survey { expired_before_ms, silent, oldest_ms: u64::MAX });
        }
        let Some(survey) = survey else { return };
        let question = ToShard::Survey { group: self.group, survey: survey.expired_before_ms };
        for &shard in &survey.silent {
            cx.shared.directory.doubt(shard);
            if let Some(leader) = cx.shared.directory.leader_of(shard) {
                cx.shared.send(leader.node, question.clone());
            }
        }
    }

    pub fn handle_surveyed(&mut self, shard: GroupId, number: u64, oldest_ms: u64) {
        let survey = &mut self.collector.survey;
        if let Some(survey) = survey.as_mut().filter(|it| it.expired_before_ms == number) {
            survey.silent.remove(&shard);
            survey.oldest_ms = survey.oldest_ms.min(oldest_ms);
        }
        if let Some(done) = survey.take_if(|survey| survey.silent.is_empty()) {
            if done.oldest_ms < done.expired_before_ms {
                probe!("a shard still needs an expired outcome");
            }
            let before_ms = done.expired_before_ms.min(done.oldest_ms);
            codec::encode_into(&Record::Collect { before_ms }, &mut self.batch);
        }
    }
}
