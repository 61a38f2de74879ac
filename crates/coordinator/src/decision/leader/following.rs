//! What readers of the log have asked of its leader: to note their holds, and to move its mark.
//!
//! A busy group's own commits move the mark. A watermark would make the timestamps that it has fetched
//! ahead too low, so it logs one only if they have not done so in a moment.
//!
//! A release is logged with a watermark. So every later leader can tell a hold that is older, and must not undo it.

use std::{collections::VecDeque, time::Duration};

use ledgerline_model::{Term, Timestamp, Topology};
use ledgerline_protocol::lending::{Follow, Hold};
use ledgerline_protocol::timing::RESEND_AFTER;
use ledgerline_protocol::{Moment, Response, Unavailable, probe};

use super::{Context, DecisionLeader};
use crate::Caller;
use crate::decision::outcomes::Record;
use crate::shared::budget::cost;

/// That moment. Nor do any number of readers cause entries more often than this.
const PAUSE: Duration = Duration::from_millis(20);
/// Each watermark costs two syncs on every member. So with more groups than this, an idle one pauses for longer.
const GROUPS_AT_FULL_PACE: u32 = 4;
/// A reader waits only so long for one replica, which hears that an entry is replicated with the next heartbeat.
const LONGEST_PAUSE: Duration = Duration::from_millis(60);
const MOST_HOLDS: usize = 16;
const MOST_CALLERS: usize = 1_024;

#[derive(Default)]
pub struct Following {
    /// Yet to be proposed.
    holds: Vec<Hold>,
    /// Who waits for a hold to be logged, oldest first.
    callers: Vec<(Caller, Follow)>,
    /// The oldest wish that the mark has not met, and when it came.
    unmet: Option<(Timestamp, Moment)>,
    through: Timestamp,
    quiet_until: Moment,
    /// When it may next fetch a timestamp only for its term.
    asks_at: Moment,
    /// No release that any leader has answered is later.
    released: Timestamp,
    /// The latest holds that were taken back. Two archivers of one place may have stopped at different indexes, and to
    /// go to and fro between those would pass for progress.
    taken_back: VecDeque<Hold>,
}

impl Following {
    pub fn new(mark: Timestamp) -> Self {
        Self { released: mark, ..Self::default() }
    }

    /// Whether a hold that takes none has been asked for, and has not come back from the log.
    pub fn forbids_parcels(&self) -> bool {
        self.callers.iter().any(|it| !it.1.hold.takes_parcels())
    }
}

impl DecisionLeader {
    pub(super) fn handle_follow(&mut self, caller: Caller, follow: Follow, cx: &mut Context) {
        let (Following { holds, callers, through, released, taken_back, .. }, hold) =
            (&mut self.following, follow.hold);
        *through = follow.through.max(*through);
        // An earlier hold of the same reader may be on its way to the log.
        let latest = callers.iter().map(|it| it.1.hold).rfind(|it| it.reader() == hold.reader());
        if let Hold::Log { reader, .. } = hold.plain()
            && follow.through < *released
            && latest.map_or(!cx.state.holds.would_change(Hold::Release { reader }), is_release)
        {
            return cx.shared.respond(caller, Response::Unavailable(Unavailable::TimedOut));
        }
        let later = cx.state.holds.taken_back_by(hold);
        let is_a_return = later.is_none()
            && cx.state.holds.has_reader_of(hold)
            && taken_back.contains(&hold.plain());
        if is_release(hold) {
            *released = follow.through.max(*released);
        } else if latest.is_none() && (!cx.state.holds.would_change(hold) || is_a_return) {
            return answer(caller, follow, cx);
        }
        taken_back.extend(later.filter(|it| !taken_back.contains(it)));
        taken_back.drain(..taken_back.len().saturating_sub(MOST_HOLDS));
        let is_new = latest != Some(hold);
        if callers.len() >= MOST_CALLERS || is_new && holds.len() >= MOST_HOLDS {
            return cx.shared.respond(caller, Response::Unavailable(Unavailable::Overloaded));
        }
        holds.extend(is_new.then_some(hold));
        callers.push((caller, follow));
    }

    /// The hold has come back from the log.
    pub fn handle_held(&mut self, hold: Hold, cx: &mut Context) {
        for (caller, follow) in self.following.callers.extract_if(.., |it| it.1.hold == hold) {
            answer(caller, follow, cx);
        }
    }

    /// A read is not logged, so the mark follows each term of the catalog. On old disks that then
    /// [learns](crate::catalog::roll_call) which it has had. No copy of a formed catalog lacks the first.
    ///
    /// Not for a leader that is held up: the mark would tell archivers that its log lacks no commit.
    pub fn follow_the_catalog(&mut self, cx: &mut Context) {
        let logged = self.stamping.latest().max(self.following.through).term().max(Term(1));
        let timestamp_client = &mut cx.shared.timestamp_client;
        if timestamp_client.issued().term() > logged {
            self.following.through = timestamp_client.issued();
        } else if cx
            .shared
            .directory
            .leader_of(Topology::CATALOG)
            .is_some_and(|it| it.term > logged)
            && !timestamp_client.is_fetching()
            && cx.now >= self.following.asks_at
        {
            self.following.asks_at = cx.now + RESEND_AFTER;
            timestamp_client.order();
        }
    }

    pub(super) fn oblige_readers(&mut self, cx: &Context) {
        let (latest, is_idle) = (self.stamping.latest(), self.attempts() == 0);
        let Following { holds, unmet, through, quiet_until, .. } = &mut self.following;
        unmet.take_if(|(wish, _)| *wish <= latest);
        if *through > latest {
            unmet.get_or_insert((*through, cx.now));
        }
        let is_urgent = is_idle || holds.iter().copied().any(is_release);
        let is_due = unmet.is_some_and(|(_, since)| is_urgent || cx.now - since >= PAUSE);
        if !is_due && holds.is_empty() || cx.now < *quiet_until || !cx.replica.can_propose() {
            return;
        }
        let groups = if is_idle { cx.shared.topology.decision_groups().len() as u32 } else { 1 };
        *quiet_until = cx.now + (PAUSE * groups / GROUPS_AT_FULL_PACE).clamp(PAUSE, LONGEST_PAUSE);
        let with_room = |hold| cx.state.holds.making_room_for(hold).into_iter().chain([hold]);
        for hold in holds.drain(..).flat_map(with_room) {
            self.proposals.push(&Record::Hold(hold), cost::VISIT);
        }
        if is_due {
            self.stamping.stay_above(*through);
            self.proposals.push(&Record::Watermark(*through), cost::VISIT);
        }
    }
}

/// The hold is in the log. A consumer will go on from its timestamp, so it must take a later one if some commits
/// since then are in no trail. Parcels have ended by now, so once is enough.
fn answer(caller: Caller, Follow { through, hold, .. }: Follow, cx: &mut Context) {
    if hold == Hold::Feed && Some(through) <= cx.state.named_through {
        probe!("a feed's first hold comes too late for its timestamp");
        return cx.shared.respond(caller, Response::Unavailable(Unavailable::TimedOut));
    }
    cx.shared.respond(caller, Response::Done);
}

fn is_release(hold: Hold) -> bool {
    matches!(hold, Hold::Release { .. })
}
