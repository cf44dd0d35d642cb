//! A contract that holds purses, mints and a home makes arbitrary syscalls.
#![no_main]

use arbitrary::Arbitrary;
use kenvat_fuzz::fixture::build_contract;
use kenvat_fuzz::market::{Arguments, Market, Method, Value};
use kenvat_harness::interface::encode_payload;
use kenvat_harness::{Handle, NoArguments};
use kenvat_protocol::abi::{SCRATCH_BYTES, Syscall};

#[derive(Arbitrary, Clone, Copy, Debug)]
enum GuestHandle {
    Slot(u8),
    Own(u8),
    None,
    /// A guessed handle into a ledger, as only a system contract may use.
    Direct {
        object_id: u64,
        is_reply: bool,
    },
    Raw([u64; 2]),
}

/// One or more argument words.
#[derive(Arbitrary, Debug)]
enum Argument {
    SmallNumber(u8),
    Number(u64),
    Handle(GuestHandle),
    Slice(Vec<u8>),
    Method(Method),
    /// A payload slice and a handle slice.
    Payload(Vec<Value>, [GuestHandle; 3]),
}

#[derive(Arbitrary, Debug)]
enum Operation {
    /// A well-formed `Send`, whose many arguments would rarely arise by chance.
    Send {
        target: GuestHandle,
        method: Method,
        payload: (Vec<Value>, [GuestHandle; 3]),
        call_id: u8,
        reply: GuestHandle,
    },
    Any {
        code: u8,
        arguments: Vec<Argument>,
    },
}

/// The contract's data segment, which holds all arguments.
struct DataSegment {
    bytes: Vec<u8>,
    ledger_vat: u64,
}

impl DataSegment {
    /// Returns the address and the length.
    fn store_slice(&mut self, bytes: &[u8]) -> [u64; 2] {
        self.bytes.extend_from_slice(bytes);
        [u64::from(SCRATCH_BYTES) + (self.bytes.len() - bytes.len()) as u64, bytes.len() as u64]
    }

    fn store_words(&mut self, words: impl IntoIterator<Item = u64>) -> u64 {
        self.store_slice(&Vec::from_iter(words.into_iter().flat_map(u64::to_le_bytes)))[0]
    }

    fn encode_handle(&self, handle: GuestHandle) -> [u64; 2] {
        match handle {
            GuestHandle::Slot(slot) => [Handle::SLOT, (slot % 16).into()],
            GuestHandle::Own(object_id) => [Handle::OWN, object_id.into()],
            GuestHandle::None => [0, 0],
            GuestHandle::Direct { object_id, is_reply } => {
                [self.ledger_vat | if is_reply { Handle::REPLY_FLAG } else { 0 }, object_id]
            }
            GuestHandle::Raw(words) => words,
        }
    }

    fn encode_argument(&mut self, argument: Argument) -> Vec<u64> {
        match argument {
            Argument::SmallNumber(number) => vec![(number % 16).into()],
            Argument::Number(number) => vec![number],
            Argument::Handle(handle) => self.encode_handle(handle).into(),
            Argument::Slice(bytes) => self.store_slice(&bytes).into(),
            Argument::Method(method) => self.store_slice(method.get_name().as_bytes()).into(),
            Argument::Payload(values, handles) => {
                let handles =
                    handles.map(|handle| self.encode_handle(handle)).map(|[kind, value]| Handle { kind, value });
                let (payload, handles) = encode_payload(&Arguments(&values, &handles));
                let handles_address = self.store_words(handles.iter().flat_map(|handle| [handle.kind, handle.value]));
                [self.store_slice(&payload), [handles_address, handles.len() as u64]].concat()
            }
        }
    }

    /// Returns the instructions that make the syscall.
    fn compile_operation(&mut self, operation: Operation) -> String {
        use Argument::{Handle, Method, Payload, SmallNumber};
        let (code, arguments) = match operation {
            Operation::Send { target, method, payload: (values, handles), call_id, reply } => {
                let (payload, flags) = (Payload(values, handles), SmallNumber(0));
                (
                    Syscall::Send as u8,
                    vec![Handle(target), Method(method), payload, SmallNumber(call_id), Handle(reply), flags],
                )
            }
            Operation::Any { code, arguments } => (code % 16, arguments),
        };
        let words = Vec::from_iter(arguments.into_iter().flat_map(|argument| self.encode_argument(argument)));
        format!("(drop (call $syscall (i32.const {code}) (i32.const {})))", self.store_words(words))
    }
}

// The contract's nth successful turn, of whichever kind, executes `turns[n]`.
libfuzzer_sys::fuzz_target!(|turns: Vec<Vec<Operation>>| {
    let mut market = Market::open().unwrap();
    let mut data = DataSegment { bytes: Vec::new(), ledger_vat: market.harness.get_vat_id(market.references[0]).0 };
    let (mut body, turn_count) = (String::new(), turns.len());
    for (index, operations) in turns.into_iter().enumerate() {
        let syscalls = String::from_iter(operations.into_iter().map(|operation| data.compile_operation(operation)));
        body += &format!("(if (i32.eq (global.get $turn_index) (i32.const {index})) (then {syscalls}))");
    }
    body += "(global.set $turn_index (i32.add (global.get $turn_index) (i32.const 1)))";
    let data = String::from_iter(data.bytes.iter().map(|byte| format!("\\{byte:02x}")));
    let definitions = format!(
        r#"(memory 4) (global $turn_index (mut i32) (i32.const 0)) (data (i32.const {SCRATCH_BYTES}) "{data}")"#
    );
    if let Ok(vat) = market.harness.spawn(market.home, &build_contract(&definitions, &body), &market.references) {
        (1..turn_count).for_each(|_| _ = market.harness.start_call(vat.root, "run", &NoArguments));
    }
    market.harness.run_until_idle();
    market.check_invariants().unwrap();
});
