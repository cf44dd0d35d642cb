//! The memories and instances in which an executor runs compact heaps.
//!
//! Between turns a workspace holds one module's initial image and zeros, and nothing of any vat. Many modules share a
//! workspace, so its stack, block map and page table entries stay in the processor's caches even if the vat is cold.

use std::collections::hash_map::Entry;
use std::ops::Range;

use kenvat_protocol::patch::PAGE_BYTES;
use kenvat_protocol::{HashMap, HashSet};

use crate::instance::Instance;
use crate::memory::GuestMemory;
use crate::{Module, TurnFailure};

/// Workspaces per memory size. With several, a busy module usually finds its image in place.
const SHARED_WORKSPACE_COUNT: u64 = 8;
/// A module with a larger image has its own workspace, because copying the image would dominate a turn.
const MAX_SHARED_IMAGE_BYTES: usize = 64 << 10;
/// What a workspace counts against the cache's limit at least. It bounds the number of mappings.
const MIN_WORKSPACE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct CacheKey {
    id: u64,
    page_count: u32,
}

struct Workspace {
    memory: GuestMemory,
    /// The module whose image the memory holds, and the image's blocks.
    image: Option<(u64, Range<usize>)>,
}

struct CachedInstance {
    instance: Instance,
    workspace_key: CacheKey,
    size_bytes: usize,
    last_use: u64,
}

pub struct WorkspaceCache {
    workspaces: HashMap<CacheKey, Workspace>,
    instances: HashMap<CacheKey, CachedInstance>,
    use_count: u64,
    size_bytes: usize,
    limit_bytes: usize,
}

impl WorkspaceCache {
    pub fn new(limit_bytes: usize) -> Self {
        Self { workspaces: HashMap::default(), instances: HashMap::default(), use_count: 0, size_bytes: 0, limit_bytes }
    }

    /// Returns an instance of `module` and its memory, which has `page_count` pages and holds the module's image. The
    /// caller must restore that content.
    #[inline]
    pub fn acquire_instance(
        &mut self,
        module: &Module,
        page_count: u32,
    ) -> Result<(&mut Instance, &mut GuestMemory), TurnFailure> {
        if self.size_bytes > self.limit_bytes {
            self.evict_instances();
        }
        let is_shared = module.image().size_bytes() <= MAX_SHARED_IMAGE_BYTES;
        let id = if is_shared { module.id() % SHARED_WORKSPACE_COUNT } else { module.id() + SHARED_WORKSPACE_COUNT };
        let workspace_key = CacheKey { id, page_count };
        let workspace = match self.workspaces.entry(workspace_key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let workspace = entry.insert(Workspace { memory: GuestMemory::new(page_count)?, image: None });
                self.size_bytes += get_workspace_bytes(workspace_key);
                workspace
            }
        };
        workspace.memory.resize(page_count)?;
        let cached = match self.instances.entry(CacheKey { id: module.id(), page_count }) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (instance, size_bytes) = (workspace.create_instance(module)?, module.resident_bytes());
                self.size_bytes += size_bytes;
                entry.insert(CachedInstance { instance, workspace_key, size_bytes, last_use: 0 })
            }
        };
        // An engine cannot shrink its memory, so an instance that has grown is replaced.
        if cached.instance.page_count() != page_count || cached.instance.is_superseded(module) {
            cached.instance = workspace.create_instance(module)?;
        }
        self.use_count += 1;
        cached.last_use = self.use_count;
        workspace.load_image(module);
        Ok((&mut cached.instance, &mut workspace.memory))
    }

    /// Drops the less recently used half of the instances, and the workspaces that only they used.
    #[cold]
    fn evict_instances(&mut self) {
        let mut last_uses: Vec<_> = self.instances.values().map(|cached| cached.last_use).collect();
        last_uses.sort_unstable();
        self.instances.retain(|_, cached| cached.last_use > last_uses[last_uses.len() / 2]);
        let used_keys: HashSet<_> = self.instances.values().map(|cached| cached.workspace_key).collect();
        self.workspaces.retain(|key, _| used_keys.contains(key));
        let instance_sizes = self.instances.values().map(|cached| cached.size_bytes);
        self.size_bytes = instance_sizes.chain(used_keys.into_iter().map(get_workspace_bytes)).sum();
    }
}

fn get_workspace_bytes(key: CacheKey) -> usize {
    MIN_WORKSPACE_BYTES.max(key.page_count as usize * PAGE_BYTES)
}

impl Workspace {
    #[cold]
    fn create_instance(&mut self, module: &Module) -> Result<Instance, TurnFailure> {
        self.clear_image(0..0);
        Instance::new(module, &mut self.memory)
    }

    #[inline]
    fn load_image(&mut self, module: &Module) {
        if self.image.as_ref().is_none_or(|(id, _)| *id != module.id()) {
            self.clear_image(module.image().block_range());
            module.image().copy_to(self.memory.view().blocks);
            self.image = Some((module.id(), module.image().block_range()));
        }
    }

    /// Zeroes the current image, except for the blocks that the caller is about to overwrite.
    fn clear_image(&mut self, overwritten: Range<usize>) {
        let Some((_, Range { start, end })) = self.image.take() else { return };
        for range in [start..overwritten.start.clamp(start, end), overwritten.end.clamp(start, end)..end] {
            self.memory.view().blocks[range].as_flattened_mut().fill(0);
        }
    }
}
