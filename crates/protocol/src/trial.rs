//! Rival designs, kept only to be measured. `LEDGERLINE_TRIAL` names the one to use.

use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trial {
    /// Every branch is sent at once, so each is first validated when it is asked to vote.
    AllAtOnce,
    /// A branch that finds a key held is refused as busy.
    NoQueue,
    /// An addition shuts out other additions.
    LockCounters,
    /// A leader proposes as soon as its last entry is replicated.
    NoRest,
    /// Both followers get every entry at once.
    BothFollowers,
    /// Both of the last two, and no rest between the turns of a node either.
    NoPacing,
}

static CHOSEN: LazyLock<Option<Trial>> = LazyLock::new(|| {
    Some(match std::env::var("LEDGERLINE_TRIAL").ok()?.as_str() {
        "" => return None,
        "all-at-once" => Trial::AllAtOnce,
        "no-queue" => Trial::NoQueue,
        "lock-counters" => Trial::LockCounters,
        "no-rest" => Trial::NoRest,
        "both-followers" => Trial::BothFollowers,
        "no-pacing" => Trial::NoPacing,
        other => panic!("there is no trial named {other}"),
    })
});

impl Trial {
    pub fn is_on(self) -> bool {
        *CHOSEN == Some(self)
    }
}
