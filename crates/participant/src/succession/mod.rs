//! A shard's part in a [split or a merge](ledgerline_model::layout::Succession).
//!
//! An `heir`'s leader pulls each parent's rows, and logs them with a cursor, as `pacing` allows. Any replica of the parent supplies
//! them from its `estate`: a `scan` of its table, a stretch of keys at a time, and between two stretches the
//! `trail` of what it has applied since to the keys that were copied. So the heir gets every key's versions in order
//! of arrival, and either side can change its leader. Nothing is evaluated again.
//!
//! The catalog then has the parent's leader *seal* it. That needs no record here: a later leader could vote only after
//! a fence in the catalog, and then the catalog does not commit the change.

mod estate;
mod heir;
mod inheritance;
mod pacing;
mod scan;
mod steps;
mod trail;

pub use self::estate::Estate;
pub use self::heir::Heir;
pub use self::inheritance::Inheritance;
