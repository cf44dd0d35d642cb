//! The memories and instances in which an executor runs compact heaps.
//!
//! Between turns a workspace holds one module's initial image, zeros, and the heap of its last turn, which the next one
//! replaces unless it is its own. Many modules share a workspace,
//! so its stack and its page table entries stay in the processor's caches even if the vat is cold.

use std::collections::hash_map::Entry;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use kenvat_protocol::HashMap;
use kenvat_protocol::patch::PAGE_BYTES;

use crate::interpreter::CallStack;
use crate::memory::{ControlMemory, GuestMemory, TurnMemory};
use crate::native::Instance;
use crate::runner::Runner;
use crate::{Module, TurnFailure};

/// Workspaces for compiled modules, per memory size. With several, a busy module usually finds its image in place. The
/// other modules rarely would, so they share one more, which stays warm.
const SHARED_WORKSPACE_COUNT: u64 = 8;
/// A module with a larger image has its own workspace, because copying the image would dominate a turn.
const MAX_SHARED_IMAGE_BYTES: usize = 64 << 10;
/// What a workspace counts against the cache's limit at least. It bounds the number of mappings.
const MIN_WORKSPACE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct WorkspaceKey {
    id: u64,
    page_count: u32,
}

static CREATED_WORKSPACE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Names the content of one workspace between two turns. It is unique in the process, because heaps move between executors.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ContentId {
    workspace_number: NonZeroU64,
    change_count: u64,
}

/// The heap that a workspace holds.
pub struct Occupant {
    content_id: ContentId,
    /// In ascending order, the blocks that may differ from the image.
    ranges: Vec<Range<usize>>,
}

impl Occupant {
    fn new() -> Self {
        let workspace_number = NonZeroU64::MIN.saturating_add(CREATED_WORKSPACE_COUNT.fetch_add(1, Ordering::Relaxed));
        Self { content_id: ContentId { workspace_number, change_count: 0 }, ranges: Vec::new() }
    }

    pub fn ranges(&self) -> &[Range<usize>] {
        &self.ranges
    }

    #[inline]
    pub fn has_content(&self, content_id: ContentId) -> bool {
        self.content_id == content_id
    }

    /// Records that the workspace now holds a heap with the blocks in `ranges`.
    #[inline]
    pub fn replace_content(&mut self, ranges: impl Iterator<Item = Range<usize>>) -> ContentId {
        self.ranges.clear();
        self.ranges.extend(ranges);
        self.content_id.change_count += 1;
        self.content_id
    }
}

struct Workspace {
    occupant: Occupant,
    memory: GuestMemory,
    /// The module whose image the memory holds, and the image's blocks.
    image: Option<(u64, Range<usize>)>,
    /// By module id.
    instances: HashMap<u64, Option<Instance>>,
    /// Includes the instances, and the code that they keep alive.
    size_bytes: usize,
    last_use: u64,
}

pub struct WorkspaceCache {
    workspaces: HashMap<WorkspaceKey, Workspace>,
    use_count: u64,
    size_bytes: usize,
    limit_bytes: usize,
}

impl WorkspaceCache {
    pub fn new(limit_bytes: usize) -> Self {
        Self { workspaces: HashMap::default(), use_count: 0, size_bytes: 0, limit_bytes }
    }

    /// Returns an engine for `module` and its memory, which has `page_count` pages and holds the module's image, except
    /// in the blocks of its occupant. The caller must replace that.
    #[inline]
    pub fn acquire_workspace<'a>(
        &'a mut self,
        module: &Module,
        page_count: u32,
        control: &'a mut ControlMemory,
        call_stack: &'a mut CallStack,
    ) -> Result<(Runner<'a>, TurnMemory<'a>, &'a mut Occupant), TurnFailure> {
        if self.size_bytes > self.limit_bytes {
            self.evict_workspaces();
        }
        let id = match (module.image().size_bytes() <= MAX_SHARED_IMAGE_BYTES, module.is_compiled()) {
            (true, false) => 0,
            (true, true) => 1 + module.id() % SHARED_WORKSPACE_COUNT,
            (false, _) => 1 + SHARED_WORKSPACE_COUNT + module.id(),
        };
        let workspace = match self.workspaces.entry(WorkspaceKey { id, page_count }) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let workspace = entry.insert(Workspace::new(page_count)?);
                self.size_bytes += workspace.size_bytes;
                workspace
            }
        };
        self.use_count += 1;
        workspace.last_use = self.use_count;
        workspace.memory.resize(page_count)?;
        workspace.load_image(module);
        let Workspace { memory, occupant, instances, size_bytes, .. } = workspace;
        let memory = TurnMemory::new(memory, control);
        let runner = Runner::new(module, &memory, call_stack, || {
            instances.entry(module.id()).or_insert_with(|| {
                let added_bytes =
                    module.get_instance_bytes() + module.compiled_code().map_or(0, |code| code.size_bytes());
                (*size_bytes, self.size_bytes) = (*size_bytes + added_bytes, self.size_bytes + added_bytes);
                None
            })
        })?;
        Ok((runner, memory, occupant))
    }

    /// Drops the less recently used half of the workspaces.
    #[cold]
    fn evict_workspaces(&mut self) {
        let mut last_uses: Vec<_> = self.workspaces.values().map(|workspace| workspace.last_use).collect();
        last_uses.sort_unstable();
        self.workspaces.retain(|_, workspace| workspace.last_use > last_uses[last_uses.len() / 2]);
        self.size_bytes = self.workspaces.values().map(|workspace| workspace.size_bytes).sum();
    }
}

impl Workspace {
    #[cold]
    fn new(page_count: u32) -> Result<Self, TurnFailure> {
        let size_bytes = MIN_WORKSPACE_BYTES.max(page_count as usize * PAGE_BYTES);
        Ok(Self {
            memory: GuestMemory::new(page_count)?,
            occupant: Occupant::new(),
            image: None,
            instances: HashMap::default(),
            size_bytes,
            last_use: 0,
        })
    }

    #[inline]
    fn load_image(&mut self, module: &Module) {
        if self.image.as_ref().is_none_or(|(id, _)| *id != module.id()) {
            self.occupant.content_id.change_count += 1;
            self.clear_image(module.image().block_range());
            module.image().copy_to(self.memory.blocks_mut());
            self.image = Some((module.id(), module.image().block_range()));
        }
    }

    /// Zeroes the current image, except for the blocks that the caller is about to overwrite.
    fn clear_image(&mut self, overwritten: Range<usize>) {
        let Some((_, Range { start, end })) = self.image.take() else { return };
        for range in [start..overwritten.start.clamp(start, end), overwritten.end.clamp(start, end)..end] {
            self.memory.blocks_mut()[range].as_flattened_mut().fill(0);
        }
    }
}
