//! Builds programs for `interpreter.wat`, with which a test makes a contract do anything that the ABI allows.

use std::fmt::Write;

use bytes::Bytes;
use kenvat_protocol::abi::{Handle, InputHeader, InputKind, Syscall};

const REPETITION_ADDRESS: u64 = 128;
const RESULT_ADDRESS: u64 = 256;
pub const INPUT_ADDRESS: u64 = 8192;
/// Where the input's handles start, or its payload if it has neither handles nor a method.
pub const CONTENT_ADDRESS: u64 = INPUT_ADDRESS + size_of::<InputHeader>() as u64;
/// The start of a page of checkpointed memory that programs can use freely.
pub const HEAP_ADDRESS: u64 = 65_536;
const HANDLER_ADDRESS: u64 = 131_072;
/// The interpreter does not reply to calls of this object.
pub const SILENT_OBJECT: u64 = 1;

/// An argument of an instruction.
#[derive(Clone)]
pub enum Word {
    Literal(u64),
    /// The word at this address.
    Load(u64),
    /// A pointer to these bytes.
    Data(Vec<u8>),
}
pub use Word::{Data, Literal, Load};

pub type HandleWords = [Word; 2];
pub const INPUT_ID: Word = Load(INPUT_ADDRESS + std::mem::offset_of!(InputHeader, id) as u64);
pub const INPUT_TIME: Word = Load(INPUT_ADDRESS + std::mem::offset_of!(InputHeader, time_us) as u64);
pub const REPLY_ADDRESS: u64 = INPUT_ADDRESS + std::mem::offset_of!(InputHeader, reply) as u64;
/// Counts down to 1 during [`Program::repeat`].
pub const REPETITION: Word = Load(REPETITION_ADDRESS);
pub const EMPTY: [Word; 2] = [Literal(0), Literal(0)];

pub fn load_handle(address: u64) -> HandleWords {
    [Load(address), Load(address + 8)]
}

pub fn load_result(instruction_index: u64) -> Word {
    Load(RESULT_ADDRESS + 8 * instruction_index)
}

pub fn create_slot_handle(name: Word) -> HandleWords {
    [Literal(Handle::SLOT), name]
}

pub fn create_own_handle(object_id: Word) -> HandleWords {
    [Literal(Handle::OWN), object_id]
}

pub fn create_slice(bytes: impl AsRef<[u8]>) -> [Word; 2] {
    [Data(bytes.as_ref().to_vec()), Literal(bytes.as_ref().len() as u64)]
}

/// The arguments of [`Syscall::Send`].
pub struct Send {
    pub target: HandleWords,
    pub method: [Word; 2],
    pub payload: [Word; 2],
    pub handles: [Word; 2],
    pub call_id: u64,
    pub reply: HandleWords,
    pub flags: u64,
}

impl Send {
    pub fn to(target: HandleWords) -> Self {
        Self { target, method: create_slice("run"), payload: EMPTY, handles: EMPTY, call_id: 0, reply: EMPTY, flags: 0 }
    }
}

#[derive(Clone, Default)]
pub struct Program {
    /// The operation, its repetitions and its arguments.
    instructions: Vec<(u32, u32, Vec<Word>)>,
}

impl Program {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn push_instruction(mut self, operation: u32, arguments: &[&[Word]]) -> Self {
        self.instructions.push((operation, 1, arguments.concat()));
        self
    }

    pub fn call_kernel(self, syscall: Syscall, arguments: &[&[Word]]) -> Self {
        self.push_instruction(syscall as u32, arguments)
    }

    /// Runs the last instruction `count` times.
    pub fn repeat(mut self, count: u32) -> Self {
        self.instructions.last_mut().unwrap().1 = count;
        self
    }

    pub fn get_word(self, word: Word) -> Self {
        self.push_instruction(100, &[&[word]])
    }

    pub fn copy_bytes(self, destination: u64, source: u64, length: u64) -> Self {
        self.push_instruction(101, &[&[destination, source, length].map(Literal)])
    }

    /// Adds to the word at [`HEAP_ADDRESS`], and has the sum as its result.
    pub fn add_to_counter(self, amount: Word) -> Self {
        self.push_instruction(102, &[&[Literal(HEAP_ADDRESS), amount]])
    }

    /// Traps if `divisor` is zero.
    pub fn divide_words(self, dividend: Word, divisor: Word) -> Self {
        self.push_instruction(103, &[&[dividend, divisor]])
    }

    pub fn spin_loop(self, iteration_count: u32) -> Self {
        self.push_instruction(104, &[&[Literal(iteration_count.into())]])
    }

    pub fn grow_memory(self, page_count: u64) -> Self {
        self.push_instruction(105, &[&[Literal(page_count)]])
    }

    pub fn fill_memory(self, address: u64, byte: u8, length: u64) -> Self {
        self.push_instruction(106, &[&[address, byte.into(), length].map(Literal)])
    }

    pub fn overflow_stack(self) -> Self {
        self.push_instruction(107, &[])
    }

    pub fn send_call(self, send: Send) -> Self {
        let Send { target, method, payload, handles, call_id, reply, flags } = send;
        let arguments = [&target[..], &method, &payload, &handles, &[Literal(call_id)], &reply, &[Literal(flags)]];
        self.call_kernel(Syscall::Send, &arguments)
    }

    /// Sends a message to own object `value`, which the harness collects.
    pub fn report_word(self, value: Word) -> Self {
        self.send_call(Send::to(create_own_handle(value)))
    }

    pub fn send_reply(self, handle: HandleWords) -> Self {
        self.call_kernel(Syscall::Reply, &[&handle])
    }

    pub fn drop_handle(self, handle: HandleWords) -> Self {
        self.call_kernel(Syscall::Drop, &[&handle])
    }

    pub fn set_timer(self, id: Word, deadline_us: u64) -> Self {
        self.call_kernel(Syscall::SetTimer, &[&[id, Literal(deadline_us)]])
    }

    pub fn cancel_timer(self, id: Word, deadline_us: u64) -> Self {
        self.call_kernel(Syscall::CancelTimer, &[&[id, Literal(deadline_us)]])
    }

    pub fn log_text(self, text: &str) -> Self {
        self.call_kernel(Syscall::Log, &[&[Literal(3)], &create_slice(text)])
    }

    pub fn abort_turn(self, text: &str) -> Self {
        self.call_kernel(Syscall::Abort, &[&create_slice(text)])
    }

    pub fn attenuate_handle(self, handle: HandleWords, methods: &str, expiry_us: u64) -> Self {
        self.call_kernel(Syscall::Attenuate, &[&handle, &create_slice(methods), &[Literal(expiry_us)]])
    }

    pub fn encode(&self) -> Bytes {
        let mut words = vec![self.instructions.len() as u64];
        let mut data = Vec::new();
        for (operation, repetition_count, arguments) in &self.instructions {
            let mut instruction = [0; 15];
            instruction[0] = u64::from(*repetition_count) << 32 | u64::from(*operation);
            for (index, argument) in arguments.iter().enumerate() {
                instruction[1] |= u64::from(matches!(argument, Load(_))) << index;
                instruction[2] |= u64::from(matches!(argument, Data(_))) << index;
                instruction[3 + index] = match argument {
                    Literal(word) | Load(word) => *word,
                    Data(bytes) => {
                        data.extend(bytes);
                        (8 + 120 * self.instructions.len() + data.len() - bytes.len()) as u64
                    }
                };
            }
            words.extend(instruction);
        }
        words.into_iter().flat_map(u64::to_le_bytes).chain(data).collect()
    }
}

/// Returns the interpreter, with the programs that it runs for inputs other than `Start` and `Call`.
pub fn build_module(handlers: &[(InputKind, Program)]) -> Bytes {
    let mut text = include_str!("interpreter.wat").to_owned();
    for (kind, program) in handlers {
        write!(text, "(data (i32.const {}) \"", HANDLER_ADDRESS + 4096 * *kind as u64).unwrap();
        program.encode().iter().for_each(|byte| write!(text, "\\{byte:02x}").unwrap());
        text += "\")";
    }
    wat::parse_str(text).unwrap().into()
}
