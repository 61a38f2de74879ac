use std::ops::Range;

use bytes::Bytes;
use ledgerline_model::TxnId;
use ledgerline_protocol::{WritesHash, codec};
use ledgerline_replica::Annex;

use super::owed::WHOLE_BYTES;
use super::*;

const SHARD: GroupId = GroupId(0);

impl Feeds {
    fn empty() -> Self {
        Self::with(ByGroup::default())
    }

    /// Applies an entry with these bodies, the first of which is that attempt's.
    fn push(&mut self, (term, first): (u64, u64), entry: Bytes, bodies: &[Range<u32>]) {
        let (source, writes) = (&Source::from(entry), WritesHash([0; 8]));
        for (sequence, range) in (first..).zip(bodies.iter().cloned()) {
            let (txn, at) = (TxnId::from_parts(1, 0), Timestamp(sequence));
            let head = Head { attempt: (Term(term), sequence), txn, at, count: sequence + 1 };
            self.append(head, &[Located { shard: SHARD, writes, source, range }]);
        }
        self.end_entry();
    }

    fn push_one(&mut self, attempt: (u64, u64)) {
        self.push(attempt, Bytes::new(), &[Range::default()]);
    }

    fn sources(&self) -> Vec<Annex> {
        let feed = self.of(SHARD);
        let mut sources = Vec::from_iter(feed.commits.annexes_through(feed.end).cloned());
        sources.dedup_by(|one, other| one.is(other));
        sources
    }
}

#[test]
fn each_body_is_found_in_its_own_entry_and_an_entry_goes_with_its_last_commit() {
    let mut feeds = Feeds::empty();
    feeds.push((1, 0), "ann,bob".into(), &[0..3, 4..7]);
    feeds.push((1, 2), "eve".into(), std::slice::from_ref(&(0..3)));
    feeds.push((1, 3), "joe,,sue".into(), &[0..3, 4..4, 5..8]);
    for (logged, entries) in [3, 3, 2, 1, 1, 1, 0].into_iter().enumerate() {
        feeds.of_mut(SHARD).drop_through(FeedOffset(logged as u128));
        assert_eq!(feeds.sources().len(), entries);
        let restored: Feed = codec::decode(&codec::encode(feeds.of(SHARD))).unwrap();
        for copy in [feeds.of(SHARD), &restored] {
            let bodies = Vec::from_iter(copy.commits().map(|it| it.commit.body));
            assert_eq!(bodies, ["ann", "bob", "eve", "joe", "", "sue"][logged..]);
            assert_eq!(
                (copy.end, copy.bytes()),
                (FeedOffset(6), bodies.iter().map(|it| size(it)).sum())
            );
        }
        for at in 0..7 {
            let count = (logged as u64..6).contains(&at).then_some(at + 1);
            assert_eq!(feeds.count_of(Timestamp(at)), count);
        }
    }
}

#[test]
fn a_feed_that_nobody_drains_keeps_few_of_other_shards_bodies() {
    let mut feeds = Feeds::empty();
    for round in 0..2 {
        for fill in 0..100 {
            let entry = [vec![fill; 1 << 20], vec![7]].concat();
            feeds.push((1, 0), entry.into(), &[5..8, 1 << 20..(1 << 20) + 1]);
            // Half of an entry's commits go before it is trimmed.
            feeds.of_mut(SHARD).drop_through(FeedOffset(200 * round + 1));
            let held: usize = feeds.sources().iter().map(Annex::size).sum();
            assert!(held <= WHOLE_BYTES + feeds.of(SHARD).bytes(), "{held}");
        }
        let (feed, sent) = (feeds.of_mut(SHARD), (0..100).flat_map(|it| [vec![it; 3], vec![7]]));
        assert!(feed.commits().map(|it| it.commit.body).eq(sent.skip(1)));
        feed.drop_through(feed.end);
        assert_eq!((feed.bytes(), feeds.sources().len()), (0, 0));
    }
}

#[test]
fn a_commit_is_found_by_its_attempt_in_whatever_order_they_committed_until_it_is_dropped() {
    let attempts = [(1, 5), (1, 7), (1, 6), (1, 2), (1, 9), (2, 3), (2, 1)];
    let mut feeds = Feeds::empty();
    attempts.into_iter().for_each(|attempt| feeds.push_one(attempt));
    let mut restored: Feeds = codec::decode(&codec::encode(&feeds)).unwrap();
    restored.rebuild_indexes();
    for feed in [feeds.of_mut(SHARD), restored.of_mut(SHARD)] {
        for logged in 0..=attempts.len() as u128 {
            feed.drop_through(FeedOffset(logged));
            for (place, (term, sequence)) in (1..).zip(attempts) {
                let found = feed.find(Term(term), sequence).map(|(at, place)| (at.0, place.0));
                assert_eq!(found, (place > logged).then_some((sequence, place)));
            }
            assert!(feed.find(Term(1), 3).is_none());
        }
        assert!(feed.index.borrow().places.is_empty());
    }
}

#[test]
fn a_question_to_a_long_feed_finds_old_and_new_commits_with_bounded_work() {
    let mut feeds = Feeds::empty();
    for sequence in 1..=30_000 {
        feeds.push_one((1, sequence));
        if sequence % 10_000 == 0 {
            let feed = feeds.of_mut(SHARD);
            feed.drop_through(FeedOffset(u128::from(sequence / 2)));
            let before = work::spent();
            let asked = [sequence / 2, sequence / 2 + 1, sequence];
            let found = asked.map(|it| feed.find(Term(1), it).map(|(_, place)| place.0 as u64));
            assert_eq!(found, [None, Some(asked[1]), Some(sequence)]);
            assert!(work::spent() - before <= (UNINDEXED as u64 + 3) * cost::VISIT);
        }
    }
}

/// After a pause, tens of thousands of attempts are under way, and their votes come in any order.
#[test]
fn a_backlog_costs_no_more_to_keep_for_committing_out_of_order() {
    let work_of = |sequence: fn(u64) -> u64| {
        let (mut feeds, before) = (Feeds::empty(), work::spent());
        (0..20_000).map(sequence).for_each(|sequence| feeds.push_one((1, sequence)));
        work::spent() - before
    };
    let (in_order, scattered) = (work_of(|it| it), work_of(|it| it * 7_919 % 20_000));
    assert!(scattered <= 2 * in_order, "{scattered} against {in_order}");
}
