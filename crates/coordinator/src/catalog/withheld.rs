//! A leader that is resumed from a snapshot would issue its timestamps again. So they leave only once a majority has
//! heard from it since, whose receipts keep a second life from another majority.
//!
//! That takes a catalog of even size. In an odd one the two majorities may share only the leader, so nothing waits.
//! From cluster version 18, [endorsements](ledgerline_protocol::endorsement) take the place of this round. They begin
//! only after one last round. Otherwise a snapshot from just before the upgrade could give an endorsed range out again.

use std::collections::VecDeque;

use ledgerline_model::{NodeId, Term, Topology, layout::ClusterVersion};
use ledgerline_protocol::Message;
use ledgerline_replica::{Replica, Round};

use crate::Shared;

/// Several times what twelve coordinators can have under way. Any more are asked for again.
const MOST: usize = 1_024;

#[derive(Default)]
pub struct Withheld {
    answers: VecDeque<(Option<Term>, Round, NodeId, Message)>,
    last_round: LastRound,
}

#[derive(Clone, Copy, Default)]
enum LastRound {
    Needed,
    Asked(Round),
    /// An election does as well.
    #[default]
    Over,
}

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
        } else if self.answers.len() < MOST {
            self.answers.push_back((replica.term(), replica.confirm(), to, answer));
        }
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.last_round, LastRound::Over)
    }

    pub fn release(&mut self, replica: &mut Replica, shared: &mut Shared) {
        let active = shared.topology.layout().versions.active;
        self.last_round = match self.last_round {
            _ if active < ClusterVersion::ENDORSEMENTS => LastRound::Needed,
            _ if !replica.is_leader() => LastRound::Over,
            LastRound::Needed => LastRound::Asked(replica.confirm()),
            LastRound::Asked(round) if replica.confirmed() < round => LastRound::Asked(round),
            LastRound::Asked(_) | LastRound::Over => LastRound::Over,
        };
        while self.answers.pop_front_if(|it| it.0 != replica.term()).is_some() {}
        while let Some((.., to, answer)) =
            self.answers.pop_front_if(|it| it.1 <= replica.confirmed())
        {
            shared.send(to, answer);
        }
    }
}
