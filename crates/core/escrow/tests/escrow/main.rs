mod feed;
mod model;

use std::collections::BTreeSet;

use kenvat_escrow::OPERATOR_OBJECT;
use kenvat_interface::{Encode, Handle, Terms, decode_payload, encode_payload};
use kenvat_protocol::abi::{PEER_OBJECT, ROOT_OBJECT};
use kenvat_protocol::message::{Message, MessageKind, ObjectReference, Reference, ReplyTarget};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::model::{ACTION_BYTES, DELETE_AGENT, Driver, OpenOffer, get_account, get_ledger, get_method};

const DEADLINE_US: u64 = 2000;

fn add_offer(driver: &mut Driver, id: u64, account_index: u8, data: &str) -> bool {
    let (account, agent, ledger) = (get_account(account_index), driver.get_agent(0), get_ledger(0));
    let terms = Terms::new(1, 1).with_data(data).with_deadline_us(DEADLINE_US);
    driver.add_offer(id, OpenOffer { account, agent, give_ledger: ledger, want_ledger: ledger, terms })
}

fn swap_offers(driver: &mut Driver, left_id: u64, right_id: u64) {
    let (ids, _) = driver.call_method(driver.get_agent(0), ROOT_OBJECT, "swap", &(left_id, right_id));
    assert_eq!(ids, BTreeSet::from([left_id, right_id]));
}

proptest! {
    #[test]
    fn every_sequence_of_actions_matches_the_model(
        max_resident_count in 1..24_usize,
        actions in vec(any::<[u8; ACTION_BYTES]>(), 0..600),
        payload in vec(any::<u8>(), 0..24),
    ) {
        let mut driver = Driver::new(max_resident_count);
        actions.into_iter().for_each(|action| driver.run_action(action, &payload));
        driver.check_end();
    }
}

#[test]
fn brief_offer_costs_one_short_record_and_no_read() {
    let mut driver = Driver::new(16);
    assert!(add_offer(&mut driver, 1, 0, "") && add_offer(&mut driver, 2, 0, ""));
    swap_offers(&mut driver, 1, 2);
    assert_eq!(driver.commit_batch(), 0, "both offers ended in their first batch");

    assert!(add_offer(&mut driver, 3, 0, ""));
    assert!((40..80).contains(&driver.commit_batch()));
    assert!(add_offer(&mut driver, 4, 0, ""));
    swap_offers(&mut driver, 3, 4);
    assert!((1..=4).contains(&driver.commit_batch()));
    assert_eq!((driver.current.host.read_count, driver.paid_count), (0, 4));
}

#[test]
fn new_offers_need_no_read_beside_archived_ones() {
    let mut driver = Driver::new(4);
    (0..100).for_each(|id| assert!(add_offer(&mut driver, id, 0, "")));
    driver.commit_batch();
    driver.restart_escrow();
    driver.current.host.read_count = 0;
    (100..1000).for_each(|id| assert!(add_offer(&mut driver, id, 0, "")));
    assert_eq!(driver.current.host.read_count, 1);
    assert!(!add_offer(&mut driver, 500, 0, ""), "the id is in use");
    driver.check_end();
}

#[test]
fn quota_counts_the_size_of_an_offer_until_its_end_has_committed() {
    let mut driver = Driver::new(16);
    driver.current.host.quota = 6;
    assert!(add_offer(&mut driver, 1, 0, &"x".repeat(1000)) && add_offer(&mut driver, 2, 0, ""));
    assert!(!add_offer(&mut driver, 3, 0, "") && add_offer(&mut driver, 3, 1, ""));
    swap_offers(&mut driver, 1, 2);
    assert!(!add_offer(&mut driver, 4, 0, ""));
    driver.commit_batch();
    assert!(add_offer(&mut driver, 4, 0, ""));
}

#[test]
fn mass_expiry_takes_bounded_steps_and_delays_no_other_account() {
    let mut driver = Driver::new(1000);
    (0..20_000).for_each(|id| assert!(add_offer(&mut driver, id, 0, "")));
    assert!(add_offer(&mut driver, 20_000, 1, "") && add_offer(&mut driver, 20_001, 2, ""));
    let host = &mut driver.current.host;
    (host.time.time_us, host.postponed_account) = (DEADLINE_US, Some(get_account(2)));
    let ids = driver.run_step(2_000_000);
    assert!(ids.contains(&20_000) && !ids.contains(&20_001) && ids.len() < 500, "{} refunds", ids.len());
    driver.current.host.postponed_account = None;
    assert!(driver.run_step(2_000_000).contains(&20_001));
    driver.check_end();
}

#[test]
fn later_expiries_of_an_account_pass_its_mass_expiry() {
    let mut driver = Driver::new(10_000);
    let add_later_offer = |driver: &mut Driver, id, deadline_us| {
        let (account, agent, ledger) = (get_account(0), driver.get_agent(0), get_ledger(0));
        let terms = Terms::new(1, 1).with_deadline_us(deadline_us);
        assert!(driver.add_offer(id, OpenOffer { account, agent, give_ledger: ledger, want_ledger: ledger, terms }));
    };
    (0..5_000).for_each(|id| assert!(add_offer(&mut driver, id, 0, "")));
    add_later_offer(&mut driver, 5_000, DEADLINE_US + 1);
    (6_000..7_000).for_each(|id| add_later_offer(&mut driver, id, DEADLINE_US + 200));
    let host = &mut driver.current.host;
    (host.time.time_us, host.postponed_account) = (DEADLINE_US, Some(get_account(0)));
    assert_eq!(driver.run_step(2_000_000).len(), 0);
    for index in 0..10 {
        add_later_offer(&mut driver, 5_001 + index, DEADLINE_US + index + 2);
        driver.current.host.time.time_us += 1;
        assert_eq!(driver.run_step(2_000_000), BTreeSet::from([5_000 + index]));
    }
    driver.current.host.time.time_us = DEADLINE_US + 200;
    assert!(driver.run_step(2_000_000).len() <= 16, "a second mass expiry has passed the first");
    driver.current.host.postponed_account = None;
    driver.check_end();
}

#[test]
fn contract_of_the_same_shard_gets_at_once_only_the_answers_to_its_decisions() {
    let mut driver = Driver::new(16);
    let (escrow, agent, account) = (driver.escrow.id(), driver.get_agent(0), get_account(0));
    // Returns how often the call or its answer to `agent` takes the shard's channel to itself.
    let mut count_commits = |sender, object_id, method: &'static str, arguments: &dyn Encode| {
        let (target, reply) =
            (ObjectReference::new(escrow, object_id), Some(ReplyTarget { vat: agent, call_id: 1, account }));
        let kind = MessageKind::Call {
            target,
            method: method.into(),
            reply,
            is_pre_admitted: false,
            is_urgent: false,
            growth_bytes: 0,
        };
        let mut message = Message {
            sender,
            account,
            kind,
            references: Default::default(),
            payload: encode_payload(arguments).0.into(),
        };
        let delivery_count = (1..).find(|_| {
            driver.escrow.handle_message(&mut message.clone(), &mut driver.current.host).unwrap();
            message = driver.current.host.messages.pop().unwrap();
            message.receiver() == agent
        });
        delivery_count.unwrap() - 1
    };
    assert_eq!(count_commits(agent, ROOT_OBJECT, "reject", &(1, "no")), 0);
    assert_eq!(count_commits(get_ledger(0), PEER_OBJECT, "cancel", &(1,)), 1);
    assert_eq!(count_commits(get_ledger(0), ROOT_OBJECT, "unknown", &(1,)), 1);
    assert_eq!(count_commits(agent, OPERATOR_OBJECT, "refund_offer", &(1,)), 2, "both the call and its answer wait");
}

#[test]
fn refunds_for_a_deleted_agent_pass_each_deleted_key_a_bounded_number_of_times() {
    const OFFER_COUNT: u64 = 10_000;
    let mut driver = Driver::new(16);
    let (account, agent, ledger) = (get_account(0), driver.get_agent(0), get_ledger(0));
    let terms = Terms::new(1, 1).with_deadline_us(3_600_000_000);
    let offer = OpenOffer { account, agent, give_ledger: ledger, want_ledger: ledger, terms };
    (0..OFFER_COUNT).for_each(|id| assert!(driver.add_offer(id, offer.clone())));
    driver.run_action([DELETE_AGENT, 0, 0, 0, 0], &[]);
    driver.run_until_idle(2_000_000);
    let passed_count = driver.current.host.passed_deletion_count;
    assert!(driver.current.offers.is_empty() && passed_count < 2 * OFFER_COUNT as usize, "{passed_count} keys");
}

#[test]
fn every_refused_add_is_refunded() {
    let mut driver = Driver::new(16);
    let (escrow, ledger, account) = (driver.escrow.id(), get_ledger(0), get_account(0));
    let reply = ReplyTarget { vat: driver.get_agent(0), call_id: 1, account };
    let (handle, object) =
        (Handle { kind: Handle::SLOT, value: 0 }, Reference::Object(ObjectReference::new(ledger, 9)));
    let terms = Terms::new(1, 1).with_deadline_us(DEADLINE_US);
    for (agent, terms) in [(Reference::Reply(reply), &terms as &dyn Encode), (object.clone(), &"no terms")] {
        let target = ObjectReference::new(escrow, PEER_OBJECT);
        let kind = MessageKind::Call {
            target,
            method: "add".into(),
            reply: Some(reply),
            is_pre_admitted: true,
            is_urgent: false,
            growth_bytes: 0,
        };
        let payload = encode_payload(&(7, (3, 4), account.0, handle, handle, terms)).0.into();
        let passed_right_count = usize::from(matches!(agent, Reference::Reply(_)));
        let message = Message { sender: ledger, account, kind, references: [agent, object.clone()].into(), payload };
        driver.escrow.handle_message(&mut { message }, &mut driver.current.host).unwrap();
        let [refund, others @ ..] = &std::mem::take(&mut driver.current.host.messages)[..] else {
            panic!("no message")
        };
        // The escrow defers the error for a right to reply among the arguments, because its caller is a contract of the shard.
        assert_eq!(Vec::from_iter(others.iter().map(Message::receiver)), vec![escrow; passed_right_count]);
        assert_eq!((refund.receiver(), get_method(refund)), (ledger, &b"refund"[..]));
        assert!(matches!(refund.kind, MessageKind::Call { reply: Some(target), .. } if target == reply));
        let (hold, reason): ((u64, u64), &str) = decode_payload(&refund.payload, &mut []).unwrap();
        assert!(hold == (3, 4) && reason.starts_with("declined: "), "{hold:?}: {reason}");
    }
}
