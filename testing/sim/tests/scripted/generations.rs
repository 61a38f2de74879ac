//! A store is split and merged again, more often than a number has bits.

use std::{cell::Cell, rc::Rc};

use anyhow::{Result, ensure};
use ledgerline_model::layout::{Change, ClusterVersion, Versions};
use ledgerline_model::{GroupId, status::Halt};
use ledgerline_protocol::{Decision, FeedOffset, Message, Request, ToShard};
use ledgerline_sim::{Setup, Shape, clients::ops, cluster::Cluster, ms};

use crate::{C0, Script};

const DECISION: GroupId = GroupId(1);
const ROUNDS: usize = 66;

impl Script {
    fn of_version(version: u32, decision_groups: usize) -> Self {
        let setup = Setup::steady(Shape { decision_groups, ..Shape::default() });
        Self::with(setup.with_room_to_grow(9).with_obsolete_version(version))
    }

    fn split_and_merge(&mut self, rounds: usize) -> Result<()> {
        for _ in 0..2 * rounds {
            self.replace(&self.cluster.topology.stores()[0].shards.clone())?;
            self.commit(C0, vec![ops::add("gala", "sold", 1, None, None)])?;
        }
        Ok(())
    }

    fn offset_of_a_sale(&mut self) -> Result<FeedOffset> {
        let offset = Rc::new(Cell::new(FeedOffset::default()));
        let seen = offset.clone();
        self.cluster.hold = Some(Box::new(move |_, message| {
            if let Some(Message::Shard(ToShard::Finish(finish))) = message.protocol()
                && let Decision::Commit { place, .. } = finish.decision
            {
                seen.set(place);
            }
            false
        }));
        self.sell_seat("measured").map(|_| offset.get())
    }

    fn heirs_expose_a_forgotten_commit(&mut self) -> Result<()> {
        let backup = self.back_up(DECISION);
        let id = self.sell_seat("forgotten")?;
        self.replace(&self.cluster.topology.stores()[0].shards.clone())?;
        self.run_for(ms(500));
        self.swap(DECISION, backup, Cluster::cut_power);
        self.run_for(ms(3_000));
        self.denies_no_sale(id)?;
        let halt = self.halt_of(DECISION);
        ensure!(matches!(halt, Some(Halt::Forgotten { commits: 1, .. })), "it has {halt:?}");
        Ok(())
    }
}

#[test]
fn offsets_stay_bounded_and_exact_however_often_a_store_is_split_and_merged() -> Result<()> {
    let mut script = Script::of_version(ClusterVersion::NEWEST.0, 1);
    script.split_and_merge(ROUNDS)?;
    let offset = script.offset_of_a_sale()?;
    ensure!((FeedOffset(1)..FeedOffset(1 << 60)).contains(&offset), "it is at {offset:?}");
    script.heirs_expose_a_forgotten_commit()
}

#[test]
fn a_store_whose_offsets_have_filled_64_bits_sells_before_and_after_the_upgrade() -> Result<()> {
    let mut script = Script::of_version(14, 2);
    script.split_and_merge(ROUNDS)?;
    ensure!(script.offset_of_a_sale()? > FeedOffset(u64::MAX.into()), "it is not full");
    let (required, active) = (ClusterVersion::NEWEST, ClusterVersion::NEWEST);
    script.cluster.ask(C0, Request::Reshape(Change::Upgrade(Versions { required, active }).into()));
    script.split_and_merge(2)?;
    script.finish()
}
