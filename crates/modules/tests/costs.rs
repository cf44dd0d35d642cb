//! Every built-in method and system method, with its largest arguments and with malformed ones, allocates and writes no
//! more than a multiple of what it is charged. The methods come from the objects' own descriptions, so a new one is covered.
//! A ledger's methods also run after they have waited, and on a large purse.
//! For the times, run `cargo test --release -p kenvat-modules --test costs -- --ignored --nocapture`.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "contracts/market.rs"]
mod market;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use kenvat_harness::{Handle, SpawnOptions};
use kenvat_interface::limits::{
    MAX_DATA_BYTES, MAX_IDEMPOTENCY_KEY_BYTES, MAX_ITEM_COUNT, MAX_MEMO_BYTES, MAX_METADATA_BYTES,
    MAX_SETTLEMENT_ENTRY_COUNT, MAX_SUBJECT_BYTES, MAX_WALLET_ENTRY_COUNT,
};
use kenvat_interface::{
    Allocation, Allowance, Amount, ByteString, Decode, Decoder, Encode, Fill, LedgerOptions, NoArguments, Status,
    WalletOptions, encode_payload,
};
use kenvat_protocol::codec::write_bytes;
use kenvat_protocol::message::MAX_PAYLOAD_BYTES;
use kenvat_protocol::{CodeHash, Role, ShardId, VatId};

use crate::market::{FIXTURE, ITEMS, Market, TEST_AGENT, create_terms};

/// A unit of charge is a unit of fuel, a nanosecond of a built-in object's work, or a byte of the request. The allocations
/// include those of the harness, which copies each batch and each packet.
const MAX_ALLOCATED_BYTES_PER_UNIT: f64 = 16.0;
const MAX_WRITTEN_BYTES_PER_UNIT: f64 = 2.0;
/// What the scheduler charges for a turn besides its fuel.
const TURN_FUEL: u64 = 10_000;
const PAGE_ITEM_COUNT: u64 = 256;

type Argument = Rc<dyn Encode>;

struct Cost {
    name: String,
    charge: u64,
    allocated_bytes: u64,
    written_bytes: u64,
    duration: Duration,
    is_accepted: bool,
}

#[derive(Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Description {
    interface: String,
}

#[derive(Encode)]
#[value(crate = kenvat_interface)]
struct SpawnArguments {
    code: String,
    arguments: (u64,),
}

struct AnyValue;

impl Decode<'_> for AnyValue {
    fn decode(decoder: &mut Decoder<'_>) -> kenvat_interface::Result<Self> {
        decoder.skip_value().map(|_| Self)
    }
}

struct Meter {
    market: Market,
    costs: Vec<Cost>,
    /// The source and the destination of a transfer between shards, which precedes each call so that the call waits.
    preceding_transfer: Option<(Handle, Handle)>,
}

/// Returns the largest amount, in which no two items form a range.
fn create_items(index: u64, item_count: usize) -> Amount {
    Vec::from_iter((0..item_count as u64).map(|item| index << 32 | item << 1)).into()
}

fn create_name(index: u64) -> String {
    format!("{index:0128}")
}

fn create_hash(index: u64) -> String {
    format!("{index:016x}").repeat(4)
}

/// Returns the options of the largest wallet.
fn create_wallet_options(purse: Handle, reference: Handle) -> WalletOptions {
    let names = (0..MAX_WALLET_ENTRY_COUNT as u64).map(create_name);
    WalletOptions {
        subject: "x".repeat(MAX_SUBJECT_BYTES),
        purses: names
            .clone()
            .map(|name| (name, Allowance { purse, limit: Some(1), period_us: Some(u64::MAX) }))
            .collect(),
        references: Some(names.map(|name| (name, reference)).collect()),
    }
}

/// Returns a module of the largest size, with the largest interface.
fn create_module(index: u8) -> ByteString {
    let (mut module, padding_bytes) = (FIXTURE.to_vec(), (3600 << 10) - FIXTURE.len());
    for (name, content) in [("kenvat.interface", vec![b' '; 480 << 10]), ("padding", vec![index; padding_bytes])] {
        module.push(0);
        write_bytes(&mut module, &[&[name.len() as u8], name.as_bytes(), &content].concat());
    }
    ByteString(module)
}

impl Meter {
    /// The system account pays for background work, so that counts only for the shared scans of an `audit`.
    fn read_totals(&mut self, method: &str) -> [u64; 2] {
        let mut sum_metric = |name| self.market.cluster().sum_metric(name);
        let charge = sum_metric("fuel_total")
            + sum_metric("escrow_fuel_total")
            + sum_metric("ledger_fuel_total")
            + TURN_FUEL * (sum_metric("turns_total") + sum_metric("escrow_messages_total"))
            + u64::from(method == "audit") * sum_metric("background_work_ns_total")
            + sum_metric("built_in_work_ns_total");
        [charge, sum_metric("batch_bytes_total")]
    }

    fn measure_call(&mut self, target: Handle, method: &str, arguments: &dyn Encode) {
        // Earlier calls' journal records are retired, and their charges are paid.
        self.market.advance_time(Duration::from_secs(3));
        let (initial_totals, start, mut status) = (self.read_totals(method), Instant::now(), None);
        let allocations = allocation_counter::measure(|| {
            if let Some((source, destination)) = self.preceding_transfer {
                self.market.start_call(source, "transfer", &(destination, Amount::from_items([])));
            }
            let call = self.market.start_call(target, method, arguments);
            self.market.advance_time(Duration::from_millis(30));
            status = self.market.poll_reply::<AnyValue>(call).and_then(Result::err).map(|error| error.status());
        });
        let (duration, totals) = (start.elapsed(), self.read_totals(method));
        assert_ne!(status, Some(Status::Overloaded), "{method}");
        let request_bytes = encode_payload(arguments).0.len() as u64;
        self.costs.push(Cost {
            name: format!("{method} with {request_bytes} bytes"),
            charge: totals[0] - initial_totals[0] + request_bytes,
            allocated_bytes: allocations.bytes_total,
            written_bytes: totals[1] - initial_totals[1],
            duration,
            is_accepted: status.is_none(),
        });
    }

    /// Calls each method with the arguments that `get_argument` gives for its parameters, and with malformed ones.
    fn measure_methods(
        &mut self,
        target: Handle,
        methods: Vec<(String, Vec<String>)>,
        mut get_argument: impl FnMut(&str, &str) -> Option<Argument>,
    ) {
        assert!(!methods.is_empty());
        let size_bytes = MAX_PAYLOAD_BYTES - 16;
        let malformed_arguments: [Argument; 2] =
            [Rc::new("\u{1}".repeat(size_bytes)), Rc::new(vec![[0_u8; 0]; size_bytes])];
        for (method, parameters) in methods {
            if !parameters.is_empty() {
                malformed_arguments.iter().for_each(|argument| self.measure_call(target, &method, &(&**argument,)));
            }
            let arguments = Vec::from_iter(parameters.iter().map_while(|name| get_argument(&method, name)));
            self.measure_call(target, &method, &Vec::from_iter(arguments.iter().map(|argument| &**argument)));
        }
    }

    /// Returns the text after `prefix` in the error that lists the methods of `target`.
    fn read_method_list(&mut self, target: Handle, prefix: &str) -> String {
        let error = self.market.call::<()>(target, "unknown", &NoArguments).unwrap_err();
        error.message().split_once(prefix).unwrap_or_else(|| panic!("{error}")).1.to_owned()
    }

    fn list_built_in_methods(&mut self, target: Handle) -> Vec<(String, Vec<String>)> {
        let signatures = self.read_method_list(target, "expected one of ");
        let parse_signature = |(name, parameters): (&str, &str)| {
            let separator = if parameters.starts_with('{') { "\n" } else { ", " };
            let parameters = parameters.split_terminator(separator).map(|name| name.trim_end_matches('?').to_owned());
            (name.trim_start_matches(", ").to_owned(), parameters.collect())
        };
        signatures.split(')').filter_map(|signature| signature.split_once('(')).map(parse_signature).collect()
    }

    fn list_ledger_methods(&mut self, target: Handle) -> Vec<(String, Vec<String>)> {
        let (names, home) = (self.read_method_list(target, "expected one of: "), self.market.home);
        let Description { interface } = self.market.call(home, "describe", &(target,)).unwrap();
        let lines =
            Vec::from_iter(interface.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap()));
        // A method that takes an idempotency key is described both with and without it.
        let count_parameters = |line: &&serde_json::Value| line["parameters"].as_array().map(Vec::len);
        let list_parameters = |name: &str| {
            let line = lines.iter().filter(|line| line["method"] == name).max_by_key(count_parameters)?;
            Some(
                line["parameters"]
                    .as_array()?
                    .iter()
                    .map(|parameter| parameter["name"].as_str().unwrap().into())
                    .collect(),
            )
        };
        names.split(", ").map(|name| (name.to_owned(), list_parameters(name).unwrap_or_default())).collect()
    }

    fn measure_built_in_objects(&mut self) {
        let (market, options) = (&mut self.market, SpawnOptions { is_upgradable: true, shard: None });
        let (home, administration) = (market.home, market.administration());
        let module = create_module(0);
        let vat = market.spawn_with_options(home, &module.0, &(0,), options).unwrap();
        let hash: String = market.call(home, "upload", &(&module,)).unwrap();
        let methods = Vec::from_iter((0..32).map(create_hash));
        let methods = Vec::from_iter(methods.iter().map(String::as_str));
        let reference = market.attenuate(vat.root, Some(&methods), None).unwrap();
        let (ledger, vat_id) = (market.open_ledger(ITEMS), market.get_vat_id(vat.root).0);
        let ledger_id = market.get_vat_id(ledger.mint).0;
        // Every listing and the log have a full page.
        for index in 1..=PAGE_ITEM_COUNT {
            market.start_call(home, "set_reference", &(create_name(index), reference));
            market.start_call(home, "publish", &(create_name(index), reference));
            market.start_call(home, "export_token", &(reference, create_hash(index), "x".repeat(512)));
            market.start_call(administration, "create_account", &(create_name(index), create_hash(1000 + index)));
            market.start_call(ledger.public_facet, "create_purse", &NoArguments);
            market.start_call(vat.root, "add_then_panic", &(1,));
        }
        market.run_until_idle();
        let other_vat = market.spawn_fixture().root;
        let (other_vat_id, mut serial) = (market.get_vat_id(other_vat).0, 10_000);
        let mut last_upload = CodeHash::default();
        for target in [home, vat.control, administration] {
            let methods = self.list_built_in_methods(target);
            self.measure_methods(target, methods, |method, parameter| {
                serial += 1;
                let is_new =
                    ["set_reference", "publish", "export_token", "create_account", "rotate_token"].contains(&method);
                let index = if is_new { serial } else { 1 };
                Some(match parameter {
                    "name" => Rc::new(create_name(index)),
                    "path" => Rc::new(format!("alice/{}", create_name(2))),
                    "token_hash" => Rc::new(create_hash(index)),
                    "label" => Rc::new("x".repeat(512)),
                    "reference" => Rc::new(if target == home { reference } else { administration }),
                    "ledger" if target == home => Rc::new(ledger.mint),
                    "ledger" => Rc::new(ledger_id),
                    "module" => {
                        let module = create_module(serial as u8);
                        last_upload = CodeHash::from_code(&module.0);
                        Rc::new(module)
                    }
                    "code_hash" => Rc::new(last_upload.to_string()),
                    "account" if method == "rotate_token" => Rc::new(create_name(1)),
                    "account" if method == "delete_account" => Rc::new(create_name(2)),
                    "account" | "sweep_to" => Rc::new("alice"),
                    "session" => Rc::new(VatId::new(ShardId::ROOT, Role::Session, 1 << 30).0),
                    "size_bytes" => Rc::new(1 << 30),
                    "is_disabled" => Rc::new(false),
                    "subject" => Rc::new("x".repeat(MAX_SUBJECT_BYTES)),
                    _ if method == "create_wallet" => Rc::new(create_wallet_options(ledger.treasury, reference)),
                    "vat" => Rc::new(if method == "recover_control" { vat_id } else { other_vat_id }),
                    "shard" => Rc::new(1),
                    "quotas" => Rc::new(BTreeMap::from([("max_names", 1 << 20)])),
                    "options" if method == "create_ledger" => Rc::new(LedgerOptions::<Handle>::new("coin", ITEMS)),
                    _ if method == "spawn" => Rc::new(SpawnArguments { code: hash.clone(), arguments: (0,) }),
                    _ if parameter.starts_with("{code") => Rc::new(BTreeMap::from([("code", hash.clone())])),
                    _ => return None,
                })
            });
        }
    }

    fn measure_ledger(&mut self, has_journal: bool, is_waiting: bool) {
        let ledger = self.market.open_ledger(ITEMS);
        if has_journal {
            self.market.call::<()>(ledger.mint, "enable_journal", &(10_000,)).unwrap();
        }
        let purse = self.market.open_purse(ledger, create_items(0, MAX_ITEM_COUNT));
        let auditor = self.market.query(ledger.mint, "get_auditor");
        self.preceding_transfer = is_waiting.then(|| (self.open_remote_purse(ledger.treasury), ledger.treasury));
        let mut serial = 0;
        for target in [ledger.treasury, ledger.mint, ledger.public_facet, auditor] {
            let methods = self.list_ledger_methods(target);
            self.measure_methods(target, methods, |_, parameter| {
                serial += 1;
                let items = create_items(serial, MAX_ITEM_COUNT);
                Some(match parameter {
                    "destination" => Rc::new(purse),
                    "source" => Rc::new(ledger.treasury),
                    "amount" => Rc::new(items),
                    "memo" => Rc::new("x".repeat(MAX_MEMO_BYTES)),
                    "metadata" => Rc::new("x".repeat(MAX_METADATA_BYTES)),
                    "agent" | "listener" => Rc::new(TEST_AGENT),
                    "terms" => Rc::new(create_terms(items.clone(), items).with_data(&"x".repeat(MAX_DATA_BYTES - 3))),
                    "offer_key" | "limit" | "purse_id" | "account" | "item" => Rc::new(1),
                    "idempotency_key" => Rc::new(format!("{serial:0MAX_IDEMPOTENCY_KEY_BYTES$}")),
                    "partition" if has_journal => Rc::new(0),
                    _ => return None,
                })
            });
        }
    }

    fn open_remote_purse(&mut self, purse: Handle) -> Handle {
        let location = BTreeMap::from([("spread", self.market.get_vat_id(purse).shard().0)]);
        self.market.call(purse, "withdraw", &(Amount::from_items([]), location)).unwrap()
    }

    /// Each item of an amount is in another chunk of the purse, and the purse has a page of the largest offers.
    fn measure_large_purse(&mut self) {
        const AMOUNT_COUNT: u64 = 32;
        let ledger = self.market.open_ledger(ITEMS);
        let [purse, destination] = [(); 2].map(|()| self.market.open_purse(ledger, Amount::from_items([])));
        let create_amount =
            |index| Amount::from_items((0..MAX_ITEM_COUNT as u64).map(|item| 2 * (item * AMOUNT_COUNT + index)));
        for index in 0..AMOUNT_COUNT {
            self.market.transfer(ledger.treasury, purse, create_amount(index)).unwrap();
        }
        for index in 1..=64 {
            let terms = create_terms(create_items(index, MAX_ITEM_COUNT), []).with_timeout(Duration::from_secs(3600));
            self.market.open_offer(ledger.treasury, purse, terms);
        }
        let remote_purse = self.open_remote_purse(purse);
        for (index, is_waiting) in [(0, false), (1, true)] {
            self.preceding_transfer = is_waiting.then_some((remote_purse, purse));
            self.measure_call(purse, "transfer", &(destination, create_amount(index)));
            self.measure_call(purse, "list_items", &NoArguments);
            self.preceding_transfer = is_waiting.then_some((remote_purse, ledger.treasury));
            self.measure_call(ledger.treasury, "list_holds", &NoArguments);
        }
    }

    fn measure_escrow(&mut self) {
        let ledger = self.market.open_ledger(ITEMS);
        // Offers with consecutive indexes want each other's items.
        let open_offers = |market: &mut Market, indexes: std::ops::Range<u64>, item_count| {
            Vec::from_iter(indexes.map(|index| {
                let terms = create_terms(create_items(index, item_count), create_items(index ^ 1, item_count));
                market.open_offer(ledger.treasury, ledger.treasury, terms.with_timeout(Duration::from_secs(3600)))
            }))
        };
        let pair = open_offers(&mut self.market, 0..2, MAX_ITEM_COUNT / 2);
        let rejected = open_offers(&mut self.market, 2..3, MAX_ITEM_COUNT);
        let count = MAX_SETTLEMENT_ENTRY_COUNT;
        let offers = open_offers(&mut self.market, 4..4 + count as u64, MAX_ITEM_COUNT / count);
        let allocations = Vec::from_iter(offers.iter().map(|offer| Allocation {
            offer_id: offer.view.id,
            payout: offer.view.want.clone(),
            change: None,
        }));
        // Each of the largest offers with `min_fill` gets one item of the other, and an empty offer ends.
        let item_count = MAX_ITEM_COUNT / 2;
        let fills = [(1000, 1001), (1001, 1000)].map(|(give_index, want_index)| {
            let [give, want] = [give_index, want_index].map(|index| create_items(index, item_count));
            let (spent, payout) = ([give.items()[0]], [want.items()[0]]);
            let terms = create_terms(give, want).with_min_fill(1);
            Fill::new(self.market.open_offer(ledger.treasury, ledger.treasury, terms).view.id, payout, spent)
        });
        let empty_offer = self.market.open_offer(ledger.treasury, ledger.treasury, create_terms([], []));
        let fills = [&fills[..], &[Fill::new(empty_offer.view.id, [], [])]].concat();
        self.measure_call(empty_offer.escrow, "settle", &(NoArguments, NoArguments, fills));
        let inspection = self.market.get_escrow_inspection(pair[0].escrow);
        let names = self.read_method_list(inspection, "expected one of: ");
        self.measure_methods(
            inspection,
            names.split(", ").map(|name| (name.to_owned(), Vec::new())).collect(),
            |_, _| None,
        );
        let methods = [
            ("swap", &["left_id", "right_id"]),
            ("settle", &["allocations", "fees"]),
            ("reject", &["offer_id", "reason"]),
        ];
        let methods = methods.map(|(name, parameters)| (name.to_owned(), parameters.map(String::from).into()));
        self.measure_methods(pair[0].escrow, methods.into(), |_, parameter| {
            Some(match parameter {
                "left_id" => Rc::new(pair[0].view.id),
                "right_id" => Rc::new(pair[1].view.id),
                "offer_id" => Rc::new(rejected[0].view.id),
                "allocations" => Rc::new(allocations.clone()),
                "fees" => Rc::new([0_u8; 0]),
                _ => Rc::new("x".repeat(MAX_PAYLOAD_BYTES - 32)),
            })
        });
    }
}

fn measure_all_methods() -> Vec<Cost> {
    let groups: [fn(&mut Meter); 6] = [
        Meter::measure_built_in_objects,
        |meter| meter.measure_ledger(false, false),
        |meter| meter.measure_ledger(true, false),
        |meter| meter.measure_ledger(true, true),
        Meter::measure_large_purse,
        Meter::measure_escrow,
    ];
    let measure_group = |measure: fn(&mut Meter)| {
        let mut meter = Meter { market: Market::default(), costs: Vec::new(), preceding_transfer: None };
        measure(&mut meter);
        meter.costs
    };
    groups.into_iter().flat_map(measure_group).collect()
}

fn assert_charges_cover(costs: impl Iterator<Item = Cost>) {
    let mut excesses = Vec::new();
    for Cost { name, charge, allocated_bytes, written_bytes, .. } in costs {
        if allocated_bytes as f64 > MAX_ALLOCATED_BYTES_PER_UNIT * charge as f64
            || written_bytes as f64 > MAX_WRITTEN_BYTES_PER_UNIT * charge as f64
        {
            excesses.push(format!("{name}: {allocated_bytes} allocated, {written_bytes} written, {charge} charged"));
        }
    }
    assert!(excesses.is_empty(), "{excesses:#?}");
}

#[test]
fn no_method_allocates_or_writes_more_than_its_charge_covers() {
    let costs = measure_all_methods();
    assert!(costs.iter().filter(|cost| cost.is_accepted).count() >= 70, "the arguments are not legal");
    assert_charges_cover(costs.into_iter());
}

#[test]
#[ignore = "a measurement"]
fn measure_method_time_per_charge() {
    for Cost { name, charge, allocated_bytes, written_bytes, duration, is_accepted } in measure_all_methods() {
        let [time_ns, allocated, written] =
            [duration.as_nanos() as u64, allocated_bytes, written_bytes].map(|value| value as f64 / charge as f64);
        let outcome = if is_accepted { "accepted" } else { "refused" };
        println!(
            "{name}, {outcome}: {charge} charged; per unit {time_ns:.2} ns, {allocated:.2} allocated, {written:.2} written"
        );
    }
}
