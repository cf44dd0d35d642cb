//! Translates one valid function. Each Wasm operator and each branch target yields a bounded number of instructions,
//! however many values it moves.

use wasmparser::{BinaryReader, BlockType, BrTable, MemArg, Operator, OperatorsReader};

use super::bytecode::{BinaryForms, FRAME_SLOT_COUNT, Instruction, Opcode};
use super::operand_stack::{Operand, OperandStack};
use crate::ModuleError;
use crate::instrument::{Insertion, ParsedModule, Probe};
use crate::layout::STACK_REGISTER;

/// Ends a list of branches.
const NO_BRANCH: u32 = u32::MAX;

struct ControlFrame {
    /// The height of the operand stack below the parameters.
    height: usize,
    parameter_count: usize,
    result_count: usize,
    /// The target of branches to a loop.
    loop_start: Option<u32>,
    /// The last branch to the frame's end. Until that is known, each such branch holds the address of the previous one.
    last_branch: u32,
    /// The branch of an `if` to its `else` or its end.
    else_branch: u32,
}

/// A comparison that decides a branch.
#[derive(Clone, Copy)]
struct Condition {
    comparison: Opcode,
    left: usize,
    right: usize,
    is_right_constant: bool,
}

pub struct FunctionTranslator<'a> {
    module: &'a ParsedModule<'a>,
    stack: OperandStack<'a>,
    frames: Vec<ControlFrame>,
    /// In unreachable code, one more than the number of blocks that have started in it. Otherwise zero.
    unreachable_depth: usize,
}

impl<'a> FunctionTranslator<'a> {
    /// Appends `module.functions[index]` to `code`. Its calls name their targets by the index into `module.functions`.
    pub fn translate(
        module: &'a ParsedModule<'a>,
        index: usize,
        entry_fuel: u32,
        insertions: &[Insertion],
        code: &'a mut Vec<Instruction>,
    ) -> Result<(), ModuleError> {
        let function = &module.functions[index];
        let (signature, local_count) = (&module.types[function.type_index as usize], function.local_count as usize);
        let stack = OperandStack::new(code, local_count);
        let mut translator = Self { module, stack, frames: Vec::new(), unreachable_depth: 0 };
        let parameter_count = signature.params().len();
        translator.stack.emit(Opcode::Enter, parameter_count, local_count + 1 - parameter_count, entry_fuel);
        translator.push_frame(0, signature.results().len());

        let body = function.get_body_range();
        let mut reader = BinaryReader::new(&module.code[body.clone()], body.start);
        reader.set_features(ParsedModule::ALLOWED_FEATURES);
        let (mut operators, mut insertions) = (OperatorsReader::new(reader), insertions.iter().peekable());
        while !operators.eof() {
            let position = operators.original_position() as u32;
            while let Some(insertion) = insertions.next_if(|insertion| insertion.position == position) {
                if translator.unreachable_depth == 0 {
                    translator.translate_probe(insertion.probe);
                }
            }
            match operators.read()? {
                operator if translator.unreachable_depth > 0 => translator.skip_operator(&operator),
                operator => translator.translate_operator(&operator)?,
            }
        }
        Ok(())
    }

    fn translate_probe(&mut self, probe: Probe) {
        let stack = &mut self.stack;
        let (opcode, a, b, immediate) = match probe {
            Probe::Charge { register, amount } => (Opcode::Charge, register, 0, amount),
            Probe::RefundStack { amount } => (Opcode::Refund, STACK_REGISTER, 0, amount),
            Probe::Check { local, addend } => {
                (Opcode::CheckStore, local.map_or(stack.zero_slot, |local| local as usize), 0, addend)
            }
            Probe::CheckOperand { offset, .. } => (Opcode::CheckStore, stack.peek_slot(1), 0, offset),
            Probe::CheckRange => (Opcode::CheckRange, stack.peek_slot(2), stack.peek_slot(0), 0),
        };
        stack.emit(opcode, a, b, immediate);
    }

    fn skip_operator(&mut self, operator: &Operator<'_>) {
        match (operator, self.unreachable_depth) {
            (Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. }, _) => self.unreachable_depth += 1,
            (Operator::Else, 1) => self.begin_else(),
            (Operator::End, 1) => self.end_block(),
            (Operator::End, _) => self.unreachable_depth -= 1,
            _ => {}
        }
    }

    fn translate_operator(&mut self, operator: &Operator<'_>) -> Result<(), ModuleError> {
        use Operator::*;
        let stack = &mut self.stack;
        match *operator {
            Block { blockty } => self.begin_block(blockty),
            Loop { blockty } => {
                self.begin_block(blockty);
                self.get_frame(0).loop_start = Some(self.stack.create_label());
            }
            If { blockty } => {
                let condition = self.pop_condition();
                self.begin_block(blockty);
                self.get_frame(0).else_branch = self.emit_inverse_branch(condition);
            }
            Else => self.begin_else(),
            End => self.end_block(),
            Br { relative_depth } => {
                let copy = self.prepare_branch_values(relative_depth);
                self.emit_jump(relative_depth, copy);
            }
            BrIf { relative_depth } => self.translate_conditional_branch(relative_depth),
            BrTable { ref targets } => self.translate_branch_table(targets)?,
            Return => self.emit_return(self.frames[0].result_count),
            Unreachable => stack.emit(Opcode::Unreachable, 0, 0, 0),
            Call { function_index } => match self.module.get_defined_index(function_index) {
                Some(index) => self.emit_call(Opcode::Call, self.module.functions[index].type_index, 0, index as u32),
                None => self.translate_binary(BinaryForms { with_slot: Opcode::Syscall, with_constant: None }),
            },
            CallIndirect { type_index, .. } => {
                let index_slot = stack.pop_slot();
                let signature = self.module.signatures[type_index as usize];
                self.emit_call(Opcode::CallIndirect, type_index, index_slot, signature);
            }
            Drop => _ = stack.pop(),
            Select => {
                let (condition, if_false, if_true) = (stack.pop_slot(), stack.pop_slot(), stack.pop_slot());
                stack.emit_result(Opcode::Select, condition, (if_true | if_false << 16) as u32);
            }
            LocalGet { local_index } => stack.push(Operand::Slot(local_index as usize)),
            LocalSet { local_index } => stack.assign_local(local_index as usize),
            LocalTee { local_index } => {
                stack.assign_local(local_index as usize);
                stack.push(Operand::Slot(local_index as usize));
            }
            GlobalGet { global_index } | GlobalSet { global_index } => {
                let global = &self.module.globals[global_index as usize];
                match (operator, global.register) {
                    (GlobalGet { .. }, Some(register)) => stack.emit_result(Opcode::GetRegister, 0, register as u32),
                    (_, Some(register)) => {
                        let value = stack.pop_slot();
                        stack.emit(Opcode::SetRegister, value, 0, register as u32);
                    }
                    (_, None) => stack.push(Operand::Constant(global.initial_bits)),
                }
            }
            I32Const { value } => stack.push(Operand::Constant(value.cast_unsigned().into())),
            I64Const { value } => stack.push(Operand::Constant(value.cast_unsigned())),
            F32Const { value } => stack.push(Operand::Constant(value.bits().into())),
            F64Const { value } => stack.push(Operand::Constant(value.bits())),
            // These change no bits.
            Nop | I64ExtendI32U | I32ReinterpretF32 | I64ReinterpretF64 | F32ReinterpretI32 | F64ReinterpretI64 => {}
            I32WrapI64 => self.translate_unary(Opcode::AndConstant, u32::MAX),
            I32Eqz | I64Eqz => self.translate_unary(Opcode::EqConstant, 0),
            MemorySize { .. } => stack.emit_result(Opcode::MemorySize, 0, 0),
            MemoryGrow { .. } => self.translate_unary(Opcode::MemoryGrow, 0),
            MemoryCopy { .. } => self.translate_bulk_write(Opcode::MemoryCopy),
            MemoryFill { .. } => self.translate_bulk_write(Opcode::MemoryFill),
            I32Load8U { memarg } | I64Load8U { memarg } => self.translate_load(Opcode::Load8, memarg),
            I32Load16U { memarg } | I64Load16U { memarg } => self.translate_load(Opcode::Load16, memarg),
            I32Load { memarg } | F32Load { memarg } | I64Load32U { memarg } => {
                self.translate_load(Opcode::Load32, memarg);
            }
            I64Load { memarg } | F64Load { memarg } => self.translate_load(Opcode::Load64, memarg),
            I32Load8S { memarg } => self.translate_load(Opcode::I32Load8S, memarg),
            I32Load16S { memarg } => self.translate_load(Opcode::I32Load16S, memarg),
            I64Load8S { memarg } => self.translate_load(Opcode::I64Load8S, memarg),
            I64Load16S { memarg } => self.translate_load(Opcode::I64Load16S, memarg),
            I64Load32S { memarg } => self.translate_load(Opcode::I64Load32S, memarg),
            I32Store8 { memarg } | I64Store8 { memarg } => self.translate_store(Opcode::Store8, memarg),
            I32Store16 { memarg } | I64Store16 { memarg } => self.translate_store(Opcode::Store16, memarg),
            I32Store { memarg } | F32Store { memarg } | I64Store32 { memarg } => {
                self.translate_store(Opcode::Store32, memarg);
            }
            I64Store { memarg } | F64Store { memarg } => self.translate_store(Opcode::Store64, memarg),
            _ => match (Opcode::from_binary_operator(operator), Opcode::from_unary_operator(operator)) {
                (Some(forms), _) => self.translate_binary(forms),
                (_, Some(opcode)) => self.translate_unary(opcode, 0),
                _ => return Err(ModuleError::Invalid(format!("operator {operator:?} is not supported"))),
            },
        }
        if matches!(operator, Br { .. } | BrTable { .. } | Return | Unreachable) {
            self.unreachable_depth = 1;
        }
        Ok(())
    }

    fn translate_unary(&mut self, opcode: Opcode, immediate: u32) {
        let operand = self.stack.pop_slot();
        self.stack.emit_result(opcode, operand, immediate);
    }

    fn translate_binary(&mut self, forms: BinaryForms) {
        let constant_form = forms.with_constant.and_then(|opcode| Some((opcode, self.stack.pop_short_constant()?)));
        let (opcode, right) = constant_form.unwrap_or_else(|| (forms.with_slot, self.stack.pop_slot() as u32));
        self.translate_unary(opcode, right);
    }

    /// Returns the slot of the base address, and the offset.
    fn pop_address(&mut self, argument: MemArg) -> (usize, u32) {
        let offset = argument.offset as u32;
        if let Some(base) = self.stack.pop_short_constant() {
            match base.checked_add(offset) {
                Some(address) => return (self.stack.zero_slot, address),
                None => self.stack.push(Operand::Constant(base.into())),
            }
        }
        (self.stack.pop_slot(), offset)
    }

    fn translate_load(&mut self, opcode: Opcode, argument: MemArg) {
        let (base, offset) = self.pop_address(argument);
        self.stack.emit_result(opcode, base, offset);
    }

    fn translate_store(&mut self, opcode: Opcode, argument: MemArg) {
        let value = self.stack.pop_slot();
        let (base, offset) = self.pop_address(argument);
        self.stack.emit(opcode, value, base, offset);
    }

    fn translate_bulk_write(&mut self, opcode: Opcode) {
        let (length, source, destination) = (self.stack.pop_slot(), self.stack.pop_slot(), self.stack.pop_slot());
        self.stack.emit(opcode, destination, source, length as u32);
    }

    fn emit_call(&mut self, opcode: Opcode, type_index: u32, b: usize, immediate: u32) {
        let (parameter_count, result_count) = self.count_values(BlockType::FuncType(type_index));
        let first_slot = self.stack.store_top(parameter_count);
        self.stack.emit(opcode, first_slot, b, immediate);
        self.stack.reset(self.stack.height() - parameter_count, result_count);
    }

    fn emit_return(&mut self, result_count: usize) {
        let first_result = if result_count == 1 { self.stack.peek_slot(0) } else { 0 };
        if result_count > 1 {
            let first_slot = self.stack.store_top(result_count);
            self.stack.emit(Opcode::CopyRange, 0, first_slot, result_count as u32);
        }
        self.stack.emit(Opcode::Return, first_result, 0, 0);
    }

    /// Returns the number of parameters and of results.
    fn count_values(&self, block_type: BlockType) -> (usize, usize) {
        match block_type {
            BlockType::Empty => (0, 0),
            BlockType::Type(_) => (0, 1),
            BlockType::FuncType(index) => {
                let signature = &self.module.types[index as usize];
                (signature.params().len(), signature.results().len())
            }
        }
    }

    fn get_frame(&mut self, depth: u32) -> &mut ControlFrame {
        let index = self.frames.len() - 1 - depth as usize;
        &mut self.frames[index]
    }

    fn push_frame(&mut self, parameter_count: usize, result_count: usize) {
        let (height, last_branch, else_branch) = (self.stack.height() - parameter_count, NO_BRANCH, NO_BRANCH);
        let frame = ControlFrame { height, parameter_count, result_count, loop_start: None, last_branch, else_branch };
        self.frames.push(frame);
    }

    /// No operand stays in a local across the start of a block, where only some paths might assign that local.
    fn begin_block(&mut self, block_type: BlockType) {
        self.stack.store_top(self.stack.height());
        let (parameter_count, result_count) = self.count_values(block_type);
        self.push_frame(parameter_count, result_count);
    }

    fn begin_else(&mut self) {
        if std::mem::take(&mut self.unreachable_depth) == 0 {
            self.prepare_branch_values(0);
            self.emit_jump(0, None);
        }
        let frame = self.get_frame(0);
        let (height, parameter_count) = (frame.height, frame.parameter_count);
        let else_branch = std::mem::replace(&mut frame.else_branch, NO_BRANCH);
        self.resolve_branches(else_branch);
        self.stack.reset(height, parameter_count);
    }

    fn end_block(&mut self) {
        let frame = self.frames.pop().expect("the function is valid");
        let is_target = frame.last_branch != NO_BRANCH || frame.else_branch != NO_BRANCH;
        if is_target {
            if self.unreachable_depth == 0 {
                self.stack.store_top(frame.result_count);
            }
            self.resolve_branches(frame.last_branch);
            self.resolve_branches(frame.else_branch);
            self.stack.reset(frame.height, frame.result_count);
            self.unreachable_depth = 0;
        }
        if self.frames.is_empty() && self.unreachable_depth == 0 {
            self.emit_return(frame.result_count);
        }
    }

    /// Makes the listed branches continue at the next instruction.
    fn resolve_branches(&mut self, mut last_branch: u32) {
        let label = self.stack.create_label();
        while last_branch != NO_BRANCH {
            last_branch = std::mem::replace(&mut self.stack.code[last_branch as usize].immediate, label);
        }
    }

    /// Stores the values that a branch to `depth` passes, and returns the instruction that must copy them, if any.
    fn prepare_branch_values(&mut self, depth: u32) -> Option<Instruction> {
        let frame = self.get_frame(depth);
        let count = if frame.loop_start.is_some() { frame.parameter_count } else { frame.result_count };
        let height = frame.height;
        let (source, destination) = (self.stack.store_top(count), self.stack.get_own_slot(height));
        let opcode = if count == 1 { Opcode::Copy } else { Opcode::CopyRange };
        (count > 0 && source != destination).then(|| Instruction::new(opcode, destination, source, count as u32))
    }

    /// Returns the field `I` of the next instruction, which is a branch to `depth`.
    fn link_branch(&mut self, depth: u32) -> u32 {
        let address = self.stack.code.len() as u32;
        let frame = self.get_frame(depth);
        frame.loop_start.unwrap_or_else(|| std::mem::replace(&mut frame.last_branch, address))
    }

    fn emit_jump(&mut self, depth: u32, copy: Option<Instruction>) {
        self.stack.code.extend(copy);
        let target = self.link_branch(depth);
        self.stack.emit(Opcode::Jump, 0, 0, target);
    }

    /// Takes over the comparison that computed the top operand, if there is one.
    fn pop_condition(&mut self) -> Condition {
        if let Some(producer) = self.stack.find_producer()
            && let Some((_, is_right_constant)) = producer.opcode.get_branch_forms()
            && (producer.immediate as usize) < FRAME_SLOT_COUNT
        {
            self.stack.remove_producer();
            let (left, right) = (producer.b(), producer.immediate as usize);
            return Condition { comparison: producer.opcode, left, right, is_right_constant };
        }
        Condition { comparison: Opcode::I64Ne, left: self.stack.pop_slot(), right: 0, is_right_constant: true }
    }

    fn emit_branch(&mut self, condition: Condition, target: u32) {
        let (forms, _) = condition.comparison.get_branch_forms().expect("a condition has a comparison");
        let opcode = if condition.is_right_constant { forms.with_constant } else { forms.with_slot };
        self.stack.emit(opcode, condition.left, condition.right, target);
    }

    /// Emits a branch that is taken unless `condition` holds, and returns its address for [`Self::resolve_branches`].
    fn emit_inverse_branch(&mut self, condition: Condition) -> u32 {
        let (forms, _) = condition.comparison.get_branch_forms().expect("a condition has a comparison");
        self.emit_branch(Condition { comparison: forms.inverse, ..condition }, NO_BRANCH);
        self.stack.code.len() as u32 - 1
    }

    fn translate_conditional_branch(&mut self, depth: u32) {
        let condition = self.pop_condition();
        if let copy @ Some(_) = self.prepare_branch_values(depth) {
            let branch = self.emit_inverse_branch(condition);
            self.emit_jump(depth, copy);
            self.resolve_branches(branch);
        } else {
            let target = self.link_branch(depth);
            self.emit_branch(condition, target);
        }
    }

    fn translate_branch_table(&mut self, table: &BrTable<'_>) -> Result<(), ModuleError> {
        let index_slot = self.stack.pop_slot();
        let depths: Vec<_> = table.targets().chain([Ok(table.default())]).collect::<Result<_, _>>()?;
        let copies = Vec::from_iter(depths.iter().map(|&depth| self.prepare_branch_values(depth)));
        let padding = copies.iter().any(Option::is_some).then(|| Instruction::new(Opcode::Copy, 0, 0, 0));
        self.stack.emit(Opcode::JumpTable, index_slot, 1 + usize::from(padding.is_some()), table.len());
        depths.into_iter().zip(copies).for_each(|(depth, copy)| self.emit_jump(depth, copy.or(padding)));
        Ok(())
    }
}
