//! A short sorted list of item ranges, in which an insertion or removal changes few heap words.

use alloc::boxed::Box;

use kenvat::rights::PurseId;

pub const LEAF_CAPACITY: usize = 64;

/// A purse and an item, in the order of the table.
pub type ItemKey = (PurseId, u64);

/// The items from `first` through `last`, all in `purse`.
#[derive(Clone, Copy, Default)]
pub struct Entry {
    pub purse: PurseId,
    pub first: u64,
    pub last: u64,
}

impl Entry {
    #[inline(always)]
    pub fn first_key(&self) -> ItemKey {
        (self.purse, self.first)
    }

    #[inline(always)]
    fn last_key(&self) -> ItemKey {
        (self.purse, self.last)
    }

    #[inline(always)]
    fn ends_before(&self, (purse, item): ItemKey) -> bool {
        if self.purse == purse { self.last < item } else { self.purse < purse }
    }

    /// `next` must have a higher key.
    #[inline(always)]
    fn is_adjacent_to(&self, next: &Self) -> bool {
        self.purse == next.purse && self.last.wrapping_add(1) == next.first
    }
}

/// An entry never moves. Only its one-byte slot number does, because every moved byte is replicated.
pub struct Leaf {
    length: usize,
    /// A permutation: the slots of the entries in ascending order, and then the free slots.
    slot_order: [u8; LEAF_CAPACITY],
    slots: [Entry; LEAF_CAPACITY],
}

impl Default for Leaf {
    fn default() -> Self {
        Self {
            length: 0,
            slot_order: core::array::from_fn(|slot| slot as u8),
            slots: [Entry::default(); LEAF_CAPACITY],
        }
    }
}

impl Leaf {
    pub fn len(&self) -> usize {
        self.length
    }

    /// The remainders replace bounds checks.
    #[inline(always)]
    fn get_slot(&self, index: usize) -> usize {
        usize::from(self.slot_order[index % LEAF_CAPACITY]) % LEAF_CAPACITY
    }

    #[inline(always)]
    fn get_entry(&self, index: usize) -> Option<&Entry> {
        (index < self.length).then(|| &self.slots[self.get_slot(index)])
    }

    pub fn iterate_from(&self, start_index: usize) -> impl Iterator<Item = Entry> {
        (start_index..self.length).map(|index| self.slots[self.get_slot(index)])
    }

    /// Returns the index of the first entry that does not end before `key`.
    #[inline(always)]
    pub fn find_index(&self, key: ItemKey) -> usize {
        self.slot_order[..self.length]
            .partition_point(|&slot| self.slots[usize::from(slot) % LEAF_CAPACITY].ends_before(key))
    }

    /// Like [`Self::find_index`], if the result is at least `start_index`. For the items of a bundle this is faster,
    /// because the loads do not depend on each other.
    #[inline(always)]
    pub fn advance_index(&self, start_index: usize, key: ItemKey) -> usize {
        (start_index..self.length)
            .find(|&index| !self.slots[self.get_slot(index)].ends_before(key))
            .unwrap_or(self.length)
    }

    /// Here and below, `index` is the result of [`Self::find_index`].
    #[inline(always)]
    pub fn contains_item(&self, index: usize, key: ItemKey) -> bool {
        self.get_entry(index).is_some_and(|entry| entry.first_key() <= key)
    }

    /// Adds items that no entry has, and joins them with adjacent entries. The leaf must not be full.
    #[inline(always)]
    pub fn insert_entry(&mut self, index: usize, entry: Entry) {
        let joins_previous =
            self.get_entry(index.wrapping_sub(1)).is_some_and(|previous| previous.is_adjacent_to(&entry));
        let joined_next = self.get_entry(index).filter(|next| entry.is_adjacent_to(next));
        match (joins_previous, joined_next.map(|next| next.last)) {
            (false, None) => self.insert_at(index, entry),
            (false, Some(_)) => self.slots[self.get_slot(index)].first = entry.first,
            (true, None) => self.slots[self.get_slot(index - 1)].last = entry.last,
            (true, Some(last)) => {
                self.slots[self.get_slot(index - 1)].last = last;
                self.remove_at(index);
            }
        }
    }

    /// Removes an item that an entry has. The leaf must not be full, because that can split the entry.
    #[inline(always)]
    pub fn remove_item(&mut self, index: usize, key @ (purse, item): ItemKey) {
        let entry = self.get_entry(index).filter(|entry| entry.first_key() <= key);
        let Entry { first, last, .. } = *entry.expect("the item was checked in this turn");
        match (first < item, item < last) {
            (false, false) => self.remove_at(index),
            (false, true) => self.slots[self.get_slot(index)].first = item + 1,
            (true, has_later_items) => {
                self.slots[self.get_slot(index)].last = item - 1;
                if has_later_items {
                    self.insert_at(index + 1, Entry { purse, first: item + 1, last });
                }
            }
        }
    }

    #[inline(always)]
    fn insert_at(&mut self, index: usize, entry: Entry) {
        let slot = self.get_slot(self.length);
        self.slot_order.copy_within(index..self.length, index + 1);
        (self.slot_order[index], self.slots[slot]) = (slot as u8, entry);
        self.length += 1;
    }

    #[inline(always)]
    fn remove_at(&mut self, index: usize) {
        let slot = self.slot_order[index];
        self.slot_order.copy_within(index + 1..self.length, index);
        self.length -= 1;
        self.slot_order[self.length] = slot;
    }

    /// Moves half of a full leaf into a new one, and returns that with its highest key.
    pub fn split_off_lower_half(&mut self) -> (ItemKey, Box<Self>) {
        const HALF_LENGTH: usize = LEAF_CAPACITY / 2;
        let mut lower = Box::new(Self { length: HALF_LENGTH, ..Self::default() });
        lower.slots[..HALF_LENGTH].iter_mut().zip(self.iterate_from(0)).for_each(|(slot, entry)| *slot = entry);
        let (lower_order, upper_order) = self.slot_order.split_at_mut(HALF_LENGTH);
        lower_order.swap_with_slice(upper_order);
        self.length = HALF_LENGTH;
        (lower.slots[HALF_LENGTH - 1].last_key(), lower)
    }
}
