# The allocator leaked blocks with alignment 16

**Found by** an independent test of the SDK. A contract that replaced a `Vec<u128>` of 640 KB in each call exhausted its
256 MiB at call 410, for good, since a heap is persistent.

**Cause.** For an alignment above 8 the allocator never took a freed range, and took the head of a free list only if that
happened to be aligned. Otherwise it extended the heap.

**Fix.** Such a value is placed inside an ordinary block that is larger by its alignment, and the word before it points to
that block. The free lists thus know only one alignment.

**Test.** `freed_blocks_with_a_large_alignment_are_reused`, in which the heap grew by 16 MB without the fix.

**Cost.** 16 more bytes for each allocation with alignment 16, rounded up to a size class. A contract gets the fix when it is rebuilt.
