//! What a new leader must do before it serves.
//!
//! Its predecessors voted from memory, and may not know that they are deposed. So it has every
//! decision group log a *fence* against them. After that no old vote can become a commit, and all
//! that did and are not in the log here are in the groups' feeds. It runs those branches again.
//! The catalog logs a fence too, which keeps the predecessors from answering reads.
//!
//! It does without a group that its log has [parked](ledgerline_protocol::closing), if the catalog says that this is
//! still closed. It does so even if the group answers, since its own successor would. After a farewell, it also does
//! without any other that is closed before it has answered.
//!
//! It keeps asking every replica, but only for a small page. The rest of a long feed it has from one
//! of those that answer, a full page at a time. If a page is late, it turns to the next replica that
//! answers. That answer cannot have overtaken a full page from the same replica, so however slow a
//! link is, pages do not pile up in it. A commit is never split, so a page is late only by its size.
//!
//! The replay takes as many turns as it needs, and its results are logged as it goes. If this leader
//! fails too, its successor therefore has less to do, not more.
//!
//! Commits are replayed one after another, so on a cold cache each would wait for the disk in turn.
//! While one waits, the leader therefore *rehearses* the later ones, only to have their data read.
//!
//! If it cannot be done, disks have lost commits or there is a bug, and any answer could be wrong.
//! So the leader *halts*: it serves nobody, and the feeds keep the rest. Every later leader will find
//! the same, until an operator vouches for one.

use std::{cmp::Ordering, collections::BTreeMap, collections::VecDeque, time::Duration};

use ledgerline_model::{GroupId, Limits, NodeId, Timestamp, Topology, loss::Cause, status::Halt};
use ledgerline_protocol::closing::{AboutClosing, Closed};
use ledgerline_protocol::timing::{ASK_FOR_HELP_AFTER, RESEND_AFTER};
use ledgerline_protocol::work::{self, Allowance, Work};
use ledgerline_protocol::{
    self as protocol, BranchBody, Commit, Every, FeedOffset, Fence, Moment, Nonce, Outbox, Page,
    PageSize, ToCoordinator, ToShard, codec, probe,
};
use ledgerline_replica::Fetches;
use ledgerline_storage::{Fault, Pins};

use super::batch::Batches;
use super::{Context, Keys};
use crate::Setup;
use crate::branch::evaluation::{Evaluation, Verdict};
use crate::locks::Owner;
use crate::mvcc::view::BYTE_WORK;
use crate::state::{Parking, Progress, State};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A page may take this long for each byte before another replica is asked for it. That is 8 Mbit/s.
const PER_BYTE: Duration = Duration::from_micros(1);
/// The estimated cost of choosing the next commit and setting it up, apart from its bytes.
const COMMIT_WORK: Work = 500;

pub struct Takeover {
    nonce: Nonce,
    feeds: BTreeMap<GroupId, Feed>,
    /// The closings that the log is parked for. Once the catalog has answered, only those that are in force.
    skipped: BTreeMap<GroupId, Timestamp>,
    awaits_closings: bool,
    /// The log has the intent or the commit of each, so it is as good as parked for any closing.
    pub has_every_vote: bool,
    stage: Stage,
    /// What has been fetched for the next commit.
    pins: Pins,
    /// An operator has said to go on without whatever is lost.
    is_vouched: bool,
}

enum Stage {
    Fencing {
        since: Moment,
        asking: Every,
    },
    /// With the commit that was paused halfway, if one was.
    Replaying(Option<Box<Replay>>),
    /// The next commit waits for the disk.
    Fetching,
    Halted(Halt),
    Done,
}

/// One commit that is being run again.
struct Replay {
    group: GroupId,
    commit: Commit,
    /// `None` if it cannot be decoded.
    body: Option<BranchBody>,
    evaluation: Evaluation,
}

struct Feed {
    commits: VecDeque<Commit>,
    /// How far it has been read.
    after: FeedOffset,
    is_complete: bool,
    asked: Option<Asked>,
    /// Its commits up to here have been rehearsed.
    rehearsed: FeedOffset,
}

/// The last request for a full page.
#[derive(Clone, Copy)]
struct Asked {
    whom: NodeId,
    after: FeedOffset,
    when: Moment,
    /// Until then, silence may mean only that the page is filling the link.
    due: Moment,
    /// It has asked for this page before, and that was late.
    is_repeat: bool,
}

impl Replay {
    fn new(group: GroupId, commit: Commit, cx: &Context) -> Box<Self> {
        work::charge(COMMIT_WORK + BYTE_WORK * commit.body.len() as Work);
        // Its reads were confirmed then, and their snapshot may have expired since.
        let body = codec::decode(&commit.body).map(|it| BranchBody { reads: Vec::new(), ..it });
        // A counter that did not exist at the vote may count now, and no limit may fail a commit.
        let (examined_bytes, effects_bytes) = (usize::MAX, usize::MAX);
        let limits = Limits { examined_bytes, effects_bytes, ..*cx.setup.topology.limits() };
        let evaluation = Evaluation::new(commit.txn, Owner::REPLAY, &limits);
        Box::new(Self { group, commit, body: body.ok(), evaluation })
    }

    /// Gives it one slice. `None` if it cannot be decoded.
    fn resume(&mut self, keys: &mut Keys, cx: &Context) -> Result<Option<Verdict>, Fault> {
        self.body.as_ref().map(|body| keys.resume(&mut self.evaluation, body, cx)).transpose()
    }
}

impl Feed {
    fn after(after: FeedOffset) -> Self {
        let (commits, is_complete, asked, rehearsed) = Default::default();
        Self { commits, after, is_complete, asked, rehearsed }
    }

    fn next_to_rehearse(&self) -> Option<&Commit> {
        self.commits.get(self.commits.partition_point(|commit| commit.place <= self.rehearsed))
    }

    /// The place before its commits.
    fn start(&self) -> FeedOffset {
        FeedOffset(self.after.0.saturating_sub(self.commits.len() as u128))
    }

    fn fence(&self, group: GroupId, nonce: Nonce, size: PageSize, cx: &Context) -> Fence {
        let (shard, leader) =
            (cx.replica.group(), protocol::Leader { node: cx.setup.me, term: nonce.term });
        Fence { group, shard, leader, nonce, asker: cx.setup.me, after: self.after, size }
    }
}

impl Takeover {
    pub fn new(nonce: Nonce, state: &State, setup: &Setup, now: Moment) -> Self {
        let feed = |group| (group, Feed::after(state.progress.place(group)));
        let feeds =
            setup.topology.coordinator_groups().iter().map(|group| feed(group.id)).collect();
        let stage = Stage::Fencing { since: now, asking: Every::new(ASK_AGAIN_AFTER) };
        // A founder's log may have a parking that was never replicated, from a leader that had been deposed.
        let parkings = state.parkings.iter().filter(|(_, it)| it.term.era() == nonce.term.era());
        let parkings = parkings.filter(|(_, it)| it.closing != Parking::FAREWELL);
        let skipped = BTreeMap::from_iter(parkings.map(|(&group, it)| (group, it.closing)));
        let awaits_closings = !skipped.is_empty();
        Self {
            nonce,
            feeds,
            skipped,
            awaits_closings,
            has_every_vote: false,
            stage,
            pins: Pins::default(),
            is_vouched: false,
        }
    }

    /// If it has all its answers already, then its fence is among those that the group [begins with](ledgerline_protocol::growth).
    pub fn add_group(&mut self, group: GroupId, logged: FeedOffset) {
        let is_skipped = !self.awaits_closings && self.skipped.contains_key(&group);
        if matches!(self.stage, Stage::Fencing { .. }) && !is_skipped {
            probe!("a takeover hears of another decision group");
            self.feeds.insert(group, Feed::after(logged));
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    pub fn halt(&self) -> Option<Halt> {
        if let Stage::Halted(why) = self.stage { Some(why) } else { None }
    }

    /// The groups that have yet to answer its fence in full.
    pub fn awaited(&self) -> impl Iterator<Item = GroupId> {
        let groups = self.feeds.iter().filter(|(_, feed)| !feed.is_complete).map(|it| *it.0);
        let is_last = self.awaits_closings && groups.clone().next().is_none();
        groups.chain(is_last.then_some(Topology::CATALOG))
    }

    pub fn skipped(&self) -> &BTreeMap<GroupId, Timestamp> {
        &self.skipped
    }

    /// It counts only once the catalog has this leader's fence, which any reopening will then pass on.
    pub fn handle_closed(&mut self, closed: &Closed, log: &Progress) {
        if !matches!(self.stage, Stage::Fencing { .. })
            || closed.nonce != Some(self.nonce)
            || closed.fence != self.nonce.term
        {
            return;
        }
        if std::mem::take(&mut self.awaits_closings) {
            self.skipped.retain(|&group, &mut closing| closed.closings.contains(&(group, closing)));
        }
        if self.may_skip_any_closed_group() {
            let is_awaited = |group| self.feeds.get(group).is_some_and(|it| !it.is_complete);
            for &(group, closing) in closed.closings.iter().filter(|it| is_awaited(&it.0)) {
                probe!("a takeover does without a group that no predecessor has seen closed");
                self.skipped.insert(group, closing);
            }
        }
        for group in self.skipped.keys() {
            probe!("a takeover does without a closed group");
            self.feeds.remove(group);
        }
        self.replay_if_ready(log);
    }

    /// On old disks this term could be won a second time. A decision group would then not have answered.
    fn may_skip_any_closed_group(&self) -> bool {
        let has_answered =
            |(&id, feed): (&GroupId, &Feed)| id != Topology::CATALOG && feed.is_complete;
        self.has_every_vote && self.feeds.iter().any(has_answered)
    }

    fn replay_if_ready(&mut self, log: &Progress) {
        if self.awaited().next().is_none() {
            self.stage = self.gap(log).map_or(Stage::Replaying(None), halted);
        }
    }

    pub fn is_fetching(&self, now: Moment) -> bool {
        let is_on_its_way =
            |feed: &Feed| feed.asked.is_some_and(|it| now < it.due && !it.is_repeat);
        self.feeds.values().any(|feed| !feed.is_complete && is_on_its_way(feed))
    }

    /// The last of the group's commits that it has yet to run again.
    pub fn last_read(&self, group: GroupId) -> Option<FeedOffset> {
        self.feeds.get(&group)?.commits.back().map(|commit| commit.place)
    }

    /// Returns whether the page was one that it could use.
    pub fn handle_page(
        &mut self,
        from: NodeId,
        page: Page,
        log: &Progress,
        cx: &mut Context,
    ) -> bool {
        let Page { group, nonce, after, size, mut commits, next_bytes, end, .. } = page;
        let feed = self.feeds.get_mut(&group).filter(|_| nonce == self.nonce);
        let Some(feed) = feed.filter(|feed| after <= feed.after && !feed.is_complete) else {
            return false;
        };
        // A small page may have brought the first of them meanwhile.
        commits.retain(|commit| commit.place > feed.after);
        match commits.last() {
            Some(last) => feed.after = last.place,
            None if after == feed.after && next_bytes == 0 => feed.after = end,
            None => {}
        }
        feed.is_complete = feed.after == end;
        feed.commits.extend(commits);
        let is_time_to_ask = feed.asked.is_none_or(|it| {
            let is_next = (size, after) == (PageSize::Full, it.after);
            cx.now >= it.due || from == it.whom && (is_next || cx.now - it.when >= RESEND_AFTER)
        });
        if !feed.is_complete && is_time_to_ask {
            probe!("a feed takes several pages");
            let due =
                cx.now + RESEND_AFTER + PER_BYTE * u32::try_from(next_bytes).unwrap_or(u32::MAX);
            let is_repeat = feed.asked.is_some_and(|it| it.after == feed.after);
            feed.asked =
                Some(Asked { whom: from, after: feed.after, when: cx.now, due, is_repeat });
            let fence = feed.fence(group, nonce, PageSize::Full, cx);
            // The next is asked for by the same way, which may be through a follower.
            let next = if cx.setup.topology.is_coordinator(from) {
                ToCoordinator::Fence(fence).into()
            } else {
                ToShard::Fence(fence).into()
            };
            cx.out.push((from, next));
        }
        self.replay_if_ready(log);
        true
    }

    /// Does one slice of whatever there is to do. Returns whether there is more to do at once.
    pub fn resume(
        &mut self,
        keys: &mut Keys,
        batches: &mut Batches,
        fetches: &mut Fetches,
        cx: &mut Context,
    ) -> Result<bool, Fault> {
        self.fence_predecessors(cx);
        let slice = Allowance::of(cx.setup.tuning.slice_work);
        if let Stage::Fetching = self.stage {
            if fetches.pop_fetched().is_none() {
                return self.rehearse(keys, cx);
            }
            self.stage = Stage::Replaying(None);
        }
        while let Stage::Replaying(paused) = &mut self.stage {
            let replay = paused.take().or_else(|| self.next_replay(cx));
            self.stage = match replay {
                Some(replay) => self.replay(replay, keys, batches, fetches, cx)?,
                None => Stage::Done,
            };
            if slice.is_spent() {
                break;
            }
        }
        Ok(matches!(self.stage, Stage::Replaying(_) | Stage::Fetching))
    }

    /// An operator's word that a halted leader may go on without what is lost.
    pub fn vouch(&mut self, batches: &mut Batches, cx: &mut Context) {
        if self.halt().is_some() {
            self.is_vouched = true;
            self.stage = self.pass_over_losses(None, batches, cx);
        }
    }

    fn fence_predecessors(&mut self, cx: &mut Context) {
        let Stage::Fencing { since, asking } = &mut self.stage else { return };
        if !asking.is_due(cx.now) {
            return;
        }
        let waited = cx.now - *since;
        if self.awaits_closings || waited >= ASK_AGAIN_AFTER && self.may_skip_any_closed_group() {
            let question = AboutClosing::WhichAreClosed(cx.replica.group(), self.nonce);
            cx.setup.ask_group(Topology::CATALOG, ToCoordinator::Closing(question), cx.out);
        }
        let needs_help = waited >= ASK_FOR_HELP_AFTER;
        for (&group, feed) in self.feeds.iter().filter(|(_, feed)| !feed.is_complete) {
            let fence = feed.fence(group, self.nonce, PageSize::Small, cx);
            ask_for_page(fence, cx.setup, cx.out);
            if needs_help {
                cx.tell_followers(ToShard::Fence(fence));
            }
        }
    }

    /// The first feed that does not go on from where the log ends.
    fn gap(&self, log: &Progress) -> Option<Halt> {
        self.feeds.iter().find_map(|(&group, feed)| {
            let (logged, start) = (log.place(group), feed.start());
            let commits = logged.beyond(start).max(start.beyond(logged));
            match logged.cmp(&start) {
                Ordering::Less => Some(Halt::LogBehind { group, commits }),
                Ordering::Equal => None,
                Ordering::Greater => Some(Halt::FeedBehind { group, commits }),
            }
        })
    }

    /// Of the feeds' next commits, the one with the lowest timestamp.
    ///
    /// If one commit depends on another, that one and all before it in its feed had been applied
    /// when this one was voted for, and the vote demanded a timestamp above them all. So this order
    /// respects both the feeds and the dependencies.
    fn next_replay(&mut self, cx: &Context) -> Option<Box<Replay>> {
        let heads = self.feeds.iter_mut().filter(|(_, feed)| !feed.commits.is_empty());
        let (&group, feed) = heads.min_by_key(|(_, feed)| feed.commits[0].at)?;
        let commit = feed.commits.pop_front()?;
        probe!("a new shard leader runs a committed branch again");
        Some(Replay::new(group, commit, cx))
    }

    /// Gives one commit a slice, and returns the stage that follows. The branch should find what it
    /// found when it was voted for, or else counters that are within its bounds, and so should have
    /// the same writes.
    fn replay(
        &mut self,
        mut replay: Box<Replay>,
        keys: &mut Keys,
        batches: &mut Batches,
        fetches: &mut Fetches,
        cx: &mut Context,
    ) -> Result<Stage, Fault> {
        let transaction = replay.commit.txn;
        let intent = match self.pins.lend(|| replay.resume(keys, cx))? {
            Some(Verdict::Valid(intent)) => intent,
            Some(Verdict::Paused) => return Ok(Stage::Replaying(Some(replay))),
            Some(Verdict::Missed(mut miss)) => {
                probe!("a replay waits for the disk");
                // The requests that fill the leader's memory all wait for this, so it cannot give way.
                self.pins.add(&mut miss, usize::MAX);
                fetches.wait(Owner::REPLAY.ticket, miss);
                self.put_back(*replay);
                return Ok(Stage::Fetching);
            }
            _ if self.is_vouched => {
                tracing::error!(%transaction, "going on without this shard's part of a commit");
                return Ok(self.pass_over_losses(
                    Some(Cause::Skipped { transaction }),
                    batches,
                    cx,
                ));
            }
            _ => return Ok(halted(Halt::Invalid { transaction })),
        };
        self.pins = Pins::default();
        let Replay { group, commit, .. } = &*replay;
        if intent.writes_hash() != commit.writes {
            if !self.is_vouched {
                intent.release(&mut keys.locks);
                self.put_back(*replay);
                return Ok(halted(Halt::Diverged { transaction }));
            }
            // Its other branches have taken effect, so this is nearer the truth than nothing.
            tracing::error!(%transaction, "going on with other writes than were voted for");
            cx.replica.note_loss(Cause::Diverged { transaction });
        }
        batches.commit(&intent, (*group, commit.place), commit.at, keys, cx);
        cx.stats.replayed += 1;
        Ok(Stage::Replaying(None))
    }

    fn put_back(&mut self, Replay { group, commit, .. }: Replay) {
        self.feeds.get_mut(&group).expect("the commit came from it").commits.push_front(commit);
    }

    /// Gives a later commit one slice, and keeps nothing of it. Returns false if there is none.
    fn rehearse(&mut self, keys: &mut Keys, cx: &Context) -> Result<bool, Fault> {
        let next =
            self.feeds.iter().filter_map(|(&group, it)| Some((group, it.next_to_rehearse()?)));
        let Some((group, commit)) = next.min_by_key(|(_, commit)| commit.at) else {
            return Ok(false);
        };
        let mut rehearsal = Replay::new(group, commit.clone(), cx);
        self.feeds.get_mut(&group).expect("it was just seen").rehearsed = rehearsal.commit.place;
        if let Some(Verdict::Missed(_)) = rehearsal.resume(keys, cx)? {
            probe!("a rehearsal has a later commit's data read");
        }
        rehearsal.evaluation.abandon(&mut keys.locks);
        Ok(true)
    }

    fn pass_over_losses(
        &self,
        why: Option<Cause>,
        batches: &mut Batches,
        cx: &mut Context,
    ) -> Stage {
        for (&group, feed) in &self.feeds {
            batches.pass_over(group, feed.start(), why, cx);
        }
        Stage::Replaying(None)
    }
}

fn halted(why: Halt) -> Stage {
    tracing::error!(?why, "commits are lost: serving nobody until an operator vouches");
    Stage::Halted(why)
}

pub fn ask_for_page(fence: Fence, setup: &Setup, out: &mut Outbox) {
    setup.ask_group(fence.group, ToCoordinator::Fence(Fence { asker: setup.me, ..fence }), out);
}
