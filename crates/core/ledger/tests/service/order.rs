//! Random programs under random delays and failovers. The specification is the same program with one call at a time.

use std::collections::BTreeMap;
use std::ops::Range;

use kenvat_interface::{Handle, NoArguments, PolicyRequest, SubmittedOffer, Terms};
use kenvat_protocol::message::ObjectReference;
use kenvat_protocol::{Status, VatId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{AGENT, CallId, Cluster, REFERENCE, SHARD_COUNT, SUPPLY, get_caller, place_on};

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
    /// The shard and the balance of each purse.
    purses: Vec<(u32, u64)>,
    calls: Vec<ProgramCall>,
}

struct World {
    cluster: Cluster,
    mint: ObjectReference,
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
                // With a policy, these overtake the calls that wait for a verdict.
                method: if has_policy && matches!(method, "cancel_offer" | "list_holds") {
                    "get_balance"
                } else {
                    method
                },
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
        Self { has_policy, purses, calls }
    }
}

impl World {
    fn new(program: &Program) -> Self {
        let mut cluster = Cluster::new();
        let mint = cluster.create_ledger(program.has_policy);
        let mut references = vec![cluster.call(&mint, "get_treasury", &NoArguments, &[]).get_reference()];
        references.extend(program.purses.iter().map(|&(shard, amount)| cluster.open_purse(&mint, shard, amount)));
        let purse_count = references.len();
        for index in 1..purse_count {
            references.push(cluster.call(&references[index], "create_spending_facet", &(5,), &[]).get_reference());
        }
        Self { cluster, mint, references, purse_count }
    }

    fn start_call(
        &mut self,
        &ProgramCall { caller, method, source, destination, amount, key }: &ProgramCall,
    ) -> CallId {
        let (cluster, mint, no_text) = (&mut self.cluster, &self.mint, None::<&str>);
        let (source, destination) = (&self.references[source], &self.references[destination]);
        match method {
            "transfer" => {
                cluster.start_call(caller, source, method, &(REFERENCE, amount, no_text, key), &[destination])
            }
            "deposit" => cluster.start_call(caller, destination, method, &(REFERENCE, amount), &[source]),
            "issue" => cluster.start_call(caller, mint, method, &(REFERENCE, amount, no_text, key), &[destination]),
            "redeem" => cluster.start_call(caller, mint, method, &(REFERENCE, amount, key), &[source]),
            "withdraw" => {
                cluster.start_call(caller, source, method, &(amount, place_on(amount as u32 % 4 + 1), key), &[])
            }
            "make_offer" => cluster.start_offer(caller, source, amount % 2, destination, amount),
            "submit_offer" => {
                let arguments =
                    (key.unwrap_or("c"), REFERENCE, REFERENCE, Terms { timeout_us: Some(1), ..Terms::new(amount, 0) });
                cluster.start_call(caller, source, method, &arguments, &[&AGENT, destination])
            }
            "cancel_offer" => cluster.start_call(caller, source, method, &(amount % 2,), &[]),
            "set_frozen" => cluster.start_call(caller, mint, method, &(amount == 0,), &[]),
            _ => cluster.start_call(caller, source, method, &NoArguments, &[]),
        }
    }

    /// An open `make_offer` has no answer.
    fn collect_outcome(mut self, program: &Program, call_ids: &[CallId]) -> Outcome {
        self.cluster.assert_nothing_waits();
        let describe_reply = |(call, call_id): (&ProgramCall, &CallId)| {
            let reply = self.cluster.replies.get(call_id)?;
            let description = match call.method {
                _ if reply.status != Status::Ok => String::from_utf8_lossy(&reply.payload).into(),
                // The ledger's secret decides the offer keys.
                "submit_offer" => format!("{:?}", reply.decode::<SubmittedOffer<Handle>>().receipt),
                "list_holds" => {
                    reply.decode::<kenvat_interface::Page<kenvat_interface::HoldInfo>>().entries.len().to_string()
                }
                _ => format!("{:x?}", reply.payload),
            };
            Some((reply.status, description))
        };
        let mut answers = Vec::from_iter(program.calls.iter().zip(call_ids).map(describe_reply));
        answers.push(Some((Status::Ok, format!("{} cancels", self.cluster.cancelled_offer_ids.len()))));
        let balances = self.references[..self.purse_count].iter().map(|purse| {
            let reply = self.cluster.call(purse, "get_balance", &NoArguments, &[]);
            (reply.status == Status::Ok).then(|| reply.decode())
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

fn check_call_order(seeds: Range<u64>, methods: &[&'static str]) {
    for seed in seeds {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let program = Program::generate(random, 1, 2..24, methods);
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

#[test]
fn pipelined_payments_of_one_caller_get_the_answers_of_call_order() {
    check_call_order(get_seeds(1500), PAYMENT_METHODS);
}

#[test]
fn pipelined_calls_of_all_methods_get_the_answers_of_call_order() {
    check_call_order(get_seeds(1500), ALL_METHODS);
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
