//! The start of a call to a node's peer port, which decides whether the caller must show a certificate.

use std::{io, sync::Arc};

use rustls::server::{AcceptedAlert, Acceptor};
use rustls::{ServerConfig, ServerConnection};

use crate::tls::{NodeTls, TICKET_PROTOCOL};

/// A caller whose first TLS message has yet to arrive in full.
pub struct Reception {
    acceptor: Acceptor,
    with_certificate: Arc<ServerConfig>,
    with_ticket: Arc<ServerConfig>,
}

impl Reception {
    pub fn new(tls: &NodeTls) -> Self {
        Self {
            acceptor: Acceptor::default(),
            with_certificate: tls.accept.clone(),
            with_ticket: tls.accept_with_ticket.clone(),
        }
    }

    pub fn read_tls(&mut self, from: &mut dyn io::Read) -> io::Result<usize> {
        self.acceptor.read_tls(from)
    }

    /// The session, once enough has been read. The alert of an error is for the caller.
    pub fn session(&mut self) -> Result<Option<ServerConnection>, (rustls::Error, AcceptedAlert)> {
        let Some(accepted) = self.acceptor.accept()? else { return Ok(None) };
        let has_ticket = accepted.client_hello().alpn().is_some_and(|it| it.eq([TICKET_PROTOCOL]));
        let config = if has_ticket { &self.with_ticket } else { &self.with_certificate };
        accepted.into_connection(config.clone()).map(Some)
    }
}
