//! What a new leader must do before it serves.
//!
//! Its predecessors voted from memory, and may not know that they are deposed. So it has every
//! decision group log a *fence* against them. After that no old vote can become a commit, and all
//! that did and are not in the log here are in the groups' feeds. It runs those branches again.
//! The catalog logs a fence too, which keeps the predecessors from answering reads.
//!
//! If that cannot be done, disks have lost commits or there is a bug, and any answer could be wrong.
//! So it *halts*: it serves nobody, and the feeds keep the rest. Every later leader will find the
//! same, until an operator vouches for one.

use std::{cmp::Ordering, collections::BTreeMap, collections::VecDeque, time::Duration};

use ledgerline_model::{GroupId, Limits, NodeId, Term, Timestamp, status::Halt};
use ledgerline_protocol::{
    self as protocol, BranchBody, Commit, Every, Fence, Moment, Outbox, Page, Place, ToCoordinator,
    ToShard, codec, probe,
};
use ledgerline_storage::Fault;

use super::{ASK_FOR_HELP_AFTER, Context, Leader};
use crate::draft::Validation;
use crate::effect::{Intent, Starts};
use crate::state::{Progress, State};
use crate::{Draft, Setup, View};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub struct Takeover {
    feeds: BTreeMap<GroupId, Feed>,
    asking: Every,
    since: Moment,
    halt: Option<Halt>,
}

struct Feed {
    commits: VecDeque<Commit>,
    /// How far it has been read.
    after: Place,
    is_complete: bool,
}

impl Feed {
    /// The place before its commits.
    fn start(&self) -> Place {
        Place(self.after.0.saturating_sub(self.commits.len() as u64))
    }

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
        let feeds =
            setup.topology.coordinator_groups().iter().map(|group| feed(group.id)).collect();
        Self { feeds, asking: Every::new(ASK_AGAIN_AFTER), since: now, halt: None }
    }

    /// The first feed that does not go on from where the log ends.
    fn gap(&self, log: &Progress) -> Option<Halt> {
        self.feeds.iter().find_map(|(&group, feed)| {
            let (logged, start) = (log.place(group).0, feed.start().0);
            let commits = logged.abs_diff(start);
            match logged.cmp(&start) {
                Ordering::Less => Some(Halt::LogBehind { group, commits }),
                Ordering::Equal => None,
                Ordering::Greater => Some(Halt::FeedBehind { group, commits }),
            }
        })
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
    /// The groups that have yet to answer its fence in full.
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
        let Page { group, term, as_of, after, commits, end } = page;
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
        self.note_page(group, as_of);
        done.map_or(Ok(()), |takeover| self.take_over(takeover, cx))
    }

    pub fn halt(&self) -> Option<Halt> {
        self.takeover.as_ref()?.halt
    }

    /// An operator's word that a halted leader may go on without what is lost.
    pub fn vouch(&mut self, cx: &mut Context) -> Result<(), Fault> {
        let Some(mut takeover) = self.takeover.take_if(|it| it.halt.is_some()) else {
            return Ok(());
        };
        loop {
            for (&group, feed) in &takeover.feeds {
                self.batches.pass_over(group, feed.start(), cx);
            }
            let Some(why) = self.replay(&mut takeover, cx)? else { break };
            tracing::error!(?why, "going on without this shard's part of a commit");
        }
        self.issued = self.batches.progress.newest;
        Ok(())
    }

    fn take_over(&mut self, mut takeover: Takeover, cx: &mut Context) -> Result<(), Fault> {
        takeover.halt = match takeover.gap(&self.batches.progress) {
            None => self.replay(&mut takeover, cx)?,
            gap => gap,
        };
        if let Some(why) = takeover.halt {
            tracing::error!(?why, "commits are lost: serving nobody until an operator vouches");
            self.takeover = Some(takeover);
        }
        self.issued = self.batches.progress.newest;
        Ok(())
    }

    /// Runs the feeds' commits again, up to the first that gives a reason to halt.
    fn replay(&mut self, takeover: &mut Takeover, cx: &mut Context) -> Result<Option<Halt>, Fault> {
        // A leader that has halted gets here again only if an operator has vouched for it.
        let is_vouched = takeover.halt.is_some();
        while let Some((group, commit)) = takeover.next_commit() {
            let transaction = commit.txn;
            let Some((intent, starts)) = self.run_again(&commit, cx)? else {
                return Ok(Some(Halt::Invalid { transaction }));
            };
            if intent.writes_hash() != commit.writes {
                if !is_vouched {
                    let feed = takeover.feeds.get_mut(&group).expect("the commit came from it");
                    feed.commits.push_front(commit);
                    return Ok(Some(Halt::Diverged { transaction }));
                }
                // Its other branches have taken effect, so this is nearer the truth than nothing.
                tracing::error!(%transaction, "going on with other writes than were voted for");
            }
            let versions = intent.versions(commit.at, &starts);
            self.batches.commit(group, commit.place, commit.at, versions, cx);
            cx.stats.replayed += 1;
        }
        Ok(None)
    }

    /// The branch should find what it found when it was voted for, or else counters that are within
    /// its bounds, and so have the same writes. Returns `None` if it is not valid after all.
    fn run_again(&self, commit: &Commit, cx: &Context) -> Result<Option<(Intent, Starts)>, Fault> {
        probe!("a new shard leader runs a committed branch again");
        // Its reads were confirmed then, and their snapshot may have expired since.
        let body = codec::decode(&commit.body).map(|it| BranchBody { reads: Vec::new(), ..it });
        // A counter that did not exist at the vote may count now, and no limit may fail a commit.
        let (examined_bytes, effects_bytes) = (usize::MAX, usize::MAX);
        let limits = Limits { examined_bytes, effects_bytes, ..*cx.setup.topology.limits() };
        let validation = body.ok().map(|body| {
            let draft =
                Draft::new(View::new(cx.replica.table(), Timestamp::MAX, limits), &self.locks, 0);
            draft.validate(cx.setup.store, commit.txn, &body, cx.state.horizon)
        });
        let Some(Validation::Valid(effects, starts)) = validation.transpose()? else {
            return Ok(None);
        };
        Ok(Some((Intent { txn: commit.txn, effects }, starts)))
    }
}

pub fn ask_for_page(fence: Fence, setup: &Setup, out: &mut Outbox) {
    setup.ask_group(fence.group, ToCoordinator::Fence(Fence { asker: setup.me, ..fence }), out);
}
