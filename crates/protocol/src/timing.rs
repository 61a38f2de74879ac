//! The timeouts of two-phase commit that depend on each other, and the order that they must keep.
//!
//! None of them decides an outcome: a wrong value costs time, never a right answer. All are
//! guessed, and the simulator holds them to the [`PROMISE`] together. Raft's own timeouts are in
//! `crates/replica/src/consensus/election.rs`.
//!
//! One conflict is known. A request may wait for admission and then for a key for longer than
//! [`RESEND_AFTER`], so a long queue causes repeats. They are recognised, and cost a message each.

use std::time::Duration;

/// Once majorities can reach each other, outcomes are known and keys are free within this time.
pub const PROMISE: Duration = Duration::from_secs(5);

/// An older copy of the registry lets nobody at data. This bounds how long a revoked token can work.
pub const TOKEN_LEASE: Duration = Duration::from_secs(10);
/// A new token is handed out this long after it was registered. So a copy that was asked for more
/// recently has every token that anyone holds, and only such a copy may call a token unknown.
pub const TOKEN_SETTLING: Duration = Duration::from_secs(1);

/// A shut window probes its group after this much silence, and a gateway repeats its ping.
pub const PROBE_AFTER: Duration = Duration::from_millis(100);
/// A window grows while each round trip takes no longer. It is more than twice the round trip of
/// the slowest link that we test.
pub const TIMELY: Duration = ledgerline_model::limits::WINDOW_SPAN;
/// Windows allow for syncs of up to this long. The rest of one is some fault's, or a queue's.
pub const LONGEST_SYNC: Duration = Duration::from_millis(80);
/// A decision waits for about so many syncs in a row, and its tally then for so many of a shard's.
pub const SYNCS_OF_A_DECISION: u32 = 4;
pub const SYNCS_OF_A_TALLY: u32 = 3;
/// A request that has had no answer is sent again.
pub const RESEND_AFTER: Duration = Duration::from_millis(400);

/// A large one may only be on its way, and each copy would queue behind it. So it also has the time
/// that its bytes take at 16 Mbit/s, at which the largest can still go twice before it is given up.
pub fn time_on_the_way(bytes: usize) -> Duration {
    Duration::from_micros(bytes as u64 / 2)
}

/// A shard logs a commit at most this long after its finish. No client waits for that, but the feeds
/// keep it meanwhile, and a successor would replay it. Measured: `journal/dozing.md`.
pub const SHARD_LOGS_AFTER: Duration = Duration::from_millis(250);

/// Of the time between two looks at its sockets, a coordinator counts no more as listening. It hears nobody while it is paused.
pub const LONGEST_LISTENING_STEP: Duration = Duration::from_millis(50);

/// A shard drops a read that its gateway has not sent again for this long.
pub const READ_LEASE: Duration = Duration::from_millis(1_500);

/// A shard asks about an attempt that has held keys for so long...
pub const IN_DOUBT_AFTER: Duration = Duration::from_millis(500);
/// ...and asks again this often...
pub const INQUIRE_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// ...or this often while the group's other attempts are ending...
pub const INQUIRE_SELDOM: Duration = Duration::from_secs(1);
/// ...and by now also through its followers, in case it alone is cut off from the coordinators.
pub const ASK_FOR_HELP_AFTER: Duration = Duration::from_secs(1);

/// A commit that a decision leader took with it has so long to be sent again, before its shards have it aborted.
pub const ORPHAN_GRACE: Duration = Duration::from_secs(2);

/// A transaction that has waited this long for admission is shed. That is long enough for an
/// election, and after it the client had better hear that it is not being served.
pub const ADMISSION_WAIT: Duration = Duration::from_secs(1);
/// An attempt that holds keys waits so long for one that does not change hands. It then gives them up, and waits twice as
/// long the next time. So it still finishes where every commit is slower than this.
pub const STANDSTILL_WAIT: Duration = Duration::from_millis(200);
/// A branch is refused as busy once it has waited for this long, or has had the long branches' slot
/// for this long.
pub const BRANCH_WAIT: Duration = Duration::from_secs(2);
/// An attempt that has got nowhere by now is aborted, however patient its client is.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
/// An attempt that stands in line at busy shards may go on for this long after its deadline.
/// One that lacks only its timestamp may take this long in all, however short its timeout.
pub const OVERTIME: Duration = Duration::from_secs(1);

/// A new leader begins a commit afresh, and takes its keys again. So a commit that goes again is
/// given only what is left of this time, or else the least. However patient its client is, it then
/// cannot hold keys through one leader after another while it waits for a store that is away.
pub const RESENT_PATIENCE: Duration = Duration::from_secs(4);
pub const LEAST_PATIENCE: Duration = Duration::from_millis(1_250);

const _: () = {
    // A window shrinks before the delay that it allows causes repeats.
    assert!(TIMELY.as_millis() < RESEND_AFTER.as_millis());
    // A window that was shut by lost answers opens before those who wait for it are shed.
    assert!(PROBE_AFTER.as_millis() + TIMELY.as_millis() < ADMISSION_WAIT.as_millis());
    // A branch that was lost is sent again before the other shards begin to ask about the attempt.
    assert!(RESEND_AFTER.as_millis() < IN_DOUBT_AFTER.as_millis());
    // A read outlasts the loss of two repeats.
    assert!(3 * RESEND_AFTER.as_millis() < READ_LEASE.as_millis());
    // A shard asks twice by itself before it troubles its followers.
    let two_inquiries = IN_DOUBT_AFTER.as_millis() + 2 * INQUIRE_AGAIN_AFTER.as_millis();
    assert!(two_inquiries <= ASK_FOR_HELP_AFTER.as_millis());
    // Three rounds of inquiries reach any majority.
    assert!(IN_DOUBT_AFTER.as_millis() + 3 * INQUIRE_SELDOM.as_millis() < PROMISE.as_millis());
    // A client whose key is contended hears "busy" and not "unavailable", even after a lost message.
    assert!(RESEND_AFTER.as_millis() + BRANCH_WAIT.as_millis() < GIVE_UP_AFTER.as_millis());
    // An attempt is seen to have given up at its next resend, two periods later at most. If its
    // finish is then lost, the shard's next inquiry frees the keys.
    let freed = GIVE_UP_AFTER.as_millis() + 2 * RESEND_AFTER.as_millis();
    assert!(freed + INQUIRE_SELDOM.as_millis() < PROMISE.as_millis());
    // An election, the grace and three rounds of naming an orphan leave a second to log its abort.
    assert!(
        ORPHAN_GRACE.as_millis() + 3 * INQUIRE_AGAIN_AFTER.as_millis() + 2_000
            < PROMISE.as_millis()
    );
    // A commit that goes again has time for admission, and its patience ends within the promise.
    assert!(ADMISSION_WAIT.as_millis() < LEAST_PATIENCE.as_millis());
    assert!(RESENT_PATIENCE.as_millis() + OVERTIME.as_millis() <= PROMISE.as_millis());
};

/// How long a coordinator tries to fire a timer, and so after how long its shard offers it again.
pub const FIRING_TIMEOUT: Duration = Duration::from_secs(2);
/// Every timer fires at least so long after it is due. So one whose id is no older than this needs no lengthening.
pub const TIMER_GRACE: Duration = Duration::from_millis(20);
