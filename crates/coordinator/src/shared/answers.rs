//! What the catalog's members have answered for one batch, and which timestamps a majority of them stands behind.

use std::collections::VecDeque;

use ledgerline_model::{Membership, Term};
use ledgerline_protocol::endorsement::{Members, Range};
use ledgerline_protocol::pledge::FromNotary;
use ledgerline_protocol::{Seen, Stamps};

/// A leader issues a range each time that it is asked, which is four times a second for a batch that is late.
/// Over a slow link, the endorsements of one come after several more.
const RANGES: usize = 16;

pub struct Answer {
    pub term: Term,
    /// Only a leader gives any.
    pub stamps: Option<Stamps>,
    /// The one that it [endorses](ledgerline_protocol::endorsement). Its stamps count for no other.
    pub range: Option<Range>,
    pub seen: Vec<Seen>,
    pub notary: FromNotary,
}

#[derive(Default)]
pub struct Answers {
    /// Each member's latest, but see [`Answers::note`].
    by_member: [Option<Answer>; Membership::MOST],
    offers: VecDeque<Offer>,
}

struct Offer {
    range: Range,
    /// With the leader.
    endorsers: Members,
    issue: Option<Issue>,
}

/// A leader's timestamps, and what it said of itself as it gave them.
#[derive(Clone)]
pub struct Issue {
    pub leader: usize,
    own: Seen,
    pub stamps: Stamps,
}

impl Answers {
    /// A member that answers again in the same life and term is taken at its first word on the others, and on its logs.
    /// That was given after the batch closed, which is all that safety needs. Its later word would make
    /// every answer that comes over a slow link look as if its giver had gone back.
    pub fn note(&mut self, member: usize, mut answer: Answer) {
        let own = answer.seen.get(member).copied();
        if let Some(range) = answer.range {
            let issue = answer.stamps.take().zip(own);
            let issue = issue.map(|(stamps, own)| Issue { leader: member, own, stamps });
            let offer = self.offer_of(range);
            offer.endorsers = offer.endorsers.with(member);
            offer.issue = offer.issue.take().or(issue);
        }
        if let Some(first) = self.by_member[member].take().filter(|it| it.term == answer.term)
            && let Some((own, earlier)) = own.zip(first.seen.get(member))
            && own.life == earlier.life
        {
            answer.seen = first.seen;
            answer.seen[member] = own;
            answer.notary.newest = first.notary.newest;
            // Reads must be shown the pledges as of their range or later, in whatever order the answers come.
            if first.range.map(|it| it.first) > answer.range.map(|it| it.first) {
                (answer.range, answer.notary.tips) = (first.range, first.notary.tips);
            }
        }
        self.by_member[member] = Some(answer);
    }

    /// The timestamps that an answer in that term and for that range speaks of, and all the answers that count for them.
    pub fn behind(
        &self,
        term: Term,
        range: Option<Range>,
    ) -> Option<(Issue, impl Iterator<Item = &Answer> + Clone)> {
        let agreeing = move |member| self.credible(member).filter(|it| it.term == term);
        let (issue, members) = match range {
            Some(range) => {
                let offer = self.offers.iter().find(|it| it.range == range)?;
                let is_credible = |it: &Issue| {
                    agreeing(it.leader).is_some() && !self.is_exposed(it.leader, &it.own)
                };
                (offer.issue.clone().filter(is_credible)?, offer.endorsers)
            }
            None => {
                let issue_of = |leader| {
                    let answer = agreeing(leader)?;
                    Some(Issue { leader, own: answer.seen[leader], stamps: answer.stamps.clone()? })
                };
                ((0..Membership::MOST).find_map(issue_of)?, Members::ALL)
            }
        };
        let members = (0..Membership::MOST).filter(move |&it| members.contains(it));
        Some((issue, members.filter_map(agreeing)))
    }

    pub fn given_in(&self, term: Term) -> Members {
        let has_answered =
            |&it: &usize| self.by_member[it].as_ref().is_some_and(|it| it.term == term);
        (0..Membership::MOST).filter(has_answered).collect()
    }

    /// The member's answer, unless another shows that it is from a disk or a memory that has gone back.
    fn credible(&self, member: usize) -> Option<&Answer> {
        let answer = self.by_member[member].as_ref()?;
        (!self.is_exposed(member, answer.seen.get(member)?)).then_some(answer)
    }

    fn is_exposed(&self, member: usize, own: &Seen) -> bool {
        let mut others = self.by_member.iter().flatten().filter_map(|it| it.seen.get(member));
        others.any(|seen| seen.exposes(own))
    }

    fn offer_of(&mut self, range: Range) -> &mut Offer {
        let at = self.offers.iter().position(|it| it.range == range).unwrap_or_else(|| {
            self.offers.drain(..self.offers.len().saturating_sub(RANGES - 1));
            self.offers.push_back(Offer { range, endorsers: Members::default(), issue: None });
            self.offers.len() - 1
        });
        &mut self.offers[at]
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::{GroupId, Timestamp};
    use ledgerline_protocol::pledge::Pledge;

    use super::*;

    fn range(number: u64) -> Range {
        let first = Timestamp::new(Term(1), number);
        Range { first, last: first, logged: 1 }
    }

    /// From a leader that had recorded so many pledges by then.
    fn answer(number: u64) -> Answer {
        let (first, (fences, layout, closings)) = (range(number).first, Default::default());
        let tip = Pledge { term: Term(1), number, digest: [0; 4] };
        let own = Seen { tenure: Timestamp::default(), generation: 1, index: 1, life: 1, tick: 1 };
        Answer {
            term: Term(1),
            stamps: Some(Stamps { first, fences, layout, closings }),
            range: Some(range(number)),
            seen: vec![own],
            notary: FromNotary { tips: vec![(GroupId(2), tip)], ..FromNotary::default() },
        }
    }

    #[test]
    fn a_range_comes_with_no_pledges_from_before_it_was_issued() {
        for order in [[1, 2, 3], [3, 1, 2], [3, 2, 1]] {
            let mut answers = Answers::default();
            order.into_iter().for_each(|it| answers.note(0, answer(it)));
            let (_, behind) = answers.behind(Term(1), Some(range(3))).expect("it was issued");
            let tips = Vec::from_iter(behind.flat_map(|it| &it.notary.tips).map(|it| it.1.number));
            assert_eq!(tips, [3], "{order:?}");
        }
    }
}
