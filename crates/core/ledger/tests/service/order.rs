//! Random programs under random delays and failovers. The specification is the same program with one call at a time.

use std::collections::BTreeMap;
use std::ops::Range;

use kenvat_interface::{
    AccountUsage, Amount, Handle, HoldInfo, ItemRange, JournalEntry, JournalPage, NoArguments, OutcomeSearch, Page,
    PolicyRequest, PurseInfo, Statement, SubmittedOffer, Supply, Terms,
};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::{Status, VatId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{AGENT, CallId, Cluster, POLICY, REFERENCE, SHARD_COUNT, SUPPLY, get_caller, place_on};

/// The policy vetoes this amount.
const VETOED_AMOUNT: u64 = 4;

/// `source` and `destination` are indexes into the references of a [`World`].
#[derive(Clone, Copy, Debug)]
struct ProgramCall {
    caller: VatId,
    method: &'static str,
    source: usize,
    destination: usize,
    amount: u64,
    key: Option<&'static str>,
}

#[derive(Clone, Debug)]
struct Program {
    has_policy: bool,
    has_journal: bool,
    /// Purse `index` then has the items from `10 * index` on.
    has_items: bool,
    /// The shard and the balance of each purse.
    purses: Vec<(u32, u64)>,
    calls: Vec<ProgramCall>,
}

struct World {
    cluster: Cluster,
    mint: ObjectReference,
    auditor: ObjectReference,
    public_facet: ObjectReference,
    has_items: bool,
    purse_ids: Vec<u64>,
    /// The treasury and the purses, and then a spending facet of each purse.
    references: Vec<ObjectReference>,
    purse_count: usize,
}

/// The status and the payload of each answer, and the final balances.
type Outcome = (Vec<Option<(Status, String)>>, Vec<Option<u64>>);

fn is_approved(request: &PolicyRequest) -> bool {
    request.amount.as_ref().is_none_or(|amount| amount.count() != VETOED_AMOUNT)
}

impl Program {
    fn generate(random: &mut impl Rng, caller_count: u32, call_counts: Range<usize>, methods: &[&'static str]) -> Self {
        let (has_policy, shard_count) = (random.random_ratio(1, 3), random.random_range(2..=SHARD_COUNT));
        let purses = Vec::from_iter(
            (0..random.random_range(2..5)).map(|_| (random.random_range(1..=shard_count), random.random_range(0..6))),
        );
        let callers = Vec::from_iter(
            (0..caller_count)
                .map(|index| VatId(get_caller(random.random_range(1..=SHARD_COUNT)).0 + (u64::from(index) << 24))),
        );
        let calls = Vec::from_iter((0..random.random_range(call_counts)).map(|_| {
            let method = methods[random.random_range(0..methods.len())];
            let facet_offset = if random.random_ratio(1, 5) { purses.len() } else { 0 };
            ProgramCall {
                caller: callers[random.random_range(0..callers.len())],
                method,
                source: if random.random_ratio(1, 12) {
                    0
                } else {
                    random.random_range(1..=purses.len()) + facet_offset
                },
                destination: random.random_range(0..=purses.len()),
                amount: random.random_range(0..5),
                key: ["a", "b"].get(random.random_range(0..5)).copied(),
            }
        }));
        Self { has_policy, has_journal: false, has_items: false, purses, calls }
    }
}

/// The entries of different purses have no order.
fn describe_entries(entries: &[JournalEntry]) -> String {
    let mut changes = Vec::from_iter(entries.iter().map(|entry| format!("{:?} {:?}", entry.kind, entry.amount)));
    changes.sort_unstable();
    changes.join(", ")
}

impl World {
    fn new(program: &Program) -> Self {
        let (mut cluster, has_items) = (Cluster::new(), program.has_items);
        let supply = if has_items { Supply::Items(ItemRange { first: 0, last: 99 }) } else { Supply::Units(SUPPLY) };
        let mint = cluster.create_ledger_with_supply(supply, program.has_policy);
        let [treasury, auditor, public_facet] = ["get_treasury", "get_auditor", "get_ledger"]
            .map(|method| cluster.call(&mint, method, &NoArguments, &[]).get_reference());
        let mut references = vec![treasury];
        for (index, &(shard, count)) in (1..).zip(&program.purses) {
            let amount = if has_items { Amount::from_items(10 * index..10 * index + count) } else { count.into() };
            references.push(cluster.call(&references[0], "withdraw", &(amount, place_on(shard)), &[]).get_reference());
        }
        let purse_count = references.len();
        let purse_ids =
            references.iter().map(|purse| cluster.call(purse, "get_id", &NoArguments, &[]).decode()).collect();
        for index in 1..purse_count {
            references.push(cluster.call(&references[index], "create_spending_facet", &(5,), &[]).get_reference());
        }
        if program.has_journal {
            cluster.call(&mint, "enable_journal", &(1000,), &[]).decode::<()>();
        }
        Self { cluster, mint, auditor, public_facet, has_items, purse_ids, references, purse_count }
    }

    fn start_call(
        &mut self,
        &ProgramCall { caller, method, source, destination, amount: number, key }: &ProgramCall,
    ) -> CallId {
        let (cluster, mint, no_text) = (&mut self.cluster, &self.mint, None::<&str>);
        let purse_index = if source < self.purse_count { source } else { source + 1 - self.purse_count };
        let (purse_id, offer_key) = (self.purse_ids[purse_index], number % 2);
        let item = if method == "issue" { 0 } else { 10 * purse_index as u64 } + number % 3;
        let amount = if self.has_items { Amount::from([item]) } else { number.into() };
        let terms = Terms { timeout_us: Some(1), ..Terms::new(amount.clone(), 0) };
        let (source, destination) = (&self.references[source], &self.references[destination]);
        match method {
            "transfer" => {
                cluster.start_call(caller, source, method, &(REFERENCE, amount, no_text, key), &[destination])
            }
            "deposit" => cluster.start_call(caller, destination, method, &(REFERENCE, amount), &[source]),
            "issue" => {
                let metadata = self.has_items.then(|| number.to_string());
                cluster.start_call(caller, mint, method, &(REFERENCE, amount, metadata, key), &[destination])
            }
            "redeem" => cluster.start_call(caller, mint, method, &(REFERENCE, amount, key), &[source]),
            "seize" => cluster.start_call(caller, mint, method, &(purse_id, amount, no_text, key), &[]),
            "withdraw" => {
                cluster.start_call(caller, source, method, &(amount, place_on(number as u32 % 4 + 1), key), &[])
            }
            "make_offer" => cluster.start_call(
                caller,
                source,
                method,
                &(offer_key, REFERENCE, REFERENCE, terms),
                &[&AGENT, destination],
            ),
            "submit_offer" => {
                let arguments = (key.unwrap_or("c"), REFERENCE, REFERENCE, terms);
                cluster.start_call(caller, source, method, &arguments, &[&AGENT, destination])
            }
            "wait_for_receipt" => cluster.start_call(caller, source, method, &(key.unwrap_or("c"),), &[]),
            "cancel_offer" | "inspect_offer" | "find_outcome" => {
                cluster.start_call(caller, source, method, &(offer_key,), &[])
            }
            "create_spending_facet" => cluster.start_call(caller, source, method, &(number,), &[]),
            "set_listener" if number == 0 => cluster.start_call(caller, source, method, &NoArguments, &[]),
            "set_listener" => {
                let listener = ObjectReference::new(AGENT.vat, number);
                cluster.start_call(caller, source, method, &(REFERENCE,), &[&listener])
            }
            "set_frozen" | "set_policy_exempt" => cluster.start_call(caller, mint, method, &(number == 0,), &[]),
            "set_purse_frozen" => cluster.start_call(caller, mint, method, &(purse_id, number < 2), &[]),
            "enable_journal" => cluster.start_call(caller, mint, method, &(1000,), &[]),
            "replace_policy" => cluster.start_call(caller, mint, method, &(REFERENCE,), &[&POLICY]),
            "get_treasury" | "get_auditor" => cluster.start_call(caller, mint, method, &NoArguments, &[]),
            "create_purse" => {
                cluster.start_call(caller, &self.public_facet, method, &(place_on(number as u32 % 4 + 1),), &[])
            }
            "get_item_metadata" => cluster.start_call(caller, &self.public_facet, method, &(number % 3,), &[]),
            "get_info" | "audit" => cluster.start_call(caller, &self.auditor, method, &NoArguments, &[]),
            "list_purses" | "read_journal" => cluster.start_call(caller, &self.auditor, method, &(0,), &[]),
            "get_usage" => cluster.start_call(caller, &self.auditor, method, &(cluster.account.0,), &[]),
            "auditor.list_holds" => cluster.start_call(caller, &self.auditor, "list_holds", &(purse_id,), &[]),
            "auditor.inspect_offer" => {
                cluster.start_call(caller, &self.auditor, "inspect_offer", &(purse_id, offer_key), &[])
            }
            _ => cluster.start_call(caller, source, method, &NoArguments, &[]),
        }
    }

    /// An open `make_offer` has no answer.
    fn collect_outcome(mut self, program: &Program, call_ids: &[CallId]) -> Outcome {
        // The rounds of audits take time.
        for _ in program.calls.iter().filter(|call| call.method == "audit") {
            (0..4).for_each(|_| self.cluster.advance_time(1_000_000));
        }
        self.cluster.assert_nothing_waits();
        let describe_reply = |(call, call_id): (&ProgramCall, &CallId)| {
            let reply = self.cluster.replies.get(call_id)?;
            let description = match call.method {
                _ if reply.status != Status::Ok => String::from_utf8_lossy(&reply.payload).into(),
                // The ledger's secret decides the offer keys.
                "submit_offer" => format!("{:?}", reply.decode::<SubmittedOffer<Handle>>().receipt),
                // These show the offers that await their verdicts, as documented.
                "list_holds" | "inspect_offer" if program.has_policy => String::new(),
                "list_holds" | "auditor.list_holds" => reply.decode::<Page<HoldInfo>>().entries.len().to_string(),
                // The order of their creation decides the ids of new purses.
                "list_purses" => {
                    let purses = reply.decode::<Page<PurseInfo>>().entries;
                    let mut states = Vec::from_iter(purses.iter().map(|purse| (purse.balance, purse.is_frozen)));
                    states.sort_unstable();
                    format!("{states:?}")
                }
                // Its totals can include later calls.
                "audit" => String::new(),
                // `key_weight` also counts a `submit_offer` until the escrow has accepted it.
                "get_usage" => format!("{:?}", AccountUsage { key_weight: None, ..reply.decode() }),
                "read_journal" => describe_entries(&reply.decode::<JournalPage>().entries),
                "get_statement" => describe_entries(&reply.decode::<Statement>().entries),
                "find_outcome" => reply.decode::<OutcomeSearch>().is_open.to_string(),
                _ => format!("{:x?}", reply.payload),
            };
            Some((reply.status, description))
        };
        let mut answers = Vec::from_iter(program.calls.iter().zip(call_ids).map(describe_reply));
        answers.push(Some((Status::Ok, format!("{} cancels", self.cluster.cancelled_offer_ids.len()))));
        self.cluster.deposits.sort_unstable();
        answers.push(Some((Status::Ok, format!("deposits {:?}", self.cluster.deposits))));
        let balances = self.references[..self.purse_count].iter().map(|purse| {
            let reply = self.cluster.call(purse, "get_balance", &NoArguments, &[]);
            (reply.status == Status::Ok).then(|| reply.decode::<Amount>().count())
        });
        (answers, balances.collect())
    }
}

fn run_serially(program: &Program, order: &[usize]) -> Outcome {
    let (mut world, mut call_ids) = (World::new(program), vec![0; program.calls.len()]);
    for &index in order {
        call_ids[index] = world.start_call(&program.calls[index]);
        world.cluster.run_until_idle();
        while let Some((_, request)) = world.cluster.requests.front() {
            world.cluster.answer_request(0, is_approved(request));
            world.cluster.run_until_idle();
        }
    }
    world.collect_outcome(program, &call_ids)
}

/// Also returns, for each call, the calls that had been answered before it was sent.
fn run_concurrently(program: &Program, random: &mut impl Rng) -> (World, Vec<CallId>, Vec<Vec<usize>>) {
    let (mut world, mut call_ids, mut predecessors) = (World::new(program), Vec::new(), Vec::new());
    let max_gap = [1, 3, 12][random.random_range(0..3)];
    for call in &program.calls {
        predecessors.push(Vec::from_iter(
            (0..call_ids.len()).filter(|&index| world.cluster.replies.contains_key(&call_ids[index])),
        ));
        call_ids.push(world.start_call(call));
        (0..random.random_range(0..max_gap)).for_each(|_| _ = world.cluster.run_random_event(random, is_approved));
    }
    let has_ended = (0..1_000_000).any(|_| !world.cluster.run_random_event(random, is_approved));
    assert!(has_ended, "the program does not end: {program:?}");
    (world, call_ids, predecessors)
}

/// With `is_varied`, some ledgers have a journal or items.
fn check_call_order(seeds: Range<u64>, is_varied: bool, choose_methods: impl Fn(&mut ChaCha8Rng) -> Vec<&'static str>) {
    for seed in seeds {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let methods = choose_methods(random);
        let mut program = Program::generate(random, 1, 2..24, &methods);
        if is_varied {
            (program.has_journal, program.has_items) = (seed % 2 == 0, seed % 3 == 0);
        }
        let (world, call_ids, _) = run_concurrently(&program, random);
        let (actual, expected) =
            (world.collect_outcome(&program, &call_ids), run_serially(&program, &Vec::from_iter(0..call_ids.len())));
        let index = actual.0.iter().zip(&expected.0).position(|(actual, expected)| actual != expected);
        let difference = index.map(|index| (index, program.calls.get(index), &actual.0[index], &expected.0[index]));
        assert!(actual == expected, "seed {seed}: {difference:?} in {program:?}");
    }
}

pub fn get_seeds(default_count: u64) -> Range<u64> {
    0..std::env::var("KENVAT_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

const PAYMENT_METHODS: &[&str] =
    &["transfer", "transfer", "transfer", "deposit", "issue", "redeem", "get_balance", "close"];
const ALL_METHODS: &[&str] = &[
    "transfer",
    "transfer",
    "deposit",
    "issue",
    "redeem",
    "withdraw",
    "make_offer",
    "submit_offer",
    "cancel_offer",
    "list_holds",
    "get_balance",
    "get_spending_limit",
    "get_id",
    "close",
    "set_frozen",
];
/// All others, except those that only an account's home or the operator can call.
const RARE_METHODS: &[&str] = &[
    "list_items",
    "inspect_offer",
    "wait_for_receipt",
    "get_ledger",
    "get_deposit_facet",
    "get_read_only_facet",
    "create_spending_facet",
    "set_listener",
    "get_statement",
    "find_outcome",
    "seize",
    "set_purse_frozen",
    "get_treasury",
    "get_auditor",
    "enable_journal",
    "replace_policy",
    "set_policy_exempt",
    "create_purse",
    "get_item_metadata",
    "get_info",
    "audit",
    "get_usage",
    "list_purses",
    "read_journal",
    "auditor.list_holds",
    "auditor.inspect_offer",
];

#[test]
fn pipelined_payments_of_one_caller_get_the_answers_of_call_order() {
    check_call_order(get_seeds(1500), false, |_| PAYMENT_METHODS.into());
}

#[test]
fn pipelined_calls_of_all_methods_get_the_answers_of_call_order() {
    check_call_order(get_seeds(1500), false, |_| ALL_METHODS.into());
}

#[test]
fn pipelines_of_each_rare_method_and_payments_get_the_answers_of_call_order() {
    check_call_order(get_seeds(6000), true, |random| {
        let mut draw_methods =
            |methods: &[&'static str]| [(); 3].map(|()| methods[random.random_range(0..methods.len())]);
        [draw_methods(RARE_METHODS), draw_methods(ALL_METHODS), ["transfer", "transfer", "issue"]].concat()
    });
}

#[test]
fn auditor_sees_the_return_of_its_callers_failed_transfer() {
    for seed in get_seeds(200) {
        let (random, mut cluster) = (&mut ChaCha8Rng::seed_from_u64(seed), Cluster::new());
        let mint = cluster.create_ledger(false);
        let auditor = cluster.call(&mint, "get_auditor", &NoArguments, &[]).get_reference();
        let [source, destination] = [(2, 10), (3, 0)].map(|(shard, amount)| cluster.open_purse(&mint, shard, amount));
        cluster.call(&destination, "close", &NoArguments, &[]).decode::<()>();
        cluster.start_call(get_caller(4), &source, "transfer", &(REFERENCE, 1), &[&destination]);
        let listing = cluster.start_call(get_caller(4), &auditor, "list_purses", &(0,), &[]);
        while cluster.run_random_event(random, is_approved) {}
        let purses = cluster.replies[&listing].decode::<Page<PurseInfo>>().entries;
        assert_eq!(purses.iter().filter_map(|purse| purse.balance).sum::<u64>(), SUPPLY, "seed {seed}");
        cluster.assert_nothing_waits();
    }
}

/// Searches the orders that extend `order`, and that respect `predecessors`, for one with the `actual` outcome.
fn has_serial_order(program: &Program, predecessors: &[Vec<usize>], actual: &Outcome, order: &mut Vec<usize>) -> bool {
    let outcome = run_serially(program, order);
    if order.len() == program.calls.len() || order.last().is_some_and(|&index| outcome.0[index] != actual.0[index]) {
        return outcome == *actual;
    }
    (0..program.calls.len()).any(|index| {
        if order.contains(&index) || predecessors[index].iter().any(|earlier| !order.contains(earlier)) {
            return false;
        }
        order.push(index);
        let is_found = has_serial_order(program, predecessors, actual, order);
        order.pop();
        is_found
    })
}

#[test]
fn payments_of_several_callers_are_linearizable() {
    for seed in get_seeds(500) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let program = Program::generate(random, 3, 3..7, PAYMENT_METHODS);
        let (world, call_ids, predecessors) = run_concurrently(&program, random);
        let actual = world.collect_outcome(&program, &call_ids);
        assert!(
            has_serial_order(&program, &predecessors, &actual, &mut Vec::new()),
            "seed {seed}: {actual:?} of {program:?}"
        );
    }
}

#[test]
fn long_programs_of_several_callers_end_and_conserve_the_supply() {
    let methods = ["transfer", "transfer", "transfer", "deposit", "issue", "redeem", "get_balance", "set_frozen"];
    for seed in get_seeds(150) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let program = Program::generate(random, 4, 50..200, &methods[..7 + seed as usize % 2]);
        let (world, call_ids, _) = run_concurrently(&program, random);
        let (answers, balances) = world.collect_outcome(&program, &call_ids);
        assert!(answers.iter().all(Option::is_some), "seed {seed}: a call has no answer");
        assert_eq!(balances.into_iter().flatten().sum::<u64>(), SUPPLY, "seed {seed}");
    }
}

#[test]
fn transfers_that_race_with_revocations_report_their_effect() {
    for seed in get_seeds(300) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut program = Program::generate(random, 3, 20..60, &["transfer", "deposit"]);
        program.calls.iter_mut().for_each(|call| call.key = None);
        let (mut world, mut call_ids, mut revocations) = (World::new(&program), Vec::new(), BTreeMap::new());
        for call in &program.calls {
            call_ids.push(world.start_call(call));
            if random.random_ratio(1, 15) {
                let index = random.random_range(0..world.purse_count);
                revocations.insert(index, world.cluster.start_revocation(&world.references[index]));
            }
            (0..random.random_range(0..6)).for_each(|_| _ = world.cluster.run_random_event(random, is_approved));
        }
        while world.cluster.run_random_event(random, is_approved) {}
        let mut balances = Vec::from_iter([SUPPLY].into_iter().chain(program.purses.iter().map(|purse| purse.1)));
        balances[0] -= balances[1..].iter().sum::<u64>();
        for (call, call_id) in program.calls.iter().zip(&call_ids) {
            let source = if call.source < world.purse_count { call.source } else { call.source - program.purses.len() };
            let amount = if world.cluster.replies[call_id].status == Status::Ok { call.amount } else { 0 };
            balances[source] = balances[source].wrapping_sub(amount);
            balances[call.destination] = balances[call.destination].wrapping_add(amount);
        }
        for (index, revocation) in revocations {
            world.references[index] = world.cluster.replies[&revocation].get_reference();
        }
        assert_eq!(
            world.collect_outcome(&program, &call_ids).1,
            Vec::from_iter(balances.into_iter().map(Some)),
            "seed {seed}"
        );
    }
}

/// Returns the round trips that 1,000 pipelined transfers of 1 unit take, between the purses that `choose_purses` returns.
fn count_round_trips(purse_count: usize, mut choose_purses: impl FnMut(usize) -> (usize, usize)) -> usize {
    let mut cluster = Cluster::new();
    let mint = cluster.create_ledger(false);
    let purses = Vec::from_iter((0..purse_count as u32).map(|index| cluster.open_purse(&mint, 2 + index % 3, 1000)));
    let calls = Vec::from_iter((0..1000).map(|index| {
        let (source, destination) = choose_purses(index);
        cluster.start_call(get_caller(1), &purses[source], "transfer", &(REFERENCE, 1), &[&purses[destination]])
    }));
    let round_count = std::iter::from_fn(|| cluster.run_round().then_some(())).count();
    assert!(calls.iter().all(|&call| cluster.get_status(call) == Some(Status::Ok)));
    round_count.div_ceil(2)
}

#[test]
fn pipeline_of_covered_transfers_takes_few_round_trips() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let counts = [
        count_round_trips(12, |index| (0, index % 12)),
        count_round_trips(12, |index| (index % 12, 0)),
        count_round_trips(12, |_| (random.random_range(0..12), random.random_range(0..12))),
    ];
    assert!(counts[0] <= 3 && counts[1] <= 8 && counts[2] <= 8, "one source, one destination, random: {counts:?}");
}
