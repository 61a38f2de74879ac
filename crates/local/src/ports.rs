//! Loopback ports that stay ours while a node is down.
//!
//! Ports come in blocks, and whoever listens on a block's first port owns the block. The kernel
//! settles races between clusters, and frees a block when its owner dies. All are below the range
//! that outgoing connections draw from, and above the ports that `init` gives out.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::{Result, ensure};

const RANGE: Range<u16> = 16_384..32_768;
const BLOCK: u16 = 32;

#[derive(Default)]
pub struct Ports {
    blocks: Vec<TcpListener>,
}

impl Ports {
    /// Reserves `count` ports on which nobody listens.
    pub fn reserve(&mut self, count: usize) -> Result<Vec<u16>> {
        // In random order, so that a stopped cluster is likely to find its ports again.
        let mut firsts: Vec<_> = RANGE.step_by(BLOCK.into()).collect();
        fastrand::shuffle(&mut firsts);
        let mut ports = Vec::new();
        for first in firsts {
            if ports.len() >= count {
                break;
            }
            let Some(block) = listen(first) else { continue };
            let rest = first + 1..first + BLOCK;
            if rest.clone().all(|port| listen(port).is_some()) {
                self.blocks.push(block);
                ports.extend(rest);
            }
        }
        ensure!(ports.len() >= count, "too few free ports in {RANGE:?}");
        Ok(ports)
    }

    /// Reserves ports that a cluster had before, unless another has them now.
    pub fn reclaim(ports: impl Iterator<Item = u16>) -> Option<Self> {
        let firsts: BTreeSet<_> = ports.map(|port| port - port % BLOCK).collect();
        Some(Self { blocks: firsts.into_iter().map(listen).collect::<Option<_>>()? })
    }
}

fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clusters_never_share_a_port() {
        let (mut first, mut second) = (Ports::default(), Ports::default());
        let taken = first.reserve(1000).unwrap();
        assert!(second.reserve(1000).unwrap().iter().all(|port| !taken.contains(port)));
        assert!(Ports::reclaim(taken.into_iter()).is_none());
    }
}
