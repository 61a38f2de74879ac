//! A leader that is resumed from a snapshot would issue its timestamps again. So they leave only once a majority has
//! heard from it since, whose receipts keep a second life from another majority.
//!
//! That takes a catalog of even size. In an odd one the two majorities may share only the leader, so nothing waits.
//! From cluster version 18, [endorsements](ledgerline_protocol::endorsement) take the place of this round.

use std::collections::VecDeque;

use ledgerline_model::{NodeId, Term, Topology};
use ledgerline_protocol::Message;
use ledgerline_replica::{Replica, Round};

use crate::Shared;

/// Several times what twelve coordinators can have under way. Any more are asked for again.
const MOST: usize = 1_024;

#[derive(Default)]
pub struct Withheld(VecDeque<(Option<Term>, Round, NodeId, Message)>);

impl Withheld {
    pub fn send(
        &mut self,
        to: NodeId,
        answer: Message,
        replica: &mut Replica,
        shared: &mut Shared,
    ) {
        if !shared.topology.group(Topology::CATALOG).members.quorums().survives_a_resumption() {
            shared.send(to, answer);
        } else if self.0.len() < MOST {
            self.0.push_back((replica.term(), replica.confirm(), to, answer));
        }
    }

    pub fn release(&mut self, replica: &Replica, shared: &mut Shared) {
        while self.0.pop_front_if(|it| it.0 != replica.term()).is_some() {}
        while let Some((.., to, answer)) = self.0.pop_front_if(|it| it.1 <= replica.confirmed()) {
            shared.send(to, answer);
        }
    }
}
