//! A peer's `host:port`, looked up on another thread because name servers can take seconds.

use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};

#[derive(Default)]
pub struct Address {
    pub text: String,
    /// The last answer. It is kept when a lookup fails, so a dead name server harms nothing.
    found: Vec<SocketAddr>,
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
}

impl Address {
    pub fn new(text: String) -> Self {
        Self { text, found: Vec::new(), lookup: None }
    }

    /// Where to dial next, if that is known yet. Each call starts a lookup for a later call, so a
    /// name that moves is followed, and a name's addresses take turns.
    pub fn next(&mut self) -> Option<SocketAddr> {
        if let Ok(literal) = self.text.parse() {
            return Some(literal);
        }
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            let fresh = lookup.join().unwrap_or_default();
            if !fresh.is_empty() {
                self.found.retain(|address| fresh.contains(address));
                let new: Vec<_> = fresh.into_iter().filter(|a| !self.found.contains(a)).collect();
                self.found.splice(..0, new);
            }
        }
        if self.lookup.is_none() {
            let text = self.text.clone();
            let look_up = move || text.to_socket_addrs().map(Vec::from_iter).unwrap_or_default();
            self.lookup = thread::Builder::new().name("lookup".into()).spawn(look_up).ok();
        }
        let next = *self.found.first()?;
        self.found.rotate_left(1);
        Some(next)
    }
}
