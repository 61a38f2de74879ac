//! Pages of the change feed.

use bytes::Bytes;
use ledgerline_model::{Changes, Committed, Invalid, Timestamp, TxnId};
use prost::Message;

use crate::{codec, convert_all, pb, try_all};

/// The `ChangePage` of the `.proto` file; on the wire they are the same. Its transactions stay encoded,
/// so that only one at a time need exist as a message, and the thread that sends a page only copies it.
#[derive(Message)]
pub struct ChangePage {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    transactions: Vec<Bytes>,
    #[prost(fixed64, tag = "2")]
    through: u64,
    #[prost(fixed64, tag = "3")]
    latest: u64,
}

pub fn encode(Committed { id, timestamp, ops }: Committed) -> Bytes {
    let (id, timestamp) = (id.to_bytes().into(), timestamp.0);
    pb::Change { id, timestamp, ops: convert_all(ops) }.encode_to_vec().into()
}

fn decode(bytes: &[u8]) -> Result<Committed, Invalid> {
    let pb::Change { id, timestamp, ops } = codec::decode(bytes)?;
    let (id, timestamp) = (TxnId::from_bytes(&id)?, Timestamp(timestamp));
    Ok(Committed { id, timestamp, ops: try_all("ops", ops)? })
}

impl From<Changes<Bytes>> for ChangePage {
    fn from(Changes { transactions, through, latest }: Changes<Bytes>) -> Self {
        Self { transactions, through: through.0, latest: latest.0 }
    }
}

impl TryFrom<ChangePage> for Changes {
    type Error = Invalid;

    fn try_from(ChangePage { transactions, through, latest }: ChangePage) -> Result<Self, Invalid> {
        let each = transactions.iter().enumerate();
        let each =
            each.map(|(index, it)| decode(it).map_err(|bad| bad.within("transactions", index)));
        let transactions = each.collect::<Result<_, _>>()?;
        Ok(Self { transactions, through: Timestamp(through), latest: Timestamp(latest) })
    }
}
