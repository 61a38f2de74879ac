//! Exports whole stores at pinned snapshots, slowly enough for shards to fail, split and merge meanwhile.

use std::{cell::RefCell, rc::Rc};

use anyhow::{Result, bail};
use ledgerline_follow::Replicas;
use ledgerline_history::check::{self, Export};
use ledgerline_model::export::StoreScan;
use ledgerline_model::{Answer, AppId, Query, Read, ReadRequest, ReadResponse, Timestamp};
use ledgerline_protocol::{PinOrder, ReadPlan, Request, Response};

use super::tasks::World;
use crate::{Sim, ms};

#[derive(Clone, Default)]
pub struct Exporter(Rc<RefCell<Vec<Export>>>);

impl World {
    /// 0 seconds release it.
    pub async fn pin(&self, ttl_s: u32, snapshot: Option<Timestamp>) -> Result<Timestamp> {
        let order = PinOrder { app: AppId::default(), name: "export".into(), ttl_s, snapshot };
        Ok(self.insist(|_| Ok(Request::Pin(order.clone().into()))).await?.snapshot)
    }

    pub async fn export(&self, store: usize, snapshot: Timestamp) -> Result<Export> {
        let topology = self.topology_of(self.any_coordinator());
        let (store, most) =
            (&topology.stores()[store % topology.stores().len()], topology.limits().page_items);
        let (parts, mut rows) = (self.roll(|dice| dice.u32(1..=3)), Vec::new());
        for part in 0..parts {
            let mut next = Some(None);
            while let Some(after) = next {
                let limit = self.roll(|dice| dice.scale(1, most.into())) as u32;
                let query = Query::Store(StoreScan { part, parts, after, limit }.into());
                let reads = vec![Read { store: store.name.as_str().into(), query }];
                let request = ReadRequest { snapshot: Some(snapshot), reads };
                let response =
                    self.insist(|it| Ok(Request::Read(ReadPlan::new(it, &request)?))).await;
                let Some(Answer::Rows(page)) = response?.results.pop() else {
                    panic!("no page came")
                };
                assert!(page.items.len() <= limit as usize);
                rows.extend(page.items);
                next = page.next.map(Some);
                self.sleep(self.roll(|dice| dice.span(ms(1), ms(300)))).await;
            }
        }
        Ok(Export { kind: store.kind, snapshot, rows })
    }

    async fn insist(
        &self,
        request: impl Fn(&ledgerline_model::Topology) -> Result<Request>,
    ) -> Result<ReadResponse> {
        loop {
            let node = self.any_coordinator();
            match self.call(node, request(&self.topology_of(node))?).await {
                Some(Response::Read(response)) => return Ok(response),
                Some(Response::Rejected(rejection)) => bail!(rejection),
                _ => self.sleep(ms(100)).await,
            }
        }
    }
}

impl Exporter {
    pub async fn keep_exporting(self, world: World) {
        loop {
            let store = world.roll(|dice| dice.usize(..3));
            let export = async { world.export(store, world.pin(60, None).await?).await }.await;
            self.0.borrow_mut().extend(export);
            _ = world.pin(0, None).await;
            world.sleep(world.roll(|dice| dice.span(ms(100), ms(4_000)))).await;
        }
    }

    pub fn check(&self, sim: &Sim) -> Result<()> {
        check::exports(&sim.terms(), &sim.history, &self.0.borrow())
    }
}
