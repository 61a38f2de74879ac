//! What readers of the log have asked of its leader: to note their holds, and to move its mark.
//!
//! A busy group's own commits move the mark. A watermark would make the timestamps that it has fetched
//! ahead too low, so it logs one only if they have not done so in a moment.

use std::time::Duration;

use ledgerline_model::Timestamp;
use ledgerline_protocol::Moment;
use ledgerline_protocol::lending::{Follow, Hold};

use super::{Context, DecisionLeader};
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

/// That moment. Nor do any number of readers cause entries more often than this.
const PAUSE: Duration = Duration::from_millis(20);
const MOST_HOLDS: usize = 16;

#[derive(Default)]
pub struct Following {
    holds: Vec<Hold>,
    /// The oldest wish that the mark has not met, and when it came.
    unmet: Option<(Timestamp, Moment)>,
    through: Timestamp,
    quiet_until: Moment,
}

impl DecisionLeader {
    pub(super) fn handle_follow(&mut self, Follow { through, hold, .. }: Follow, cx: &Context) {
        let Following { holds, through: wanted, .. } = &mut self.following;
        *wanted = through.max(*wanted);
        if cx.state.holds.would_change(hold) && !holds.contains(&hold) && holds.len() < MOST_HOLDS {
            holds.push(hold);
        }
    }

    pub(super) fn oblige_readers(&mut self, cx: &Context) {
        let (latest, is_idle) = (self.stamping.latest(), self.attempts() == 0);
        let Following { holds, unmet, through, quiet_until } = &mut self.following;
        unmet.take_if(|(wish, _)| *wish <= latest);
        if *through > latest {
            unmet.get_or_insert((*through, cx.now));
        }
        let is_due = unmet.is_some_and(|(_, since)| is_idle || cx.now - since >= PAUSE);
        if !is_due && holds.is_empty() || cx.now < *quiet_until || !cx.replica.can_propose() {
            return;
        }
        *quiet_until = cx.now + PAUSE;
        for hold in holds.drain(..) {
            self.proposals.push(&Record::Hold(hold), cost::VISIT);
        }
        if is_due {
            self.stamping.stay_above(*through);
            self.proposals.push(&Record::Watermark(*through), cost::VISIT);
        }
    }
}
