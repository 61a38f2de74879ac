//! What a node of the catalog remembers of the shards' [pledges](ledgerline_protocol::pledge).

use ledgerline_model::{ByGroup, GroupId, Term};
use ledgerline_protocol::pledge::{Chain, Deposit, Pledge};

/// Of each chain. A deposit that is further behind costs a question to its shard.
const KEPT: usize = 512;
/// Of each shard. Only deposits that neither meet nor get cleared add up.
const CHAINS: usize = 64;

#[derive(Default)]
pub struct Notary(ByGroup<Record>);

/// Of a shard's latest term.
#[derive(Default)]
struct Record {
    term: Term,
    chains: Vec<Chain>,
    /// It has had to leave one out, so it can speak for none until the shard has another term.
    is_overfull: bool,
}

impl Record {
    fn tips(&self) -> impl Iterator<Item = Pledge> {
        let nobodys = Pledge { term: self.term, number: u64::MAX, digest: [0; 4] };
        self.chains.iter().filter_map(Chain::tip).chain(self.is_overfull.then_some(nobodys))
    }
}

impl Notary {
    /// Returns the pledges that it cannot place on one chain with the deposit.
    pub fn record(&mut self, deposit: &Deposit) -> impl Iterator<Item = Pledge> {
        let Deposit { shard, chain, cleared } = deposit;
        let (record, mut own) = (&mut self.0[*shard], None);
        if record.term < chain.term() {
            *record = Record { term: chain.term(), ..Record::default() };
        }
        if record.term == chain.term() {
            let mut joined = chain.clone();
            record.chains.retain_mut(|it| {
                let is_joined = it.join(&joined, KEPT);
                if is_joined {
                    joined = std::mem::take(it);
                }
                !is_joined && it.end() > *cleared
            });
            own = joined.tip();
            record.is_overfull |= record.chains.len() == CHAINS;
            record.chains.extend((record.chains.len() < CHAINS).then_some(joined));
        }
        record.tips().filter(move |&it| Some(it) != own)
    }

    pub fn tips(&self) -> Vec<(GroupId, Pledge)> {
        self.0.iter().flat_map(|(shard, record)| record.tips().map(move |it| (shard, it))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a pledge, of which the last two are shown. Returns the numbers of the doubts.
    fn record(notary: &mut Notary, term: u64, letters: &str, cleared: u64) -> Vec<u64> {
        let mut chain = Chain::new(Term(term));
        letters.bytes().for_each(|letter| chain.push([letter; 4], 2));
        notary.record(&Deposit { shard: GroupId(2), chain, cleared }).map(|it| it.number).collect()
    }

    #[test]
    fn parts_of_one_chain_raise_no_doubt_in_any_order_and_a_second_chain_does_both_ways() {
        let mut notary = Notary::default();
        let doubts =
            ["ab", "a", "abc", "ab", "abX", "abcd"].map(|it| record(&mut notary, 1, it, 0));
        assert_eq!(doubts, [vec![], vec![], vec![], vec![], vec![3], vec![3]]);
    }

    #[test]
    fn a_gap_raises_a_doubt_until_it_is_cleared_and_an_earlier_term_always_does() {
        let mut notary = Notary::default();
        let deposits =
            [(1, "a", 0), (1, "abcd", 0), (1, "abcde", 4), (2, "x", 0), (1, "abcdef", 5)];
        let doubts = deposits.map(|(term, it, cleared)| record(&mut notary, term, it, cleared));
        assert_eq!(doubts, [vec![], vec![1], vec![], vec![], vec![1]]);
    }

    #[test]
    fn a_notary_that_has_left_a_chain_out_clears_nothing_more_in_that_term() {
        let mut notary = Notary::default();
        (0..=CHAINS).for_each(|it| drop(record(&mut notary, 1, &"a".repeat(3 * it + 1), 0)));
        assert_eq!(record(&mut notary, 1, &"a".repeat(300), 299), [u64::MAX]);
        assert!(record(&mut notary, 2, "a", 0).is_empty());
    }
}
