//! The `TimerSet` of the `.proto` file, with its operations left encoded; on the wire they are the same.
//!
//! An empty operation takes two bytes there and over a hundred once decoded. So they are decoded one at
//! a time, and the first that is invalid or beyond the limit ends that.

use bytes::{Buf, BufMut};
use ledgerline_model::{Invalid, Op, Text, limits, timer};
use prost::{DecodeError, Message};

use crate::codec::decode_request;
use crate::inline::encoding::{self, DecodeContext, WireType, skip_field, string, uint64};
use crate::pb;

const PARTITION: u32 = 1;
const KEY: u32 = 2;
const AFTER_MS: u32 = 3;
const OPS: u32 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TimerSet {
    partition: Text,
    key: Text,
    after_ms: u64,
    /// Whole fields, end to end.
    ops: Vec<u8>,
}

impl TimerSet {
    pub(crate) fn new(partition: Text, key: Text, after_ms: u64, given: Vec<Op>) -> Self {
        let mut ops = Vec::new();
        given
            .into_iter()
            .for_each(|op| encoding::message::encode(OPS, &pb::Op::from(op), &mut ops));
        Self { partition, key, after_ms, ops }
    }
}

impl TryFrom<TimerSet> for timer::Op {
    type Error = Invalid;

    fn try_from(
        TimerSet { partition, key, after_ms, ops: fields }: TimerSet,
    ) -> Result<Self, Invalid> {
        let (mut fields, mut ops) = (&fields[..], Vec::new());
        while fields.split_off_first().is_some() {
            if ops.len() == limits::OPS {
                return Err(Invalid::too_large("ops", limits::OPS, "elements"));
            }
            let length = prost::decode_length_delimiter(&mut fields).expect("we encoded it");
            let op = decode_request(fields.split_off(..length).expect("we encoded it"));
            let op = op.and_then(|op: pb::Op| match op.action {
                Some(pb::op::Action::TimerSet(_)) => Err(timer::nested()),
                _ => op.try_into(),
            });
            ops.push(op.map_err(|bad| bad.within("ops", ops.len()))?);
        }
        Ok(Self { partition, key, change: timer::Change::set(after_ms, ops) })
    }
}

impl Message for TimerSet {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        string::encode(PARTITION, &self.partition, buffer);
        string::encode(KEY, &self.key, buffer);
        uint64::encode(AFTER_MS, &self.after_ms, buffer);
        buffer.put_slice(&self.ops);
    }

    fn encoded_len(&self) -> usize {
        let names =
            string::encoded_len(PARTITION, &self.partition) + string::encoded_len(KEY, &self.key);
        names + uint64::encoded_len(AFTER_MS, &self.after_ms) + self.ops.len()
    }

    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        match tag {
            PARTITION => string::merge(wire_type, &mut self.partition, buffer, context),
            KEY => string::merge(wire_type, &mut self.key, buffer, context),
            AFTER_MS => uint64::merge(wire_type, &mut self.after_ms, buffer, context),
            OPS => {
                let mut op = Vec::new();
                encoding::bytes::merge(wire_type, &mut op, buffer, context)?;
                encoding::bytes::encode(OPS, &op, &mut self.ops);
                Ok(())
            }
            _ => skip_field(wire_type, tag, buffer, context),
        }
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}
