//! Who is calling, and what they may do.

pub mod caller;
pub mod denial;
pub mod guard;
pub mod keyring;
pub mod lease;
