//! How a node proves that it is of the cluster, to a coordinator that has forgotten its authority.
//!
//! Such a coordinator has gone back to an old disk, but still has its private key. So while it knows an added
//! node, it gives that node a ticket which is made from the key.

use ring::hmac;

use crate::tls::NodeTls;

/// A secret of one node and one coordinator.
pub type Ticket = [u8; 32];

impl NodeTls {
    pub fn ticket_for(&self, identity: &str) -> Ticket {
        let ticket = hmac::sign(&self.ticket_key(), identity.as_bytes());
        ticket.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub fn has_given(&self, ticket: &Ticket, identity: &str) -> bool {
        hmac::verify(&self.ticket_key(), identity.as_bytes(), ticket).is_ok()
    }

    fn ticket_key(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, self.key.secret_der())
    }
}
