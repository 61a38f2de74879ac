//! Keeping a snapshot readable for longer than versions are usually kept.

use ledgerline_model::form::{Checked, length, require};
use ledgerline_model::{AppId, Timestamp};
use serde::{Deserialize, Serialize};

const NAME_BYTES: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinOrder {
    /// Each application has names of its own.
    pub app: AppId,
    pub name: String,
    /// 0 releases it, unless it is of a later snapshot than this order's.
    pub ttl_s: u32,
    /// Without one, a pin that exists keeps its own, and a new one gets the present.
    pub snapshot: Option<Timestamp>,
}

impl PinOrder {
    pub const LONGEST_S: u32 = 86_400;

    pub fn check(&self) -> Checked {
        require(!self.name.is_empty(), "name", "must not be empty")?;
        length("name", self.name.len(), NAME_BYTES)?;
        require(
            self.ttl_s <= Self::LONGEST_S,
            "ttl_s",
            "must be at most 86400; a pin can be renewed",
        )
    }
}
