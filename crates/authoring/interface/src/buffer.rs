//! A vector that starts in borrowed storage.
//!
//! A contract lends it stack memory, which is not checkpointed, so encoding a small message changes no heap word.
//! Unlike an inline vector it has one representation, so a write needs no test of where the elements are.
#![allow(unsafe_code)]

use alloc::boxed::Box;
use core::marker::PhantomData;
use core::mem::MaybeUninit;
use core::ptr;

pub struct Buffer<'a, T: Copy> {
    /// Valid for `capacity` elements, of which the first `length` are initialized.
    pointer: *mut MaybeUninit<T>,
    length: usize,
    capacity: usize,
    is_owned: bool,
    storage: PhantomData<&'a mut [T]>,
}

impl<'a, T: Copy> Buffer<'a, T> {
    #[inline]
    pub fn new(storage: &'a mut [MaybeUninit<T>]) -> Self {
        let capacity = storage.len();
        Self { pointer: storage.as_mut_ptr(), length: 0, capacity, is_owned: false, storage: PhantomData }
    }

    #[inline]
    pub fn as_slice(&self) -> &[T] {
        // SAFETY: the first `length` elements are initialized.
        unsafe { core::slice::from_raw_parts(self.pointer.cast(), self.length) }
    }

    pub fn as_mut_slice(&mut self) -> &mut [T] {
        // SAFETY: the first `length` elements are initialized, and the storage is exclusively borrowed.
        unsafe { core::slice::from_raw_parts_mut(self.pointer.cast(), self.length) }
    }

    /// Appends the first `count` of `elements`. It copies all of them, which is one store for a short array.
    #[inline(always)]
    pub fn append_prefix(&mut self, elements: &[T], count: usize) {
        if self.capacity - self.length < elements.len() {
            self.grow(elements.len());
        }
        let length = self.length;
        // SAFETY: there is capacity for `elements`, which cannot overlap the exclusively borrowed storage.
        unsafe { ptr::copy_nonoverlapping(elements.as_ptr(), self.pointer.add(length).cast(), elements.len()) };
        self.length = length + count.min(elements.len());
    }

    #[cold]
    #[inline(never)]
    fn grow(&mut self, additional_count: usize) {
        let capacity = self.length.saturating_add(additional_count).max(32).saturating_mul(2);
        let pointer = Box::into_raw(Box::<[T]>::new_uninit_slice(capacity)).cast::<MaybeUninit<T>>();
        // SAFETY: the new allocation is separate from the old one, and both hold `length` elements.
        unsafe { ptr::copy_nonoverlapping(self.pointer, pointer, self.length) };
        *self = Self { pointer, length: self.length, capacity, is_owned: true, storage: PhantomData };
    }
}

impl<T: Copy> Drop for Buffer<'_, T> {
    #[inline]
    fn drop(&mut self) {
        if self.is_owned {
            // SAFETY: `grow` obtained the pointer from a box of `capacity` elements.
            drop(unsafe { Box::from_raw(ptr::slice_from_raw_parts_mut(self.pointer, self.capacity)) });
        }
    }
}
