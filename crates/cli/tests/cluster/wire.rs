//! HTTP written by hand, for sending what no client library would.

use std::io::{self, Read, Write};
use std::{net::TcpStream, sync::Arc};

use ledgerline_client::Token;
use ledgerline_model::NodeId;
use ledgerline_security::tls;
use rustls::{ClientConfig, ClientConnection, StreamOwned};

use crate::harness::{Cluster, PATIENCE};

pub trait Stream: Read + Write + Send {}

impl<S: Read + Write + Send> Stream for S {}

pub struct Wire {
    pub address: String,
    tls: Option<Arc<ClientConfig>>,
}

impl Wire {
    pub fn to(cluster: &Cluster, node: NodeId) -> Self {
        let security = cluster.topology().file().security.as_ref();
        let tls = security.map(|it| tls::caller(&it.authority).unwrap().into());
        Self { address: cluster.topology().node(node).api.clone(), tls }
    }

    /// A header line.
    pub fn bearer(token: &Token) -> String {
        format!("Authorization: Bearer {}\r\n", token.reveal())
    }

    /// What a client sends first in TLS.
    pub fn hello(&self) -> Vec<u8> {
        let (config, mut bytes) = (self.tls.clone().unwrap(), Vec::new());
        let mut session = ClientConnection::new(config, "127.0.0.1".try_into().unwrap()).unwrap();
        session.write_tls(&mut bytes).unwrap();
        bytes
    }

    /// Connects, and sends the start of something.
    pub fn begin(&self, text: &str) -> Box<dyn Stream> {
        self.begin_with(text.as_bytes())
    }

    pub fn begin_with(&self, bytes: &[u8]) -> Box<dyn Stream> {
        let socket = connect(&self.address);
        let mut stream: Box<dyn Stream> = match self.tls.clone() {
            Some(config) => {
                let session = ClientConnection::new(config, "127.0.0.1".try_into().unwrap());
                Box::new(StreamOwned::new(session.unwrap(), socket))
            }
            None => Box::new(socket),
        };
        // The node may answer, and hang up, before it has heard everything.
        let _ = stream.write_all(bytes);
        stream
    }

    /// `call` is like `GET /`. Returns the status and the body.
    pub fn call(&self, call: &str, headers: &str, body: &str) -> (u16, String) {
        let length = body.len();
        let request = format!("{call} HTTP/1.0\r\n{headers}Content-Length: {length}\r\n\r\n{body}");
        response(self.begin(&request))
    }
}

/// One frame of HTTP/2.
pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

pub fn connect(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.set_write_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// Waits for the node to hang up. The status is 0 if it sent none.
pub fn response(mut stream: impl Read) -> (u16, String) {
    let mut bytes = Vec::new();
    let ending = stream.read_to_end(&mut bytes).map_err(|error| error.kind());
    assert_ne!(ending, Err(io::ErrorKind::WouldBlock), "the node never hung up");
    let text = String::from_utf8_lossy(&bytes);
    let status = text.split(' ').nth(1).and_then(|status| status.parse().ok());
    (status.unwrap_or(0), text.split_once("\r\n\r\n").unwrap_or_default().1.into())
}
