//! Statics of a vat.
#![allow(unsafe_code)]

use core::ops::Deref;

/// A static that need not be `Sync`, because a vat has one thread.
pub struct VatLocal<T>(T);

// SAFETY: `deref` is the only access to the value, and it panics on every target that can have a second thread.
unsafe impl<T> Sync for VatLocal<T> {}

impl<T> VatLocal<T> {
    pub const fn new(value: T) -> Self {
        Self(value)
    }
}

impl<T> Deref for VatLocal<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        if cfg!(all(target_arch = "wasm32", not(target_feature = "atomics"))) {
            &self.0
        } else {
            panic!("the state of a vat is available only inside a vat")
        }
    }
}
