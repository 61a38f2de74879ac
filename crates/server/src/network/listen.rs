//! Where a node listens, for other nodes and for clients alike.

use std::io;
use std::net::{IpAddr, Ipv6Addr, TcpListener, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result};
use socket2::{Domain, Socket, Type};

use super::stream::KEEPALIVE;
use crate::outwait_predecessor;

/// Where to listen in order to be reached at `advertised`. That name may belong to a NAT or
/// resolve differently here, so anything but loopback means every interface.
pub fn local_address(advertised: &str) -> String {
    let Some((host, port)) = advertised.rsplit_once(':') else { return advertised.into() };
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => advertised.into(),
        _ if host == "localhost" => advertised.into(),
        Ok(IpAddr::V4(_)) => format!("0.0.0.0:{port}"),
        Err(_) if !has_ipv6() => format!("0.0.0.0:{port}"),
        // A name may have addresses of either family, and this takes both.
        _ => format!("[::]:{port}"),
    }
}

/// A kernel can be built or booted without it.
fn has_ipv6() -> bool {
    UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok()
}

pub fn listen(address: &str) -> Result<TcpListener> {
    let bind = || {
        let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        // Accepted connections inherit it, so it serves clients in any language.
        socket.set_tcp_keepalive(&KEEPALIVE)?;
        socket.bind(&address.into())?;
        socket.listen(4096)?;
        Ok(socket.into())
    };
    outwait_predecessor(io::ErrorKind::AddrInUse, bind)
        .with_context(|| format!("cannot listen on {address}"))
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use socket2::SockRef;

    use super::*;

    #[test]
    fn only_a_loopback_address_is_listened_on_as_it_is() {
        for loopback in ["127.0.0.1:7000", "[::1]:7000", "localhost:7000"] {
            assert_eq!(local_address(loopback), loopback);
        }
        let everywhere = if has_ipv6() { "[::]:7000" } else { "0.0.0.0:7000" };
        assert_eq!(local_address("db3.example:7000"), everywhere);
        assert_eq!(local_address("10.0.0.3:7000"), "0.0.0.0:7000");
        assert_eq!(local_address("[fd00::3]:7000"), "[::]:7000");
    }

    #[test]
    fn a_host_that_is_given_by_name_is_reached_in_every_family_that_the_machine_has() {
        let listener = listen(&local_address("db3.example:0")).unwrap();
        let port = listener.local_addr().unwrap().port();
        for host in ["127.0.0.1", "::1"] {
            let exists = TcpListener::bind((host, 0)).is_ok();
            assert_eq!(TcpStream::connect((host, port)).is_ok(), exists, "{host}");
        }
    }

    #[test]
    fn an_accepted_connection_is_never_silent_for_long() {
        let listener = listen("127.0.0.1:0").unwrap();
        listener.set_nonblocking(false).unwrap();
        let _caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        let socket = SockRef::from(&accepted);
        assert!(socket.keepalive().unwrap());
        assert!(socket.tcp_keepalive_time().unwrap().as_secs() <= 5);
    }
}
