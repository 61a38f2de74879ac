//! Gives the heir and the estate their messages and their turns, and begins and ends them as the layout says.

use ledgerline_model::{GroupId, NodeId, layout::Stage};
use ledgerline_protocol::{AboutSuccession, Outbox, Seal};
use ledgerline_storage::Fault;

use super::{Estate, Heir};
use crate::{Shard, leader::Leader};

impl Shard {
    /// The sender is a replica of the shard `other`.
    pub fn handle_succession(&mut self, from: NodeId, other: GroupId, message: AboutSuccession) {
        let topology = &self.setup.topology;
        let end = topology.lineage().end_of(self.replica.group());
        match (message, &mut self.estate, &mut self.heir) {
            (AboutSuccession::Want(cursor), Some(estate), _)
                if end.is_some_and(|it| it.heirs.contains(&other)) =>
            {
                estate.handle_want(other, from, cursor);
            }
            (AboutSuccession::Answer(cursor, leader, supply), _, Some(heir)) => {
                if let [Some(from), Some(leader)] =
                    [from, leader].map(|it| topology.group(other).member_of(it))
                {
                    heir.handle_answer(other, [from, leader], &cursor, supply, self.now);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn copy_or_supply(&mut self, out: &mut Outbox) -> Result<(), Fault> {
        let Self { replica, state, setup, pledging, .. } = self;
        let (lineage, shard) = (setup.topology.lineage(), replica.group());
        let stage = lineage.end_of(shard).map(|it| it.stage).filter(|it| !it.is_committed());
        self.estate.take_if(|_| stage.is_none());
        if let Some(stage) = stage {
            let is_drained = || {
                replica.is_serving() && self.leader.as_ref().is_some_and(|it| it.is_drained(state))
            };
            let seal = match stage {
                Stage::Sealing(layout) if is_drained() && pledging.may_seal(layout, self.now) => {
                    Some(Seal { layout, term: replica.applied_term() })
                }
                _ => None,
            };
            let estate = self.estate.get_or_insert_with(|| Estate::new(state, setup));
            estate.turn(seal, replica, (state, setup), out);
        }
        let origin = lineage.origin_of(shard).filter(|it| !it.stage.is_committed());
        let Some((heir, succession)) = self.heir.as_mut().zip(origin) else { return Ok(()) };
        replica.stay_awake();
        heir.turn(succession, replica, (state, setup), self.now, out);
        self.follow_log(out)
    }

    /// An heir's leader takes over once the catalog has committed the change.
    pub(crate) fn come_into_slots(&mut self, out: &mut Outbox) -> Result<(), Fault> {
        let is_waiting = self.setup.topology.lineage().is_waiting(self.replica.group());
        let may_take_over = |heir: &mut Heir| !is_waiting && heir.still_leads(&mut self.replica);
        let Some(heir) = self.heir.take_if(may_take_over) else { return Ok(()) };
        self.lead(self.replica.applied_term(), out);
        if heir.has_copied {
            self.leader.iter_mut().for_each(Leader::note_that_the_log_is_complete);
        }
        heir.into_kept().into_iter().try_for_each(|(from, message)| self.handle(from, message, out))
    }
}
