//! The buyers of an outage at the peak resolve their ids, in no order, through the leader's two followers.

use ledgerline_model::{AppId, NodeId, Outcome, TxnId};
use ledgerline_protocol::{Request, Response, TxnKey};

use super::rig::{Cost, LEADER, Rig};

/// How many ids have each millisecond as their date.
const PEAK: usize = 80;
const PER_MILLISECOND: usize = 500;
/// A prime, so that stepping by it meets each id once.
const STRIDE: usize = 1_000_003;

/// What it costs the leader to cancel so many ids, with the encoding and decoding of its messages.
pub fn play(ids: usize) -> Cost {
    let mut rig = Rig::wired(1);
    let (began_ms, mut cancelled) = (rig.unix_ms() - (ids / PEAK) as u64, 0);
    rig.take_cost(LEADER);
    for count in 0..ids {
        let number = count * STRIDE % ids;
        let random = (number as u128).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        let id = TxnId::from_parts(began_ms + (number / PEAK) as u64, random);
        let resolve = Request::Resolve(TxnKey { id, app: AppId(0) }, None);
        rig.request_through(NodeId(1 + count as u16 % 2), resolve);
        if (count + 1) % PER_MILLISECOND == 0 {
            cancelled += run(&mut rig, 1);
        }
    }
    assert_eq!(cancelled + run(&mut rig, 50), ids);
    rig.take_cost(LEADER)
}

fn run(rig: &mut Rig, millis: u64) -> usize {
    rig.run(millis);
    let is_abort = |it: &Response| matches!(it, Response::Decided(Outcome::Aborted { .. }));
    rig.responses.drain(..).filter(is_abort).count()
}
