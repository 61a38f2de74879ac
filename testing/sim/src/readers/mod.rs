//! The story in which archivers and a consumer of the change feed follow a cluster through one of the other stories.
//!
//! Archivers are killed at random, two may run at once, and their shelf fails. In the end the feed must
//! equal the committed history, all members must lend the same old log,
//! and exports and restores to random instants must equal the model.

mod consumer;
mod exporter;
mod restoring;
mod shelf;
mod tasks;
mod trails;

use std::{cell::Cell, pin::pin, rc::Rc};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, select};
use ledgerline_archive::{Source, restore::Instant};
use ledgerline_follow::Replicas;
use ledgerline_history::check::{order, outcomes};
use ledgerline_model::{Group, Timestamp, Topology, loss::Cause};
use ledgerline_protocol::lending::{AcceptedLoss, Borrow, Lent};
use ledgerline_protocol::probe;

pub use self::consumer::Consumer;
use self::exporter::Exporter;
pub use self::restoring::{at_once, restore, restore_and_check, undone, undone_after_a_loss};
pub use self::shelf::Shelf;
pub use self::tasks::{Tasks, World};
pub(crate) use self::trails::note_full_disk;
pub use self::trails::{check_trails, check_trails_held_from, check_trails_with};
use crate::{Dice, Sim, ms};

pub struct Readers {
    pub consumer: Consumer,
    pub shelf: Shelf,
    exporter: Exporter,
    has_consumer: bool,
    dice: Dice,
}

impl Sim {
    pub fn tasks(&mut self) -> &mut Tasks {
        let seed = self.cluster.fingerprint().seed();
        self.tasks.get_or_insert_with(|| Tasks::new(Dice::new(seed)))
    }

    /// Runs until the task has ended.
    pub fn complete<T: 'static>(&mut self, task: impl Future<Output = T> + 'static) -> Result<T> {
        let result = Rc::new(Cell::new(None));
        let slot = result.clone();
        self.tasks().spawn(async move { slot.set(Some(task.await)) });
        self.wait(ms(120_000), |_| result.take().context("the task has not ended"))
    }

    /// Cleared or not.
    fn has_accepted_a_loss(&mut self, &Group { id, members, .. }: &Group) -> Result<bool> {
        let world = self.tasks().world.clone();
        self.complete(async move {
            let answers = join_all(members.iter().map(|&it| world.borrow(it, id, Borrow::Losses)));
            let has_one = |losses: &[AcceptedLoss]| {
                losses.iter().any(|it| it.loss.cause != Cause::UnaskedShard)
            };
            answers.await.iter().any(|it| matches!(it, Ok(Lent::Losses(it)) if has_one(it)))
        })
    }

    /// Returns the timestamp up to which the archive can then be restored.
    pub fn archive_to(&mut self, shelf: &Shelf) -> Result<Timestamp> {
        let shelf = shelf.clone();
        self.complete(async move {
            let task = async |archiver: &ledgerline_archive::Archiver<_, _>| {
                let through = archiver.catch_up().await;
                if archiver.lacks_a_base().await { archiver.take_base().await } else { through }
            };
            shelf.archive_during(task).await
        })?
    }
}

impl Readers {
    pub fn start(sim: &mut Sim, mut dice: Dice) -> Self {
        let tasks = sim.tasks();
        let (consumer, shelf) = (Consumer::default(), Shelf::new(tasks.world.clone()));
        shelf.failure_percent.set(1);
        // Its hold would hide what the archivers' own do.
        let has_consumer = dice.percent(60);
        if has_consumer {
            tasks.spawn(consumer.clone().follow(tasks.world.clone()));
        }
        for _ in 0..dice.pick(&[1, 1, 1, 2]) {
            tasks.spawn(keep_restarting_an_archiver(tasks.world.clone(), shelf.clone()));
        }
        let exporter = Exporter::default();
        tasks.spawn(exporter.clone().keep_exporting(tasks.world.clone()));
        Self { consumer, shelf, exporter, has_consumer, dice }
    }

    /// For a run that has finished.
    pub fn check(mut self, sim: &mut Sim) -> Result<()> {
        if self.has_consumer {
            self.consumer.check(sim).context("the change feed")?;
        }
        sim.tasks().kill_all();
        check_trails(sim, Topology::CATALOG)?;
        if self.has_consumer {
            for group in sim.cluster.topology.clone().decision_groups() {
                check_trails_held_from(sim, group.id, self.consumer.held_from())?;
            }
            let (consumer, world) =
                (self.consumer.set_back(&mut self.dice), sim.tasks().world.clone());
            sim.tasks().spawn(consumer.clone().follow(world));
            consumer.check(sim).context("reading the change feed again")?;
        }
        sim.tasks().kill_all();
        self.exporter.check(sim).context("exporting")?;
        self.shelf.failure_percent.set(0);
        sim.archive_to(&self.shelf).context("archiving the end")?;
        let reaches = at_once(async { self.shelf.archive().await?.verify(&|_| ()).await })?;
        for limit in reaches.iter().filter_map(|it| Some(it.limit.as_ref()?.to_string())) {
            let mut groups = sim.cluster.topology.groups().iter();
            let named = groups.find(|it| limit.contains(&format!(" {} ", it.name))).cloned();
            let is_due = named.map(|it| sim.has_accepted_a_loss(&it)).transpose()?;
            ensure!(is_due == Some(true), "no loss was accepted there, and yet {limit}");
        }
        let fates = outcomes::check(&sim.history)?;
        let commits = order::check(&sim.history, &fates, &[])?.commits;
        let is_reached =
            |at: &Timestamp| reaches.iter().any(|it| (it.earliest..=it.latest).contains(at));
        let instants = commits.iter().map(|it| it.timestamp).filter(is_reached);
        let instants = Vec::from_iter(instants.chain(reaches.iter().map(|it| it.earliest)));
        // A restored cluster begins with none.
        let probes = probe::take();
        for instant in [Instant::At(self.dice.pick(&instants)), Instant::Latest] {
            restore_and_check(sim, &self.shelf, instant, &mut self.dice).context("restoring")?;
        }
        probes.into_iter().for_each(probe::reach);
        Ok(())
    }
}

async fn keep_restarting_an_archiver(world: World, shelf: Shelf) {
    loop {
        let (life, age) =
            world.roll(|it| (it.span(ms(300), ms(20_000)), it.span(ms(100), ms(20_000))));
        let archiving = shelf.archive_during(async |archiver| {
            loop {
                archiver.until_a_base_is_due(age).await;
                archiver.take_base().await;
                if world.roll(|dice| dice.percent(10)) {
                    let before_ms = (world.now() - 2 * age).as_millis() as u64;
                    _ = async { shelf.archive().await?.prune(before_ms).await }.await;
                }
            }
        });
        select(pin!(archiving), pin!(world.sleep(life))).await;
        world.sleep(world.roll(|dice| dice.span(ms(1), ms(2_000)))).await;
    }
}
