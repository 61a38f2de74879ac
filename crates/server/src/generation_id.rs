//! The memory in which the hypervisor keeps the machine's generation id.
//!
//! The hypervisor writes it before a resumed machine runs its first instruction. The kernel's own
//! notices, a line in its log or an event, can come thousands of messages later.

use std::sync::atomic::{Ordering, fence};
use std::{fs, io, path::Path};

use anyhow::{Context, Result, ensure};
use ledgerline_model::status::GenerationIdSource;
use ledgerline_node::{GenerationId, Hypervisor};
use memmap2::{MmapOptions, MmapRaw};

const VMCLOCK: &str = "dev/vmclock0";
const MEMORY: &str = "dev/mem";
/// Where QEMU's firmware has put the VM Generation ID in physical memory.
const VMGENID_ADDRESS: &str = "sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_addr/raw";

/// Places in Linux's `struct vmclock_abi`, in words of eight bytes. The first has the magic number.
const VMCLOCK_FLAGS: usize = 3;
const VMCLOCK_COUNTER: usize = 13;
const VMCLOCK_MAGIC: u32 = u32::from_le_bytes(*b"VCLK");
const VMCLOCK_HAS_COUNTER: u64 = 1 << 8;

pub struct MappedId {
    source: GenerationIdSource,
    memory: MmapRaw,
}

impl MappedId {
    /// `None` if the machine has no source, and an error if it has one that cannot be read.
    pub fn find() -> Result<Option<Self>> {
        Self::find_under(Path::new("/"))
    }

    pub fn of_file(path: &Path) -> Result<Self> {
        let metadata = fs::metadata(path).with_context(|| format!("cannot read {path:?}"))?;
        ensure!(
            metadata.is_file() && metadata.len() >= 16,
            "{path:?} holds no generation id: it must be a file of at least 16 bytes"
        );
        Self::map(GenerationIdSource::File, path, 0, 2)
    }

    fn find_under(root: &Path) -> Result<Option<Self>> {
        match Self::of_vmclock(root) {
            Ok(Some(found)) => Ok(Some(found)),
            first => Self::of_vmgenid(root)?.map_or(first, |found| Ok(Some(found))),
        }
    }

    /// Its `disruption_marker` is of no use, since a live migration changes that too.
    fn of_vmclock(root: &Path) -> Result<Option<Self>> {
        let path = root.join(VMCLOCK);
        if !path.exists() {
            return Ok(None);
        }
        let clock = Self::map(GenerationIdSource::Vmclock, &path, 0, VMCLOCK_COUNTER + 1)?;
        ensure!(clock.word(0) as u32 == VMCLOCK_MAGIC, "{path:?} is not a VMClock");
        Ok((clock.word(VMCLOCK_FLAGS) & VMCLOCK_HAS_COUNTER != 0).then_some(clock))
    }

    fn of_vmgenid(root: &Path) -> Result<Option<Self>> {
        let path = root.join(VMGENID_ADDRESS);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("cannot read {path:?}"))?,
        };
        // It is zero if the firmware has not placed the id.
        let address = bytes.try_into().map_or(0, u64::from_le_bytes);
        ensure!(address != 0 && address.is_multiple_of(8), "{path:?} holds no address");
        Self::map(GenerationIdSource::Vmgenid, &root.join(MEMORY), address, 2).map(Some)
    }

    /// The file is closed again, so the process keeps no way into the rest of physical memory.
    fn map(source: GenerationIdSource, path: &Path, offset: u64, words: usize) -> Result<Self> {
        let map = |file| MmapOptions::new().offset(offset).len(8 * words).map_raw_read_only(&file);
        let memory = fs::File::open(path).and_then(map);
        Ok(Self { source, memory: memory.with_context(|| format!("cannot map {path:?}"))? })
    }

    #[allow(unsafe_code)]
    fn word(&self, index: usize) -> u64 {
        assert!(8 * index < self.memory.len());
        // SAFETY: the mapping lives as long as `self`, begins at a multiple of eight and has whole
        // words. No reference into it is ever made, since its owner changes it from outside.
        u64::from_le(unsafe { self.memory.as_ptr().cast::<u64>().add(index).read_volatile() })
    }
}

impl Hypervisor for MappedId {
    fn generation_id(&self) -> GenerationId {
        // Neither the compiler nor the processor may read the id ahead of the turn's inputs.
        fence(Ordering::Acquire);
        GenerationId(match self.source {
            GenerationIdSource::Vmclock => self.word(VMCLOCK_COUNTER).into(),
            GenerationIdSource::Vmgenid | GenerationIdSource::File => {
                u128::from(self.word(0)) | u128::from(self.word(1)) << 64
            }
        })
    }

    fn source(&self) -> GenerationIdSource {
        self.source
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    const ADDRESS: u64 = 3 * 65_536 + 40;

    /// Files in the places of the devices.
    struct Machine(tempfile::TempDir);

    impl Machine {
        fn new() -> Self {
            Self(tempfile::tempdir().unwrap())
        }

        fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> &Self {
            let path = self.0.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            let file = fs::File::options().write(true).create(true).truncate(false).open(path);
            file.unwrap().write_all_at(bytes, offset).unwrap();
            self
        }

        fn add_vmclock(&self, flags: u64) -> &Self {
            self.write(VMCLOCK, 0, &[0; 4096]).write(VMCLOCK, 0, b"VCLK");
            self.write(VMCLOCK, 24, &flags.to_le_bytes())
        }

        fn add_vmgenid(&self) -> &Self {
            self.write(VMGENID_ADDRESS, 0, &ADDRESS.to_le_bytes()).write(MEMORY, ADDRESS, &[7; 32])
        }

        fn find(&self) -> Result<Option<MappedId>> {
            MappedId::find_under(self.0.path())
        }

        fn source(&self) -> Option<GenerationIdSource> {
            self.find().unwrap().map(|it| it.source)
        }
    }

    #[test]
    fn a_vmclock_is_preferred_but_only_if_it_counts_resumptions() {
        let machine = Machine::new();
        assert_eq!(machine.source(), None);
        assert_eq!(machine.add_vmclock(0xff).source(), None);
        assert_eq!(machine.add_vmgenid().source(), Some(GenerationIdSource::Vmgenid));
        assert_eq!(machine.add_vmclock(0x100).source(), Some(GenerationIdSource::Vmclock));
    }

    #[test]
    fn a_vmclocks_counter_changes_the_id_and_a_live_migration_does_not() {
        let machine = Machine::new();
        let mapped = machine.add_vmclock(0x100).find().unwrap().unwrap();
        let before = mapped.generation_id();
        machine.write(VMCLOCK, 12, &[2]).write(VMCLOCK, 16, &[1]).write(VMCLOCK, 32, &[9; 72]);
        assert_eq!(mapped.generation_id(), before);
        machine.write(VMCLOCK, 104, &[1]);
        assert_ne!(mapped.generation_id(), before);
    }

    #[test]
    fn each_of_the_sixteen_bytes_at_the_firmwares_address_changes_the_id_and_no_other() {
        let machine = Machine::new();
        let mapped = machine.add_vmgenid().find().unwrap().unwrap();
        for at in ADDRESS - 8..ADDRESS + 24 {
            let before = mapped.generation_id();
            machine.write(MEMORY, at, &[8]);
            assert_eq!(mapped.generation_id() != before, (ADDRESS..ADDRESS + 16).contains(&at));
        }
    }

    #[test]
    fn a_source_that_cannot_be_read_is_an_error_unless_the_other_can_be() {
        let machine = Machine::new();
        assert!(machine.write(VMCLOCK, 0, &[0xff; 4096]).find().is_err());
        assert_eq!(machine.add_vmgenid().source(), Some(GenerationIdSource::Vmgenid));

        for address in [0, ADDRESS + 1] {
            let machine = Machine::new();
            machine.add_vmgenid().write(VMGENID_ADDRESS, 0, &address.to_le_bytes());
            assert!(machine.find().is_err());
        }
        assert!(Machine::new().write(VMGENID_ADDRESS, 0, &ADDRESS.to_le_bytes()).find().is_err());
    }
}
