//! A one-way call either runs or is reported to its sender, also if a contract refuses it or passes it on.

use std::time::Duration;

use kenvat_harness::{HarnessOptions, SpawnOptions};
use kenvat_interface::{Decode, Encode, Handle, NoArguments, Result, Status};
use kenvat_modules::{COUNTER, SEQUENCE_CHECKER, SWAP_AGENT};
use kenvat_protocol::ShardId;

use crate::market::{FIXTURE, Market, UNITS, create_terms};

#[derive(Debug, PartialEq, Decode)]
#[value(crate = kenvat_interface, extensible)]
struct Counts {
    received_count: u64,
    violation_count: u64,
}

#[test]
fn sender_finds_each_failed_call_in_its_log() -> Result {
    let mut market = Market::default();
    let (sender, root, home) = (market.spawn_fixture(), market.spawn_fixture().root, market.home);
    let (cell, forwarder): (Handle, Handle) =
        (market.call(root, "create_cell", &(0,))?, market.call(root, "create_forwarder", &(root,))?);
    market.call::<u64>(root, "retire_cell", &(cell,))?;
    market.call::<()>(root, "revoke_forwarder", &(forwarder,))?;
    let treasury = market.open_ledger(UNITS).treasury;
    let calls = [
        (root, "subtract", "had no effect: unknown method"),
        (root, "add", "a value is required"),
        (root, "fail_before_await", "the method has failed at once"),
        (cell, "add", "is retired"),
        (forwarder, "add", "is retired"),
        (treasury, "close", "one-way call of close"),
        (home, "subtract", "one-way call of subtract"),
    ];
    for (index, (target, method, expected_text)) in calls.into_iter().enumerate() {
        market.call::<()>(sender.root, "send_one_way", &(target, method, 1))?;
        market.run_until_idle();
        let entries = market.read_logs(sender.control)?;
        assert!(entries.len() == index + 1 && entries[index].contains(expected_text), "{method}: {entries:?}");
    }
    market.assert_no_turn_failed();
    Ok(())
}

#[test]
fn binding_offer_is_refunded_if_its_agent_refuses_handle_offer() -> Result {
    let mut market = Market::default();
    let (ledger, owner) = (market.open_ledger(UNITS), market.spawn_fixture().root);
    let [counter, swap_agent] = [COUNTER, SWAP_AGENT].map(|module| market.spawn_example(module).root);
    let [forwarder, revoked_forwarder] =
        [(); 2].map(|()| market.call::<Handle>(owner, "create_forwarder", &(swap_agent,)).unwrap());
    market.call::<()>(owner, "revoke_forwarder", &(revoked_forwarder,))?;
    for agent in [counter, forwarder, revoked_forwarder] {
        let mut terms = create_terms(100, 1).with_data(&1);
        terms.is_cancellable = Some(false);
        let offer = market.make_offer(ledger.treasury, agent, ledger.treasury, terms);
        let reason = market.wait_for_receipt(offer)?.reason.unwrap();
        assert!(reason.starts_with("declined: the agent's handle_offer failed"), "{reason}");
    }
    market.assert_balance(ledger.treasury, 1000);
    Ok(())
}

/// The forwarder's space is exhausted while its target's shard is stopped, so later calls wait in its inbox.
#[test]
fn forwarder_passes_on_every_accepted_call_in_order() -> Result {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = 1 << 20;
    let mut market = Market::new(options);
    let (home, home_shard) = (market.home, market.get_vat_id(market.home).shard());
    let on_shard = |shard: ShardId| SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
    let target_shard = market.cluster().shard_ids().find(|&shard| shard != home_shard).unwrap();
    let [sender, receiver] = [home_shard, target_shard]
        .map(|shard| market.spawn_with_options(home, SEQUENCE_CHECKER, &NoArguments, on_shard(shard)).unwrap().root);
    let [owner, other_target] = [home_shard, target_shard]
        .map(|shard| market.spawn_with_options(home, FIXTURE, &(0,), on_shard(shard)).unwrap().root);
    let forwarder: Handle = market.call(owner, "create_forwarder", &(receiver,))?;

    market.cluster().stop_shard(target_shard);
    let mut sent_count = 0;
    for _ in 0..40 {
        sent_count += market.call::<u64>(sender, "send_messages", &(forwarder, 0, 100, 1000))?;
        market.advance_time(Duration::from_millis(100));
    }
    assert!(sent_count >= 2000, "only {sent_count} calls were accepted");
    assert_eq!(market.call(owner, "send_increments", &(other_target, 1)), Ok(1), "the owner's own call was refused");
    market.crash_shard_of(owner);
    market.cluster().start_shard(target_shard);
    market.advance_time(Duration::from_secs(60));
    let expected_counts = Counts { received_count: sent_count, violation_count: 0 };
    assert_eq!(market.query::<Counts>(receiver, "get_counts"), expected_counts);
    Ok(())
}

#[test]
fn relay_at_the_quota_of_pending_calls_passes_on_every_call() -> Result {
    let mut market = Market::default();
    market.set_quota("alice", "max_pending_calls", 100);
    let [sender, relay, target] = [(); 3].map(|()| market.spawn_fixture().root);
    market.call::<()>(sender, "send_relayed_increments", &(relay, target, 500))?;
    market.advance_time(Duration::from_secs(30));
    assert_eq!(market.call(target, "add", &(0,)), Ok(500));
    Ok(())
}

#[test]
fn relay_at_the_quota_of_pending_calls_gets_every_result() {
    let mut market = Market::default();
    market.set_quota("alice", "max_pending_calls", 100);
    let [sender, relay, target] = [(); 3].map(|()| market.spawn_fixture());
    market.call::<()>(sender.root, "send_relayed_increments", &(relay.root, target.root, 500)).unwrap();
    market.advance_time(Duration::from_secs(30));
    assert!(market.read_logs(relay.control).unwrap().is_empty(), "a result was lost");
}

/// The relayed calls follow all one-way calls of the same sender, so no reply frees the quota before the last is relayed.
#[test]
fn relay_to_its_own_vat_passes_the_quota_of_pending_calls() -> Result {
    let mut market = Market::default();
    market.set_quota("alice", "max_pending_calls", 100);
    let relay = market.spawn_fixture();
    market.call::<()>(relay.root, "send_relayed_increments", &(relay.root, relay.root, 500))?;
    market.advance_time(Duration::from_secs(30));
    assert_eq!(market.call(relay.root, "add", &(0,)), Ok(500));
    assert!(market.read_logs(relay.control)?.is_empty(), "a result was lost");
    Ok(())
}

/// The relay's account is at its quota, and only the replies behind the relayed call can free it.
#[test]
fn relay_at_a_quota_blocks_no_reply_of_its_sender() -> Result {
    let mut market = Market::default();
    let [producer, relay, target] = [(); 3].map(|()| market.spawn_fixture().root);
    (0..28).for_each(|_| _ = market.start_call(relay, "add_with_timeout", &(producer, 5000, 600_000)));
    market.advance_time(Duration::from_secs(1));
    ["max_pending_calls", "max_queued_messages"].into_iter().for_each(|quota| market.set_quota("alice", quota, 5));
    market.call::<()>(producer, "send_relayed_increments", &(relay, target, 1))?;
    market.advance_time(Duration::from_secs(30));
    assert_eq!(market.call(target, "add", &(0,)), Ok(1));
    Ok(())
}

/// Fills a hub's space with calls for a suspended vat, and then sends `call_count` calls through it to a running one of the same
/// shard. Returns how many have arrived after `duration`.
fn forward_beside_stopped_target(mut options: HarnessOptions, call_count: u64, duration: Duration) -> Result<u64> {
    options.kernel.max_waiting_bytes = 1 << 20;
    let mut market = Market::new(options);
    let (home, home_shard) = (market.home, market.get_vat_id(market.home).shard());
    let on_shard = |shard: ShardId| SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
    let target_shard = market.cluster().shard_ids().find(|&shard| shard != home_shard).unwrap();
    let [sender, receiver] = [home_shard, target_shard]
        .map(|shard| market.spawn_with_options(home, SEQUENCE_CHECKER, &NoArguments, on_shard(shard)).unwrap().root);
    let [owner, other_sender, other_target] =
        [("bob", home_shard), ("carol", home_shard), ("dave", target_shard)].map(|(account, shard)| {
            let other_home = market.create_account(account);
            let root = market.spawn_with_options(other_home, FIXTURE, &(0,), on_shard(shard)).unwrap().root;
            market.share_reference(root, home).unwrap()
        });
    let [forwarder, other_forwarder] =
        [receiver, other_target].map(|target| market.call::<Handle>(owner, "create_forwarder", &(target,)).unwrap());
    let (administration, vat) = (market.administration(), market.get_vat_id(receiver).0);
    market.call::<()>(administration, "suspend_vat", &(vat,))?;
    for _ in 0..400 {
        market.call::<u64>(sender, "send_messages", &(forwarder, 0, 5, 50_000))?;
        market.advance_time(Duration::from_millis(200));
    }
    assert_eq!(market.call(other_sender, "send_increments", &(other_forwarder, call_count)), Ok(call_count));
    market.advance_time(duration);
    market.call(other_target, "add", &(0,))
}

#[test]
fn stopped_target_blocks_no_forwarded_call_to_another_vat_of_its_shard() {
    assert_eq!(forward_beside_stopped_target(HarnessOptions::default(), 1, Duration::from_secs(10)), Ok(1));
}

#[test]
fn stopped_target_throttles_no_forwarded_calls_that_exceed_a_window() {
    let mut options = HarnessOptions::default();
    options.kernel.receive_credit_bytes = 32 << 10;
    assert_eq!(forward_beside_stopped_target(options, 300, Duration::from_millis(900)), Ok(300));
}

/// Each call passes through both hubs twice. Suspending them in turn fills both inboxes and both queues.
#[test]
fn contracts_that_forward_to_each_other_pass_on_a_backlog() {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = 8 << 20;
    let mut market = Market::new(options);
    let (home, administration) = (market.home, market.administration());
    let on_shard = |shard| SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
    let hubs = [1, 2].map(|shard| market.spawn_with_options(home, FIXTURE, &(0,), on_shard(shard)).unwrap().root);
    let [sender, receiver] =
        [(); 2].map(|()| market.spawn_with_options(home, SEQUENCE_CHECKER, &NoArguments, on_shard(3)).unwrap().root);
    let vats = hubs.map(|hub| market.get_vat_id(hub).0);
    let forwarders = [[1, 0, 1, 0], [0, 1, 0, 1]].map(|reversed_route| {
        let add_hop = |target: Handle, hub: usize| market.call(hubs[hub], "create_forwarder", &(target,)).unwrap();
        reversed_route.into_iter().fold(receiver, add_hop)
    });
    let mut sent_count = 0;
    for stream in [0, 1, 0] {
        let forwarder = forwarders[stream];
        market.call::<()>(administration, "suspend_vat", &(vats[1 - stream],)).unwrap();
        market.call::<()>(administration, "resume_vat", &(vats[stream],)).unwrap();
        for _ in 0..100 {
            sent_count += market.call::<u64>(sender, "send_messages", &(forwarder, stream, 2, 500_000)).unwrap();
            market.advance_time(Duration::from_millis(100));
        }
    }
    market.call::<()>(administration, "resume_vat", &(vats[1],)).unwrap();
    market.advance_time(Duration::from_secs(120));
    let expected_counts = Counts { received_count: sent_count, violation_count: 0 };
    assert_eq!(market.call(receiver, "get_counts", &NoArguments), Ok(expected_counts), "the hubs block each other");
}

/// A flood of calls that pass twice through a ring of hubs. It enters at each hub, through a forwarder outside the ring.
struct Ring {
    market: Market,
    sender: Handle,
    forwarder: Handle,
    receiver: Handle,
    sent_count: u64,
}

impl Ring {
    /// Suspends each hub in turn during the flood, and then continues it with all of them running.
    fn flood_hubs(shards: &[u32], max_queued_messages: u64, call_count: u64, padding_bytes: u64) -> Result<Self> {
        let mut market = create_market(8 << 20);
        market.set_quota("alice", "max_queued_messages", max_queued_messages);
        Self::flood_market(market, shards, call_count, padding_bytes)
    }

    fn flood_market(mut market: Market, shards: &[u32], call_count: u64, padding_bytes: u64) -> Result<Self> {
        let (home, administration) = (market.home, market.administration());
        let on_shard = |shard| SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
        let mut spawn_hub = |shard| market.spawn_with_options(home, FIXTURE, &(0,), on_shard(shard)).unwrap().root;
        let (hubs, entrance) = (Vec::from_iter(shards.iter().copied().map(&mut spawn_hub)), spawn_hub(3));
        let [sender, receiver] = [3, 1].map(|shard| {
            market.spawn_with_options(home, SEQUENCE_CHECKER, &NoArguments, on_shard(shard)).unwrap().root
        });
        let mut forwarders = Vec::new();
        for first_index in 0..hubs.len() {
            let reversed_route = (0..2 * hubs.len()).rev().map(|offset| hubs[(first_index + offset) % hubs.len()]);
            let add_hop = |target: Handle, hub| market.call(hub, "create_forwarder", &(target,));
            forwarders.push(reversed_route.chain([entrance]).try_fold(receiver, add_hop)?);
        }
        let mut sent_count = 0;
        for suspended_hub in hubs.iter().map(Some).chain([None]) {
            let vat = suspended_hub.map(|&hub| market.get_vat_id(hub).0);
            vat.map_or(Ok(()), |vat| market.call(administration, "suspend_vat", &(vat,)))?;
            for (stream, forwarder) in forwarders.iter().enumerate().cycle().take(100) {
                sent_count += market
                    .call::<u64>(sender, "send_messages", &(forwarder, stream, call_count, padding_bytes))
                    .unwrap_or(0);
                market.advance_time(Duration::from_millis(100));
            }
            vat.map_or(Ok(()), |vat| market.call(administration, "resume_vat", &(vat,)))?;
        }
        assert!(sent_count >= 10 * call_count, "only {sent_count} calls were accepted");
        Ok(Self { market, sender, forwarder: forwarders[0], receiver, sent_count })
    }

    #[track_caller]
    fn assert_calls_arrive(&mut self) {
        self.market.advance_time(Duration::from_secs(120));
        let expected_counts = Counts { received_count: self.sent_count, violation_count: 0 };
        assert_eq!(
            self.market.call(self.receiver, "get_counts", &NoArguments),
            Ok(expected_counts),
            "the hubs block each other"
        );
        // The stops of a cycle must not sustain each other.
        let sent_count = self.market.call(self.sender, "send_messages", &(self.forwarder, 0, 1));
        assert_eq!(sent_count, Ok(1u64), "the ring still refuses calls");
    }
}

#[test]
fn contract_that_forwards_to_itself_twice_passes_on_a_flood() -> Result {
    Ring::flood_hubs(&[1], 8_000, 8, 100_000).map(|mut ring| ring.assert_calls_arrive())
}

#[test]
fn ring_of_two_passes_on_a_flood_of_small_calls() -> Result {
    Ring::flood_hubs(&[1, 2], 50_000, 1000, 100).map(|mut ring| ring.assert_calls_arrive())
}

#[test]
fn ring_of_three_passes_on_a_flood_through_a_failover() -> Result {
    let mut ring = Ring::flood_hubs(&[1, 2, 3], 50_000, 1000, 100)?;
    ring.market.crash_shard_of(ring.receiver);
    ring.assert_calls_arrive();
    Ok(())
}

/// The sender's stopped calls take all of its account's space for the shard, which the forwarder shares.
#[test]
fn calls_that_wait_for_a_forwarder_do_not_block_it() -> Result {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = 1 << 20;
    let mut market = Market::new(options);
    let (home, administration) = (market.home, market.administration());
    let on_shard = || SpawnOptions { shard: Some(ShardId(1)), ..SpawnOptions::default() };
    let [sender, receiver] =
        [(); 2].map(|()| market.spawn_with_options(home, SEQUENCE_CHECKER, &NoArguments, on_shard()).unwrap().root);
    let hub = market.spawn_with_options(home, FIXTURE, &(0,), on_shard())?.root;
    let (forwarder, vat) = (market.call::<Handle>(hub, "create_forwarder", &(receiver,))?, market.get_vat_id(hub).0);
    market.call::<()>(administration, "suspend_vat", &(vat,))?;
    let mut sent_count = 0;
    for _ in 0..12 {
        sent_count += market.call::<u64>(sender, "send_messages", &(forwarder, 0, 8, 520_000))?;
        market.advance_time(Duration::from_secs(1));
    }
    market.call::<()>(administration, "resume_vat", &(vat,))?;
    market.advance_time(Duration::from_secs(120));
    assert_eq!(
        market.query::<Counts>(receiver, "get_counts"),
        Counts { received_count: sent_count, violation_count: 0 }
    );
    Ok(())
}

#[test]
fn forwarder_beyond_the_queue_quota_reaches_a_receiver_on_its_shard() {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = 8 << 20;
    let mut market = Market::new(options);
    let (home, administration) = (market.home, market.administration());
    let on_shard = |shard| SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() };
    let [sender, receiver] = [2, 1]
        .map(|shard| market.spawn_with_options(home, SEQUENCE_CHECKER, &NoArguments, on_shard(shard)).unwrap().root);
    let hub = market.spawn_with_options(home, FIXTURE, &(0,), on_shard(1)).unwrap().root;
    let (forwarder, vat) =
        (market.call::<Handle>(hub, "create_forwarder", &(receiver,)).unwrap(), market.get_vat_id(hub).0);
    market.call::<()>(administration, "suspend_vat", &(vat,)).unwrap();
    let mut sent_count = 0;
    for _ in 0..30 {
        sent_count += market.call::<u64>(sender, "send_messages", &(forwarder, 0, 8, 100_000)).unwrap();
        market.advance_time(Duration::from_secs(1));
    }
    market.set_quota("alice", "max_queued_messages", 100);
    market.call::<()>(administration, "resume_vat", &(vat,)).unwrap();
    market.advance_time(Duration::from_secs(120));
    let expected_counts = Counts { received_count: sent_count, violation_count: 0 };
    let counts = market.call(receiver, "get_counts", &NoArguments);
    assert_eq!(counts, Ok(expected_counts), "the quota stops the calls to the receiver");
}

fn create_market(max_waiting_bytes: u64) -> Market {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = max_waiting_bytes;
    Market::new(options)
}

fn spawn_hub(market: &mut Market, shard: u32) -> Handle {
    let (home, options) = (market.home, SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() });
    market.spawn_with_options(home, FIXTURE, &(0,), options).unwrap().root
}

fn spawn_checker(market: &mut Market, shard: u32) -> Handle {
    let (home, options) = (market.home, SpawnOptions { shard: Some(ShardId(shard)), ..SpawnOptions::default() });
    market.spawn_with_options(home, SEQUENCE_CHECKER, &NoArguments, options).unwrap().root
}

fn set_suspended(market: &mut Market, roots: &[Handle], is_suspended: bool) {
    for &root in roots {
        let (administration, vat) = (market.administration(), market.get_vat_id(root).0);
        market.call::<()>(administration, if is_suspended { "suspend_vat" } else { "resume_vat" }, &(vat,)).unwrap();
    }
}

/// Calls `send_messages` of `sender` `batch_count` times with `arguments`, and returns the number of accepted calls.
fn send_batches(market: &mut Market, sender: Handle, batch_count: u32, arguments: (Handle, usize, u64, u64)) -> u64 {
    let send_batch = |_| {
        let sent_count = market.call::<u64>(sender, "send_messages", &arguments).unwrap();
        market.advance_time(Duration::from_millis(200));
        sent_count
    };
    (0..batch_count).map(send_batch).sum()
}

#[track_caller]
fn assert_received_count(market: &mut Market, receiver: Handle, received_count: u64) {
    market.advance_time(Duration::from_secs(120));
    assert_eq!(market.call(receiver, "get_counts", &NoArguments), Ok(Counts { received_count, violation_count: 0 }));
}

/// Small calls exceed the quota of the owner too, and a new leader does not know the accounts of queued calls.
#[test]
fn forwarder_beyond_the_quota_of_its_owner_continues_after_a_failover() -> Result {
    let market = &mut create_market(1 << 20);
    let ([sender, receiver], hub) = ([2, 1].map(|shard| spawn_checker(market, shard)), spawn_hub(market, 1));
    let forwarder = market.call(hub, "create_forwarder", &(receiver,))?;
    set_suspended(market, &[receiver], true);
    let sent_count = send_batches(market, sender, 100, (receiver, 1, 1, 500_000))
        + send_batches(market, sender, 30, (forwarder, 0, 100, 1000));
    market.set_quota("alice", "max_queued_messages", 100);
    market.crash_shard_of(hub);
    set_suspended(market, &[receiver], false);
    assert_received_count(market, receiver, sent_count);
    Ok(())
}

#[test]
fn forwarder_beyond_twice_the_queue_quota_reaches_a_receiver_on_its_shard() {
    let mut options = HarnessOptions::default();
    options.kernel.max_waiting_bytes = 8 << 20;
    options.kernel.vats.default_quotas.max_queued_messages = 100;
    let market = &mut Market::new(options);
    market.set_quota("alice", "max_queued_messages", 50_000);
    let ([sender, receiver], hub) = ([2, 1].map(|shard| spawn_checker(market, shard)), spawn_hub(market, 1));
    let forwarder = market.call(hub, "create_forwarder", &(receiver,)).unwrap();
    set_suspended(market, &[hub], true);
    let sent_count = send_batches(market, sender, 30, (forwarder, 0, 8, 100_000));
    market.set_quota("alice", "max_queued_messages", 100);
    set_suspended(market, &[hub], false);
    assert_received_count(market, receiver, sent_count);
}

/// Two gateways carry calls in both directions, and so count as a cycle. Other forwarders then exceed the rest of the quota.
#[test]
fn full_reserve_of_a_cycle_blocks_no_other_forwarders() -> Result {
    let market = &mut create_market(8 << 20);
    let [sender, receivers @ ..] = [3, 1, 2].map(|shard| spawn_checker(market, shard));
    let (gateways, mut sent_counts) = ([1, 2].map(|shard| spawn_hub(market, shard)), [0; 2]);
    let routes = [0, 1].map(|index| {
        let add_hop = |target: Handle, hub| market.call(hub, "create_forwarder", &(target,)).unwrap();
        [gateways[index], gateways[1 - index]].into_iter().fold(receivers[index], add_hop)
    });
    let forwarders = [(); 3].map(|()| {
        let hub = spawn_hub(market, 2);
        market.call(hub, "create_forwarder", &(receivers[1],)).unwrap()
    });
    let (home, customer_home) = (market.home, market.create_account("bob"));
    let options = SpawnOptions { shard: Some(ShardId(3)), ..SpawnOptions::default() };
    let customer = market.spawn_with_options(customer_home, SEQUENCE_CHECKER, &NoArguments, options)?.root;
    let customer = market.share_reference(customer, home).unwrap();
    set_suspended(market, &receivers, true);
    market.set_quota("alice", "max_queued_messages", 13_000);
    // Above half of the quota, 65 small calls stop the flow to the receiver, which thus frees little of the quota.
    set_suspended(market, &gateways[1..], true);
    sent_counts[1] += send_batches(market, customer, 12, (routes[1], 1, 8, 500_000));
    market.advance_time(Duration::from_secs(30));
    sent_counts[1] += send_batches(market, sender, 8, (forwarders[0], 2, 10, 0));
    set_suspended(market, &gateways[1..], false);
    for index in [0, 1].repeat(60) {
        sent_counts[index] += send_batches(market, customer, 1, (routes[index], index, 8, 500_000));
    }
    for (stream, forwarder) in (3..).zip(forwarders) {
        sent_counts[1] += send_batches(market, sender, 10, (forwarder, stream, 8, 500_000));
    }
    set_suspended(market, &receivers, false);
    (0..2).for_each(|index| assert_received_count(market, receivers[index], sent_counts[index]));
    Ok(())
}

/// Returns the number of messages in all inboxes of the account after 20 s.
fn count_settled_inbox_messages(market: &mut Market) -> u64 {
    #[derive(Decode)]
    #[value(crate = kenvat_interface, extensible)]
    struct VatEntry {
        inbox_message_count: u64,
    }
    #[derive(Decode)]
    #[value(crate = kenvat_interface)]
    struct VatPage {
        items: Vec<VatEntry>,
        next: Option<u64>,
    }

    market.advance_time(Duration::from_secs(20));
    let (home, mut message_count) = (market.home, 0);
    let mut page: VatPage = market.query(home, "list_vats");
    loop {
        message_count += page.items.iter().map(|vat| vat.inbox_message_count).sum::<u64>();
        let Some(cursor) = page.next else { return message_count };
        page = market.call(home, "list_vats", &(cursor,)).unwrap();
    }
}

/// No forwarder waits, so the stop of the suspended target must reach the first sender, also after failovers.
#[test]
fn calls_through_forwarders_to_a_suspended_target_are_refused_at_their_source() -> Result {
    let mut options = HarnessOptions::default();
    // This is 40 calls of 100 KB.
    options.kernel.vats.default_quotas.max_queued_messages = 1000;
    let market = &mut Market::new(options);
    let ([sender, receiver], hubs) =
        ([2, 3].map(|shard| spawn_checker(market, shard)), [1, 2, 1].map(|shard| spawn_hub(market, shard)));
    let forwarder =
        hubs.into_iter().try_fold(receiver, |target, hub| market.call(hub, "create_forwarder", &(target,)))?;
    set_suspended(market, &[receiver], true);
    let mut sent_count = send_batches(market, sender, 150, (forwarder, 0, 1, 100_000));
    // The stop passes one hop with each further call or two.
    assert!((40..=50).contains(&sent_count), "{sent_count} calls were accepted");
    for _ in 0..3 {
        market.crash_all_shards();
        let added_count = send_batches(market, sender, 50, (forwarder, 0, 1, 100_000));
        assert!(added_count <= 10, "{added_count} calls were accepted after a failover");
        sent_count += added_count;
    }
    assert_eq!(count_settled_inbox_messages(market), sent_count);
    set_suspended(market, &[receiver], false);
    assert_received_count(market, receiver, sent_count);
    assert_eq!(send_batches(market, sender, 1, (forwarder, 0, 1, 100_000)), 1);
    Ok(())
}

#[test]
fn ring_of_three_passes_on_a_flood_of_large_calls() -> Result {
    Ring::flood_hubs(&[1, 2, 3], 50_000, 8, 500_000).map(|mut ring| ring.assert_calls_arrive())
}

#[test]
fn rings_pass_on_a_flood_on_a_nearly_full_disk() -> Result {
    for (shards, call_count, padding_bytes) in [(&[1][..], 8, 100_000), (&[1, 2], 1000, 100), (&[1, 2, 3], 8, 500_000)]
    {
        let mut market = Market::default();
        market.cluster().set_spare_disk_bytes(Some(0));
        Ring::flood_market(market, shards, call_count, padding_bytes)?.assert_calls_arrive();
    }
    Ok(())
}

/// One call exceeds the whole quota.
#[test]
fn ring_with_a_tiny_quota_passes_on_a_flood() {
    Ring::flood_hubs(&[1, 2, 3], 100, 1, 500_000).unwrap().assert_calls_arrive();
}

/// The vat's own inbox is full of the calls that it forwards, so waiting for space there would never end.
#[test]
fn forwarder_to_its_own_vat_passes_on_a_backlog() -> Result {
    let mut market = Market::default();
    let (sender, owner) = (market.spawn_fixture().root, market.spawn_fixture());
    let forwarder: Handle = market.call(owner.root, "create_forwarder", &(owner.root,))?;
    let mut sent_count = 0;
    let (administration, vat) = (market.administration(), market.get_vat_id(owner.root).0);
    market.call::<()>(administration, "suspend_vat", &(vat,))?;
    for _ in 0..20 {
        sent_count += market.call::<u64>(sender, "send_increments", &(forwarder, 1000))?;
    }
    market.call::<()>(administration, "resume_vat", &(vat,))?;
    market.advance_time(Duration::from_secs(60));
    assert!(sent_count >= 5000, "only {sent_count} calls were accepted");
    assert_eq!(market.call(owner.root, "add", &(0,)), Ok(sent_count));
    Ok(())
}

#[test]
fn one_way_calls_of_a_home_do_not_accumulate_for_a_stopped_shard() -> Result {
    for method in ["list_directory", "get_usage"] {
        let mut options = HarnessOptions::default();
        options.kernel.max_waiting_bytes = 64 << 10;
        let mut market = Market::new(options);
        let (home, shard) = (market.home, market.get_vat_id(market.home).shard());
        assert_ne!(shard, ShardId::ROOT);
        let [sender, remote_vat] = [shard, ShardId::ROOT].map(|shard| {
            let options = SpawnOptions { shard: Some(shard), ..SpawnOptions::default() };
            market.spawn_with_options(home, FIXTURE, &(0,), options).unwrap()
        });
        market.call::<String>(home, "publish", &("published", sender.root))?;
        market.cluster().stop_shard(ShardId::ROOT);
        let counts = [(); 2].map(|()| {
            for _ in 0..100 {
                market.call::<()>(sender.root, "send_one_way", &(home, method, 100)).unwrap();
                market.advance_time(Duration::from_millis(100));
            }
            market.advance_time(Duration::from_secs(10));
            let values = &market.cluster().get_state(shard).values;
            let journal_count = values.keys().filter(|key| key.table == kenvat_protocol::tables::USAGE_JOURNAL).count();
            (values.len() - journal_count, journal_count)
        });
        // The usage journal has a record for each batch until it is merged, and none for each of the 10,000 calls.
        assert!(
            counts[1].0 < counts[0].0 + 100 && counts[1].1 < counts[0].1 + 300,
            "{method} leaves {counts:?} records"
        );
        assert!(market.read_logs(sender.control)?.last().unwrap().contains("had no effect"));

        let token_hash = "00".repeat(32);
        let calls: [(&str, &dyn Encode); 4] = [
            ("publish", &("refused", sender.root)),
            ("unpublish", &("absent",)),
            ("lookup", &("alice/published",)),
            ("export_token", &(remote_vat.root, &token_hash)),
        ];
        for (method, arguments) in calls {
            let error = market.call::<()>(home, method, arguments).unwrap_err();
            assert_eq!(error.status(), Status::Overloaded, "{method}: {error}");
        }
        let removal = market.start_call(home, "unpublish", &("published",));
        market.advance_time(Duration::from_secs(1));
        market.cluster().start_shard(ShardId::ROOT);
        market.wait_for_reply::<()>(removal)?;
        market.call::<String>(home, "publish", &("refused", sender.root))?;
    }
    Ok(())
}
