//! Applies the numeric functions of `wasmi_core`, which canonicalize NaNs, to slots.

use wasmi_core::{TrapCode, wasm};

use super::bytecode::{Opcode, list_numeric_instructions};

pub trait SlotValue {
    fn from_slot(bits: u64) -> Self;
    fn into_slot(self) -> u64;
}

macro_rules! implement_slot_value {
    ($($type:ty: |$bits:ident| $from_slot:expr, |$value:ident| $into_slot:expr;)*) => {$(
        impl SlotValue for $type {
            #[inline(always)]
            fn from_slot($bits: u64) -> Self {
                $from_slot
            }

            #[inline(always)]
            fn into_slot(self) -> u64 {
                let $value = self;
                $into_slot
            }
        }
    )*};
}

implement_slot_value! {
    bool: |bits| bits != 0, |value| value.into();
    u32: |bits| bits as u32, |value| value.into();
    i32: |bits| bits as i32, |value| value.cast_unsigned().into();
    u64: |bits| bits, |value| value;
    i64: |bits| bits.cast_signed(), |value| value.cast_unsigned();
    f32: |bits| f32::from_bits(bits as u32), |value| value.to_bits().into();
    f64: |bits| f64::from_bits(bits), |value| value.to_bits();
}

trait SlotResult {
    fn into_checked_slot(self) -> Option<u64>;
}

impl<T: SlotValue> SlotResult for T {
    fn into_checked_slot(self) -> Option<u64> {
        Some(self.into_slot())
    }
}

impl<T: SlotValue> SlotResult for Result<T, TrapCode> {
    fn into_checked_slot(self) -> Option<u64> {
        self.ok().map(T::into_slot)
    }
}

#[inline(always)]
pub fn apply_binary<T: SlotValue, R>(function: impl FnOnce(T, T) -> R, left: u64, right: u64) -> R {
    function(T::from_slot(left), T::from_slot(right))
}

macro_rules! define_infrequent_instructions {
    (
        frequent $_frequent:tt
        comparisons $_comparisons:tt
        binary { $($binary:ident => $binary_function:ident;)* }
        unary { $($unary:ident => $unary_function:ident;)* }
    ) => {
        /// Returns `None` for an arithmetic trap. It is not inlined, which keeps the interpreter's loop small.
        #[inline(never)]
        pub fn compute_infrequent_result(opcode: Opcode, left: u64, right: u64) -> Option<u64> {
            match opcode {
                $(Opcode::$binary => apply_binary(wasm::$binary_function, left, right).into_checked_slot(),)*
                $(Opcode::$unary => wasm::$unary_function(SlotValue::from_slot(left)).into_checked_slot(),)*
                _ => unreachable!("{opcode:?} is not an infrequent numeric instruction"),
            }
        }
    };
}
list_numeric_instructions!(define_infrequent_instructions);
