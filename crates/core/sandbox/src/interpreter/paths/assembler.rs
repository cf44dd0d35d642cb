//! Encodes the few x86-64 instruction forms that the templates use (Intel SDM, volume 2, chapter 2).

pub type Register = u8;

pub const RAX: Register = 0;
pub const RCX: Register = 1;
pub const RDX: Register = 2;
pub const RBX: Register = 3;
pub const RSP: Register = 4;
pub const RBP: Register = 5;
pub const RSI: Register = 6;
pub const RDI: Register = 7;
pub const R12: Register = 12;
pub const R13: Register = 13;
pub const R14: Register = 14;
pub const R15: Register = 15;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Width {
    Bits32,
    Bits64,
}

#[derive(Clone, Copy)]
pub enum Operand {
    Register(Register),
    /// A base and a displacement.
    Memory(Register, i32),
    /// A base, an index register and a displacement.
    Indexed(Register, Register, i32),
}

/// The value is the opcode extension of the forms with an immediate.
#[derive(Clone, Copy)]
pub enum Arithmetic {
    Add = 0,
    Or = 1,
    And = 4,
    Sub = 5,
    Xor = 6,
    Compare = 7,
}

/// The value is the opcode extension.
#[derive(Clone, Copy)]
pub enum Shift {
    RotateLeft = 0,
    RotateRight = 1,
    Left = 4,
    RightUnsigned = 5,
    RightSigned = 7,
}

/// A condition code.
#[derive(Clone, Copy)]
pub struct Condition(u8);

impl Condition {
    pub const BELOW: Self = Self(0x2);
    pub const EQUAL: Self = Self(0x4);
    pub const ABOVE: Self = Self(0x7);
    pub const NEGATIVE: Self = Self(0x8);
    pub const LESS: Self = Self(0xc);
    pub const GREATER: Self = Self(0xf);

    pub fn invert(self) -> Self {
        Self(self.0 ^ 1)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label(u32);

#[derive(Default)]
pub struct Assembler {
    bytes: Vec<u8>,
    label_offsets: Vec<Option<u32>>,
    /// The end of each 32-bit displacement, and its target.
    references: Vec<(u32, Label)>,
}

impl Assembler {
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn create_label(&mut self) -> Label {
        self.label_offsets.push(None);
        Label(self.label_offsets.len() as u32 - 1)
    }

    pub fn bind_label(&mut self, label: Label) {
        self.label_offsets[label.0 as usize] = Some(self.bytes.len() as u32);
    }

    pub fn finish(mut self) -> Vec<u8> {
        for (end, label) in self.references {
            let target = self.label_offsets[label.0 as usize].expect("every referenced label is bound");
            self.bytes[end as usize - 4..end as usize].copy_from_slice(&target.wrapping_sub(end).to_le_bytes());
        }
        self.bytes
    }

    /// Emits `opcode` with `register`, which may be an opcode extension, and `operand`.
    pub fn emit(&mut self, width: Width, opcode: &[u8], register: u8, operand: Operand) {
        let (base, index, displacement) = match operand {
            Operand::Register(base) => (base, None, None),
            Operand::Memory(base, displacement) => (base, None, Some(displacement)),
            Operand::Indexed(base, index, displacement) => (base, Some(index), Some(displacement)),
        };
        let rex = u8::from(width == Width::Bits64) << 3 | register >> 3 << 2 | index.unwrap_or(0) >> 3 << 1 | base >> 3;
        self.bytes.extend((rex != 0).then_some(0x40 | rex));
        self.bytes.extend_from_slice(opcode);
        let (register_bits, base_bits) = ((register & 7) << 3, base & 7);
        let Some(displacement) = displacement else { return self.bytes.push(0xc0 | register_bits | base_bits) };
        let (mode, length) = if i8::try_from(displacement).is_ok() { (0x40, 1) } else { (0x80, 4) };
        if index.is_some() || base_bits == RSP {
            self.bytes.extend([mode | register_bits | RSP, (index.unwrap_or(RSP) & 7) << 3 | base_bits]);
        } else {
            self.bytes.push(mode | register_bits | base_bits);
        }
        self.bytes.extend_from_slice(&displacement.to_le_bytes()[..length]);
    }

    pub fn load(&mut self, width: Width, destination: Register, source: Operand) {
        self.emit(width, &[0x8b], destination, source);
    }

    pub fn load_address(&mut self, destination: Register, source: Operand) {
        self.emit(Width::Bits64, &[0x8d], destination, source);
    }

    /// Stores the low `size_bytes` of `rax`.
    pub fn store_accumulator(&mut self, size_bytes: usize, destination: Operand) {
        self.bytes.extend((size_bytes == 2).then_some(0x66));
        let width = if size_bytes == 8 { Width::Bits64 } else { Width::Bits32 };
        self.emit(width, &[if size_bytes == 1 { 0x88 } else { 0x89 }], RAX, destination);
    }

    /// Zero-extends `value` into one of the first eight registers.
    pub fn load_constant(&mut self, destination: Register, value: u32) {
        self.bytes.push(0xb8 + destination);
        self.bytes.extend(value.to_le_bytes());
    }

    pub fn compute(&mut self, width: Width, operation: Arithmetic, destination: Register, source: Operand) {
        self.emit(width, &[(operation as u8) << 3 | 3], destination, source);
    }

    /// With 64 bits, `value` is sign-extended.
    pub fn compute_constant(&mut self, width: Width, operation: Arithmetic, destination: Operand, value: i32) {
        let (opcode, length) = if i8::try_from(value).is_ok() { (0x83, 1) } else { (0x81, 4) };
        self.emit(width, &[opcode], operation as u8, destination);
        self.bytes.extend_from_slice(&value.to_le_bytes()[..length]);
    }

    pub fn compare_byte(&mut self, operand: Operand, value: u8) {
        self.emit(Width::Bits32, &[0x80], Arithmetic::Compare as u8, operand);
        self.bytes.push(value);
    }

    /// Shifts by `count`, or else by `cl`. Like Wasm, the processor takes the count modulo the width.
    pub fn shift(&mut self, width: Width, shift: Shift, register: Register, count: Option<u8>) {
        self.emit(width, &[if count.is_some() { 0xc1 } else { 0xd3 }], shift as u8, Operand::Register(register));
        self.bytes.extend(count);
    }

    pub fn multiply(&mut self, width: Width, destination: Register, source: Operand) {
        self.emit(width, &[0x0f, 0xaf], destination, source);
    }

    /// Sets `rax` to 1 if `condition` holds, and otherwise to 0.
    pub fn load_condition(&mut self, condition: Condition) {
        self.emit(Width::Bits32, &[0x0f, 0x90 | condition.0], 0, Operand::Register(RAX));
        self.emit(Width::Bits32, &[0x0f, 0xb6], RAX, Operand::Register(RAX));
    }

    pub fn load_if(&mut self, condition: Condition, destination: Register, source: Operand) {
        self.emit(Width::Bits64, &[0x0f, 0x40 | condition.0], destination, source);
    }

    /// Zeroes 16 bytes at each destination, through `xmm0`.
    pub fn store_zeros(&mut self, destinations: impl Iterator<Item = Operand>) {
        self.emit(Width::Bits32, &[0x0f, 0x57], 0, Operand::Register(0));
        destinations.for_each(|destination| self.emit(Width::Bits32, &[0x0f, 0x11], 0, destination));
    }

    pub fn push(&mut self, register: Register) {
        self.bytes.extend((register >= 8).then_some(0x41).into_iter().chain([0x50 | register & 7]));
    }

    pub fn pop(&mut self, register: Register) {
        self.bytes.extend((register >= 8).then_some(0x41).into_iter().chain([0x58 | register & 7]));
    }

    pub fn push_constant(&mut self, value: u32) {
        self.bytes.push(0x68);
        self.bytes.extend(value.to_le_bytes());
    }

    pub fn jump(&mut self, label: Label) {
        self.emit_reference(&[0xe9], label);
    }

    pub fn jump_if(&mut self, condition: Condition, label: Label) {
        self.emit_reference(&[0x0f, 0x80 | condition.0], label);
    }

    pub fn call(&mut self, label: Label) {
        self.emit_reference(&[0xe8], label);
    }

    pub fn call_indirect(&mut self, function: Operand) {
        self.emit(Width::Bits32, &[0xff], 2, function);
    }

    pub fn emit_return(&mut self) {
        self.bytes.push(0xc3);
    }

    fn emit_reference(&mut self, opcode: &[u8], label: Label) {
        self.bytes.extend_from_slice(opcode);
        self.bytes.extend([0; 4]);
        self.references.push((self.bytes.len() as u32, label));
    }
}
