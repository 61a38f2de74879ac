//! The catalog of a restored cluster. It has the old one's registry and dates, and neither its layout nor its fences.

use ledgerline_model::{Timestamp, Topology, access::TokenId};
use ledgerline_protocol::codec::{self, Malformed};
use ledgerline_protocol::{Registry, lending::AppliedEntry, removals};
use ledgerline_replica::lending::content_of;
use ledgerline_storage::Table;
use serde::de::DeserializeOwned;

use super::{Calendar, Entry, State, Tail, registry::Change, with_tail};

pub struct RestoredCatalog {
    state: State,
    calendar: Calendar,
}

impl RestoredCatalog {
    /// `state` is that of one of the old catalog's checkpoints.
    pub fn new(state: &[u8]) -> Result<Self, Malformed> {
        let (state, tail) = decode(state)?;
        let calendar = |part| if let Tail::Calendar(it) = part { Some(it) } else { None };
        Ok(Self { state, calendar: tail.into_iter().find_map(calendar).unwrap_or_default() })
    }

    /// With the calendar of another checkpoint, whose table it must then be given.
    pub fn with_dates_of(self, state: &[u8]) -> Result<Self, Malformed> {
        Ok(Self { calendar: Self::new(state)?.calendar, ..self })
    }

    pub fn apply_changes(&mut self, entry: &AppliedEntry) -> Result<(), Malformed> {
        let Some(content) = content_of(entry) else { return Ok(()) };
        let (Entry { changes, .. }, _) = decode(&content)?;
        changes.into_iter().for_each(|change| drop(change.apply(&mut self.state.registry)));
        Ok(())
    }

    pub fn apply_dates(
        &mut self,
        entry: &AppliedEntry,
        table: &mut Table,
    ) -> Result<(), Malformed> {
        let Some(content) = content_of(entry) else { return Ok(()) };
        for part in decode::<Entry>(&content)?.1 {
            if let Tail::Date(mark) = part {
                self.calendar.apply(mark, table);
            }
        }
        Ok(())
    }

    /// For an entry that does not follow on from the others: only its removals and its word of thefts count. The token
    /// that ordered one may be unknown here.
    pub fn apply_removals(&mut self, entry: &AppliedEntry) -> Result<(), Malformed> {
        let Some(content) = content_of(entry) else { return Ok(()) };
        for change in decode::<Entry>(&content)?.0.changes {
            apply_if_it_forbids(change, &mut self.state.registry);
        }
        Ok(())
    }

    /// Zero if none has been logged.
    pub fn latest_second(&self) -> u64 {
        self.calendar.latest().unwrap_or_default().unix_s
    }

    pub fn stolen_tokens(&self) -> Vec<TokenId> {
        self.state.registry.keys().filter_map(|name| TokenId::stolen_in(name)).collect()
    }

    /// For a calendar that may lack later marks. Its last would otherwise date all the commits up to `through`.
    pub fn end_dates_unless_they_reach(&mut self, through: Timestamp) {
        if self.calendar.latest().is_some_and(|it| it.after < through) {
            self.calendar.end_at_the_latest();
        }
    }

    pub fn first_state(self, topology: &Topology) -> Vec<u8> {
        let state = State { fences: topology.by_first_groups(), ..self.state };
        with_tail(&state, [Tail::Calendar(self.calendar)])
    }
}

/// The seconds that began with this entry of the catalog's log, each with the timestamp that had been reached.
pub fn dates_in(entry: &AppliedEntry) -> Result<Vec<(u64, Timestamp)>, Malformed> {
    let Some(content) = content_of(entry) else { return Ok(Vec::new()) };
    let date = |part| if let Tail::Date(it) = part { Some((it.unix_s, it.after)) } else { None };
    Ok(decode::<Entry>(&content)?.1.into_iter().filter_map(date).collect())
}

fn apply_if_it_forbids(change: Change, registry: &mut Registry) {
    if change.value.is_none() || TokenId::stolen_in(&change.name).is_some() {
        Change { by: None, removals: removals(registry), ..change }.apply(registry);
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, Vec<Tail>), Malformed> {
    let (head, tail) = codec::decode_first(bytes)?;
    Ok((head, codec::decode_each(tail).collect::<Result<_, _>>()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn word_of_a_theft_counts_beyond_a_gap_and_a_new_token_does_not() {
        let mut registry = Registry::default();
        for name in ["token/00000000000000aa", "stolen/00000000000000bb"] {
            let (name, value) = (name.into(), Some(Default::default()));
            apply_if_it_forbids(Change { name, value, removals: 7, by: None }, &mut registry);
        }
        assert!(registry.keys().eq(["stolen/00000000000000bb"]));
    }
}
