//! An id has one outcome: everyone hears the same, and once anyone has, nobody hears "undecided".

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use ledgerline_model::{Answer, Outcome, Reason, Text, Timestamp, Transaction, TxnId, kv};
use ledgerline_protocol::Response;

use super::claims;
use crate::history::{Ask, Call, History, RECEIPTS, Stamp};

pub struct Fate {
    /// `None` if the id expired unheard, and left no receipt.
    pub outcome: Option<Outcome>,
    /// Which of the id's contents committed, if one did.
    pub content: usize,
    pub claimed: Vec<Text>,
    /// What that content became, if it has committed with a claim.
    bound: Option<Transaction>,
    /// Unless everything has been read, it is not known whether it committed, or as what.
    pub is_open: bool,
    pub first_sent: Stamp,
    pub first_heard: Option<Stamp>,
}

impl Fate {
    /// The plain operations that have committed under the id.
    pub fn committed<'a>(&'a self, id: TxnId, history: &'a History) -> &'a Transaction {
        self.bound.as_ref().unwrap_or_else(|| &history.contents[&id][self.content])
    }
}

pub type Fates = BTreeMap<TxnId, Fate>;

pub fn check(history: &History) -> Result<Fates> {
    let mut by_id = BTreeMap::<_, Vec<_>>::new();
    for call in &history.calls {
        call.ask.id().into_iter().for_each(|id| by_id.entry(id).or_default().push(call));
    }
    let receipts = receipts(history);
    let fate = |(id, calls): (TxnId, Vec<_>)| {
        let mut fate = fate(id, &calls, receipts.get(&id), history)?;
        if matches!(fate.outcome, Some(Outcome::Committed(_))) && !fate.is_open {
            fate.bound = claims::committed(&history.contents[&id][fate.content], &fate.claimed)?;
        }
        Ok((id, fate))
    };
    by_id.into_iter().map(fate).collect()
}

fn fate(
    id: TxnId,
    calls: &[&Call],
    receipt: Option<&(Timestamp, usize)>,
    history: &History,
) -> Result<Fate> {
    let acknowledged = calls.iter().find_map(|call| match (&call.ask, &call.answer) {
        (Ask::Commit { content, .. }, Some((_, Response::Decided(Outcome::Committed(_))))) => {
            Some(*content)
        }
        _ => None,
    });
    // The contents that were sent, and not rejected.
    let candidates = BTreeSet::from_iter(calls.iter().filter_map(|call| match call.ask {
        _ if matches!(call.answer, Some((_, Response::Rejected(_)))) => None,
        Ask::Commit { content, .. } => Some(content),
        _ => None,
    }));
    let shown = receipt.map(|(_, content)| *content).or(acknowledged);
    let mut fate = Fate {
        outcome: receipt.map(|(version, _)| Outcome::Committed(*version)),
        content: shown.or(candidates.first().copied()).unwrap_or(0),
        claimed: Vec::new(),
        bound: None,
        is_open: false,
        first_sent: calls[0].sent,
        first_heard: None,
    };
    for call in calls {
        let Some((heard, Response::Decided(outcome))) = &call.answer else { continue };
        let known = *fate.outcome.get_or_insert(*outcome);
        ensure!(known == *outcome, "{id} ended as {known:?}, but see {call:?}");
        if fate.first_heard.is_none() {
            fate.claimed.clone_from(&call.claimed);
        }
        ensure!(fate.claimed == call.claimed, "{id} claimed {:?}, but see {call:?}", fate.claimed);
        fate.first_heard = Some(fate.first_heard.map_or(*heard, |first| first.min(*heard)));
        if let (Ask::Commit { content, .. }, Outcome::Committed(_)) = (&call.ask, outcome) {
            ensure!(*content == fate.content, "{id} committed with other content: {call:?}");
        }
    }
    for call in calls {
        let is_late = fate.first_heard.is_some_and(|heard| heard < call.sent);
        let is_undecided = matches!(call.answer, Some((_, Response::Undecided)));
        ensure!(!(is_late && is_undecided), "{id} had been decided before {call:?}");
    }
    match fate.outcome {
        Some(Outcome::Committed(_)) => {
            ensure!(candidates.contains(&fate.content), "{id} committed though it was rejected");
            fate.is_open = shown.is_none() && candidates.len() > 1;
            if fate.is_open && !fate.claimed.is_empty() {
                // Only a claim can have been given seats.
                let is_a_claim =
                    |it: &usize| claims::claim_of(&history.contents[&id][*it]).is_some();
                let mut claims = candidates.iter().copied().filter(is_a_claim);
                fate.content = claims.next().unwrap_or(fate.content);
                fate.is_open = claims.next().is_some();
            }
        }
        Some(Outcome::Aborted { reason: Reason::Cancelled, .. }) => {
            let was_resolved = calls.iter().any(|call| matches!(call.ask, Ask::Resolve(_)));
            ensure!(was_resolved, "{id} was cancelled though nobody resolved it");
        }
        Some(Outcome::Aborted { .. }) => {}
        None => fate.is_open = !candidates.is_empty(),
    }
    Ok(fate)
}

fn receipts(history: &History) -> BTreeMap<TxnId, (Timestamp, usize)> {
    let reads = history.calls.iter().filter_map(Call::as_read);
    let answers =
        reads.flat_map(|(request, _, response)| request.reads.iter().zip(&response.results));
    let mut receipts = BTreeMap::new();
    for (_, answer) in answers.filter(|(read, _)| read.query.partition().starts_with(RECEIPTS)) {
        let Answer::Values(page) = answer else { continue };
        receipts.extend(page.items.iter().filter_map(|item| {
            let kv::Value::Text(content) = &item.value else { return None };
            Some((item.key.parse::<TxnId>().ok()?, (item.version, content.parse().ok()?)))
        }));
    }
    receipts
}
