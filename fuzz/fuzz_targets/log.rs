//! Storage must open or refuse a disk with arbitrary damage, also if the damaged log blocks have valid checksums.
#![no_main]

#[allow(dead_code, reason = "the target uses a part of storage's test harness")]
#[path = "../../crates/core/storage/tests/storage/harness.rs"]
mod harness;

use harness::{Harness, OTHER_SHARD, SHARD, open_storage, run_jobs};
use kenvat_protocol::replica_storage::ReplicaStorage;
use kenvat_storage::{Caching, DIRECT_ALIGNMENT_BYTES, FileSystem};

#[derive(arbitrary::Arbitrary, Debug)]
struct Damage {
    file_index: u8,
    block_index: u8,
    offset: u16,
    bytes: Vec<u8>,
    is_checksum_repaired: bool,
}

fn apply_damage(file_system: &impl FileSystem, damage: &Damage) -> std::io::Result<()> {
    let names = file_system.list_files()?;
    let file = file_system.open_file(&names[usize::from(damage.file_index) % names.len()], Caching::Buffered)?;
    let mut content = vec![0; file.get_size()? as usize];
    file.read_exact_at(&mut content, 0)?;
    let mut blocks = content.chunks_mut(DIRECT_ALIGNMENT_BYTES);
    if let Some(block) = blocks.nth(usize::from(damage.block_index) % blocks.len().max(1)) {
        let offset = usize::from(damage.offset) % block.len();
        block[offset..].iter_mut().zip(&damage.bytes).for_each(|(byte, replacement)| *byte = *replacement);
        if let Some((checksum, rest)) = block.split_first_chunk_mut().filter(|_| damage.is_checksum_repaired) {
            *checksum = crc32fast::hash(rest).to_le_bytes();
        }
    }
    file.write_all_at(&content, 0)
}

libfuzzer_sys::fuzz_target!(|damages: Vec<Damage>| {
    let mut harness = Harness::new(0);
    harness.commit_puts(SHARD, 0..20);
    harness.run_ticks(2);
    harness.commit_puts(OTHER_SHARD, 0..3);
    damages.iter().for_each(|damage| apply_damage(&harness.file_system, damage).unwrap());
    let Ok(storage) = open_storage(&harness.file_system) else { return };
    harness.storage = storage;
    for shard in harness.storage.list_replicas() {
        _ = harness.read_state(shard);
    }
    _ = (0..40).try_for_each(|_| {
        harness.advance_time();
        run_jobs(&mut harness.storage)
    });
});
