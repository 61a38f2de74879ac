//! What each replica has of the parcels as its turn ends, for the simulator's checks.
//!
//! Like a probe it goes by the thread, because to ask a node for its replica would wake that, and so change the run.

use std::cell::RefCell;

use ledgerline_model::GroupId;

use super::ParcelId;

thread_local! {
    static TAKEN: RefCell<Option<Vec<Census>>> = const { RefCell::new(None) };
}

pub struct Census {
    pub group: GroupId,
    pub is_sound: bool,
    /// By its own owner's word.
    pub released_before: ParcelId,
    /// The parcels of which it has the right piece, sealed, in the part of its log that it may not cut.
    pub pieces: Vec<ParcelId>,
    /// Those that its owner may name.
    pub on_ten: Vec<ParcelId>,
}

/// Runs some turns, and returns one for each that a member of a group of twelve has had.
pub fn during<T>(turns: impl FnOnce() -> T) -> (T, Vec<Census>) {
    TAKEN.set(Some(Vec::new()));
    (turns(), TAKEN.take().unwrap_or_default())
}

pub(crate) fn offer(take: impl FnOnce() -> Census) {
    TAKEN.with_borrow_mut(|taken| {
        taken.iter_mut().zip([take]).for_each(|(all, take)| all.push(take()))
    });
}
