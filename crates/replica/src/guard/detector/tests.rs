//! Each test shows one member of three the evidence of one kind of rollback.

use ledgerline_storage::Provenance;
use raft::eraftpb::{Entry, Message, MessageType};

use super::*;
use crate::durable::recovery::DiskPast;
use crate::fixtures::entry;
use crate::rollback::content::Author;

const ME: Member = Member(0);
const LEADER: Member = Member(1);

/// A follower that has synced its log.
struct Follower {
    detector: Detector,
    raft: Raft,
    standing: Standing,
}

/// Entries from index 1 on, each with its term and its owner's bytes.
fn log(contents: &[(u64, &str)]) -> Vec<Entry> {
    let mut entries = Vec::new();
    for reign in contents.chunk_by(|a, b| a.0 == b.0) {
        let mut author = Author::new(Tag::new(LEADER, reign[0].0, 0));
        for (term, text) in reign {
            entries.push(entry(
                *term,
                entries.len() as u64 + 1,
                &author.entry_with(text.as_bytes()),
            ));
        }
    }
    entries
}

/// Three entries of term 1, of which the last has this text.
fn ending_in(text: &str) -> Vec<Entry> {
    log(&[(1, "a"), (1, "b"), (1, text)])
}

fn marking(member: Member, entry: &Entry) -> Marks {
    let mut marks = Marks::default();
    marks.raise(member, EntryId::of(entry));
    marks
}

impl Follower {
    fn new(log: &[Entry], replicated_index: u64) -> Self {
        let mut entries = Entries::default();
        log.iter().for_each(|entry| entries.put(entry.clone(), 1));
        (entries.recovered.term, entries.recovered.commit) = (entries.end().term, replicated_index);
        entries.group_size = 3;
        let raft = Raft::new(ME, 0, entries);
        let mut detector = Detector::new(ME, 3, false, Marks::default(), History::default(), false);
        for entry in detector.take_unoutlined(&raft).map(|index| &log[index as usize - 1]) {
            assert_eq!(detector.judge_entry(entry.index, &entry.data), None);
            detector.add_to_outline(EntryId::of(entry), &entry.data, &raft);
        }
        let (lost, unused, is_exposed, has_broken_end) = Default::default();
        let past = DiskPast {
            provenance: Provenance::Current,
            lost,
            unused,
            is_exposed,
            is_overruled: false,
            has_broken_end,
        };
        Self {
            detector,
            raft,
            standing: Standing::at_start(past, &mut fastrand::Rng::with_seed(0)),
        }
    }

    fn log(&self) -> OwnLog<'_> {
        OwnLog { raft: &self.raft, me: ME, synced: self.raft.store().end() }
    }

    fn hears(&mut self, marks: Marks) -> Option<Finding> {
        let news = self.detector.merge_marks(&marks)?;
        self.detector.judge_marks(&marks, news.is_superseded, &self.standing, self.log())
    }

    fn is_sent(&self, entry: &Entry, term: u64) -> Option<Finding> {
        let (index, entries) = (entry.index - 1, vec![entry.clone()].into());
        let append = Message {
            msg_type: MessageType::MsgAppend,
            term,
            index,
            entries,
            ..Message::default()
        };
        let append = RaftMessage::from_raft(append, None).unwrap();
        self.detector.judge_message(LEADER, &append, None, &Marks::default(), None, self.log())
    }

    fn meets(&mut self, other: &Self) -> Option<Finding> {
        let theirs = other.detector.history().excerpt(self.detector.history().reach());
        self.detector.judge_history(&theirs, other.detector.marks(), self.raft.store())
    }
}

#[test]
fn a_disk_below_its_own_mark_has_gone_back_and_one_below_anothers_only_may_not_lead() {
    let log = ending_in("c");
    let mut follower = Follower::new(&log[..2], 2);
    assert_eq!(follower.hears(marking(ME, &log[1])), None);
    assert!(!follower.detector.lacks_a_marked_entry(follower.log()));
    assert_eq!(follower.hears(marking(LEADER, &log[2])), None);
    assert!(follower.detector.lacks_a_marked_entry(follower.log()));
    assert!(matches!(follower.hears(marking(ME, &log[2])), Some(Finding::GoneBack(_))));

    follower.detector.void_marks(&follower.raft, 0);
    assert_eq!(follower.hears(marking(ME, &log[2])), None, "an operator has accepted the loss");
}

#[test]
fn a_later_generation_of_its_own_member_shuts_a_replica_out() {
    let (mut follower, mut marks) = (Follower::new(&ending_in("c"), 3), Marks::default());
    marks.claim(LEADER, Term(0), 0);
    assert_eq!(follower.hears(marks), None);
    marks.claim(ME, Term(0), 0);
    assert!(matches!(follower.hears(marks), Some(Finding::GoneBack(_))));
}

#[test]
fn of_two_entries_at_one_position_a_mark_or_a_later_leader_shows_the_true_one() {
    let (own, other) = (ending_in("c"), ending_in("x"));
    let mut follower = Follower::new(&own, 2);
    assert_eq!(follower.is_sent(&own[2], 2), None);
    assert_eq!(follower.is_sent(&other[2], 1), Some(Finding::Disagreement));
    assert_eq!(follower.is_sent(&other[2], 2), Some(Finding::FalseLog));
    assert_eq!(follower.hears(marking(LEADER, &other[2])), Some(Finding::FalseLog));
    let replicated = Follower::new(&own, 3);
    assert_eq!(replicated.is_sent(&other[2], 2), Some(Finding::Disagreement));
}

/// Either can know more than the other to be replicated.
#[test]
fn the_log_and_the_outline_each_contradict_a_founders_entry_of_any_other_term() {
    let follower = Follower::new(&log(&[(1, "a"), (3, "b")]), 2);
    for (term, is_other) in [(2, true), (3, false), (4, true)] {
        let entry = EntryId::of(&log(&[(1, "a"), (term, "b")])[1]);
        assert_eq!(follower.log().contradicts(entry), is_other, "the log, for term {term}");
        let is_ruled_out = follower.detector.history().rules_out(entry.position);
        assert_eq!(is_ruled_out, is_other, "the outline, for term {term}");
    }
}

#[test]
fn an_entry_must_follow_the_very_one_that_was_applied() {
    let follower = Follower::new(&ending_in("c"), 3);
    let findings = ["c", "x"].map(|third| {
        let log = log(&[(1, "a"), (1, "b"), (1, third), (1, "d")]);
        follower.detector.judge_entry(4, &log[3].data)
    });
    assert_eq!(findings, [None, Some(Finding::FalseLog)]);
}

#[test]
fn a_term_that_began_too_early_gives_way_unless_it_has_served_too() {
    let mut first = Follower::new(&log(&[(1, "a"), (1, "b"), (1, "c"), (1, "d")]), 4);
    let mut early = Follower::new(&log(&[(1, "a"), (1, "b"), (2, "x"), (2, "y")]), 4);
    first.detector.note_in_use();
    assert_eq!(first.meets(&early), Some(Finding::Disagreement));
    assert_eq!(early.meets(&first), Some(Finding::FalseLog));
    early.detector.note_in_use();
    assert_eq!(first.meets(&early), Some(Finding::BothServed { is_early: false }));
    assert_eq!(early.meets(&first), Some(Finding::BothServed { is_early: true }));
    assert_eq!(first.meets(&Follower::new(&ending_in("c"), 3)), None, "one is merely behind");
}
