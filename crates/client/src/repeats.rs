//! The calls that one coordinator has turned away, until they may go again.
//!
//! While a shard is away they can be a large crowd, which must not keep the coordinator busy saying
//! no. So they take turns, at about the rate that the room in its window stands for, and so leave room for others. Each one that is served lets
//! two more go, so the whole crowd follows within a few round trips of the shard's return.

/// As many as there is room for go in this many rounds, which is about a quarter of a second.
const ROUNDS_PER_WINDOW: usize = 12;

pub struct Repeats<T> {
    /// The one that was turned away longest ago is first.
    calls: Vec<T>,
    /// Since the last round.
    served: usize,
}

impl<T> Repeats<T> {
    pub fn new() -> Self {
        Self { calls: Vec::new(), served: 0 }
    }

    pub fn push(&mut self, call: T) {
        self.calls.push(call);
    }

    /// A call that had been turned away before has been served.
    pub fn note_served(&mut self) {
        self.served += 1;
    }

    /// Takes out the calls whose turn it is, and those that have expired.
    pub fn next_round(&mut self, room: usize, has_expired: impl Fn(&T) -> bool) -> [Vec<T>; 2] {
        let expired = self.calls.extract_if(.., |call| has_expired(call)).collect();
        let count = room.div_ceil(ROUNDS_PER_WINDOW) + 2 * std::mem::take(&mut self.served);
        [self.calls.drain(..count.min(self.calls.len())).collect(), expired]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crowd(size: u32) -> Repeats<u32> {
        Repeats { calls: (0..size).collect(), served: 0 }
    }

    #[test]
    fn calls_that_are_turned_away_again_take_turns_and_any_of_them_can_expire() {
        let mut repeats = crowd(5);
        let rounds = [(); 3].map(|()| {
            let [due, expired] = repeats.next_round(2 * ROUNDS_PER_WINDOW, |&call| call == 3);
            due.iter().for_each(|&call| repeats.push(call));
            (due, expired)
        });
        assert_eq!(rounds, [(vec![0, 1], vec![3]), (vec![2, 4], vec![]), (vec![0, 1], vec![])]);
    }

    #[test]
    fn a_crowd_follows_quickly_once_its_first_calls_are_served() {
        let mut repeats = crowd(100_000);
        for _ in 0..10 {
            let [due, _] = repeats.next_round(1_024, |_| false);
            due.iter().for_each(|_| repeats.note_served());
        }
        assert!(repeats.calls.is_empty());
    }
}
