//! What a new leader must do before it serves.
//!
//! Its predecessors voted from memory, and may not know that they are deposed. So it has every
//! decision group log a *fence* against them. After that no old vote can become a commit, and all
//! that did and are not in the log here are in the groups' feeds. It runs those branches again.

use std::{collections::BTreeMap, collections::VecDeque, time::Duration};

use ledgerline_model::{GroupId, NodeId, Term, Timestamp};
use ledgerline_protocol::{
    self as protocol, BranchBody, Commit, Every, Fence, Moment, Outbox, Page, Place, ToCoordinator,
    ToShard, codec, probe,
};
use ledgerline_storage::Fault;

use super::{ASK_FOR_HELP_AFTER, Context, Leader};
use crate::draft::Validation;
use crate::{Setup, effect::Intent, state::State};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub struct Takeover {
    feeds: BTreeMap<GroupId, Feed>,
    asking: Every,
    since: Moment,
}

struct Feed {
    commits: VecDeque<Commit>,
    /// How far it has been read.
    after: Place,
    is_complete: bool,
}

impl Feed {
    fn fence(&self, group: GroupId, term: Term, cx: &Context) -> Fence {
        let (shard, leader) = (cx.replica.group(), protocol::Leader { node: cx.setup.me, term });
        Fence { group, shard, leader, asker: cx.setup.me, after: self.after }
    }
}

impl Takeover {
    pub fn new(state: &State, setup: &Setup, now: Moment) -> Self {
        let feed = |group| {
            let after = state.progress.place(group);
            (group, Feed { commits: VecDeque::new(), after, is_complete: false })
        };
        let feeds = setup.topology.decision_groups().iter().map(|group| feed(group.id)).collect();
        Self { feeds, asking: Every::new(ASK_AGAIN_AFTER), since: now }
    }

    /// The lowest timestamp among the feeds' next commits.
    ///
    /// If one commit depends on another, that one and all before it in its feed were decided before
    /// this one got its timestamp. So this order respects both the feeds and the dependencies.
    fn next_commit(&mut self) -> Option<(GroupId, Commit)> {
        let heads = self.feeds.iter_mut().filter(|(_, feed)| !feed.commits.is_empty());
        let (group, feed) = heads.min_by_key(|(_, feed)| feed.commits[0].at)?;
        Some((*group, feed.commits.pop_front()?))
    }
}

impl Leader {
    /// The decision groups whose feeds it lacks.
    pub fn awaited(&self) -> impl Iterator<Item = GroupId> {
        let feeds = self.takeover.iter().flat_map(|takeover| &takeover.feeds);
        feeds.filter(|(_, feed)| !feed.is_complete).map(|(group, _)| *group)
    }

    pub(super) fn fence_predecessors(&mut self, cx: &mut Context) {
        let Some(takeover) = &mut self.takeover else { return };
        if !takeover.asking.is_due(cx.now) {
            return;
        }
        let needs_help = cx.now - takeover.since >= ASK_FOR_HELP_AFTER;
        for (&group, feed) in takeover.feeds.iter().filter(|(_, feed)| !feed.is_complete) {
            let fence = feed.fence(group, self.term, cx);
            ask_for_page(fence, cx.setup, cx.out);
            if needs_help {
                cx.tell_followers(ToShard::Fence(fence));
            }
        }
    }

    pub(super) fn handle_page(
        &mut self,
        from: NodeId,
        page: Page,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        let Page { group, term, after, commits, end } = page;
        let Some(takeover) = self.takeover.as_mut().filter(|_| term == self.term) else {
            return Ok(());
        };
        let feed = takeover.feeds.get_mut(&group);
        let Some(feed) = feed.filter(|feed| feed.after == after && !feed.is_complete) else {
            return Ok(());
        };
        feed.after = commits.last().map_or(end, |last| last.place);
        feed.is_complete = feed.after == end;
        feed.commits.extend(commits);
        if !feed.is_complete {
            probe!("a feed takes several pages");
            let fence = feed.fence(group, term, cx);
            // The next is asked for by the same way, which may be through a follower.
            let next = if cx.setup.topology.is_coordinator(from) {
                ToCoordinator::Fence(fence).into()
            } else {
                ToShard::Fence(fence).into()
            };
            cx.out.push((from, next));
        }
        let done = self.takeover.take_if(|it| it.feeds.values().all(|feed| feed.is_complete));
        done.map_or(Ok(()), |takeover| self.take_over(takeover, cx))
    }

    fn take_over(&mut self, mut takeover: Takeover, cx: &mut Context) -> Result<(), Fault> {
        while let Some((group, commit)) = takeover.next_commit() {
            self.pass_over(group, Place(commit.place.0.saturating_sub(1)), cx);
            self.run_again(group, &commit, cx)?;
        }
        for (&group, feed) in &takeover.feeds {
            self.pass_over(group, feed.after, cx);
        }
        self.issued = self.batches.progress.newest;
        Ok(())
    }

    /// The branch finds what it found when it was voted for, or else counters that are within its
    /// bounds, so it has the same effects.
    fn run_again(
        &mut self,
        group: GroupId,
        commit: &Commit,
        cx: &mut Context,
    ) -> Result<(), Fault> {
        probe!("a new shard leader runs a committed branch again");
        // Its reads were confirmed then, and their snapshot may have expired since.
        let body = codec::decode(&commit.body).map(|it| BranchBody { reads: Vec::new(), ..it });
        let validation = body.ok().map(|body| self.validate(commit.txn, &body, 0, cx));
        if let Some(Validation::Valid(effects, starts)) = validation.transpose()? {
            let intent = Intent { txn: commit.txn, effects };
            let versions = intent.versions(commit.at, &starts);
            self.batches.commit(group, commit.place, commit.at, versions, cx);
            cx.stats.replayed += 1;
        } else {
            tracing::error!(txn = %commit.txn, "a commit is lost, with one that it depended on");
            self.pass_over(group, commit.place, cx);
        }
        Ok(())
    }

    /// Has the table's place in a feed be this one, as it is already unless an operator has vouched
    /// for disks that lost commits, here or in the decision group. Stopping would not bring them
    /// back, and every later leader would stop too.
    fn pass_over(&mut self, group: GroupId, to: Place, cx: &mut Context) {
        let from = self.batches.progress.place(group);
        if from != to {
            let group_name = &cx.setup.topology.group(group).name;
            tracing::error!(group_name, ?from, ?to, "this shard's log and its feed do not meet");
            cx.stats.lost += to.0.saturating_sub(from.0);
            self.batches.advance(group, to, Timestamp::default(), cx.now);
        }
    }
}

pub fn ask_for_page(fence: Fence, setup: &Setup, out: &mut Outbox) {
    setup.ask_group(fence.group, ToCoordinator::Fence(Fence { asker: setup.me, ..fence }), out);
}
