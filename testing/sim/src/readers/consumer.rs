//! A consumer of the change feed, which asks any coordinator for each page.

use std::{cell::RefCell, rc::Rc, time::Duration};

use anyhow::{Context, Result, ensure};
use ledgerline_archive::Source;
use ledgerline_follow::{Backlog, FeedReader, NotKept, Replicas};
use ledgerline_history::check::{order, outcomes};
use ledgerline_model::{
    Action, AppId, Changes, GroupId, NodeId, Op, Timestamp, Transaction, TxnId, timer,
};
use ledgerline_protocol::CommitPlan;
use ledgerline_protocol::lending::{Borrow, Hold, Lent};

use super::tasks::World;
use crate::{Dice, Sim, ms, recovery};

/// Some accounts have it, and so do their orders' partitions.
const PREFIX: &str = "account-1";

#[derive(Clone, Default)]
pub struct Consumer(Rc<RefCell<Consumed>>);

#[derive(Default)]
struct Consumed {
    /// Each with its cursor.
    pages: Vec<(Timestamp, Changes)>,
    /// The same stretches as a consumer of [`PREFIX`] gets them.
    narrow_pages: Vec<(Timestamp, Changes)>,
    cursor: Timestamp,
    /// How often it has been told that its cursor is too old, and has gone on from the present.
    expiries: u32,
    keeps_its_backlog: bool,
    /// Its first answer reached this far, so the groups had its hold by then.
    held_from: Option<Timestamp>,
}

struct Via<'a>(&'a World, NodeId);

impl Replicas for Via<'_> {
    async fn borrow(&self, node: NodeId, group: GroupId, borrow: Borrow) -> Result<Lent> {
        self.0.borrow_via(self.1, node, (group, borrow)).await
    }

    async fn sleep(&self, duration: Duration) {
        self.0.sleep(duration).await;
    }
}

impl Consumer {
    /// While it is behind it stays with its coordinator, which keeps its backlog.
    pub fn with_one_coordinator() -> Self {
        Self(RefCell::new(Consumed { keeps_its_backlog: true, ..Consumed::default() }).into())
    }

    pub fn after(cursor: Timestamp) -> Self {
        Self(RefCell::new(Consumed { cursor, ..Consumed::default() }).into())
    }

    /// Another consumer, at one of the cursors that this one has had.
    pub fn set_back(&self, dice: &mut Dice) -> Self {
        let Consumed { pages, cursor, .. } = &*self.0.borrow();
        let cursor = dice.pick(&Vec::from_iter(pages.iter().map(|it| it.0).chain([*cursor])));
        Self(
            RefCell::new(Consumed { cursor, keeps_its_backlog: true, ..Consumed::default() })
                .into(),
        )
    }

    pub async fn follow(self, world: World) {
        loop {
            let is_behind = self.read_a_page(&world).await.unwrap_or(false);
            world
                .sleep(if is_behind { ms(0) } else { world.roll(|it| it.span(ms(10), ms(800))) })
                .await;
        }
    }

    pub fn expiries(&self) -> u32 {
        self.0.borrow().expiries
    }

    pub fn held_from(&self) -> Timestamp {
        self.0.borrow().held_from.unwrap_or_default()
    }

    /// Waits until it has every commit, and checks that each page has exactly those of its range.
    pub fn check(&self, sim: &mut Sim) -> Result<()> {
        let history = sim.history.clone();
        let fates = outcomes::check(&history)?;
        let commits = order::check(&history, &fates, &[])?.commits;
        let last = commits.last().map(|it| it.timestamp).unwrap_or_default();
        sim.wait(recovery::PATIENCE, |_| {
            let cursor = self.0.borrow().cursor;
            (cursor >= last).then_some(()).with_context(|| format!("the feed stands at {cursor}"))
        })?;
        // The same digest means the same operations, however their documents are written.
        let digest = |id: TxnId, ops: &[Op]| {
            let transaction = Transaction { id, ops: ops.to_vec(), basis: None };
            CommitPlan::new(&sim.setup.topology, AppId::default(), &transaction).map(|it| it.digest)
        };
        let Consumed { pages, narrow_pages, .. } = &*self.0.borrow();
        let all = pages.iter().map(|it| ("", it)).chain(narrow_pages.iter().map(|it| (PREFIX, it)));
        for (prefix, (after, Changes { transactions, through, .. })) in all {
            let within =
                commits.iter().filter(|it| *after < it.timestamp && it.timestamp <= *through);
            let expected = within.map(|it| {
                (it.timestamp, it.transaction.id, ops_within(&it.transaction.ops, prefix))
            });
            let expected = Vec::from_iter(expected.filter(|it| !it.2.is_empty()));
            let sent = expected.iter().map(|(at, id, ops)| (*at, *id, digest(*id, ops)));
            ensure!(
                sent.eq(transactions.iter().map(|it| (
                    it.timestamp,
                    it.id,
                    digest(it.id, &it.ops)
                ))),
                "the feed of {prefix:?} from {after} through {through} has {transactions:?}, not {expected:?}"
            );
        }
        Ok(())
    }

    /// Returns whether there is more.
    async fn read_a_page(&self, world: &World) -> Result<bool> {
        let (node, after) = (world.any_coordinator(), self.0.borrow().cursor);
        let topology = world.topology_of(node);
        let holds = topology.decision_groups().iter().map(|it| (it.id, Hold::Feed));
        let is_first = self.0.borrow().held_from.is_none();
        let latest = match is_first {
            true => world.begin_to_follow(holds.collect()).await?,
            false => world.follow(holds.collect()).await?.0,
        };
        let most =
            world.roll(|dice| (dice.scale(1, 10_000) as usize, dice.scale(1, 1 << 24) as usize));
        let reader = FeedReader::new(&topology, node);
        let (via, mut backlog) = (Via(world, node), Backlog::new(&topology, after, latest));
        loop {
            let filled = reader.fill(&via, &topology, &mut backlog, most).await?;
            let (mut consumed, after) = (self.0.borrow_mut(), backlog.after());
            consumed.held_from.get_or_insert(latest);
            if let Err(NotKept) = filled {
                (consumed.cursor, consumed.expiries) = (latest, consumed.expiries + 1);
                break;
            }
            let filter = (|_: &str| true, PREFIX);
            let narrow = backlog.clone().take_page(topology.layout(), most, filter, |it| it);
            consumed.narrow_pages.extend(narrow.map(|(transactions, rest)| {
                (after, Changes { transactions, through: rest.after(), latest })
            }));
            let page = backlog.take_page(topology.layout(), most, (|_: &str| true, ""), |it| it);
            let (transactions, rest) = page.context("the layout is too old")?;
            (consumed.cursor, backlog) = (rest.after(), rest);
            consumed
                .pages
                .push((after, Changes { transactions, through: backlog.after(), latest }));
            if !consumed.keeps_its_backlog || backlog.has_ended() {
                break;
            }
        }
        Ok(self.0.borrow().cursor < latest)
    }
}

fn ops_within(ops: &[Op], prefix: &str) -> Vec<Op> {
    let within = ops.iter().filter(|op| op.action.partitions().any(|it| it.starts_with(prefix)));
    let mut within = Vec::from_iter(within.cloned());
    for op in &mut within {
        if let Action::Timer(timer::Op { change: timer::Change::Set { ops, .. }, .. }) =
            &mut op.action
        {
            *ops = ops_within(ops, prefix);
        }
    }
    within
}
