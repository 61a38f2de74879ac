//! Working out what one branch of a transaction would do, without changing committed data.

pub mod changes;
pub mod draft;
pub mod effect;
pub mod evaluation;
pub mod read_check;
