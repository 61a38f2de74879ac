//! What becomes of a field that this build does not know.
//!
//! Protobuf skips it, which is right for a reply: a newer server may say more. In a request it may be
//! a newer client's condition or bound, and to commit without that would be a wrong answer.
//!
//! `prost` passes no state of ours to the generated code, so the rule is kept by the thread. It is read
//! only once an unknown field has been met.

use std::cell::Cell;

use bytes::Buf;
use prost::DecodeError;
use prost::encoding::{self, DecodeContext, WireType};

thread_local!(static REJECTS: Cell<bool> = const { Cell::new(false) });

/// While `decode` runs, an unknown field is an error.
pub fn rejecting<T>(decode: impl FnOnce() -> T) -> T {
    let before = REJECTS.replace(true);
    let decoded = decode();
    REJECTS.set(before);
    decoded
}

#[cold]
#[expect(deprecated, reason = "`prost` has no other way to make its error")]
pub fn skip_field(
    wire_type: WireType,
    tag: u32,
    buffer: &mut impl Buf,
    context: DecodeContext,
) -> Result<(), DecodeError> {
    if REJECTS.get() {
        return Err(DecodeError::new(format!("field number {tag} is not known to this server")));
    }
    encoding::skip_field(wire_type, tag, buffer, context)
}
