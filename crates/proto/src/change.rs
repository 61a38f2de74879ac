//! Pages of the change feed.

use ledgerline_model::{Changes, Committed, Invalid, Timestamp, TxnId};

use crate::{convert_all, pb, try_all};

impl From<Changes> for pb::ChangePage {
    fn from(Changes { transactions, through, latest }: Changes) -> Self {
        Self { transactions: convert_all(transactions), through: through.0, latest: latest.0 }
    }
}

impl TryFrom<pb::ChangePage> for Changes {
    type Error = Invalid;

    fn try_from(
        pb::ChangePage { transactions, through, latest }: pb::ChangePage,
    ) -> Result<Self, Invalid> {
        let transactions = try_all("transactions", transactions)?;
        Ok(Self { transactions, through: Timestamp(through), latest: Timestamp(latest) })
    }
}

impl From<Committed> for pb::Change {
    fn from(Committed { id, timestamp, ops }: Committed) -> Self {
        Self { id: id.to_bytes().into(), timestamp: timestamp.0, ops: convert_all(ops) }
    }
}

impl TryFrom<pb::Change> for Committed {
    type Error = Invalid;

    fn try_from(pb::Change { id, timestamp, ops }: pb::Change) -> Result<Self, Invalid> {
        let (id, timestamp) = (TxnId::from_bytes(&id)?, Timestamp(timestamp));
        Ok(Self { id, timestamp, ops: try_all("ops", ops)? })
    }
}
