//! Orders to the catalog that a later order could take back, so that a late copy would do harm.

use std::time::Duration;

use ledgerline_model::{Timestamp, layout};
use serde::{Deserialize, Serialize};

use crate::{PinOrder, Request};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    Reshape(Box<layout::Change>),
    Pin(Box<PinOrder>),
    /// It needs cluster version 17.
    PinBegun(Box<PinOrder>, Timestamp),
}

/// As a gateway passes it on. Every copy has the same timestamp, which was fetched after the call began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StampedOrder {
    pub order: Order,
    pub at: Timestamp,
    /// How long its caller was still going to wait by then.
    pub patience: Duration,
}

impl From<Order> for Request {
    fn from(order: Order) -> Self {
        match order {
            Order::Reshape(change) => Self::Reshape(change),
            Order::Pin(order) => Self::Pin(order),
            Order::PinBegun(order, began) => Self::PinBegun(order, began),
        }
    }
}
