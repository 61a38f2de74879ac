//! Shares out callers' connections among their tokens.
//!
//! Any token may have all the places that nobody else wants. Once they are full, a newcomer takes the newest
//! place of the token that has most, if that leaves it no fewer than the newcomer's. So a token that leaks
//! or hoards connections harms only itself.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::{Semaphore, watch};

use crate::limits::frames::TOKEN_SLOTS;

/// A token's hash. The root token has none, nor has anybody on a cluster without tokens.
type Token = Option<Arc<str>>;

pub struct Shares(Mutex<Places>);

struct Places {
    free: usize,
    next_number: u64,
    holders: HashMap<Token, Holder>,
}

struct Holder {
    /// By number, so the newest is last. To drop a sender tells its connection to go.
    places: BTreeMap<u64, watch::Sender<()>>,
    slots: Arc<Semaphore>,
}

/// One connection's.
pub struct Place {
    shares: Arc<Shares>,
    token: Token,
    number: u64,
    tenure: watch::Receiver<()>,
    /// What is left of the [slots](crate::limits::frames) that its token may have.
    pub slots: Arc<Semaphore>,
}

impl Shares {
    pub fn new(places: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Places { free: places, next_number: 0, holders: HashMap::new() })))
    }

    pub fn take(self: &Arc<Self>, token: Token) -> Option<Place> {
        let Places { free, next_number, holders } = &mut *self.places();
        if *free > 0 {
            *free -= 1;
        } else {
            let own = holders.get(&token).map_or(0, |it| it.places.len());
            let greediest = holders.values_mut().max_by_key(|it| it.places.len());
            greediest.filter(|it| it.places.len() > own + 1)?.places.pop_last();
        }
        let holder = holders.entry(token.clone()).or_insert_with(|| Holder {
            places: BTreeMap::new(),
            slots: Arc::new(Semaphore::new(TOKEN_SLOTS)),
        });
        let (number, (sender, tenure)) = (*next_number, watch::channel(()));
        *next_number += 1;
        holder.places.insert(number, sender);
        Some(Place { shares: self.clone(), token, number, tenure, slots: holder.slots.clone() })
    }

    fn places(&self) -> MutexGuard<'_, Places> {
        self.0.lock().expect("a panic stops the process")
    }
}

impl Place {
    /// Returns once another token's connection has taken it.
    pub async fn lost(&self) {
        let _ = self.tenure.clone().changed().await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Places { free, holders, .. } = &mut *self.shares.places();
        let Some(holder) = holders.get_mut(&self.token) else { return };
        *free += usize::from(holder.places.remove(&self.number).is_some());
        if holder.places.is_empty() {
            holders.remove(&self.token);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_token_gives_up_its_newest_places_until_it_has_no_more_than_its_share() {
        let shares = Shares::new(5);
        let all =
            |token: &str| Vec::from_iter(std::iter::from_fn(|| shares.take(Some(token.into()))));
        let lost = |places: &[Place]| {
            Vec::from_iter(places.iter().map(|it| it.lost().now_or_never().is_some()))
        };
        let (first, second) = (all("first"), all("second"));
        assert_eq!(lost(&first), [false, false, false, true, true]);
        assert_eq!(lost(&second), [false, false]);
        assert!(all("first").is_empty());

        drop((first, second));
        assert!(shares.places().holders.is_empty());
        assert_eq!(all("third").len(), 5);
    }
}
