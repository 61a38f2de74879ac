//! Silences of decision groups, with changes of the shards' leaders within them and around their ends.

use ledgerline_model::GroupId;
use ledgerline_protocol::timing::SUSPEND_AFTER;

use super::grudge::{Grudge, Kind};
use super::{Step, Tangle};
use crate::{Time, ms, trace};

impl Tangle {
    /// Returns when the faults end.
    pub(super) fn plan_silences(&mut self) -> Time {
        let start = self.sim.now();
        let (mut begins, mut end) = (start, start);
        for _ in 0..self.dice.u32(1..=3) {
            begins = begins.max(end.saturating_sub(self.dice.within(ms(4_000))));
            begins += self.dice.span(ms(300), ms(1_500));
            end = end.max(self.plan_silence(begins));
        }
        end += self.dice.span(ms(100), ms(2_000));
        for _ in 0..self.dice.scale(1, 32) - 1 {
            let step = if self.dice.percent(10) { Step::Depose } else { Step::Grudge };
            self.agenda.add(start + self.dice.within(end - start), step);
        }
        self.agenda.add(start, Step::Release);
        self.clients.plan(start, end, &[]);
        end
    }

    /// Each kind of message stops and comes back at a moment of its own. So some votes have become commits,
    /// some will, and the group may speak to an old leader before it hears of the new. Returns when it ends.
    fn plan_silence(&mut self, begins: Time) -> Time {
        let Self { dice, agenda, sim, clients, .. } = self;
        let topology = &sim.setup.topology;
        let group = dice.pick(topology.decision_groups()).id;
        let suspended = begins + SUSPEND_AFTER;
        let ends = suspended + dice.within(ms(3_000));
        trace!(sim.now(), "FAULT: {group} will be silent from {begins:?} to {ends:?}");
        let mut kinds = vec![Kind::Stage, Kind::Finish, Kind::Leads, Kind::Page];
        kinds.extend([Kind::Reply, Kind::Fence, Kind::Raft].into_iter().filter(|_| dice.bool()));
        for kind in kinds {
            let early = if kind == Kind::Stage { ms(0) } else { dice.span(ms(1), ms(200)) };
            let grudge = Grudge::new(kind, ends + dice.span(ms(1), ms(1_000))).of(group);
            agenda.add(begins - early, Step::Hold(grudge));
        }
        clients.plan_arrivals(dice.scale(4, 64), begins - ms(200), begins);
        clients.plan_arrivals(dice.scale(16, 256), suspended, ends + ms(1_000));
        for shard in topology.shards() {
            for _ in 0..dice.u32(1..=3) {
                let at = match dice.u32(..4) {
                    0 => suspended - ms(100) + dice.within(ms(300)),
                    1 => ends + dice.span(ms(1), ms(1_000)),
                    _ => suspended + dice.within(ends - suspended),
                };
                agenda.add(at, Step::DeposeShard(shard.id));
            }
        }
        ends
    }

    pub(super) fn depose_shard(&mut self, shard: GroupId, now: Time) {
        let Some(node) = self.sim.cluster.leader(shard) else { return };
        trace!(now, "FAULT depose {node} of {shard}");
        match self.dice.u32(..4) {
            0 => self.depose_slyly(node, shard, now),
            1 => {
                // It wakes when a successor may have served for a while, and has not heard of that.
                let wakes = now + self.dice.span(ms(700), ms(2_500));
                let deaf = self.dice.pick(self.sim.setup.topology.coordinators());
                self.hold(Grudge::around(node, shard, wakes + ms(500)));
                self.hold([Grudge::new(Kind::Leads, wakes + ms(500)).of(shard).to(deaf)]);
                self.sim.cluster.pause(node);
                self.agenda.add(wakes, Step::Resume(node));
            }
            _ => self.depose_bluntly(node, shard, now),
        }
    }
}
