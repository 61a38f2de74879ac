//! Whether the machine has cores to spare, which decides what a coordinator spends them on.
//!
//! Other threads shorten a leader's turns only if they find a core at once. Where threads queue for cores, each
//! step of a commit waits in that queue, and only less work in all helps. See `journal/a-lighter-leader.md`.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cores {
    /// Long work is left to other threads.
    #[default]
    Spare,
    /// The core thread does it.
    Scarce,
}

impl Cores {
    /// `contention` is the share of its time that the thread spends queueing for a core. Each remedy
    /// lowers that, so it ends at a lower share than it began at.
    pub fn after(self, contention: f64) -> Self {
        let limit = match self {
            Self::Spare => 0.25,
            Self::Scarce => 0.15,
        };
        if contention < limit { Self::Spare } else { Self::Scarce }
    }
}
