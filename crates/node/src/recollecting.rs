//! A node's answer to the roll call that each new leader of the catalog holds.

use ledgerline_model::{Term, Topology};
use ledgerline_protocol::{CatalogsCall, LaterLayout, Recollection};

use crate::Role;

/// The latest term in which a leader of the catalog has said that it serves. A restart forgets it, until it is said again.
#[derive(Default)]
pub struct CatalogsTerm(Term);

impl CatalogsTerm {
    pub fn is_news(&self, call: CatalogsCall) -> bool {
        call.serves && call.nonce.term > self.0
    }

    pub fn answer(&mut self, call: CatalogsCall, role: &Role, topology: &Topology) -> Recollection {
        let layout = topology.layout();
        let newest = match role {
            Role::Store(shard) => shard.newest_timestamp().max(layout.version),
            Role::Coordinator(_) | Role::Spare => layout.version,
        };
        let term = self.0.max(newest.term());
        if call.serves {
            self.0 = self.0.max(call.nonce.term);
        }
        let later_layout = (layout.version > call.layout).then(|| LaterLayout {
            arrangement: layout.arrangement(),
            revoked: layout.revoked.clone(),
            stolen: layout.stolen.clone(),
        });
        Recollection { term, later_layout }
    }
}
