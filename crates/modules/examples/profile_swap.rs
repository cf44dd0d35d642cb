//! Measures each turn of a swap in the sandbox alone, with a minimal stand-in for the kernel and the escrow.
//! The module of 0.3.0 stands in for the ledger.
//!
//! `cargo run --release -p kenvat-modules --example profile_swap [MARKET_COUNT] [MODULE_DIRECTORY] [TRADER_METHOD] [AGENT_MODULE] [OPEN_OFFER_COUNT]`
//!
//! The swaps rotate through independent markets, each with its own agent module. With a few hundred, every turn finds
//! its vat outside the processor's caches, as on a node. Each agent also has `OPEN_OFFER_COUNT` offers that nobody answers.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use kenvat_interface::{
    Data, Encode, LedgerOptions, NoArguments, Outcome, Receipt, Supply, Terms, decode_payload, encode_payload,
};
use kenvat_protocol::abi::{Handle, InputKind, PEER_OBJECT, Role, Syscall};
use kenvat_protocol::{ShardId, VatId};
use kenvat_sandbox::{
    CompileLane, Engine, EngineOptions, ExecutionMode, Executor, Guest, Heap, HeapChange, Host, TurnFailure, TurnLimits,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// With these, a trader has the size that it has in `kenvat bench swap`, and a ledger has its own mapping.
const TRADER_PURSE_COUNT: u64 = 54;
const LEDGER_PURSE_COUNT: u64 = 2_000;
const SWAP_COUNT: u64 = 20_000;
const LIMITS: TurnLimits =
    TurnLimits { max_fuel: 100_000_000, is_fuel_scaled: false, max_heap_bytes: 1 << 30, max_written_bytes: 1 << 20 };
const CLIENT: u64 = VatId::new(ShardId(1), Role::Session, 1).0;
const ESCROW: u64 = VatId::new(ShardId(1), Role::Escrow, 0).0;
const ACCOUNT: u64 = VatId::new(ShardId(1), Role::Account, 1).0;

/// All handles are direct.
#[derive(Default)]
struct Message {
    target: Handle,
    reply: Handle,
    sender: u64,
    method: Vec<u8>,
    payload: Vec<u8>,
    handles: Vec<Handle>,
}

#[derive(Default)]
struct Kernel {
    current_vat: u64,
    time_us: u64,
    input: Vec<u8>,
    /// One c-list for all vats, which only grows.
    slots: Vec<Handle>,
    /// The arguments of this turn's `Send` and `Reply` syscalls, with their slices copied to `sent_bytes`.
    sent_arguments: Vec<[u64; 12]>,
    sent_bytes: Vec<u8>,
}

impl Host for Kernel {
    fn handle_syscall(&mut self, operation: u32, address: u32, guest: &mut Guest<'_>) -> Result<i64, TurnFailure> {
        let arguments = match Syscall::from_code(operation) {
            Some(Syscall::Send) => guest.read_words(address.into())?,
            Some(Syscall::Reply) => {
                let [kind, value, status, payload, payload_length, handles, count] =
                    guest.read_words(address.into())?;
                assert_eq!(status, 0, "{}", String::from_utf8_lossy(guest.read(payload, payload_length)?));
                [kind, value, 0, 0, payload, payload_length, handles, count, 0, 0, 0, 0]
            }
            Some(Syscall::ReadInput) => {
                return guest.write(guest.read_words::<1>(address.into())?[0], &self.input).map(|()| 0);
            }
            Some(Syscall::GetVatId) => {
                return Ok(self.slots[guest.read_words::<2>(address.into())?[1] as usize - 1].kind as i64);
            }
            Some(Syscall::GetRandom) => {
                return guest.write(guest.read_words::<1>(address.into())?[0], &self.time_us.to_be_bytes()).map(|()| 0);
            }
            Some(Syscall::ReadSection) => {
                let [name, name_length, output, length] = guest.read_words(address.into())?;
                let name = String::from_utf8_lossy(guest.read(name, name_length)?);
                let section = guest.module().find_custom_section(&name).expect("the script has the section");
                return guest.write(output, &section[..length as usize]).map(|()| section.len() as i64);
            }
            Some(Syscall::GetQuota) => return Ok(1_000_000),
            _ => return Ok(0),
        };
        for (index, element_bytes) in [(2, 1), (4, 1), (6, size_of::<Handle>() as u64)] {
            self.sent_bytes.extend_from_slice(guest.read(arguments[index], arguments[index + 1] * element_bytes)?);
        }
        self.sent_arguments.push(arguments);
        Ok(0)
    }
}

impl Kernel {
    fn export_handle(&self, kind: u64, value: u64) -> Handle {
        match kind {
            Handle::SLOT => self.slots[value as usize - 1],
            Handle::OWN => Handle { kind: self.current_vat, value },
            _ => Handle { kind, value },
        }
    }

    fn import_handle(&mut self, handle: Handle) -> [u64; 2] {
        if handle.kind == self.current_vat {
            [Handle::OWN, handle.value]
        } else if handle == Handle::NONE || Role::from_vat_id(self.current_vat) != Some(Role::Contract) {
            [handle.kind, handle.value]
        } else {
            self.slots.push(handle);
            [Handle::SLOT, self.slots.len() as u64]
        }
    }

    fn prepare_input(&mut self, kind: InputKind, message: &Message) {
        (self.current_vat, self.time_us) = (message.target.kind & !Handle::REPLY_FLAG, self.time_us + 1000);
        let mut words = vec![kind as u64, message.target.value];
        words.extend(self.import_handle(message.reply));
        words.extend([message.sender, ACCOUNT, self.time_us, self.current_vat]);
        words
            .extend([message.handles.len() as u64 | (message.method.len() as u64) << 32, message.payload.len() as u64]);
        words.extend(message.handles.iter().flat_map(|&handle| self.import_handle(handle)));
        self.input = words.iter().flat_map(|word| word.to_le_bytes()).collect();
        self.input.extend(message.method.iter().chain(&message.payload));
    }

    fn take_messages(&mut self) -> Vec<Message> {
        let mut bytes = std::mem::replace(&mut self.sent_bytes, Vec::with_capacity(1024)).into_iter();
        let sent_arguments = std::mem::replace(&mut self.sent_arguments, Vec::with_capacity(4));
        Vec::from_iter(sent_arguments.iter().map(|words| {
            let [method, payload, table] =
                [words[3], words[5], words[7] * 16].map(|length| Vec::from_iter(bytes.by_ref().take(length as usize)));
            let table = table.as_chunks().0.iter().map(|&entry| u128::from_le_bytes(entry));
            let handles = table.map(|entry| self.export_handle(entry as u64, (entry >> 64) as u64)).collect();
            let reply = match words[8] {
                0 => self.export_handle(words[9], words[10]),
                call_id => Handle { kind: self.current_vat | Handle::REPLY_FLAG, value: call_id },
            };
            let target = self.export_handle(words[0], words[1]);
            Message { target, reply, sender: self.current_vat, method, payload, handles }
        }))
    }
}

/// A turn's name, and its nanoseconds, fuel, patch bytes and sent bytes.
type Sample = (String, [u64; 4]);

#[derive(Clone, Copy)]
struct OpenOffer {
    ledger: u64,
    hold: (u64, u64),
    destination: Handle,
    receipt: Handle,
}

struct Profiler {
    offers: BTreeMap<u64, OpenOffer>,
    executor: Executor,
    kernel: Kernel,
    vats: BTreeMap<u64, (&'static str, Heap)>,
    samples: Vec<Sample>,
}

impl Profiler {
    fn run_turn(&mut self, kind: InputKind, message: &Message) -> Vec<Message> {
        self.kernel.prepare_input(kind, message);
        let (name, heap) = self.vats.get_mut(&self.kernel.current_vat).expect("the vat was spawned");
        let (start, mut patch_bytes) = (Instant::now(), 0);
        heap.prefetch_memory();
        let outcome = self.executor.run_turn(heap, self.kernel.input.len() as u32, LIMITS, &mut self.kernel);
        self.executor.drain_changes(heap, |(HeapChange::Header(patch) | HeapChange::Page { patch, .. })| {
            patch_bytes += patch.len() as u64;
        });
        let figures =
            [start.elapsed().as_nanos() as u64, outcome.fuel_used, patch_bytes, self.kernel.sent_bytes.len() as u64];
        outcome.result.expect("the turn succeeds");
        let method = if kind == InputKind::Call { String::from_utf8_lossy(&message.method) } else { "(reply)".into() };
        self.samples.push((format!("{name} {method}"), figures));
        self.kernel.take_messages()
    }

    /// Stands in for the escrow, which runs outside the sandbox.
    fn run_escrow(&mut self, mut call: Message) -> Vec<Message> {
        let create_call = |target, reply, method: &str, arguments: &dyn Encode| {
            let (payload, handles) = encode_payload(arguments);
            Message { target, reply, sender: ESCROW, method: method.into(), payload, handles }
        };
        if call.method == b"swap" {
            let (left_id, right_id) = decode_payload(&call.payload, &mut []).expect("the proposal is valid");
            let [left, right] = [left_id, right_id].map(|id| self.offers.remove(&id).expect("the offer is open"));
            return Vec::from([(left, right), (right, left)].map(|(payer, payee)| {
                let ledger = Handle { kind: payer.ledger, value: PEER_OBJECT };
                create_call(ledger, payee.receipt, "pay", &(payer.hold, payee.destination, ACCOUNT))
            }));
        }
        let (id, hold, account, agent, destination, terms, _): (u64, _, u64, Handle, Handle, Terms, Data) =
            decode_payload(&call.payload, &mut call.handles).expect("the offer is valid");
        self.offers.insert(id, OpenOffer { ledger: call.sender, hold, destination, receipt: call.reply });
        let view = (id, account, call.sender, terms.give, destination.kind, terms.want, u64::MAX, true);
        vec![create_call(agent, Handle::NONE, "handle_offer", &(Handle { kind: ESCROW, value: 0 }, view, terms.data))]
    }

    fn spawn_vat(&mut self, name: &'static str, role: Role, arguments: &dyn Encode) -> Handle {
        let directory = std::env::args().nth(2).unwrap_or(concat!(env!("CARGO_MANIFEST_DIR"), "/wasm").into());
        let file_name = std::env::args().nth(4).filter(|_| name == "swap-agent").unwrap_or(name.into());
        let mut code = match role {
            Role::Ledger => include_bytes!("../../core/vats/wasm/ledger-0.3.0.wasm").to_vec(),
            _ => std::fs::read(format!("{directory}/{file_name}.wasm")).expect("MODULE_DIRECTORY has the module"),
        };
        if name == "swap-agent" {
            // A custom section without a name makes the module distinct.
            code.extend([0, 9, 0].into_iter().chain((self.vats.len() as u64).to_le_bytes()));
        }
        let engine = self.executor.engine();
        let module = if name == "swap-agent" { engine.load_module(&code) } else { engine.load_system_module(&code) };
        let module = module.expect("the module is valid");
        if let Some(job) = engine.poll_compile_job(CompileLane::Simple) {
            job.run_without_limits().expect("the module compiles");
        }
        let root = Handle { kind: VatId::new(ShardId(1), role, self.vats.len() as u64).0, value: 0 };
        self.vats.insert(root.kind, (name, Heap::new(&module)));
        self.run_turn(
            InputKind::Start,
            &Message { target: root, payload: encode_payload(arguments).0, ..Message::default() },
        );
        root
    }

    /// Returns an agent, and two traders whose purses 0 and 1 are of the same two ledgers.
    fn create_market(&mut self) -> (Handle, [Handle; 2]) {
        let agent = self.spawn_vat("swap-agent", Role::Contract, &NoArguments);
        let traders = [(); 2].map(|()| self.spawn_vat("trader", Role::Contract, &NoArguments));
        for first_key in 0..2 {
            let options = LedgerOptions::<Handle>::new("", Supply::Units(1 << 40));
            let mint = self.spawn_vat("ledger", Role::Ledger, &(options,));
            let treasury = self.run_calls(&[(mint, "get_treasury", &NoArguments)]).handles[0];
            let arguments =
                (Vec::from_iter((first_key..TRADER_PURSE_COUNT).step_by(2).map(|key| (key, treasury, 1 << 30))),);
            self.run_calls(&traders.map(|trader| (trader, "open_purses", &arguments as &dyn Encode)));
            (0..LEDGER_PURSE_COUNT).for_each(|_| _ = self.run_calls(&[(treasury, "withdraw", &(1,))]));
        }
        let open_count =
            std::env::args().nth(5).map_or(0, |count| count.parse().expect("OPEN_OFFER_COUNT is an integer"));
        for swap_id in (1_u64 << 32..).take(open_count) {
            let terms = Terms::new(1, 1).with_data(&swap_id).with_timeout(Duration::from_secs(60));
            self.run_calls(&[(traders[0], "trade", &(swap_id, agent, 0, 1, terms))]);
        }
        self.samples.clear();
        (agent, traders)
    }

    /// Runs calls until nothing is left to deliver, and returns the last reply to the client.
    fn run_calls(&mut self, calls: &[(Handle, &str, &dyn Encode)]) -> Message {
        let mut queue = VecDeque::from_iter(calls.iter().map(|&(target, method, arguments)| {
            let ((payload, handles), reply) =
                (encode_payload(arguments), Handle { kind: CLIENT | Handle::REPLY_FLAG, value: self.kernel.time_us });
            Message { target, reply, sender: CLIENT, method: method.into(), payload, handles }
        }));
        let mut last_reply = Message::default();
        while let Some(message) = queue.pop_front() {
            match message.target.kind.checked_sub(Handle::REPLY_FLAG) {
                Some(CLIENT) => last_reply = message,
                Some(_) => queue.extend(self.run_turn(InputKind::Reply, &message)),
                None if message.target.kind == ESCROW => queue.extend(self.run_escrow(message)),
                None => queue.extend(self.run_turn(InputKind::Call, &message)),
            }
        }
        last_reply
    }
}

/// Returns the median of each figure for each turn of a swap.
fn profile_swaps(mode: ExecutionMode) -> Vec<Sample> {
    let executor = Executor::new(Engine::new(EngineOptions { mode, ..EngineOptions::default() }));
    let kernel = Kernel { time_us: 1_800_000_000_000_000, ..Kernel::default() };
    let mut profiler =
        Profiler { offers: BTreeMap::new(), executor, kernel, vats: BTreeMap::new(), samples: Vec::new() };
    let market_count = std::env::args().nth(1).map_or(1, |count| count.parse().expect("MARKET_COUNT is an integer"));
    let markets = Vec::from_iter((0..market_count).map(|_| profiler.create_market()));
    let method = std::env::args().nth(3).unwrap_or("trade".into());
    for (swap_id, &(agent, traders)) in (100_000..100_000 + SWAP_COUNT).zip(markets.iter().cycle()) {
        let [left, right] = [(0, 1), (1, 0)].map(|(give_key, want_key)| {
            let terms = Terms::new(swap_id % 1000 + give_key, swap_id % 1000 + want_key).with_data(&swap_id);
            (2 * swap_id + give_key, agent, give_key, want_key, terms.with_timeout(Duration::from_secs(60)))
        });
        let reply = profiler.run_calls(&[(traders[0], &method, &left), (traders[1], &method, &right)]);
        assert_eq!(decode_payload(&reply.payload, &mut []).map(|receipt: Receipt| receipt.outcome), Ok(Outcome::Paid));
    }
    if mode == ExecutionMode::Tiered {
        println!("An agent's heap takes {} bytes.", profiler.vats[&markets[0].0.kind].1.resident_bytes());
    }
    let turn_count = profiler.samples.len() / SWAP_COUNT as usize;
    Vec::from_iter((0..turn_count).map(|turn| {
        let compute_median = |figure: usize| {
            let mut values =
                Vec::from_iter(profiler.samples[turn..].iter().step_by(turn_count).map(|sample| sample.1[figure]));
            *values.select_nth_unstable(SWAP_COUNT as usize / 2).1
        };
        (profiler.samples[turn].0.clone(), std::array::from_fn(compute_median))
    }))
}

fn main() {
    let print_row = |name: &str, cells: Vec<String>| {
        println!("{name:<26}{}", String::from_iter(cells.iter().map(|cell| format!("{cell:>16}"))));
    };
    let titles =
        ["as on a node ns", "compiled ns", "path code ns", "interpreted ns", "fuel", "patch bytes", "sent bytes"];
    print_row("turn", titles.map(String::from).into());
    let modes = [ExecutionMode::Tiered, ExecutionMode::Compiled, ExecutionMode::EagerPaths, ExecutionMode::Interpreted];
    let (profiles, mut totals) = (modes.map(profile_swaps), vec![0; titles.len()]);
    for (turn, (name, figures)) in profiles[0].iter().enumerate() {
        let times_ns = profiles.iter().map(|profile| profile[turn].1[0]);
        let figures = Vec::from_iter(times_ns.chain(figures[1..].iter().copied()));
        totals.iter_mut().zip(&figures).for_each(|(total, figure)| *total += figure);
        print_row(name, figures.iter().map(u64::to_string).collect());
    }
    print_row("total", totals.iter().map(u64::to_string).collect());
}
