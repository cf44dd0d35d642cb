//! The executable memory of all path code: one mapping of a memory file, which is written through its descriptor. No page
//! is ever both writable and executable, and adding code changes no mapping.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{LazyLock, Mutex, PoisonError};
use std::{io, ptr};

use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::process::{Resource, getrlimit};

/// Only the pages that hold code take memory.
const ARENA_BYTES: usize = 4 << 30;
const PAGE_BYTES: usize = 4 << 10;

/// `None` if the operating system refuses executable memory files. Modules then stay on the interpreter.
static ARENA: LazyLock<Option<Arena>> = LazyLock::new(|| Arena::new().ok());

struct Arena {
    file: File,
    address: usize,
    allocator: Mutex<Allocator>,
}

#[derive(Default)]
struct Allocator {
    end_offset: usize,
    /// The offsets of the freed ranges, by page count.
    free_lists: Vec<Vec<usize>>,
}

impl Arena {
    fn new() -> io::Result<Self> {
        // Exceeding this limit would raise a signal.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < ARENA_BYTES as u64) {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let file = File::from(memfd_create("kenvat-path-code", MemfdFlags::CLOEXEC)?);
        file.set_len(ARENA_BYTES as u64)?;
        let protection = ProtFlags::READ | ProtFlags::EXEC;
        // SAFETY: the kernel chooses an unused range.
        let pointer = unsafe { mmap(ptr::null_mut(), ARENA_BYTES, protection, MapFlags::SHARED, &file, 0) }?;
        Ok(Self { file, address: pointer.expose_provenance(), allocator: Mutex::default() })
    }

    fn allocate_pages(&self, page_count: usize) -> Option<usize> {
        let mut allocator = self.allocator.lock().unwrap_or_else(PoisonError::into_inner);
        allocator.free_lists.get_mut(page_count).and_then(Vec::pop).or_else(|| {
            let offset = allocator.end_offset;
            allocator.end_offset = Some(offset + page_count * PAGE_BYTES).filter(|&end| end <= ARENA_BYTES)?;
            Some(offset)
        })
    }

    fn free_pages(&self, offset: usize, page_count: usize) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        _ = fallocate(&self.file, flags, offset as u64, (page_count * PAGE_BYTES) as u64);
        let free_lists = &mut self.allocator.lock().unwrap_or_else(PoisonError::into_inner).free_lists;
        free_lists.resize_with(free_lists.len().max(page_count + 1), Vec::new);
        free_lists[page_count].push(offset);
    }
}

/// A copy of some machine code in the arena.
pub struct ExecutableCode {
    address: usize,
    page_count: usize,
}

impl ExecutableCode {
    pub fn new(bytes: &[u8]) -> Option<Self> {
        let (arena, page_count) = (ARENA.as_ref()?, bytes.len().div_ceil(PAGE_BYTES));
        let offset = arena.allocate_pages(page_count)?;
        let code = Self { address: arena.address + offset, page_count };
        arena.file.write_all_at(bytes, offset as u64).ok().map(|()| code)
    }

    #[inline]
    pub fn as_ptr(&self) -> *const u8 {
        ptr::with_exposed_provenance(self.address)
    }
}

impl Drop for ExecutableCode {
    fn drop(&mut self) {
        let arena = ARENA.as_ref().expect("the code is in the arena");
        arena.free_pages(self.address - arena.address, self.page_count);
    }
}
