//! Validates a function body and reduces it to what the analyses need.

use std::ops::Range;

use wasmparser::{FuncValidator, FunctionBody, MemArg, Operator, OperatorsReader, ValType, ValidatorResources};

use crate::limits::{self, check_limit};
use crate::{ModuleError, fuel};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NumberType {
    I32,
    I64,
    F32,
    F64,
}

impl NumberType {
    pub fn from_value_type(value_type: ValType) -> Self {
        match value_type {
            ValType::I32 => Self::I32,
            ValType::I64 => Self::I64,
            ValType::F32 => Self::F32,
            ValType::F64 => Self::F64,
            ValType::V128 | ValType::Ref(_) => unreachable!("validation refuses value type {value_type}"),
        }
    }
}

impl From<NumberType> for wasm_encoder::ValType {
    fn from(number_type: NumberType) -> Self {
        [Self::I32, Self::I64, Self::F32, Self::F64][number_type as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opcode {
    Block,
    Loop,
    If,
    Else,
    End,
    /// Control may continue at this relative label. An unconditional branch is its targets followed by `Terminate`.
    Branch(u32),
    /// Control does not reach the next instruction.
    Terminate,
    Call(u32),
    CallIndirect,
    LocalGet(u32),
    LocalSet(u32),
    LocalTee(u32),
    I32Const(u32),
    I32Add,
    Load,
    Store {
        offset: u32,
        width: u8,
        value_type: NumberType,
    },
    MemoryCopy,
    MemoryFill,
    MemoryGrow,
    /// Changes only the operand stack or a global.
    Other,
}

#[derive(Clone, Copy, Debug)]
pub struct Instruction {
    pub opcode: Opcode,
    /// The offset of the first byte in the module.
    pub start: u32,
    pub end: u32,
    pub pop_count: u8,
    pub push_count: u8,
    pub fuel: u8,
}

pub struct Function {
    pub type_index: u32,
    /// Includes the parameters.
    pub local_count: u32,
    pub local_group_count: u32,
    /// The encoded local declarations in the module, without their count.
    pub local_groups: Range<usize>,
    pub max_operand_count: u32,
    pub instructions: Vec<Instruction>,
}

impl Function {
    /// Returns the module offsets of the instructions.
    pub fn get_body_range(&self) -> Range<usize> {
        self.local_groups.end..self.instructions.last().map_or(self.local_groups.end, |last| last.end as usize)
    }

    pub fn has_calls(&self) -> bool {
        self.instructions.iter().any(|instruction| matches!(instruction.opcode, Opcode::Call(_) | Opcode::CallIndirect))
    }

    /// Returns what one call counts against `MAX_CALL_STACK_BYTES`.
    pub fn get_frame_bytes(&self) -> u32 {
        64 + 8 * (self.local_count + self.max_operand_count)
    }
}

pub fn decode_function(
    type_index: u32,
    body: &FunctionBody<'_>,
    validator: &mut FuncValidator<ValidatorResources>,
) -> Result<Function, ModuleError> {
    check_limit("a function with size in bytes", body.range().len(), limits::MAX_FUNCTION_BYTES)?;
    let locals = body.get_locals_reader()?;
    let mut reader = body.get_binary_reader();
    validator.read_locals(&mut reader)?;
    check_limit("a function with local count", validator.len_locals(), limits::MAX_LOCAL_COUNT)?;
    let mut function = Function {
        type_index,
        local_count: validator.len_locals(),
        local_group_count: locals.get_count(),
        local_groups: locals.original_position()..reader.original_position(),
        max_operand_count: 0,
        instructions: Vec::with_capacity(body.range().len() / 2),
    };
    let mut operators = OperatorsReader::new(reader);
    while !operators.eof() {
        let start = operators.original_position();
        let operator = operators.read()?;
        // The arity depends on the control stack before the operator. It is absent only if validation fails.
        let arity = operator.operator_arity(validator).unwrap_or_default();
        validator.op(start, &operator)?;
        function.max_operand_count = function.max_operand_count.max(validator.operand_stack_height());
        check_limit("operand stack height", function.max_operand_count, limits::MAX_OPERAND_STACK_HEIGHT)?;
        check_limit("block nesting depth", validator.control_stack_height(), limits::MAX_BLOCK_DEPTH)?;
        push_operator(&mut function.instructions, &operator, start..operators.original_position(), arity)?;
    }
    operators.finish()?;
    Ok(function)
}

fn push_operator(
    instructions: &mut Vec<Instruction>,
    operator: &Operator<'_>,
    range: Range<usize>,
    (pop_count, push_count): (u32, u32),
) -> Result<(), ModuleError> {
    let instruction = Instruction {
        opcode: classify_operator(operator),
        start: range.start as u32,
        end: range.end as u32,
        pop_count: pop_count as u8,
        push_count: push_count as u8,
        fuel: get_base_fuel(operator) + ((pop_count + push_count) / fuel::VALUES_PER_UNIT) as u8,
    };
    let mut push_branch =
        |depth| instructions.push(Instruction { opcode: Opcode::Branch(depth), fuel: 0, ..instruction });
    let first_index = match operator {
        Operator::Br { relative_depth } => {
            push_branch(*relative_depth);
            instructions.len() - 1
        }
        Operator::BrTable { targets } => {
            push_branch(targets.default());
            for depth in targets.targets() {
                push_branch(depth?);
            }
            instructions.len() - 1 - targets.len() as usize
        }
        _ => {
            instructions.push(instruction);
            return Ok(());
        }
    };
    instructions[first_index].fuel = instruction.fuel;
    instructions.push(Instruction { fuel: 0, ..instruction });
    Ok(())
}

fn classify_operator(operator: &Operator<'_>) -> Opcode {
    let store = |memarg: MemArg, width, value_type| Opcode::Store { offset: memarg.offset as u32, width, value_type };
    match *operator {
        Operator::Block { .. } => Opcode::Block,
        Operator::Loop { .. } => Opcode::Loop,
        Operator::If { .. } => Opcode::If,
        Operator::Else => Opcode::Else,
        Operator::End => Opcode::End,
        Operator::BrIf { relative_depth } => Opcode::Branch(relative_depth),
        Operator::Br { .. } | Operator::BrTable { .. } | Operator::Return | Operator::Unreachable => Opcode::Terminate,
        Operator::Call { function_index } => Opcode::Call(function_index),
        Operator::CallIndirect { .. } => Opcode::CallIndirect,
        Operator::LocalGet { local_index } => Opcode::LocalGet(local_index),
        Operator::LocalSet { local_index } => Opcode::LocalSet(local_index),
        Operator::LocalTee { local_index } => Opcode::LocalTee(local_index),
        Operator::I32Const { value } => Opcode::I32Const(value.cast_unsigned()),
        Operator::I32Add => Opcode::I32Add,
        Operator::I32Load { .. }
        | Operator::I64Load { .. }
        | Operator::F32Load { .. }
        | Operator::F64Load { .. }
        | Operator::I32Load8S { .. }
        | Operator::I32Load8U { .. }
        | Operator::I32Load16S { .. }
        | Operator::I32Load16U { .. }
        | Operator::I64Load8S { .. }
        | Operator::I64Load8U { .. }
        | Operator::I64Load16S { .. }
        | Operator::I64Load16U { .. }
        | Operator::I64Load32S { .. }
        | Operator::I64Load32U { .. } => Opcode::Load,
        Operator::I32Store8 { memarg } => store(memarg, 1, NumberType::I32),
        Operator::I32Store16 { memarg } => store(memarg, 2, NumberType::I32),
        Operator::I32Store { memarg } => store(memarg, 4, NumberType::I32),
        Operator::I64Store8 { memarg } => store(memarg, 1, NumberType::I64),
        Operator::I64Store16 { memarg } => store(memarg, 2, NumberType::I64),
        Operator::I64Store32 { memarg } => store(memarg, 4, NumberType::I64),
        Operator::I64Store { memarg } => store(memarg, 8, NumberType::I64),
        Operator::F32Store { memarg } => store(memarg, 4, NumberType::F32),
        Operator::F64Store { memarg } => store(memarg, 8, NumberType::F64),
        Operator::MemoryCopy { .. } => Opcode::MemoryCopy,
        Operator::MemoryFill { .. } => Opcode::MemoryFill,
        Operator::MemoryGrow { .. } => Opcode::MemoryGrow,
        _ => Opcode::Other,
    }
}

fn get_base_fuel(operator: &Operator<'_>) -> u8 {
    use Operator::*;
    match operator {
        // No engine generates code for it, and a `br_table` is inside one for each of its targets.
        Block { .. } => 0,
        BrTable { .. } => fuel::BRANCH_TABLE,
        Call { .. } | CallIndirect { .. } => fuel::CALL,
        MemoryCopy { .. } | MemoryFill { .. } => fuel::BULK_INSTRUCTION,
        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU => fuel::DIVISION,
        F32Div | F32Sqrt | F64Div | F64Sqrt => fuel::DIVISION,
        _ => fuel::SIMPLE_INSTRUCTION,
    }
}
