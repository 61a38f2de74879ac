//! What can be wrong with a field on its face. Fields have their names in the API.

use crate::json::Canonical;
use crate::{Invalid, Json, Limits, Text};

pub type Checked<T = ()> = Result<T, Invalid>;

#[inline]
pub fn require(holds: bool, field: &str, problem: &str) -> Checked {
    if holds { Ok(()) } else { Err(Invalid::new(field, problem)) }
}

#[inline]
pub fn length(field: &str, bytes: usize, most: usize) -> Checked {
    if bytes <= most { Ok(()) } else { Err(Invalid::too_large(field, most, "bytes")) }
}

pub(crate) fn name(limits: &Limits, field: &str, name: &str) -> Checked {
    require(!name.is_empty(), field, "must not be empty")?;
    length(field, name.len(), limits.name_bytes)
}

pub(crate) fn place(limits: &Limits, partition: &str, key: &str) -> Checked {
    name(limits, "partition", partition)?;
    name(limits, "key", key)
}

pub(crate) fn page(limits: &Limits, after: &Option<Text>, limit: u32) -> Checked {
    length("after", after.as_deref().map_or(0, str::len), limits.name_bytes)?;
    if (1..=limits.page_items).contains(&limit) {
        return Ok(());
    }
    Err(Invalid::new("limit", format!("must be from 1 to {}", limits.page_items)))
}

/// The canonical spelling of a JSON text, if that is another.
pub(crate) fn respell(limits: &Limits, field: &str, given: &Json) -> Checked<Option<Json>> {
    length(field, given.as_str().len(), limits.value_bytes)?;
    let canonical = Canonical::parse_within(given.as_str(), limits.json_depth)
        .map_err(|problem| Invalid::new(field, problem.to_string()))?;
    Ok((canonical.as_bytes() != given.as_str().as_bytes()).then(|| canonical.into()))
}

/// The same for a scan's filter.
pub(crate) fn respell_filter(limits: &Limits, given: &Json) -> Checked<Option<Json>> {
    let other = respell(limits, "where", given)?;
    let is_object = other.as_ref().unwrap_or(given).as_str().starts_with('{');
    require(is_object, "where", "must be an object").map(|()| other)
}
