//! An heir's leader, until the heir owns its slots: it copies the parents, and reports to the catalog.
//!
//! Each decision group begins an heir's feed one place after the sum of its parents' feeds. The entry that
//! completes a copy claims those places, and every other claims none. So the first takeover is an ordinary one, and
//! halts unless the heir has exactly its parents' commits.

use std::{mem, time::Duration};

use ledgerline_model::layout::{Stage, Succession};
use ledgerline_model::{ByGroup, GroupId, NodeId, Timestamp, Topology};
use ledgerline_protocol::tally::Tally;
use ledgerline_protocol::timing::{RESEND_AFTER, time_on_the_way};
use ledgerline_protocol::{
    AboutSuccession, CopyCursor, Every, FeedOffset, HeirReport, Message, Moment, Outbox, Parcel,
    Scanned, Seal, Supply, ToShard, codec, probe,
};
use ledgerline_replica::{Replica, Round};

use super::{Inheritance, pacing::Pacing};
use crate::state::{Entry, Progress, State, Tail};
use crate::{DEFERRED, Setup};

/// Once only small parcels are left, so that one lost message does not spoil a try.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const REPORT_PERIOD: Duration = Duration::from_millis(100);
/// A replica that answers, and supplies nothing for this long, may have a stalled disk.
const SCAN_PATIENCE: Duration = Duration::from_secs(10);
/// By now every replica that is up has been asked several times.
const STRANDED_AFTER: Duration = Duration::from_secs(3);

pub struct Heir {
    /// With the entries that are on their way to the log, like the next two.
    inheritance: Inheritance,
    progress: Progress,
    tallies: ByGroup<Option<Tally>>,
    /// As in its [`Succession`].
    wraps: bool,
    /// By parent.
    pulls: Vec<Pull>,
    pacing: Pacing,
    reported: Option<HeirReport>,
    reporting: Every,
    /// From coordinators that have heard a moment sooner that this shard owns its slots.
    early: Vec<(NodeId, ToShard)>,
    /// Begun once the change is committed.
    confirming: Option<Round>,
    /// It has logged a part of the copy. So it was elected before the change was committed, and nobody else has taken over.
    pub has_copied: bool,
}

struct Pull {
    parent: GroupId,
    /// The parent's member that is asked.
    member: usize,
    ask_at: Moment,
    /// When that member last answered, and last supplied a parcel, or else was turned to.
    answered: Moment,
    supplied: Moment,
    /// It waits for room in the log.
    parcel: Option<Parcel>,
    /// They came with that parcel.
    tallies: Vec<(GroupId, Tally)>,
    /// When the parent's leader last had nothing more to give.
    caught_up: Option<Moment>,
    gone_since: Option<Moment>,
}

impl Heir {
    /// `None` for a shard that may take over. One that has had commits has an old layout if that says otherwise.
    pub fn new(shard: GroupId, state: &State, setup: &Setup, now: Moment) -> Option<Self> {
        let succession = setup.topology.lineage().origin_of(shard)?;
        if succession.stage.is_committed()
            || state.inheritance.is_none() && state.progress.commits() > 0
        {
            return None;
        }
        // The first member usually leads, and has enough to do.
        let member = 1 + succession.heirs.iter().position(|&heir| heir == shard)?;
        let pull = |&parent| {
            let (parcel, tallies, caught_up, gone_since) = Default::default();
            Pull {
                parent,
                member,
                ask_at: now,
                answered: now,
                supplied: now,
                parcel,
                tallies,
                caught_up,
                gone_since,
            }
        };
        let cursors = vec![CopyCursor::default(); succession.parents.len()];
        let nothing = Inheritance { cursors, horizon: Timestamp::default() };
        Some(Self {
            inheritance: state.inheritance.clone().unwrap_or(nothing),
            progress: state.progress.clone(),
            tallies: state.tallies.clone(),
            wraps: succession.wraps,
            pulls: succession.parents.iter().map(pull).collect(),
            pacing: Pacing::new(now),
            reported: None,
            reporting: Every::new(REPORT_PERIOD),
            early: Vec::new(),
            confirming: None,
            has_copied: false,
        })
    }

    /// To be asked once the change is committed. A successor may have completed the copy without fencing this
    /// leader, whose takeover would then report the rest as lost.
    pub fn still_leads(&mut self, replica: &mut Replica) -> bool {
        let round = *self.confirming.get_or_insert_with(|| replica.confirm());
        replica.confirmed() >= round
    }

    pub fn keep(&mut self, from: NodeId, message: ToShard) {
        self.early.extend((self.early.len() < DEFERRED).then_some((from, message)));
    }

    pub fn into_kept(self) -> Vec<(NodeId, ToShard)> {
        self.early
    }

    /// Keys begin with a hash, so they are spread evenly.
    pub fn percent(&self) -> u8 {
        let percent = |cursor: &CopyCursor| match &cursor.scanned {
            Scanned::Nothing => 0,
            Scanned::Into(key, _) => key.first().map_or(0, |&byte| usize::from(byte) * 100 / 256),
            Scanned::All => 100,
        };
        (self.inheritance.cursors.iter().map(percent).sum::<usize>() / self.pulls.len()) as u8
    }

    /// `from` and `leader` are members of the parent.
    pub fn handle_answer(
        &mut self,
        parent: GroupId,
        [from, leader]: [usize; 2],
        cursor: &CopyCursor,
        mut supply: Supply,
        now: Moment,
    ) {
        let mut pulls = self.pulls.iter_mut().zip(&self.inheritance.cursors);
        let Some((pull, _)) = pulls.find(|(it, own)| it.parent == parent && *own == cursor) else {
            return;
        };
        if let Supply::Last(_, tallies) = &mut supply {
            pull.tallies = mem::take(tallies);
        }
        let (is_scanned, is_latest) = match supply {
            Supply::Gone if from == pull.member => {
                pull.gone_since.get_or_insert(now);
                pull.turn_to(from + 1, now);
                return pull.ask_at = now + ASK_AGAIN_AFTER;
            }
            Supply::Gone => return,
            Supply::NothingYet => (cursor.scanned == Scanned::All, cursor.scanned == Scanned::All),
            Supply::Parcel(parcel) | Supply::Last(parcel, _) => {
                let Parcel { to, is_latest, .. } = pull.parcel.insert(parcel);
                (pull.supplied, pull.gone_since) = (now, None);
                (to.scanned == Scanned::All, *is_latest)
            }
        };
        pull.answered = now;
        if from == leader || !is_scanned {
            pull.gone_since = None;
            pull.caught_up = is_latest.then_some(now);
        }
        if is_latest && pull.member != leader {
            // Only the leader can seal.
            pull.turn_to(leader, now);
        }
    }

    pub fn turn(
        &mut self,
        succession: &Succession,
        replica: &mut Replica,
        (state, setup): (&State, &Setup),
        now: Moment,
        out: &mut Outbox,
    ) {
        let (topology, shard) = (&setup.topology, replica.group());
        // The catalog may have counted on it.
        let may_count = |seal: Seal| {
            topology.version() < seal.layout || succession.stage == Stage::Sealing(seal.layout)
        };
        // The one that has waited longest goes first, so that no parent has the log to itself.
        let mut order = Vec::from_iter(0..self.pulls.len());
        order.sort_by_key(|&at| self.pulls[at].supplied);
        for at in order {
            if succession.stage == Stage::Forming
                || self.inheritance.cursors[at].seal.is_some_and(may_count)
            {
                let pull = &mut self.pulls[at];
                pull.turn_to(pull.member, now);
                continue;
            }
            if let Some(parcel) = self.pulls[at].parcel.take_if(|_| replica.can_propose()) {
                self.pacing.note(
                    succession.parents[at],
                    &self.inheritance.cursors[at],
                    &parcel,
                    now,
                );
                replica.propose(self.entry(at, parcel, topology));
                (self.pulls[at].ask_at, self.pulls[at].answered) = (now, now);
            }
            let cursor = &self.inheritance.cursors[at];
            if cursor.scanned == Scanned::All || self.pacing.allows_a_scan(now) {
                self.pulls[at].ask(shard, cursor, setup, now, out);
            }
        }

        let seals = state.inheritance.as_ref().and_then(Inheritance::seals);
        let is_stranded = |it: &Pull| it.gone_since.is_some_and(|it| now - it > STRANDED_AFTER);
        let is_caught_up = |it: &Pull| it.caught_up.is_some_and(|it| now - it < 2 * RESEND_AFTER);
        let report = match seals.filter(|it| it.iter().copied().all(may_count)) {
            Some(seals) => HeirReport::Sealed(seals),
            None if self.pulls.iter().any(is_stranded) => HeirReport::Stranded,
            None if self.pacing.is_outrun() => HeirReport::Stranded,
            None if self.pulls.iter().all(is_caught_up) && replica.refusal().is_none() => {
                HeirReport::CaughtUp
            }
            None => HeirReport::Copying,
        };
        if self.reporting.is_due(now) || self.reported.as_ref() != Some(&report) {
            let news = AboutSuccession::Report(self.reported.insert(report).clone());
            let news = Message::Succession([shard, Topology::CATALOG], news.into());
            out.extend(topology.group(Topology::CATALOG).members.map(|node| (node, news.clone())));
        }
    }

    fn entry(&mut self, at: usize, parcel: Parcel, topology: &Topology) -> Vec<u8> {
        probe!("an heir logs its parent's rows");
        self.has_copied = true;
        let Inheritance { cursors, horizon } = &mut self.inheritance;
        (cursors[at], *horizon) = (parcel.to, parcel.horizon.max(*horizon));
        let parents = cursors.iter().filter_map(|it| codec::decode::<Progress>(&it.progress).ok());
        let (parents, is_whole) = (Vec::from_iter(parents), self.inheritance.seals().is_some());
        let newest = parents.iter().map(|it| it.newest).max().unwrap_or_default();
        for group in topology.decision_groups() {
            let end = FeedOffset::after(parents.iter().map(|it| it.place(group.id)), self.wraps);
            self.progress.advance(group.id, if is_whole { end } else { FeedOffset(0) }, newest);
        }
        // No two points of a log may be alike, since this shard may have heirs in its turn.
        self.progress.work += 1;
        let entry = Entry { progress: self.progress.clone(), rows: &parcel.rows };
        let mut entry = codec::encode(&(entry, Tail::Inheritance(self.inheritance.clone())));
        let bequeathed = mem::take(&mut self.pulls[at].tallies);
        for group in topology.decision_groups().iter().map(|it| it.id) {
            // Of two parents' tallies, the higher covers the other.
            if let Some(&(_, tally)) = bequeathed.iter().find(|it| it.0 == group)
                && self.tallies[group].is_none_or(|it| it.count < tally.count)
            {
                self.tallies[group] = Some(tally);
                codec::encode_into(&Tail::Tally(group, tally), &mut entry);
            }
        }
        entry
    }
}

impl Pull {
    fn turn_to(&mut self, member: usize, now: Moment) {
        (self.member, self.ask_at, self.answered, self.supplied) = (member, now, now, now);
    }

    fn ask(
        &mut self,
        heir: GroupId,
        cursor: &CopyCursor,
        setup: &Setup,
        now: Moment,
        out: &mut Outbox,
    ) {
        if self.parcel.is_some() || now < self.ask_at {
            return;
        }
        let patience = RESEND_AFTER + time_on_the_way(setup.tuning.chunk_bytes);
        if now - self.answered >= patience
            || cursor.scanned != Scanned::All && now - self.supplied >= SCAN_PATIENCE
        {
            probe!("an heir turns to another replica of its parent");
            self.turn_to(self.member + 1, now);
        }
        self.ask_at = now + if self.caught_up.is_some() { ASK_AGAIN_AFTER } else { patience };
        let members = setup.topology.group(self.parent).members;
        self.member %= members.len();
        let want = AboutSuccession::Want(cursor.clone()).into();
        out.push((members[self.member], Message::Succession([heir, self.parent], want)));
    }
}
