//! The shards' [pledges](ledgerline_protocol::pledge) to this node, and how far the notaries have cleared them.

use ledgerline_model::{ByGroup, GroupId, Term, Timestamp};
use ledgerline_protocol::pledge::{Chain, Deposit, ForNotary, FromNotary, Pledge};
use ledgerline_protocol::{ToShard, probe};

#[derive(Default)]
pub struct Deposits {
    heard: ByGroup<Heard>,
    /// What the notaries held for the reads with the highest timestamps, in order, and the first of those.
    /// A batch that was asked for again can have higher ones than the next.
    tips: Vec<(GroupId, Pledge)>,
    tips_as_of: Timestamp,
    news: u64,
    /// For the shards' leaders, to be drained.
    pub for_shards: Vec<(GroupId, ToShard)>,
}

#[derive(Default)]
struct Heard {
    chain: Chain,
    cleared: u64,
    /// The shard's leader waits to hear that this is cleared.
    awaited: Option<Pledge>,
}

/// Names the pledge that covers a reply.
#[derive(Clone, Copy)]
pub struct Pledged {
    pub shard: GroupId,
    pub term: Term,
    number: u64,
}

impl Deposits {
    /// Receipts see to it that a process hears only one chain from another. So two parts need not meet.
    pub fn hear(&mut self, shard: GroupId, chain: Chain) {
        let heard = &mut self.heard[shard];
        if heard.chain.term() != chain.term() {
            *heard = Heard { chain, cleared: 0, awaited: None };
        } else if !heard.chain.join(&chain, Chain::MOST_SENT) && chain.end() > heard.chain.end() {
            heard.chain = chain;
        }
    }

    /// `None` if that leader makes no pledges, like one of c05bddb9 that has lost its layout.
    pub fn latest(&self, shard: GroupId, term: Term) -> Option<Pledged> {
        let chain = &self.heard[shard].chain;
        (chain.term() == term).then(|| Pledged { shard, term, number: chain.end() })
    }

    pub fn has_cleared(&self, pledged: &Pledged) -> bool {
        let heard = &self.heard[pledged.shard];
        heard.chain.term() == pledged.term && heard.cleared >= pledged.number
    }

    /// It rises with each batch, and whenever a pledge may have been cleared.
    pub fn news(&self) -> u64 {
        self.news
    }

    /// Each begins with the last pledge that has been cleared, if it can.
    pub fn uncleared(&self) -> impl Iterator<Item = Deposit> {
        self.heard.iter().filter_map(|(shard, &Heard { ref chain, cleared, .. })| {
            let count = chain.end().checked_sub(cleared + 1)? as usize + 2;
            Some(Deposit { shard, chain: chain.last(count), cleared })
        })
    }

    /// Takes a majority's answers.
    pub fn handle_answers<'a>(
        &mut self,
        first: Timestamp,
        asked: &ForNotary,
        answers: impl Iterator<Item = &'a FromNotary> + Clone,
    ) {
        self.news += 1;
        let doubts = sorted(answers.clone().flat_map(|it| &it.doubts));
        for &Deposit { shard, ref chain, .. } in asked.deposits.iter() {
            let (tip, others) = (chain.tip().expect("it was uncleared"), of_shard(&doubts, shard));
            if others.is_empty() {
                self.clear(shard, tip);
            } else {
                probe!("a shard's leader is asked about a notary's doubts");
                self.for_shards.push((shard, ToShard::Acknowledge(tip, others)));
            }
        }
        if asked.has_reads && first > self.tips_as_of {
            (self.tips, self.tips_as_of) = (sorted(answers.flat_map(|it| &it.tips)), first);
        }
    }

    pub fn clear(&mut self, shard: GroupId, pledge: Pledge) {
        self.news += 1;
        let heard = &mut self.heard[shard];
        if heard.chain.admits(&pledge) {
            heard.cleared = heard.cleared.max(pledge.number);
        }
        self.tell_if_cleared(shard);
    }

    /// Has the shard's leader told once the chain's last pledge is cleared.
    pub fn hear_and_tell(&mut self, shard: GroupId, chain: Chain) {
        let tip = chain.tip();
        self.hear(shard, chain);
        self.heard[shard].awaited = tip;
        self.tell_if_cleared(shard);
    }

    fn tell_if_cleared(&mut self, shard: GroupId) {
        let Heard { chain, cleared, awaited } = &mut self.heard[shard];
        let pledge = awaited.take_if(|it| it.number <= *cleared && chain.admits(it));
        self.for_shards.extend(pledge.map(|it| (shard, ToShard::Cleared(it))));
    }

    /// A leader that has made these knows of every commit below the timestamps that reads have had here.
    pub fn tips_of(&self, shard: GroupId) -> Vec<Pledge> {
        of_shard(&self.tips, shard)
    }
}

fn sorted<'a>(pledges: impl Iterator<Item = &'a (GroupId, Pledge)>) -> Vec<(GroupId, Pledge)> {
    let mut pledges = Vec::from_iter(pledges.copied());
    pledges.sort();
    pledges.dedup();
    pledges
}

fn of_shard(sorted: &[(GroupId, Pledge)], shard: GroupId) -> Vec<Pledge> {
    let rest = &sorted[sorted.partition_point(|it| it.0 < shard)..];
    rest.iter().take_while(|it| it.0 == shard).map(|it| it.1).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_show_the_tips_that_came_with_the_highest_timestamps() {
        let (mut deposits, shard) = (Deposits::default(), GroupId(2));
        let asked = ForNotary { deposits: [].into(), has_reads: true, above: Timestamp(0) };
        let pledge = |number| Pledge { term: Term(1), number, digest: [0; 4] };
        for first in [2, 3, 1] {
            let answer = FromNotary { tips: vec![(shard, pledge(first))], ..FromNotary::default() };
            deposits.handle_answers(Timestamp(first), &asked, [&answer].into_iter());
        }
        assert_eq!(deposits.tips_of(shard), [pledge(3)]);
    }
}
