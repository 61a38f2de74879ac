//! Whether a store node may [claim](crate::version_file::VersionFile::claim) a directory of an earlier cluster version.
//!
//! Coordinators refuse a store node that requires a later version than they do, and a claim is for good. So a store node
//! that claimed first could neither serve nor go back. It reads the coordinators' hellos, and says nothing itself.

use std::io::{self, Read};
use std::net::{TcpStream, ToSocketAddrs};
use std::{thread, time::Duration};

use ledgerline_model::{NodeId, Topology, layout::ClusterVersion};
use ledgerline_security::tls::NodeTls;

use super::hello::{HELLO_BYTES, Hello};
use super::{dial::DIAL_TIMEOUT, frame, identity};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const LOOKS_PER_WARNING: usize = 50;

/// Waits while some coordinator answers, and all that do are below the oldest version that runs.
pub fn outwait_earlier_coordinators(topology: &Topology, tls: Option<&NodeTls>) {
    for look in 0.. {
        let newest = thread::scope(|scope| {
            let ask = |&node| scope.spawn(move || required_by(node, topology, tls));
            let asked = Vec::from_iter(topology.coordinators().iter().map(ask));
            asked.into_iter().filter_map(|it| it.join().ok()?).max()
        });
        let Some(version) = newest.filter(|&it| it < ClusterVersion::OLDEST) else { return };
        if look % LOOKS_PER_WARNING == 0 {
            tracing::warn!(
                "waiting, because the coordinators are at cluster version {version}, and this build \
                 needs {}. Nothing has been changed, so this node can go back. If they run release 0.3, \
                 go back and run its `ledgerline upgrade finish`, or upgrade a coordinator. \
                 Otherwise stop every node, and start them all on this build",
                ClusterVersion::OLDEST
            );
        }
        thread::sleep(LOOK_EVERY);
    }
}

fn required_by(node: NodeId, topology: &Topology, tls: Option<&NodeTls>) -> Option<ClusterVersion> {
    let mut addresses = topology.node(node).peer.to_socket_addrs().ok()?;
    let mut tcp = addresses.find_map(|it| TcpStream::connect_timeout(&it, DIAL_TIMEOUT).ok())?;
    tcp.set_read_timeout(Some(DIAL_TIMEOUT)).ok()?;
    let hello = match tls {
        None => first_frame(&mut tcp),
        Some(tls) => {
            let name = identity(topology, node).try_into().ok()?;
            let mut session = rustls::ClientConnection::new(tls.dial.clone(), name).ok()?;
            first_frame(&mut rustls::Stream::new(&mut session, &mut tcp))
        }
    };
    Hello::required_in(&hello.ok()?, &topology.file().id)
}

fn first_frame(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut bytes, mut buffer) = (Vec::new(), [0; 1 << 10]);
    loop {
        if let Some(it) = frame::take(&mut &bytes[..], HELLO_BYTES).map_err(io::Error::other)? {
            return Ok(it.to_vec());
        }
        match stream.read(&mut buffer)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => bytes.extend(&buffer[..count]),
        }
    }
}
