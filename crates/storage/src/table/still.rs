//! All that a table had logged at one instant, for a job to read whatever happens to the table meanwhile.

use bytes::Bytes;

use super::{Cursor, layer::Layer};
use crate::Fault;

pub struct Still {
    pub(super) frozen: Bytes,
    pub(super) active: Vec<u8>,
    pub(super) layers: Vec<Layer>,
}

impl Still {
    /// Over all families, from the first key that is not below `from`. It sorts the memtables.
    pub fn rows(&mut self, from: Option<&[u8]>) -> Result<Cursor<'_>, Fault> {
        if let Some(from) = from {
            self.layers.iter_mut().for_each(|layer| drop(layer.drop_below(from)));
        }
        let mut cursor = Cursor::over(&[&self.frozen, &self.active], &self.layers)?;
        while cursor.row().is_some_and(|(key, _)| Some(key) < from) {
            cursor.advance()?;
        }
        Ok(cursor)
    }
}
