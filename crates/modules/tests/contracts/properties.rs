//! Conservation and offer safety for random offers, cancels and settlements, and robustness against random payloads.

use std::collections::BTreeMap;
use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions, PendingCall, ReceivedMessage};
use kenvat_interface::{
    Allocation, Amount, Data, Encode, Encoder, Fee, Handle, ItemRange, OfferView, Outcome, Status, Supply, Terms,
};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;

use crate::market::{ITEMS, Ledger, MadeOffer, Market, TEST_AGENT, UNITS, create_terms};

const SCENARIO_COUNT: u32 = 32;
const STEP_COUNT: usize = 400;
const LEDGER_COUNT: usize = 3;
const ITEM_LEDGER: usize = 2;
const PURSE_COUNT: usize = 3 * LEDGER_COUNT;

/// A purse's ledger is its index modulo [`LEDGER_COUNT`].
#[derive(Clone, Debug)]
enum Step {
    Offer {
        source: usize,
        destination: usize,
        give: u64,
        want: u64,
        timeout_ms: u64,
    },
    Cancel(Index),
    Reject(Index),
    /// Settles the newest offers. `surplus` chooses who gets what nobody wants, and `theft` corrupts one payout.
    Settle {
        offer_count: usize,
        surplus: Index,
        theft: Option<(Index, u64)>,
    },
    Wait {
        duration_ms: u64,
    },
}

fn generate_step() -> impl Strategy<Value = Step> {
    let want = prop_oneof![2 => Just(0), 1 => 0_u64..64];
    let offer = (0..PURSE_COUNT, 0..PURSE_COUNT, 0_u64..64, want, prop_oneof![1 => 1_u64..50, 4 => Just(20_000)]);
    let settlement = (1_usize..5, any::<Index>(), prop::option::weighted(0.3, (any::<Index>(), 0_u64..64)));
    prop_oneof![
        8 => offer.prop_map(|(source, destination, give, want, timeout_ms)| {
            Step::Offer { source, destination, give, want, timeout_ms }
        }),
        2 => any::<Index>().prop_map(Step::Cancel),
        1 => any::<Index>().prop_map(Step::Reject),
        4 => settlement.prop_map(|(offer_count, surplus, theft)| Step::Settle { offer_count, surplus, theft }),
        4 => (1_u64..200).prop_map(|duration_ms| Step::Wait { duration_ms }),
    ]
}

/// Reads `bits` as a number of units, or as a set of the items 0 to 5.
fn create_amount(purse_index: usize, bits: u64) -> Amount {
    match purse_index % LEDGER_COUNT {
        ITEM_LEDGER => Amount::from_items((0..6).filter(|item| bits >> item & 1 == 1)),
        _ => Amount::Units(bits),
    }
}

/// Signed counts by item; `None` stands for units.
#[derive(Clone, Debug, Default, PartialEq)]
struct Tally(BTreeMap<Option<u64>, i64>);

impl Tally {
    fn add_amount(&mut self, amount: &Amount, sign: i64) {
        match amount {
            Amount::Units(unit_count) => *self.0.entry(None).or_default() += sign * *unit_count as i64,
            Amount::Items(items) => items.iter().for_each(|&item| *self.0.entry(Some(item)).or_default() += sign),
        }
        self.0.retain(|_, count| *count != 0);
    }

    /// Drops negative counts.
    fn to_amount(&self) -> Amount {
        let items = self.0.iter().filter(|(_, count)| **count > 0).flat_map(|(item, _)| *item);
        self.0.get(&None).map_or_else(|| Amount::from_items(items), |&count| Amount::Units(count.max(0) as u64))
    }
}

struct TrackedOffer {
    made: MadeOffer,
    source: usize,
    destination: usize,
    terms: Terms,
}

struct Proposal {
    call: PendingCall,
    offer_indexes: Vec<usize>,
    is_known_valid: bool,
    allocations: Vec<Allocation>,
    fees: Vec<(usize, Amount)>,
}

struct Scenario {
    market: Market,
    ledgers: [Ledger; LEDGER_COUNT],
    purses: Vec<Handle>,
    expected_balances: Vec<Tally>,
    offers: Vec<TrackedOffer>,
    /// The escrow, offer id and index in `offers` of each offer that the agent has received and not yet proposed.
    received_offers: Vec<(Handle, u64, usize)>,
    proposals: Vec<Proposal>,
}

impl Scenario {
    fn new(seed: u64, partition_count: u32) -> Self {
        let mut market = Market::new(HarnessOptions { seed, ..HarnessOptions::default() });
        let policy = market.spawn_example(kenvat_modules::CURRENCY_ISSUER).root;
        let [first, second] =
            [None, Some(policy)].map(|policy| market.open_partitioned_ledger(partition_count, policy));
        let ledgers = [first, second, market.open_ledger(Supply::Items(ItemRange { first: 0, last: 5 }))];
        let (mut purses, mut expected_balances) = (Vec::new(), vec![Tally::default(); PURSE_COUNT]);
        for (index, bits) in [200, 200, 0b11_1110, 100, 100, 0b1, 50, 50, 0].into_iter().enumerate() {
            expected_balances[index].add_amount(&create_amount(index, bits), 1);
            let partition =
                (index % LEDGER_COUNT != ITEM_LEDGER).then_some((index / LEDGER_COUNT) as u32 % partition_count);
            let arguments = (create_amount(index, bits), partition);
            purses.push(market.call(ledgers[index % LEDGER_COUNT].treasury, "withdraw", &arguments).unwrap());
        }
        let (offers, received_offers, proposals) = Default::default();
        Self { market, ledgers, purses, expected_balances, offers, received_offers, proposals }
    }

    fn record_message(&mut self, message: ReceivedMessage) {
        if let Ok((escrow, OfferView { id, .. }, offer_index)) = message.arguments.decode() {
            self.received_offers.push((escrow, id, offer_index));
        }
    }

    fn apply_step(&mut self, step: Step) {
        while let Some(message) = self.market.poll_message(self.purses[0]) {
            self.record_message(message);
        }
        match step {
            Step::Offer { source, destination, give, want, timeout_ms } => {
                let terms = Terms::new(create_amount(source, give), create_amount(destination, want))
                    .with_timeout(Duration::from_millis(timeout_ms))
                    .with_data(&self.offers.len());
                let made =
                    self.market.make_offer(self.purses[source], TEST_AGENT, self.purses[destination], terms.clone());
                self.offers.push(TrackedOffer { made, source, destination, terms });
            }
            Step::Cancel(index) if !self.offers.is_empty() => {
                let made = index.get(&self.offers).made;
                self.market.start_call(made.purse, "cancel_offer", &(made.key,));
            }
            Step::Reject(index) if !self.received_offers.is_empty() => {
                let &(escrow, offer_id, _) = index.get(&self.received_offers);
                self.market.start_call(escrow, "reject", &(offer_id, "no"));
            }
            Step::Settle { offer_count, surplus, theft } if !self.received_offers.is_empty() => {
                self.propose_settlement(offer_count, surplus, theft);
            }
            Step::Wait { duration_ms } => self.market.advance_time(Duration::from_millis(duration_ms)),
            _ => {}
        }
    }

    /// Gives each offer what it wants, and the surplus of each ledger to one payout, change or fee.
    fn propose_settlement(&mut self, offer_count: usize, surplus: Index, theft: Option<(Index, u64)>) {
        let selected = self.received_offers.split_off(self.received_offers.len().saturating_sub(offer_count));
        let (mut surpluses, mut allocations) = (<[Tally; LEDGER_COUNT]>::default(), Vec::new());
        for &(_, offer_id, offer_index) in &selected {
            let TrackedOffer { source, destination, terms, .. } = &self.offers[offer_index];
            surpluses[source % LEDGER_COUNT].add_amount(&terms.give, 1);
            surpluses[destination % LEDGER_COUNT].add_amount(&terms.want, -1);
            allocations.push(Allocation { offer_id, payout: terms.want.clone(), change: None });
        }
        let (offer, allocation) = (&self.offers[surplus.get(&selected).2], surplus.get_mut(&mut allocations));
        let mut payout = std::mem::take(&mut surpluses[offer.destination % LEDGER_COUNT]);
        payout.add_amount(&allocation.payout, 1);
        allocation.payout = payout.to_amount();
        let source_surplus = &mut surpluses[offer.source % LEDGER_COUNT];
        if offer.terms.give.covers(&source_surplus.to_amount()) {
            allocation.change = Some(std::mem::take(source_surplus).to_amount());
        }
        if let Some((index, bits)) = theft {
            index.get_mut(&mut allocations).payout = create_amount(bits as usize, bits);
        }
        let fees =
            Vec::from_iter(surpluses.iter().map(Tally::to_amount).enumerate().filter(|(_, fee)| !fee.is_empty()));
        let create_fee =
            |(index, amount): &(usize, Amount)| Fee { destination: self.purses[*index], amount: amount.clone() };
        let arguments = (&allocations, Vec::from_iter(fees.iter().map(create_fee)));
        let call = self.market.start_call(selected[0].0, "settle", &arguments);
        let offer_indexes = selected.iter().map(|offer| offer.2).collect();
        self.proposals.push(Proposal { call, offer_indexes, is_known_valid: false, allocations, fees });
    }

    /// Settles two matching offers of new purses, which no random step has debited. Every random proposal can be invalid.
    fn settle_valid_offers(&mut self) {
        const UNIT_COUNT: u64 = 7;
        let (amount, first_index) = (Amount::Units(UNIT_COUNT), self.offers.len());
        for (source, destination) in [(PURSE_COUNT, 4), (PURSE_COUNT + 1, 3)] {
            self.purses.push(self.market.open_purse(self.ledgers[source % LEDGER_COUNT], UNIT_COUNT));
            self.expected_balances.push(Tally::default());
            self.expected_balances[source].add_amount(&amount, 1);
            self.apply_step(Step::Offer {
                source,
                destination,
                give: UNIT_COUNT,
                want: UNIT_COUNT,
                timeout_ms: 600_000,
            });
        }
        while self.received_offers.iter().filter(|offer| offer.2 >= first_index).count() < 2 {
            let message = self.market.wait_for_message(self.purses[0]);
            self.record_message(message);
        }
        self.received_offers.retain(|offer| offer.2 >= first_index);
        let allocate = |&(_, offer_id, _): &(_, _, _)| Allocation { offer_id, payout: amount.clone(), change: None };
        let allocations = Vec::from_iter(self.received_offers.iter().map(allocate));
        let call = self.market.start_call(self.received_offers[0].0, "settle", &(&allocations, Vec::<Fee>::new()));
        let offer_indexes = vec![first_index, first_index + 1];
        self.proposals.push(Proposal { call, offer_indexes, is_known_valid: true, allocations, fees: Vec::new() });
    }

    /// Checks every receipt and balance. Returns the random proposals that the escrow has accepted.
    fn check_outcomes(mut self) -> Vec<Proposal> {
        let (mut is_settled, mut random_settlements) = (vec![false; self.offers.len()], Vec::new());
        for proposal in self.proposals {
            let result = self.market.wait_for_reply::<()>(proposal.call);
            assert!(result.is_ok() || !proposal.is_known_valid, "a valid settlement was refused: {result:?}");
            if result.is_ok() {
                proposal.offer_indexes.iter().for_each(|&index| is_settled[index] = true);
                proposal.fees.iter().for_each(|(purse, fee)| self.expected_balances[*purse].add_amount(fee, 1));
                random_settlements.extend((!proposal.is_known_valid).then_some(proposal));
            }
        }
        for (TrackedOffer { made, source, destination, terms }, is_settled) in self.offers.into_iter().zip(is_settled) {
            match self.market.wait_for_receipt(made) {
                Ok(receipt) if is_settled => {
                    assert!(receipt.outcome == Outcome::Paid && receipt.amount.covers(&terms.want), "{receipt:?}");
                    self.expected_balances[source].add_amount(&terms.give, -1);
                    self.expected_balances[source].add_amount(&receipt.change.unwrap_or(Amount::Units(0)), 1);
                    self.expected_balances[destination].add_amount(&receipt.amount, 1);
                }
                Ok(receipt) => assert_eq!((receipt.outcome, receipt.amount), (Outcome::Refunded, terms.give)),
                Err(error) => assert!(!is_settled && error.message().contains("insufficient funds"), "{error}"),
            }
        }
        // A fee has no receipt.
        self.market.run_until_idle();
        for (purse, mut difference) in self.purses.into_iter().zip(self.expected_balances) {
            difference.add_amount(&self.market.query(purse, "get_balance"), -1);
            assert_eq!(difference, Tally::default());
        }
        assert_eq!(self.ledgers.map(|ledger| self.market.audit_ledger(ledger).hold_count), [0; LEDGER_COUNT]);
        random_settlements
    }
}

/// Runs `steps`, the second half with faults, and returns the result of [`Scenario::check_outcomes`].
fn run_scenario(seed: u64, partition_count: u32, steps: Vec<Step>) -> Vec<Proposal> {
    let mut scenario = Scenario::new(seed, partition_count);
    let mut steps = steps.into_iter();
    steps.by_ref().take(STEP_COUNT / 2).for_each(|step| scenario.apply_step(step));
    scenario.market.cluster().set_faults(Faults::FREQUENT);
    steps.for_each(|step| scenario.apply_step(step));
    scenario.settle_valid_offers();
    scenario.check_outcomes()
}

/// The seeds are fixed, because in rare scenarios every random proposal is invalid.
#[test]
fn every_seeded_scenario_settles_a_random_proposal() {
    let (mut runner, strategy) = (TestRunner::deterministic(), prop::collection::vec(generate_step(), STEP_COUNT));
    for partition_count in [1, 3] {
        let mut settlements = Vec::new();
        for seed in 0..u64::from(SCENARIO_COUNT / 2) {
            let accepted = run_scenario(seed, partition_count, strategy.new_tree(&mut runner).unwrap().current());
            assert!(!accepted.is_empty(), "seed {seed} with {partition_count} partitions settled no random proposal");
            settlements.extend(accepted);
        }
        assert!(settlements.iter().any(|settlement| !settlement.fees.is_empty()), "no settlement had a fee");
        let allocations = Vec::from_iter(settlements.into_iter().flat_map(|settlement| settlement.allocations));
        let mut changes = allocations.iter().flat_map(|allocation| &allocation.change);
        assert!(changes.any(|change| !change.is_empty()), "no settlement had change");
        assert!(allocations.iter().any(|allocation| !allocation.payout.items().is_empty()), "no settlement paid items");
    }
}

/// Any argument. A reference is an index into the references that the test holds.
#[derive(Clone, Debug)]
enum Value {
    Encoded(Data),
    Bytes(Vec<u8>),
    Reference(Index),
    Array(Vec<Value>),
}

struct BoundValue<'a>(&'a Value, &'a [Handle]);

impl Encode for BoundValue<'_> {
    fn encode(&self, encoder: &mut Encoder<'_>) {
        match self.0 {
            Value::Encoded(data) => data.encode(encoder),
            Value::Bytes(bytes) => encoder.write_encoded(bytes),
            Value::Reference(index) => index.get(self.1).encode(encoder),
            Value::Array(values) => Vec::from_iter(values.iter().map(|value| Self(value, self.1))).encode(encoder),
        }
    }
}

/// Returns values that mostly have the shape that `kind` names: `n`umber, `a`mount, `r`eference, `s`tring, `t`erms, or a
/// list of `o`ffer allocations or `f`ees.
fn generate_value(kind: char) -> BoxedStrategy<Value> {
    let generate_list = |element| prop::collection::vec(element, 0..3).prop_map(Value::Array).boxed();
    let well_formed = match kind {
        'n' => prop_oneof![4 => 0_u64..6, 1 => Just(u64::MAX), 1 => any::<u64>()]
            .prop_map(|number| Value::Encoded(Data::new(&number)))
            .boxed(),
        'a' => prop_oneof![generate_value('n'), generate_list(generate_value('n'))].boxed(),
        'r' => any::<Index>().prop_map(Value::Reference).boxed(),
        's' => ".{0,300}".prop_map(|text| Value::Encoded(Data::new(&text))).boxed(),
        't' => generate_tuple("aannn"),
        'o' => generate_list(generate_tuple("naa")),
        _ => generate_list(generate_tuple("ra")),
    };
    prop_oneof![20 => well_formed, 1 => prop::collection::vec(any::<u8>(), 0..10).prop_map(Value::Bytes)].boxed()
}

fn generate_tuple(kinds: &str) -> BoxedStrategy<Value> {
    Vec::from_iter(kinds.chars().map(generate_value)).prop_map(Value::Array).boxed()
}

fn generate_call() -> impl Strategy<Value = (&'static str, Value)> {
    let signatures = "get_balance: list_items:n list_holds:n inspect_offer:n transfer:ras deposit:ras withdraw:a withdraw:an create_purse:n \
        make_offer:nrrt cancel_offer:n create_spending_facet:n get_spending_limit: set_listener:r close: audit:n \
        issue:ras issue:ra redeem:ra list_holds:nn inspect_offer:nn swap:nn settle:of reject:ns";
    let signatures = Vec::from_iter(signatures.split_whitespace().flat_map(|signature| signature.split_once(':')));
    prop::sample::select(signatures).prop_flat_map(|(method, kinds)| (Just(method), generate_tuple(kinds)))
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 200, ..ProptestConfig::with_cases(SCENARIO_COUNT) })]

    #[test]
    fn units_are_conserved_and_offers_are_safe(
        seed: u64,
        partition_count in prop::sample::select(&[1, 3]),
        steps in prop::collection::vec(generate_step(), STEP_COUNT),
    ) {
        run_scenario(seed, partition_count, steps);
    }

    #[test]
    fn no_payload_fails_a_system_turn(calls in prop::collection::vec(generate_call(), 150)) {
        let mut market = Market::default();
        let ledgers = [market.open_ledger(UNITS), market.open_ledger(ITEMS), market.open_partitioned_ledger(2, None)];
        let offer = market.open_offer(ledgers[0].treasury, ledgers[1].treasury, create_terms(1, 0));
        let mut references = vec![TEST_AGENT, offer.escrow];
        for ledger in ledgers {
            let (purse, auditor) = (market.open_purse(ledger, 0), market.query(ledger.mint, "get_auditor"));
            let spending_facet = market.call(ledger.treasury, "create_spending_facet", &(20,))?;
            references.extend([ledger.mint, ledger.public_facet, ledger.treasury, purse, auditor, spending_facet]);
        }
        references.push(market.call(ledgers[2].treasury, "withdraw", &(9, 1))?);
        for (method, arguments) in &calls {
            let start_call = |&target| market.start_call(target, method, &BoundValue(arguments, &references));
            for call in Vec::from_iter(references[1..].iter().map(start_call)) {
                let result = market.wait_for_reply::<Data>(call);
                prop_assert!(!result.is_err_and(|error| [Status::TurnFailed, Status::Abandoned].contains(&error.status())));
            }
        }
        market.wait_for_receipt(offer.made)?;
        prop_assert_eq!(ledgers.map(|ledger| market.audit_ledger(ledger).hold_count), [0; 3]);
        market.assert_no_turn_failed();
    }
}
