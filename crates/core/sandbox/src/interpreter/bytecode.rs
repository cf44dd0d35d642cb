//! The interpreter's instruction set.
//!
//! A frame is an array of 64-bit slots: the locals, one slot that holds zero, and the operand stack. A 32-bit value is
//! always zero-extended, so both widths share the bitwise and the unsigned instructions.

use crate::limits::{MAX_LOCAL_COUNT, MAX_OPERAND_STACK_HEIGHT};

/// The slots that an instruction can name.
pub const FRAME_SLOT_COUNT: usize = 1 << 12;
const _: () = assert!(MAX_LOCAL_COUNT + 1 + MAX_OPERAND_STACK_HEIGHT <= FRAME_SLOT_COUNT);

/// Passes the numeric instructions to `$macro`. The names of Wasm operators are on the left, and the functions of
/// `wasmi_core::wasm` that define their results on the right.
macro_rules! list_numeric_instructions {
    ($macro:ident) => {
        $macro! {
            // With a form whose right operand is a constant.
            frequent {
                I32Add, I32AddConstant => i32_add;
                I32Sub, I32SubConstant => i32_sub;
                I32Mul, I32MulConstant => i32_mul;
                I32Shl, I32ShlConstant => i32_shl;
                I32ShrS, I32ShrSConstant => i32_shr_s;
                I32ShrU, I32ShrUConstant => i32_shr_u;
                I32Rotl, I32RotlConstant => i32_rotl;
                I32LtS, I32LtSConstant => i32_lt_s;
                I32GtS, I32GtSConstant => i32_gt_s;
                I64Add, I64AddConstant => i64_add;
                I64Sub, I64SubConstant => i64_sub;
                I64Mul, I64MulConstant => i64_mul;
                I64Shl, I64ShlConstant => i64_shl;
                I64ShrU, I64ShrUConstant => i64_shr_u;
                I64Rotl, I64RotlConstant => i64_rotl;
                I64LtS, I64LtSConstant => i64_lt_s;
                I64GtS, I64GtSConstant => i64_gt_s;
                I64And | I32And, AndConstant => i64_bitand;
                I64Or | I32Or, OrConstant => i64_bitor;
                I64Xor | I32Xor, XorConstant => i64_bitxor;
            }
            // Also with two forms that branch, and the inverse comparison.
            comparisons {
                I64Eq | I32Eq, EqConstant, BranchEq, BranchEqConstant, !I64Ne => i64_eq;
                I64Ne | I32Ne, NeConstant, BranchNe, BranchNeConstant, !I64Eq => i64_ne;
                I64LtU | I32LtU, LtConstant, BranchLt, BranchLtConstant, !I64GeU => i64_lt_u;
                I64GeU | I32GeU, GeConstant, BranchGe, BranchGeConstant, !I64LtU => i64_ge_u;
                I64GtU | I32GtU, GtConstant, BranchGt, BranchGtConstant, !I64LeU => i64_gt_u;
                I64LeU | I32LeU, LeConstant, BranchLe, BranchLeConstant, !I64GtU => i64_le_u;
            }
            binary {
                I32DivS => i32_div_s; I32DivU => i32_div_u; I32RemS => i32_rem_s; I32RemU => i32_rem_u;
                I64DivS => i64_div_s; I64DivU => i64_div_u; I64RemS => i64_rem_s; I64RemU => i64_rem_u;
                I32Rotr => i32_rotr; I64Rotr => i64_rotr; I64ShrS => i64_shr_s;
                I32LeS => i32_le_s; I32GeS => i32_ge_s; I64LeS => i64_le_s; I64GeS => i64_ge_s;
                F32Eq => f32_eq; F32Ne => f32_ne; F32Lt => f32_lt; F32Gt => f32_gt; F32Le => f32_le; F32Ge => f32_ge;
                F64Eq => f64_eq; F64Ne => f64_ne; F64Lt => f64_lt; F64Gt => f64_gt; F64Le => f64_le; F64Ge => f64_ge;
                F32Add => f32_add; F32Sub => f32_sub; F32Mul => f32_mul; F32Div => f32_div;
                F64Add => f64_add; F64Sub => f64_sub; F64Mul => f64_mul; F64Div => f64_div;
                F32Min => f32_min; F32Max => f32_max; F32Copysign => f32_copysign;
                F64Min => f64_min; F64Max => f64_max; F64Copysign => f64_copysign;
            }
            unary {
                I32Clz => i32_clz; I32Ctz => i32_ctz; I32Popcnt => i32_popcnt;
                I64Clz => i64_clz; I64Ctz => i64_ctz; I64Popcnt => i64_popcnt;
                I32Extend8S => i32_extend8_s; I32Extend16S => i32_extend16_s; I64ExtendI32S => i64_extend_i32_s;
                I64Extend8S => i64_extend8_s; I64Extend16S => i64_extend16_s; I64Extend32S => i64_extend32_s;
                F32Abs => f32_abs; F32Neg => f32_neg; F32Sqrt => f32_sqrt; F32DemoteF64 => f32_demote_f64;
                F64Abs => f64_abs; F64Neg => f64_neg; F64Sqrt => f64_sqrt; F64PromoteF32 => f64_promote_f32;
                F32Ceil => f32_ceil; F32Floor => f32_floor; F32Trunc => f32_trunc; F32Nearest => f32_nearest;
                F64Ceil => f64_ceil; F64Floor => f64_floor; F64Trunc => f64_trunc; F64Nearest => f64_nearest;
                I32TruncF32S => i32_trunc_f32_s; I32TruncF32U => i32_trunc_f32_u;
                I32TruncF64S => i32_trunc_f64_s; I32TruncF64U => i32_trunc_f64_u;
                I64TruncF32S => i64_trunc_f32_s; I64TruncF32U => i64_trunc_f32_u;
                I64TruncF64S => i64_trunc_f64_s; I64TruncF64U => i64_trunc_f64_u;
                I32TruncSatF32S => i32_trunc_sat_f32_s; I32TruncSatF32U => i32_trunc_sat_f32_u;
                I32TruncSatF64S => i32_trunc_sat_f64_s; I32TruncSatF64U => i32_trunc_sat_f64_u;
                I64TruncSatF32S => i64_trunc_sat_f32_s; I64TruncSatF32U => i64_trunc_sat_f32_u;
                I64TruncSatF64S => i64_trunc_sat_f64_s; I64TruncSatF64U => i64_trunc_sat_f64_u;
                F32ConvertI32S => f32_convert_i32_s; F32ConvertI32U => f32_convert_i32_u;
                F32ConvertI64S => f32_convert_i64_s; F32ConvertI64U => f32_convert_i64_u;
                F64ConvertI32S => f64_convert_i32_s; F64ConvertI32U => f64_convert_i32_u;
                F64ConvertI64S => f64_convert_i64_s; F64ConvertI64U => f64_convert_i64_u;
            }
        }
    };
}
pub(super) use list_numeric_instructions;

/// The forms of a binary Wasm operator.
#[derive(Clone, Copy)]
pub struct BinaryForms {
    pub with_slot: Opcode,
    pub with_constant: Option<Opcode>,
}

/// The forms of a comparison that branch on its result.
#[derive(Clone, Copy)]
pub struct BranchForms {
    pub with_slot: Opcode,
    pub with_constant: Opcode,
    pub inverse: Opcode,
}

macro_rules! define_opcodes {
    (
        frequent { $($frequent:ident $(| $frequent_alias:ident)?, $frequent_constant:ident => $_frequent:ident;)* }
        comparisons {
            $($compare:ident | $compare_alias:ident, $compare_constant:ident, $branch:ident, $branch_constant:ident,
                !$inverse:ident => $_compare:ident;)*
        }
        binary { $($binary:ident => $_binary:ident;)* }
        unary { $($unary:ident => $_unary:ident;)* }
    ) => {
        /// In the descriptions, `A`, `B` and `I` are the fields of the [`Instruction`], and `[A]` is a slot.
        ///
        /// A numeric instruction computes `[A]` from `[B]` and either `[I]` or the constant `I`. A branch continues at
        /// `I` if its comparison holds for `[A]` and either `[B]` or the constant `B`. A load sets `[A]` from the
        /// address `[B] + I`, and a store writes `[A]` there.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[repr(u8)]
        pub enum Opcode {
            /// Starts a function, and is executed by the call: zeroes `B` slots from `A`, and charges `I` fuel.
            Enter,
            /// Calls the function at `I`, whose frame starts at slot `A`.
            Call,
            /// Calls the table entry `[B]`, whose signature must be `I`.
            CallIndirect,
            /// Copies `[A]` to slot 0, and returns.
            Return,
            /// `[A] = syscall([B], [I])`.
            Syscall,
            Jump,
            /// Skips `min([A], I)` entries of `B` instructions.
            JumpTable,
            Unreachable,
            /// `[A] = [B]`.
            Copy,
            /// Copies `I` slots from `B` to `A`.
            CopyRange,
            /// `[A] = I`.
            Constant,
            /// `[A] |= I << 32`.
            ConstantHigh,
            /// `[A] = if [B] != 0 { [I & 0xffff] } else { [I >> 16] }`.
            Select,
            /// `[A] = register I`.
            GetRegister,
            SetRegister,
            /// Subtracts `I` from register `A`, and traps if the result is negative.
            Charge,
            /// Adds `I` to register `A`.
            Refund,
            /// Makes the 64 bytes from the wrapping sum `[A] + I` writable.
            CheckStore,
            /// Makes `[B]` bytes from `[A]` writable.
            CheckRange,
            /// Copies `[I]` bytes from `[B]` to `[A]`.
            MemoryCopy,
            MemoryFill,
            /// `[A] = memory.grow([B])`.
            MemoryGrow,
            MemorySize,
            Load8, Load16, Load32, Load64, I32Load8S, I32Load16S, I64Load8S, I64Load16S, I64Load32S,
            Store8, Store16, Store32, Store64,
            $($frequent, $frequent_constant,)*
            $($compare, $compare_constant, $branch, $branch_constant,)*
            $($binary,)*
            $($unary,)*
        }

        impl Opcode {
            pub fn from_binary_operator(operator: &wasmparser::Operator<'_>) -> Option<BinaryForms> {
                use wasmparser::Operator;
                let (with_slot, with_constant) = match operator {
                    $(Operator::$frequent $(| Operator::$frequent_alias)? => {
                        (Self::$frequent, Some(Self::$frequent_constant))
                    })*
                    $(Operator::$compare | Operator::$compare_alias => (Self::$compare, Some(Self::$compare_constant)),)*
                    $(Operator::$binary => (Self::$binary, None),)*
                    _ => return None,
                };
                Some(BinaryForms { with_slot, with_constant })
            }

            pub fn from_unary_operator(operator: &wasmparser::Operator<'_>) -> Option<Self> {
                match operator {
                    $(wasmparser::Operator::$unary => Some(Self::$unary),)*
                    _ => None,
                }
            }

            /// Returns whether control may continue at `I`, in the same function.
            pub fn is_branch(self) -> bool {
                matches!(self, Self::Jump $(| Self::$branch | Self::$branch_constant)*)
            }

            /// For a comparison, returns its branches and whether its right operand is a constant.
            pub fn get_branch_forms(self) -> Option<(BranchForms, bool)> {
                match self {
                    $(Self::$compare | Self::$compare_constant => {
                        let (with_slot, with_constant, inverse) = (Self::$branch, Self::$branch_constant, Self::$inverse);
                        Some((BranchForms { with_slot, with_constant, inverse }, self == Self::$compare_constant))
                    })*
                    _ => None,
                }
            }
        }
    };
}
list_numeric_instructions!(define_opcodes);

/// An opcode, the 12-bit fields `A` and `B`, and the 32-bit field `I`.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Instruction {
    pub opcode: Opcode,
    fields: [u8; 3],
    pub immediate: u32,
}

impl Instruction {
    pub fn new(opcode: Opcode, a: usize, b: usize, immediate: u32) -> Self {
        assert!(a.max(b) < FRAME_SLOT_COUNT, "a field of {opcode:?} exceeds 12 bits: {a}, {b}");
        let [low, middle, high, ..] = (a | b << 12).to_le_bytes();
        Self { opcode, fields: [low, middle, high], immediate }
    }

    #[inline(always)]
    pub fn a(&self) -> usize {
        usize::from(u16::from_le_bytes([self.fields[0], self.fields[1]])) % FRAME_SLOT_COUNT
    }

    #[inline(always)]
    pub fn b(&self) -> usize {
        usize::from(u16::from_le_bytes([self.fields[1], self.fields[2]]) >> 4)
    }

    /// Returns `I` as a slot.
    #[inline(always)]
    pub fn get_immediate_slot(&self) -> usize {
        self.immediate as usize % FRAME_SLOT_COUNT
    }
}
