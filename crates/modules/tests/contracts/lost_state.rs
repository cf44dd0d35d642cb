//! Contracts whose shard has lost committed turns.

use kenvat_interface::Handle;
use kenvat_protocol::tables;

use crate::market::Market;

/// A contract numbers its objects itself, and its counter goes back with its heap.
#[test]
#[should_panic(expected = "the reference to a lost object reached a new one")]
fn known_issue_reference_to_a_lost_object_reaches_no_new_one() {
    let mut market = Market::default();
    let root = market.spawn_fixture().root;
    let shard = market.get_vat_id(root).shard();
    market.run_until_idle();
    let mut old_values = market.cluster().get_state(shard).values.clone();
    old_values.retain(|key, _| key.table == tables::VAT_DATA);
    let lost_cell: Handle = market.call(root, "create_cell", &(1,)).unwrap();

    market.run_until_idle();
    market.cluster().stop_shard(shard);
    let values = &mut market.cluster().get_state(shard).values;
    values.retain(|key, _| key.table != tables::VAT_DATA);
    values.extend(old_values);
    market.cluster().start_shard(shard);
    market.call::<u64>(lost_cell, "add", &(0,)).unwrap_err();

    market.call::<Handle>(root, "create_cell", &(2,)).unwrap();
    let result = market.call::<u64>(lost_cell, "add", &(0,));
    assert!(result.is_err(), "the reference to a lost object reached a new one, with total {result:?}");
}
