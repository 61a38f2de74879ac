//! What coordinators tell each other unasked: the latest timestamp and date. And how one adapts to its machine.

use std::{mem, time::Duration};

use ledgerline_model::{NodeId, Timestamp};
use ledgerline_protocol::ToCoordinator;

use crate::{Coordinator, Shared, decision::DecisionReplica, shared::cores};

pub const REMINDER_PERIOD: Duration = Duration::from_millis(250);

impl Coordinator {
    pub(crate) fn remind(&mut self) {
        if self.reminding.is_due(self.shared.clock.now) {
            self.shared.detours.begin_round(self.shared.clock.now);
            for &node in self.shared.topology.clone().coordinators() {
                if let Some(it) = self.shared.stopwatch.reading_for(node) {
                    self.shared.out.push((node, ToCoordinator::Stopwatch(it.into()).into()));
                }
                self.shared.out.push((node, self.reminder_for(node).into()));
            }
        }
    }

    pub(crate) fn reminder_for(&self, node: NodeId) -> ToCoordinator {
        let commits = self.decision_replicas.here().map(DecisionReplica::newest_commit);
        let issued = commits.fold(self.shared.timestamp_client.issued(), Timestamp::max);
        let issued = issued.max(self.shared.topology.version());
        let retention_ms = self.shared.topology.file().retention.outcomes_s.saturating_mul(1_000);
        ToCoordinator::Reminder {
            issued,
            unix_ms: self.shared.clock.unix_ms,
            believed_ms: self.shared.dates.believed_ms(),
            logged_ms: self
                .decision_replicas
                .here()
                .filter_map(|it| it.logged_ms(retention_ms))
                .max(),
            links: self.shared.detours.links_for(node, self.shared.clock.now),
        }
    }

    /// The turn that has just ended took so much CPU time.
    pub fn record_turn(&mut self, cpu: Duration) {
        self.thread_load.note_turn(cpu);
    }

    pub(crate) fn adapt_to_the_machine(&mut self) {
        let Shared { topology, tuning, clock, waves, cores, .. } = &mut self.shared;
        if !self.thread_load.poll(*clock) {
            return;
        }
        let contention = self.thread_load.contention();
        let outcomes = self.decision_replicas.here_mut().map(|it| mem::take(&mut it.new_outcomes));
        let outcomes = Vec::from_iter(outcomes);
        let by_contention = cores.after(contention, outcomes.iter().copied());
        let is_pressed = cores.must_share_the_work(self.thread_load.busy());
        *cores = if is_pressed { cores::Cores::Spare } else { by_contention };
        waves.set_contention(contention, *cores);
        let busy = self.thread_load.busy();
        let busy_groups = cores::busy_groups(outcomes.into_iter());
        waves.company = self.company.handle_period(busy_groups, (busy, contention), clock.now);
        self.sockets.handle_period((busy, contention), tuning, clock.now);
        let is_home =
            |&node: &NodeId| topology.node(node).shares_a_machine_with(topology.node(self.me));
        waves.has_rivals = topology.coordinators().iter().filter(|it| is_home(it)).count() > 1;
        let is_alone = !topology.nodes().any(|it| it != self.me && is_home(&it));
        let lends = &mut self.decision_replicas.lent_from_bytes;
        *lends = cores::is_worth_lending(lends.is_some(), (busy, contention), is_alone, tuning)
            .then_some(tuning.lent_entry_bytes);
    }
}
