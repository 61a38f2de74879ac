//! A read, once it has its timestamp: one question to each shard, and their answers gathered into one.

use std::mem;

use ledgerline_model::{GroupId, Invalid, Rejection, Timestamp, Topology};
use ledgerline_protocol::{
    Gathered, ReadFailure, ReadPlan, Readings, Request, Response, StampedOrder, Unavailable, probe,
};

use super::{Gateway, call::Work, occupancy};
use crate::Shared;

impl Gateway {
    pub fn handle_stamp(&mut self, number: u64, fresh: Timestamp, shared: &mut Shared) {
        let Some(call) = self.calls.get_mut(number) else { return };
        if let Work::Confirm(missing) = &call.work {
            let response = match missing.layout >= shared.timestamp_client.layout() {
                true => Response::Rejected(missing.invalid.clone().into()),
                false => Response::Unavailable(Unavailable::Stalled),
            };
            return self.end(number, response, shared);
        }
        if let Work::Order(order) = &call.work {
            if call.deadline <= shared.clock.now {
                return self.time_out(number, shared);
            }
            let patience = call.deadline - shared.clock.now;
            let stamped = StampedOrder { order: order.clone(), at: fresh, patience };
            let request = Request::Aged(stamped.into(), shared.clock.now - call.began);
            return self.begin_again(number, Work::Forward(request), shared);
        }
        let Work::Stamp(plan) = &mut call.work else { return };
        let snapshot = plan.snapshot.unwrap_or(fresh);
        if call.deadline <= shared.clock.now {
            self.time_out(number, shared);
        } else if shared.topology.is_of_another_restore(snapshot, fresh) {
            self.end(number, Response::Rejected(Rejection::SnapshotExpired), shared);
        } else if plan.cursor.is_some_and(|it| shared.topology.is_of_another_restore(it, fresh)) {
            self.end(number, Response::Rejected(Rejection::CursorExpired), shared);
        } else if snapshot > fresh {
            probe!("a snapshot has not been issued");
            let invalid = Invalid::new("snapshot", "has not been issued yet");
            self.end(number, Response::Rejected(invalid.into()), shared);
        } else if let Some(((_, field), index)) = plan.past.filter(|it| it.0.0 > snapshot) {
            probe!("a past balance is asked for a later instant");
            let problem = match plan.snapshot {
                Some(_) => "is later than the snapshot",
                None => "is in the future. For a date, ask /v1/timestamps",
            };
            let invalid = Invalid::new(field, problem).within("reads", index);
            self.end(number, Response::Rejected(invalid.into()), shared);
        } else if plan.parts.is_empty() {
            self.end(number, Response::Gathered(Gathered::new(snapshot)), shared);
        } else {
            plan.replan(&shared.topology);
            self.occupancy.stop_awaiting(Topology::CATALOG, call.places);
            plan.parts.iter().for_each(|it| self.occupancy.start_awaiting(it.shard, call.places));
            let plan = ReadPlan { parts: mem::take(&mut plan.parts), ..*plan };
            let awaited = plan.parts.clone();
            call.work = Work::Read { plan, awaited, fresh, gathered: Gathered::new(snapshot) };
            call.send(number, self.elections, shared);
        }
    }

    pub fn handle_readings(
        &mut self,
        number: u64,
        shard: GroupId,
        result: Result<Readings, ReadFailure>,
        shared: &mut Shared,
    ) {
        let Some(call) = self.calls.get_mut(number) else { return };
        let Work::Read { plan, awaited, gathered, .. } = &mut call.work else { return };
        let Some(at) = awaited.iter().position(|part| part.shard == shard) else { return };
        let response = match result {
            Ok(readings) => {
                let more = occupancy::places_for(readings.answers.len()) - 1;
                gathered.add(awaited.swap_remove(at).indexes, readings);
                self.occupancy.stop_awaiting(shard, call.places);
                if awaited.is_empty() {
                    Response::Gathered(mem::replace(gathered, Gathered::new(Timestamp::default())))
                } else if self.occupancy.take_for_answer(more, call.places + call.answer_places) {
                    return call.answer_places += more;
                } else {
                    Response::Unavailable(Unavailable::Overloaded)
                }
            }
            Err(ReadFailure::SnapshotExpired) if plan.snapshot.is_none() => {
                probe!("a read outlasts the snapshot that was chosen for it");
                let work = Work::Stamp(plan.clone());
                return self.begin_again(number, work, shared);
            }
            Err(ReadFailure::SnapshotExpired) => Response::Rejected(Rejection::SnapshotExpired),
            Err(ReadFailure::Overloaded) => Response::Unavailable(Unavailable::Congested),
            Err(ReadFailure::ExaminesTooMuch) => {
                too_large(shared.topology.limits().examined_bytes, "examined")
            }
            Err(ReadFailure::AnswerTooLarge) => {
                too_large(shared.topology.limits().answer_bytes, "returned")
            }
        };
        self.end(number, response, shared);
    }
}

/// Tells a read request which limit on one shard's work it has exceeded.
fn too_large(most: usize, verb: &str) -> Response {
    let unit = format!("bytes {verb} by one shard; split the reads, and use one snapshot for all");
    Response::Rejected(Invalid::too_large("reads", most, &unit).into())
}
