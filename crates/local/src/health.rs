//! Asks a node how it is, without a runtime.

use std::io::{Read, Write};
use std::{net::TcpStream, time::Duration};

use anyhow::Result;
use ledgerline_model::{NodeId, Topology};
use ledgerline_security::tls;
use rustls::{ClientConnection, StreamOwned};

/// Whether it answers a GET of `path` with 200.
pub fn answers(topology: &Topology, node: NodeId, path: &str) -> Result<bool> {
    let (file, entry) = (topology.file(), topology.node(node));
    let socket = TcpStream::connect(&entry.api)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(Duration::from_secs(2)))?;
    let request = format!("GET {path} HTTP/1.0\r\nHost: {}\r\n\r\n", entry.api);
    let Some(security) = &file.security else { return ask(socket, &request) };
    let name = tls::identity(&file.id, &entry.name).try_into()?;
    let session = ClientConnection::new(tls::caller(&security.authority)?.into(), name)?;
    ask(StreamOwned::new(session, socket), &request)
}

fn ask(mut stream: impl Read + Write, request: &str) -> Result<bool> {
    stream.write_all(request.as_bytes())?;
    let mut start = [0; "HTTP/1.0 200".len()];
    stream.read_exact(&mut start)?;
    Ok(start.ends_with(b"200"))
}
