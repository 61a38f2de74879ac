//! How much one turn takes in from the peers.
//!
//! Every peer that has sent something gets an equal share of every turn. So one that floods the
//! node delays another's heartbeats and votes by one short turn, however long the flood lasts. What
//! does not fit stays in the sockets, where TCP slows the sender, and the next turn follows at once.
//!
//! The simulator has a model of this: keep `testing/sim/src/cluster/inbox.rs` in step.

/// As many as a turn takes requests from the API, since each request leads to some messages.
const MESSAGES_PER_TURN: usize = 4_096;
/// An estimate of what can be read, decrypted, checked and copied in a millisecond or two.
const BYTES_PER_TURN: usize = 2 << 20;
/// A smaller share would cost more in system calls than it saves: this is one TLS record.
const LEAST_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Intake {
    messages: usize,
    bytes: usize,
}

impl Intake {
    pub const TURN: Self = Self { messages: MESSAGES_PER_TURN, bytes: BYTES_PER_TURN };

    /// Lets one of `claimants` use an equal share. What it leaves is there for the rest of them.
    pub fn with_share<T>(&mut self, claimants: usize, take: impl FnOnce(&mut Self) -> T) -> T {
        let given = Self {
            messages: (self.messages / claimants).max(1),
            bytes: (self.bytes / claimants).max(LEAST_BYTES),
        };
        let mut left = given;
        let taken = take(&mut left);
        self.count_use(given, left);
        taken
    }

    /// Another copy was `given`, and this much is `left` of it.
    pub fn count_use(&mut self, given: Self, left: Self) {
        self.messages = self.messages.saturating_sub(given.messages - left.messages);
        self.count_bytes(given.bytes - left.bytes);
    }

    pub fn has_room_for_a_message(&self) -> bool {
        self.messages > 0
    }

    /// How many bytes may still be read from a socket.
    pub fn readable_bytes(&self) -> usize {
        if self.has_room_for_a_message() { self.bytes } else { 0 }
    }

    pub fn count_message(&mut self) {
        self.messages -= 1;
    }

    pub fn count_bytes(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_sub(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_that_come_first_leave_a_share_for_the_rest_and_what_is_unused_is_passed_on() {
        let (mut turn, wanted) = (Intake::TURN, [usize::MAX, 24, usize::MAX, usize::MAX]);
        let taken = wanted.iter().enumerate().map(|(served, &wanted)| {
            turn.with_share(4 - served, |share| {
                let taken = wanted.min(share.messages);
                (0..taken).for_each(|_| share.count_message());
                taken
            })
        });
        assert_eq!(Vec::from_iter(taken), [1_024, 24, 1_524, 1_524]);
        assert_eq!(turn.readable_bytes(), 0);
    }
}
