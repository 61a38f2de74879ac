//! The messages that carry [pledges](ledgerline_protocol::pledge), if their senders may say such things.

use ledgerline_model::{GroupId, NodeId, Timestamp, Topology};
use ledgerline_protocol::endorsement::{Members, Range};
use ledgerline_protocol::pledge::{AboutPledges, Chain, ForNotary, FromNotary, Pledge};
use ledgerline_protocol::{ShardRead, ToCoordinator, ToShard, work};

use crate::catalog::endorser::Endorser;
use crate::shared::{answers::Answer, budget::cost, stamper};
use crate::{Coordinator, Shared};

impl Coordinator {
    pub(crate) fn handle_pledges(
        &mut self,
        from: NodeId,
        sender: Option<GroupId>,
        message: AboutPledges,
    ) {
        let Shared { timestamp_client, directory, .. } = &mut self.shared;
        let is_current = |chain: &Chain, shard| {
            chain.is_well_formed()
                && directory.leader_of(shard).is_some_and(|it| it.term == chain.term())
        };
        match (message, sender) {
            // Any other leader's attempts are about to begin again.
            (AboutPledges::Replies(chain, replies), Some(shard)) if is_current(&chain, shard) => {
                timestamp_client.deposits.hear(shard, chain);
                self.handle_replies(from, shard, replies);
            }
            (AboutPledges::Acknowledged(pledge), Some(shard)) => {
                timestamp_client.deposits.clear(shard, pledge);
                self.tell_shards_of_deposits();
            }
            (AboutPledges::Clear(chain), Some(shard)) if is_current(&chain, shard) => {
                timestamp_client.deposits.hear_and_tell(shard, chain);
                timestamp_client.order();
                self.tell_shards_of_deposits();
            }
            (AboutPledges::Stamp { batch, count, notary }, None) => {
                self.handle_stamp(from, batch, count, Some(notary), None);
            }
            (AboutPledges::StampWith { batch, count, notary, endorsers }, None) => {
                self.handle_stamp(from, batch, count, Some(notary), Some(endorsers));
            }
            (AboutPledges::Endorse { asker, batch, range, tail, notary }, None) => {
                self.handle_endorse(from, asker, batch, (range, &tail), &notary);
            }
            (AboutPledges::Endorsed { batch, range, stamps, seen, notary }, None) => {
                let (term, range) = (range.first.term(), Some(range));
                self.handle_stamped(from, batch, Answer { term, stamps, range, seen, notary });
            }
            (AboutPledges::Stamped { batch, term, stamps, seen, notary }, None) => {
                self.handle_stamped(
                    from,
                    batch,
                    Answer { term, stamps, range: None, seen, notary },
                );
            }
            (AboutPledges::RelayRead(shard, read, tips), None) => {
                self.relay_read(from, shard, read, tips)
            }
            _ => {}
        }
    }

    pub(crate) fn tell_shards_of_deposits(&mut self) {
        let Shared { timestamp_client, topology, directory, out, .. } = &mut self.shared;
        for (shard, message) in timestamp_client.deposits.for_shards.drain(..) {
            let leader =
                directory.leader_of(shard).filter(|it| topology.shard_of(it.node) == Some(shard));
            out.extend(leader.map(|it| (it.node, message.into())));
        }
    }

    /// One step does both, so that a read with a later timestamp than a commit's is shown that commit's pledges.
    pub(crate) fn handle_stamp(
        &mut self,
        from: NodeId,
        batch: u64,
        count: u32,
        asked: Option<ForNotary>,
        endorsers: Option<Members>,
    ) {
        let notary = asked.as_ref().map(|it| self.answer_as_notary(it));
        let Some(catalog) = &mut self.catalog else { return };
        if let Some(asked) = asked.as_ref().filter(|it| it.above > Timestamp::default()) {
            catalog.hear_of(asked.above);
        }
        let Some((term, stamps)) = catalog.stamp(count, &mut self.shared) else { return };
        let seen = catalog.replica.seen();
        // The asker's layout may be behind, and no range may leave in the earlier way once any has left in this one.
        let all = stamper::goes_by_endorsements(&self.shared.topology).then_some(Members::ALL);
        if let Some((stamps, endorsers)) = stamps.as_ref().zip(endorsers.or(all)) {
            if !catalog.withheld.has_ended() {
                return;
            }
            let tail = Endorser::tail_of(&catalog.replica);
            let (first, logged) = (stamps.first, catalog.replica.last_index());
            let last = Timestamp(first.0 + u64::from(count.saturating_sub(1)));
            let (range, stamps) = (Range { first, last, logged }, Some(stamps.clone()));
            let (asked, notary) = (asked.unwrap_or_default(), notary.unwrap_or_default());
            let members = self.shared.topology.group(Topology::CATALOG).members;
            for (member, node) in members.into_iter().enumerate() {
                if endorsers.contains(member) && Some(node) != catalog.replica.leader() {
                    let (asker, tail, notary) = (from, tail.clone(), asked.clone());
                    self.shared
                        .send(node, AboutPledges::Endorse { asker, batch, range, tail, notary });
                }
            }
            return self
                .shared
                .send(from, AboutPledges::Endorsed { batch, range, stamps, seen, notary });
        } else if endorsers.is_some() {
            return;
        }
        let has_stamps = stamps.is_some();
        let answer = match notary {
            Some(notary) => AboutPledges::Stamped { batch, term, stamps, seen, notary }.into(),
            None => ToCoordinator::Stamped { batch, term, stamps, seen }.into(),
        };
        match has_stamps {
            true => catalog.withheld.send(from, answer, &mut catalog.replica, &mut self.shared),
            false => self.shared.send(from, answer),
        }
    }

    fn handle_endorse(
        &mut self,
        from: NodeId,
        asker: NodeId,
        batch: u64,
        (range, tail): (Range, &[u32]),
        asked: &ForNotary,
    ) {
        let topology = &self.shared.topology;
        if let Some(catalog) = &mut self.catalog
            && topology.group(Topology::CATALOG).members.contains(&from)
            && topology.has_node(asker)
            && catalog.endorser.endorses(range, tail, &catalog.replica)
        {
            let (seen, notary) = (catalog.replica.seen(), self.answer_as_notary(asked));
            self.shared
                .send(asker, AboutPledges::Endorsed { batch, range, stamps: None, seen, notary });
        }
    }

    fn answer_as_notary(&mut self, asked: &ForNotary) -> FromNotary {
        let mut doubts = Vec::new();
        for deposit in asked.deposits.iter() {
            work::charge(cost::VISIT);
            doubts.extend(self.notary.record(deposit).map(|it| (deposit.shard, it)));
        }
        let tips = if asked.has_reads { self.notary.tips() } else { Vec::new() };
        let newest = self.decision_replicas.newest_logged();
        FromNotary { doubts, tips, newest }
    }

    pub(crate) fn relay_read(
        &mut self,
        from: NodeId,
        shard: GroupId,
        read: ShardRead,
        tips: Vec<Pledge>,
    ) {
        self.shared.directory.doubt(shard);
        if let Some(leader) = self.shared.directory.leader_of(shard)
            && self.shared.detours.begin_relay((from, read.number, shard))
        {
            let read = ShardRead { origin: Some(from), ..read };
            self.shared.send(leader.node, ToShard::read(read, tips));
        }
    }
}
