//! A place for an archive, which is slow and sometimes fails.

use std::cell::{Cell, RefCell};
use std::{collections::BTreeMap, rc::Rc, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;
use ledgerline_archive::{Archive, Archiver, Identity, Place, Progress, Source};
use ledgerline_follow::Replicas;

use super::tasks::World;
use crate::{ms, trace, unix_ms, us};

#[derive(Clone)]
pub struct Shelf {
    world: World,
    pub files: Rc<RefCell<BTreeMap<String, Bytes>>>,
    /// How likely a call is to fail before it takes effect, and as likely after.
    pub failure_percent: Rc<Cell<u32>>,
    /// With so many files it refuses each `put`.
    pub capacity: Rc<Cell<Option<usize>>>,
    /// It refuses each `create`, and does all else.
    pub takes_no_new_files: Rc<Cell<bool>>,
    /// How long this handle's writer is paused just before it writes a base.
    pause: Duration,
}

impl Shelf {
    pub fn new(world: World) -> Self {
        Self {
            world,
            files: Rc::default(),
            failure_percent: Rc::default(),
            capacity: Rc::default(),
            takes_no_new_files: Rc::default(),
            pause: ms(0),
        }
    }

    pub fn with_a_pause_before_bases(&self, pause: Duration) -> Self {
        Self { pause, ..self.clone() }
    }

    pub async fn archive(&self) -> Result<Archive<Self>> {
        let (id, retention) = (self.world.roll(|dice| dice.u64(..)), Default::default());
        let identity = Identity { id, cluster: "archived".into(), retention, is_secure: false };
        Archive::open_for(self.clone(), identity).await
    }

    /// Runs an archiver until `task` ends.
    pub async fn archive_during<T>(
        &self,
        task: impl AsyncFnOnce(&Archiver<World, Self>) -> T,
    ) -> Result<T> {
        let report = |progress: Progress| {
            if let Progress::Setback(error) = progress {
                trace!(self.world.now() - ms(unix_ms(ms(0))), "ARCHIVER: {error:#}");
            }
        };
        let archive = self.archive().await?;
        let archiver = Archiver::new(&self.world, &archive, true, &report).await?;
        Ok(archiver.copy_logs_during(task(&archiver)).await)
    }

    async fn call<T>(&self, effect: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> Result<T> {
        self.take_time().await?;
        let result = effect(&mut self.files.borrow_mut());
        self.take_time().await.map(|()| result)
    }

    async fn take_time(&self) -> Result<()> {
        let percent = self.failure_percent.get();
        if percent > 0 {
            self.world.sleep(self.world.roll(|dice| dice.span(us(100), ms(20)))).await;
            ensure!(!self.world.roll(|dice| dice.percent(percent)), "the shelf has failed");
        }
        Ok(())
    }
}

impl Place for Shelf {
    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        self.call(|files| files.get(name).cloned()).await
    }

    async fn put(&self, name: &str, content: Bytes) -> Result<()> {
        ensure!(self.capacity.get() != Some(self.files.borrow().len()), "the shelf is full");
        self.call(|files| drop(files.insert(name.into(), content))).await
    }

    async fn create(&self, name: &str, content: Bytes) -> Result<bool> {
        ensure!(!self.takes_no_new_files.get(), "the shelf takes no new files");
        if name.starts_with("bases/") {
            self.world.sleep(self.pause).await;
        }
        self.call(|it| !it.contains_key(name) && it.insert(name.into(), content).is_none()).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<String>> {
        let is_within = |name: &&String| name.starts_with(&format!("{directory}/"));
        self.call(|files| files.keys().filter(is_within).cloned().collect()).await
    }

    async fn remove(&self, names: Vec<String>) -> Result<()> {
        self.call(|files| names.iter().for_each(|name| drop(files.remove(name)))).await
    }
}
