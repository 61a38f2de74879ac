//! The parts of a commit's time that a node reports only for itself.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Histogram;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Waits {
    /// From a request's arrival until the first wave after its start. A contended branch may leave sooner.
    pub wave: Histogram,
    /// From that wave until ten members have its parcel, for each commit that names one. The votes come meanwhile.
    pub parcel: Histogram,
    /// From queueing an outcome until its entry is closed.
    pub entry: Histogram,
    /// From then until that is replicated.
    pub replicate: Histogram,
    /// From then until the client is answered.
    pub tally: Histogram,
}

impl Waits {
    pub fn by_name(&self) -> [(&'static str, &Histogram); 5] {
        let Self { wave, parcel, entry, replicate, tally } = self;
        [
            ("wave", wave),
            ("parcel", parcel),
            ("entry", entry),
            ("replicate", replicate),
            ("tally", tally),
        ]
    }
}

// Between nodes a status is encoded by position, and two builds must agree on it. So these take no bytes there.

pub fn serialize<S: Serializer>(waits: &Waits, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() { waits.serialize(to) } else { to.serialize_unit() }
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Waits, D::Error> {
    match from.is_human_readable() {
        true => Waits::deserialize(from),
        false => <()>::deserialize(from).map(|()| Waits::default()),
    }
}
