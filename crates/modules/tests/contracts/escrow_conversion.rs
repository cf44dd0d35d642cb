//! Opens a shard whose escrow is the Wasm module of version 0.1.0.
//!
//! The fixture is the secret of a token for the home of `alice`, followed by the state of a one-shard harness as a write
//! batch. Its ledger, escrow and swap agents are the modules of that version. Never regenerate it. It has:
//!
//! - 300 offers of 1 unit with the swap ids 0 to 299, half of them with a restricted destination;
//! - a binding offer of 50 units to a deleted agent;
//! - an offer of 7 units by `bob`, whose right to reply is in the escrow's c-list because a trader has forwarded it;
//! - 20 swaps of 1 unit for 1 unit and 20 cancelled offers, at every stage, with 31 messages in the channel.

use std::time::Duration;

use kenvat_harness::{Faults, HarnessOptions};
use kenvat_interface::{Amount, Handle, Result};
use kenvat_protocol::state::MemoryState;
use kenvat_protocol::{ShardId, Token};

use crate::market::{Market, OFFER_TIMEOUT, create_payout_receipt, create_terms, remove_settlement};

const FIXTURE: &[u8] = include_bytes!("../fixtures/wasm-escrow-shard.bin");
const SHARD: ShardId = ShardId::ROOT;
/// The table of a session's unconfirmed events.
const EVENT_TABLE: u8 = 45;

/// Counts the occurrences of `text`. A record can have several events.
fn count_events(market: &mut Market, text: &str) -> usize {
    let records = market.cluster().get_state(SHARD).values.iter().filter(|(key, _)| key.table == EVENT_TABLE);
    records.flat_map(|(_, record)| record.windows(text.len())).filter(|window| *window == text.as_bytes()).count()
}

/// The fixture's sessions come from seed 0, so `seed` must differ.
fn check_conversion(seed: u64, crash_probability: f64) -> Result {
    let mut options = HarnessOptions { shard_count: 1, seed, ..HarnessOptions::default() };
    // Each slice converts one chunk, and most offers go to the archive.
    (options.kernel.vats.slice_fuel, options.kernel.max_resident_offer_count) = (50_000, 100);
    let mut market = Market::new(options);
    let (secret, batch) = FIXTURE.split_first_chunk().unwrap();
    market.cluster().stop_shard(SHARD);
    let state = market.cluster().get_state(SHARD);
    *state = MemoryState::default();
    state.apply_batch(batch).unwrap();
    market.cluster().start_shard(SHARD);
    market.cluster().set_faults(Faults { crash_probability, ..Faults::default() });

    let home = market.open_session(Token { shard: SHARD, secret: *secret })?;
    let [mint, payee, agent] =
        ["mint", "payee", "agent"].map(|name| market.call::<Handle>(home, "get_reference", &(name,)).unwrap());
    let ledger = market.as_client().fetch_facets(mint)?;
    market.advance_time(Duration::from_secs(1));
    market.cluster().set_faults(Faults::default());
    market.run_until_idle();
    market.assert_balance(payee, 40);
    assert_eq!(market.cluster().sum_metric("open_offers"), 301, "the others were settled, cancelled or orphaned");
    assert_eq!(market.audit_ledger(ledger).hold_total, 307);

    for swap_id in 0..10_u64 {
        let terms = create_terms(1, 1).with_data(&swap_id);
        let call = market.start_call(ledger.treasury, "make_offer", &(5000 + swap_id, agent, payee, terms));
        assert_eq!(market.wait_for_reply(call).map(remove_settlement), Ok(create_payout_receipt(1)));
    }
    market.advance_time(OFFER_TIMEOUT + Duration::from_secs(5));
    assert_eq!(market.audit_ledger(ledger).hold_count, 0);
    assert_eq!(
        [payee, ledger.treasury].map(|purse| market.query::<Amount>(purse, "get_balance")),
        [60.into(), 940.into()]
    );
    assert_eq!(["expired", "was deleted", "is deleted"].map(|text| count_events(&mut market, text)), [291, 1, 0]);
    assert_eq!(market.cluster().sum_metric("reclamation_jobs"), 0);
    assert!(market.cluster().get_statuses().all(|status| status.alarms.is_empty()));
    Ok(())
}

#[test]
fn stored_escrow_is_converted_with_its_offers_and_messages() -> Result {
    check_conversion(1, 0.0)
}

#[test]
fn new_leader_continues_a_conversion() -> Result {
    (2..9).try_for_each(|seed| check_conversion(seed, 0.2))
}
