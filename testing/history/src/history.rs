//! What clients sent and got back. The checkers see nothing else.

use std::collections::BTreeMap;

use ledgerline_model::{
    Date, NodeId, ReadRequest, ReadResponse, Text, Timestamp, Transaction, TxnId,
};
use ledgerline_protocol::{RequestId, Response};

use crate::{Clocks, Time};

/// A transaction whose outcome may expire before anyone hears it also puts a *receipt*: its id as
/// the key, in a partition whose name starts like this, with the number of its content as the
/// value. The last read of the run then shows whether, when and as what it committed.
pub const RECEIPTS: &str = "receipts-";

/// Nobody hears the outcome of a timer, so its last operation is a receipt too: it puts a key that no
/// other timer does, in a partition whose name starts like this.
pub const FIRINGS: &str = "firings-";

#[derive(Clone, Default)]
pub struct History {
    /// Everything that was sent under each id: more than one content if the id was reused.
    pub contents: BTreeMap<TxnId, Vec<Transaction>>,
    /// In the order sent. A call's index is its [`RequestId`].
    pub calls: Vec<Call>,
    /// The dates of commits that the cluster was asked for, apart from those in entries.
    pub dates: BTreeMap<Timestamp, Date>,
    pub clocks: Clocks,
    /// The last time at which the cluster may have had a version that takes no claims.
    pub refuses_claims_until: Option<Time>,
    stamps: u64,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub ask: Ask,
    /// `None` if that was left to the client library.
    pub node: Option<NodeId>,
    pub sent: Stamp,
    /// Every outcome is [`Response::Decided`] here. The seats that came with it are apart.
    pub answer: Option<(Stamp, Response)>,
    pub claimed: Vec<Text>,
    /// Its node had a version that takes no claims, as one does that has yet to hear of the upgrade.
    pub met_an_earlier_version: bool,
}

#[derive(Clone, Debug)]
pub enum Ask {
    Commit { id: TxnId, content: usize },
    Lookup(TxnId),
    Resolve(TxnId),
    Read(ReadRequest),
}

/// A place in real time. Things that happen in the same microsecond still have an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp {
    pub at: Time,
    order: u64,
}

impl Ask {
    pub fn id(&self) -> Option<TxnId> {
        match self {
            Self::Commit { id, .. } | Self::Lookup(id) | Self::Resolve(id) => Some(*id),
            Self::Read(_) => None,
        }
    }
}

impl Call {
    /// The request and the response, if this is a read that was answered.
    pub fn as_read(&self) -> Option<(&ReadRequest, Stamp, &ReadResponse)> {
        match (&self.ask, &self.answer) {
            (Ask::Read(request), Some((heard, Response::Read(response)))) => {
                Some((request, *heard, response))
            }
            _ => None,
        }
    }
}

impl History {
    /// Notes a content for its id, and returns the request that commits it.
    pub fn add(&mut self, transaction: Transaction) -> Ask {
        let id = transaction.id;
        let contents = self.contents.entry(id).or_default();
        contents.push(transaction);
        Ask::Commit { id, content: contents.len() - 1 }
    }

    pub fn sent(&mut self, ask: Ask, node: Option<NodeId>, at: Time) -> RequestId {
        let sent = self.stamp(at);
        let (answer, claimed, met_an_earlier_version) = Default::default();
        self.calls.push(Call { ask, node, sent, answer, claimed, met_an_earlier_version });
        RequestId(self.calls.len() as u64 - 1)
    }

    pub fn answered(&mut self, id: RequestId, response: Response, at: Time) {
        let (heard, (response, run)) = (self.stamp(at), response.split_claimed());
        let call = &mut self.calls[id.0 as usize];
        call.answer = Some((heard, response));
        call.claimed = run.map_or_else(Vec::new, |run| run.keys().collect());
    }

    pub fn call(&self, id: RequestId) -> &Call {
        &self.calls[id.0 as usize]
    }

    /// The same holds of the reads that came with claims.
    pub fn may_refuse_claims(&self, call: &Call) -> bool {
        call.met_an_earlier_version
            || self.refuses_claims_until.is_some_and(|until| call.sent.at <= until)
    }

    fn stamp(&mut self, at: Time) -> Stamp {
        self.stamps += 1;
        Stamp { at, order: self.stamps }
    }
}
