//! Proof that this process has gone back to a snapshot of its memory, from whoever has heard it go further.
//!
//! Votes, aborts, reads and timestamps are promised from memory, and leave no trace in any log. But
//! each was written to some connection. So every write begins with a *serial*, which the peer quotes
//! in its own writes, and in the *receipt* that opens each new connection. Nothing is sent on a
//! connection before its receipt has been checked.
//!
//! A serial is sealed with a secret of the process. One that has the seal, and that the process does
//! not remember giving out, comes from a future that it has lost. However short that was, the process
//! cannot make up for it, since a serial covers the time and the content of all the writes so far. No
//! peer can forge one, so even another team's store is believed.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use ledgerline_protocol::Moment;
use serde::{Deserialize, Serialize};

/// Of the serials given to one peer. An earlier one is taken on trust.
const REMEMBERED: usize = 4_096;
/// A receipt covers this many connections, since the peer may have restarted before it went back.
const CONNECTIONS: usize = 4;

/// What the two ends of a connection say about it, between the messages.
#[derive(Serialize, Deserialize)]
pub enum Note {
    /// It follows the hello.
    Receipt(Vec<Serial>),
    /// The other connection between the two has ended. This one was idle, so it would survive a resumption.
    WantReceipt,
    /// `follows` is the digest of the last serial on this connection.
    Write { follows: Option<[u8; 4]>, serial: Serial, heard: Option<Serial> },
    /// For a node that the sender could forget.
    Ticket(ledgerline_security::Ticket),
    /// A coordinator's last word to a node that has been removed. An earlier build cannot decode it, and hangs up too.
    Removed,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Serial {
    number: u64,
    digest: [u8; 4],
    seal: [u8; 8],
}

/// What has passed between this process and one peer.
#[derive(Default)]
pub struct Receipts {
    secret: RandomState,
    given: u64,
    /// Of the latest serials given.
    digests: VecDeque<[u8; 4]>,
    /// The peer's last serial on each of the latest connections.
    heard: VecDeque<Serial>,
}

/// The same for one connection.
#[derive(Clone, Copy, Default)]
pub struct Chain {
    /// The peer's receipt has come, and shows nothing wrong.
    pub is_cleared: bool,
    pub owes_receipt: bool,
    sent: Option<[u8; 4]>,
    heard: Option<[u8; 4]>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GoneBack {
    #[error("it has heard things from this process that this process has forgotten")]
    Me,
    /// It has written as many bytes as it had lost, so TCP takes the rest. It must connect again.
    #[error("its stream does not go on from what it had sent before")]
    Peer,
}

impl Receipts {
    pub fn receipt(&self) -> Note {
        Note::Receipt(self.heard.iter().copied().collect())
    }

    /// What goes in front of frames with this [gist](super::frame::put_note_before).
    pub fn announce(&mut self, gist: &[u8], chain: &mut Chain, now: Moment) -> Note {
        let history = (self.digests.back(), now.0, gist);
        let digest = (self.secret.hash_one(history) as u32).to_le_bytes();
        if self.digests.len() == REMEMBERED {
            self.digests.pop_front();
        }
        self.digests.push_back(digest);
        self.given += 1;
        let serial = Serial { number: self.given, digest, seal: self.seal(self.given, digest) };
        let (follows, heard) = (chain.sent.replace(digest), self.heard.back().copied());
        Note::Write { follows, serial, heard }
    }

    pub fn check(&mut self, note: Note, chain: &mut Chain) -> Result<(), GoneBack> {
        let (quoted, is_receipt) = match &note {
            Note::Receipt(serials) => (&serials[..], true),
            Note::WantReceipt | Note::Ticket(_) | Note::Removed => (&[][..], false),
            Note::Write { heard, .. } => (heard.as_slice(), false),
        };
        if quoted.iter().any(|serial| self.has_forgotten(serial)) {
            return Err(GoneBack::Me);
        }
        chain.is_cleared |= is_receipt;
        chain.owes_receipt |= matches!(note, Note::WantReceipt);
        if let Note::Write { follows, serial, .. } = note {
            if follows != chain.heard {
                return Err(GoneBack::Peer);
            } else if chain.heard.replace(serial.digest).is_some() {
                self.heard.pop_back();
            } else if self.heard.len() == CONNECTIONS {
                self.heard.pop_front();
            }
            self.heard.push_back(serial);
        }
        Ok(())
    }

    fn has_forgotten(&self, &Serial { number, digest, seal }: &Serial) -> bool {
        let is_unknown = self.given.checked_sub(number).is_none_or(|age| {
            self.digests.iter().rev().nth(age as usize).is_some_and(|given| *given != digest)
        });
        is_unknown && seal == self.seal(number, digest)
    }

    fn seal(&self, number: u64, digest: [u8; 4]) -> [u8; 8] {
        self.secret.hash_one((number, digest)).to_le_bytes()
    }
}

#[cfg(test)]
impl Receipts {
    pub fn snapshot(&self) -> Self {
        let (digests, heard) = (self.digests.clone(), self.heard.clone());
        Self { secret: self.secret.clone(), given: self.given, digests, heard }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On a new connection.
    fn tell(from: &mut Receipts, to: &mut Receipts, frames: &[u8]) -> Result<(), GoneBack> {
        let note = from.announce(frames, &mut Chain::default(), Moment(7));
        to.check(note, &mut Chain::default())
    }

    fn greet(me: &mut Receipts, peer: &Receipts) -> Result<(), GoneBack> {
        me.check(peer.receipt(), &mut Chain::default())
    }

    #[test]
    fn a_forgotten_write_shows_though_others_have_taken_its_place() {
        for writes in [0, 1, 2, REMEMBERED] {
            let (mut me, mut peer) = <(Receipts, Receipts)>::default();
            let mut resumed = me.snapshot();
            tell(&mut me, &mut peer, b"a vote for ann").unwrap();
            for _ in 0..writes {
                resumed.announce(b"a vote for eve", &mut Chain::default(), Moment(7));
            }
            assert_eq!(greet(&mut resumed, &peer), Err(GoneBack::Me), "after {writes}");
            assert_eq!(tell(&mut peer, &mut resumed, b"a branch"), Err(GoneBack::Me));
            assert_eq!(greet(&mut me, &peer), Ok(()));
        }
    }

    #[test]
    fn a_restart_proves_nothing_and_hides_nothing() {
        let (mut me, mut restarted, mut peer) = <(Receipts, Receipts, Receipts)>::default();
        let mut resumed = me.snapshot();
        tell(&mut me, &mut peer, b"a vote").unwrap();
        assert_eq!(greet(&mut restarted, &peer), Ok(()));
        tell(&mut restarted, &mut peer, b"hello").unwrap();
        assert_eq!(greet(&mut resumed, &peer), Err(GoneBack::Me));
    }

    #[test]
    fn a_peer_cannot_make_up_a_serial() {
        let (mut me, mut peer) = <(Receipts, Receipts)>::default();
        tell(&mut me, &mut peer, b"a branch").unwrap();
        let real = peer.heard[0];
        let forged = [Serial { number: 2, ..real }, Serial { digest: [0; 4], ..real }];
        assert_eq!(me.check(Note::Receipt(forged.into()), &mut Chain::default()), Ok(()));
    }

    #[test]
    fn a_stream_that_goes_on_from_another_past_is_refused() {
        let (mut me, mut peer) = <(Receipts, Receipts)>::default();
        let (mut resumed, [mut first, mut second, mut theirs]) =
            (me.snapshot(), [Chain::default(); 3]);
        peer.check(me.announce(b"ann", &mut first, Moment(7)), &mut theirs).unwrap();
        resumed.announce(b"eve", &mut second, Moment(7));
        let next = resumed.announce(b"bob", &mut second, Moment(8));
        assert_eq!(peer.check(next, &mut theirs), Err(GoneBack::Peer));
    }
}
