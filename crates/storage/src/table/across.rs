//! Reading on from one family into the next. A memtable's families are in no order, so the reader lists them first.

use ledgerline_protocol::work;

use super::{Cursor, Table, cost, cursor::Source, families::Families, family_of, memtable};
use crate::{Fault, Miss};

impl Table {
    /// One share of the families that are in memory, or `None` past the last. A family may come twice.
    pub fn families_in_memory(&self, share: usize) -> Option<impl Iterator<Item = u64>> {
        let families = self.memtables().flat_map(move |it| it.families(share));
        (share < memtable::STRIPES).then(|| families.inspect(|_| work::charge(cost::ROW / 4)))
    }

    /// No key is in a higher family. It reads nothing from the disk, but visits every family that is in memory.
    pub fn last_family(&self) -> Option<u64> {
        let in_memory = (0..).map_while(|share| self.families_in_memory(share)).flatten();
        let runs = self.layers.iter().flat_map(|layer| &layer.runs);
        in_memory.chain(runs.map(|run| run.last_family())).max()
    }

    /// A cursor at the first key not below `from`. It sees all that is on the disk, and of what is in memory
    /// these families, which must be in order.
    pub fn seek_across<'a>(
        &'a self,
        from: &[u8],
        families: &'a [u64],
    ) -> Result<Cursor<'a>, Fault> {
        let families = &families[families.partition_point(|it| *it < family_of(from))..];
        let in_memory =
            self.memtables().map(|it| Source::Across(Families::seek(it, families, from)));
        let (mut sources, mut miss) = (Vec::from_iter(in_memory), Miss::default());
        for layer in self.layers.iter().rev() {
            sources.extend(miss.absorb(layer.onwards(from))?.flatten().map(Source::Layer));
        }
        if miss.is_empty() { Ok(Cursor::new(sources)) } else { Err(Fault::Miss(miss)) }
    }
}
