//! One replica of a decision group.

use ledgerline_model::NodeId;
use ledgerline_model::status::{DecisionStats, ReplicaStatus, Work};
use ledgerline_protocol::{Finish, Inquiry, Message, ToCoordinator, ToShard, codec, probe};
use ledgerline_replica::{Event, Replica};
use ledgerline_storage::Fault;

use crate::driver::{Context, Driver};
use crate::{Shared, outcomes::Horizons};

pub struct Decider {
    pub replica: Replica,
    horizons: Horizons,
    /// Only on the leader, and only for one term.
    driver: Option<Driver>,
    stats: DecisionStats,
}

impl Decider {
    pub fn new(replica: Replica) -> Self {
        Self { replica, horizons: Horizons::default(), driver: None, stats: Default::default() }
    }

    pub fn driver<'a>(
        &'a mut self,
        shared: &'a mut Shared,
    ) -> Option<(&'a mut Driver, Context<'a>)> {
        let Self { replica, horizons, driver, stats } = self;
        Some((
            driver.as_mut()?,
            Context { now: shared.clock.now, replica, horizons, stats, shared },
        ))
    }

    pub fn handle_inquiry(
        &mut self,
        from: NodeId,
        inquiry: Inquiry,
        shared: &mut Shared,
    ) -> Result<(), Fault> {
        let asker = inquiry.asker;
        if let Some((driver, cx)) = self.driver(shared) {
            let finishes = driver.answer_inquiry(&inquiry, &cx)?;
            if from == asker {
                deliver(asker, finishes, shared);
            } else if !finishes.is_empty() {
                probe!("an answer to an inquiry is relayed");
                shared.send(from, ToCoordinator::Relay { to: asker, finishes });
            }
        } else if let Some(leader) = self.replica.leader().filter(|_| from == asker) {
            shared.send(leader, ToCoordinator::Inquire(inquiry));
        }
        Ok(())
    }

    pub fn turn(&mut self, shared: &mut Shared) -> Result<(), Fault> {
        self.follow_log(shared)?;
        if let Some((driver, mut cx)) = self.driver(shared) {
            driver.turn(&mut cx)?;
        }
        self.follow_log(shared)
    }

    pub fn status(&self) -> ReplicaStatus {
        let in_flight = self.driver.as_ref().map_or(0, Driver::in_flight) as u64;
        self.replica
            .status(Work::Decision(DecisionStats { in_flight, ..self.stats.clone() }.into()))
    }

    pub fn digest(&self) -> Result<u64, Fault> {
        self.horizons.digest(self.replica.table())
    }

    fn follow_log(&mut self, shared: &mut Shared) -> Result<(), Fault> {
        let group = self.replica.group();
        while let Some(event) = self.replica.poll() {
            match event {
                Event::Restore(state) => {
                    self.horizons = codec::decode(&state).expect("checksummed")
                }
                Event::Apply(term, entry) => {
                    for record in codec::decode_each(&entry) {
                        let (record, table) =
                            (record.expect("checksummed"), self.replica.table_mut());
                        if let Some((txn, decided)) = self.horizons.apply(record, term, table)?
                            && let Some((driver, mut cx)) = self.driver(shared)
                        {
                            driver.handle_decided(txn, decided, &mut cx);
                        }
                    }
                }
                Event::Lead(term) => {
                    self.driver = Some(Driver::new(group, term, shared));
                    shared.announce(group, term);
                    // So that they ask about the attempts that the last leader left in doubt.
                    for shard in shared.topology.shards() {
                        let leader = shared.directory.leader_of(shard.id);
                        shared.out.extend(leader.map(|it| (it.node, Message::Leads(group, term))));
                    }
                }
                Event::Yield => self.driver = None,
                Event::CheckpointDue => {
                    self.replica
                        .checkpoint(codec::encode(&self.horizons), self.horizons.retention());
                }
            }
        }
        Ok(())
    }
}

pub fn deliver(to: NodeId, finishes: Vec<Finish>, shared: &mut Shared) {
    for finish in finishes {
        shared.send(to, ToShard::Finish(finish));
    }
}
