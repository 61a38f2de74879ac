//! Turns an entry that names parcels into one that carries its bodies, which is all that an archive ever has.

use std::collections::BTreeSet;

use bytes::Bytes;
use ledgerline_model::Term;
use ledgerline_protocol::{codec::Malformed, lending::AppliedEntry};
use ledgerline_replica::lending::{Named, annex_of, content_of, with_content};
use ledgerline_replica::{ParcelId, Proposal};

use super::REFERS_TO_A_PARCEL;
use crate::decision::bodies::Bodies;
use crate::decision::heads::{RecordWriter, Records};
use crate::decision::outcomes::Record;

/// Those that the entry names, and those that it has whole.
pub fn parcels_in(entry: &AppliedEntry) -> Result<(BTreeSet<ParcelId>, Named), Malformed> {
    let (content, term) = (Bytes::from(content_of(entry).unwrap_or_default()), Term(entry.term));
    let mut bodies = Bodies::of(term, &content, annex_of(entry));
    let (mut named, mut whole) = (BTreeSet::new(), Named::new());
    for record in Records::of(&content) {
        let record = record?;
        named.extend(bodies.locate(&record).first().and_then(|it| it.source.parcel()));
        if let Record::Whole { id, length } = record {
            whole.insert(id, bodies.last_whole(length).ok_or(REFERS_TO_A_PARCEL)?.into());
        }
    }
    Ok((named, whole))
}

/// It has the same records in the same places. But no head names a parcel, and a parcel that was logged whole is
/// left empty, since that has the bodies of refused buyers too.
pub fn make_whole(entry: &AppliedEntry, named: &Named) -> Result<AppliedEntry, Malformed> {
    let content = Bytes::from(content_of(entry).unwrap_or_default());
    let mut bodies = Bodies::of(Term(entry.term), &content, annex_of(entry));
    let (mut whole, mut writer) = (Proposal::default(), RecordWriter::default());
    for record in Records::of(&content) {
        let mut record = record?;
        let branches = bodies.locate(&record);
        match &mut record {
            Record::Head { name, .. } => {
                for branch in branches {
                    whole.annex.extend_from_slice(&branch.body(named).ok_or(REFERS_TO_A_PARCEL)?);
                }
                *name = None;
            }
            Record::Whole { length, .. } => *length = 0,
            _ => {}
        }
        writer.write(&record, &mut whole.main);
    }
    Ok(with_content(entry, &whole))
}
