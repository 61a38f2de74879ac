//! Plans a transaction that has a [claim](ledgerline_model::claim), and binds it to the seats that were picked.
//!
//! An *unbound* plan has the claim as the first step of one branch, whose risk is [`Risk::Claim`]. A timer that is to
//! release the seats has the claim too, as its last operation. That stands in for the releases, so the timer is pledged
//! in the right partitions, and binding adds no shard. Every put keeps the claim's number, so blame counts the
//! operations as they were sent, and the digest stays.

use std::borrow::Cow;

use ledgerline_model::claim::{Claim, Run};
use ledgerline_model::form::{Checked, length, require};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{Action, GroupId, Invalid, Op, Text, Topology, doc, limits, timer};

use crate::lengthening::reseal;
use crate::{Branch, BranchBody, CommitPlan, Risk, Step, check, codec};

const NOT_YET: &str = "`kv.claim` needs cluster version 18: run `ledgerline upgrade finish`";

/// About what a put takes besides its partition, its key and its two values.
const PUT_BYTES: usize = 16;

// Binding cannot take a document or a timer beyond its limit. JSON may spell a key's byte in six.
const _: () = {
    let put = 2 * limits::NAME_BYTES + limits::SEAT_BYTES + 2 * limits::CLAIM_VALUE_BYTES + 32;
    assert!(put > 6 * limits::SEAT_BYTES);
    let added = limits::CLAIM_SEATS as usize * put;
    assert!(2 * limits::CLAIM_REQUEST_BYTES + added < limits::VALUE_BYTES);
};

/// Checks a claim against the rest of its transaction, and puts its stand-in into its timer. The operations are canonical.
pub(crate) fn plan_claim(topology: &Topology, has_snapshot: bool, ops: &mut Cow<[Op]>) -> Checked {
    check_places(ops)?;
    let Some(first @ Op { action: Action::Claim(claim), .. }) = ops.first() else { return Ok(()) };
    let in_claim = |invalid: Invalid| invalid.within("ops", 0);
    let is_known = topology.layout().versions.active >= ClusterVersion::CLAIMS;
    require(is_known, "op", NOT_YET).map_err(in_claim)?;
    check::op(topology, first).map_err(in_claim)?;
    require(!has_snapshot, "snapshot", "cannot go with `kv.claim`")?;
    let later: usize = ops.iter().map(|op| op.action.later().len()).sum();
    check::count("ops", ops.len() + later, 0, limits::CLAIM_OPS)?;
    length("ops", codec::encoded_len(ops), limits::CLAIM_REQUEST_BYTES)?;

    if let Some(list_in) = &claim.list_in {
        let Some(Action::Doc(doc::Op {
            change: doc::Change::Put(body) | doc::Change::Patch(body),
            ..
        })) = ops.get(list_in.op as usize).map(|op| &op.action)
        else {
            let problem = "must be the index of a `doc.put` or a `doc.patch`";
            return Err(in_claim(Invalid::new("list_in.op", problem)));
        };
        list_in.check_body(body).map_err(in_claim)?;
    }
    if let Some(index) = claim.release_in {
        let stand_in = first.clone();
        let timer = ops.to_mut().get_mut(index as usize).and_then(|op| later_mut(&mut op.action));
        let no_timer =
            || in_claim(Invalid::new("release_in", "must be the index of a `timer.set`"));
        timer.ok_or_else(no_timer)?.push(stand_in);
    }
    Ok(())
}

fn check_places(ops: &[Op]) -> Checked {
    for (index, op) in ops.iter().enumerate() {
        if index > 0 && op.action.is_a_claim() {
            let problem = "`kv.claim` must be the first operation";
            return Err(Invalid::new("op", problem).within("ops", index));
        } else if let Some(inner) = op.action.later().iter().position(|it| it.action.is_a_claim()) {
            let invalid = Invalid::new("op", "`kv.claim` must not be in a timer");
            return Err(invalid.within("ops", inner).within("ops", index));
        }
    }
    Ok(())
}

/// Whether a later layout may take the claim that got this.
pub(crate) fn is_too_early(invalid: &Invalid) -> bool {
    invalid.problem == NOT_YET
}

fn later_mut(action: &mut Action) -> Option<&mut Vec<Op>> {
    let Action::Timer(timer::Op { change: timer::Change::Set { ops, .. }, .. }) = action else {
        return None;
    };
    Some(ops)
}

impl BranchBody {
    /// If it has one, it is not to be voted on. Its shard is to pick the seats.
    pub fn claim(&self) -> Option<&Claim> {
        let Action::Claim(claim) = &self.steps.first()?.action else { return None };
        Some(claim)
    }
}

impl Branch {
    fn claim(&self) -> Box<Claim> {
        // A list begins with its length.
        let head = codec::decode::<BranchBody<usize, (usize, Step)>>(&self.body);
        match head.expect("a coordinator encoded it").steps.1.action {
            Action::Claim(claim) => claim,
            _ => unreachable!("a claim is the first operation"),
        }
    }
}

impl CommitPlan {
    /// The branch that has its claim, unless it has none or is bound.
    pub fn unbound_branch(&self) -> Option<usize> {
        self.branches.iter().position(|branch| branch.risk == Risk::Claim)
    }

    /// About the most that binding can add to its [`bytes`](Self::bytes).
    pub fn bytes_to_bind(&self) -> usize {
        let Some(at) = self.unbound_branch() else { return 0 };
        let Claim { partition, count, from, value, list_in, release_in } =
            *self.branches[at].claim();
        let put = partition.len() + limits::SEAT_BYTES + from.len() + value.len() + PUT_BYTES;
        let listed = list_in.map_or(0, |_| limits::SEAT_BYTES);
        count as usize * (put + release_in.map_or(0, |_| put) + listed)
    }

    /// Has an unbound plan take the seats from `first` on. It must not be outdated, and then keeps its shards.
    /// Returns `None` and changes nothing if no run of the claim's length could begin there.
    pub fn bind(&mut self, topology: &Topology, first: &str) -> Option<Run> {
        let claim = self.branches[self.unbound_branch()?].claim();
        let run = Run::new(first, claim.count)?;
        let (id, keys) = (self.key.id, Vec::from_iter(run.keys()));
        self.revise(topology, self.omitted(), |steps| {
            bind_steps(steps, &claim, &keys);
            if claim.release_in.is_some() {
                reseal(steps, topology, id);
            }
        });
        Some(run)
    }
}

fn bind_steps(steps: &mut Vec<(GroupId, Step)>, claim: &Claim, keys: &[Text]) {
    for (_, Step { op, action, .. }) in steps.iter_mut() {
        if let Some(list_in) = claim.list_in.as_ref().filter(|it| it.op == u32::from(*op))
            && let Action::Doc(doc::Op { change, .. }) = action
            && let doc::Change::Put(body) | doc::Change::Patch(body) = change
        {
            *body = list_in.listed(body, keys);
        } else if let Some(later) = later_mut(action)
            && let Some(Op { store, .. }) = later.pop_if(|it| it.action.is_a_claim())
        {
            let release = |op| Op { store: store.clone(), action: Action::Kv(op) };
            later.extend(claim.releases(keys).map(release));
        }
    }
    let at = steps.iter().position(|(_, step)| step.action.is_a_claim()).expect("it is unbound");
    let shard = steps[at].0;
    let taking = |op| (shard, Step { op: 0, leg: 0, action: Action::Kv(op) });
    steps.splice(at..=at, claim.takings(keys).map(taking));
}
