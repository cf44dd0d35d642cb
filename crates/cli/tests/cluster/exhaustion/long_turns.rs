//! The threads on which a node runs long turns.

use anyhow::Result;
use kenvat_client::objects::{Code, SpawnOptions};
use kenvat_protocol::ShardId;
use serde_json::json;

use crate::fixture::{Fixture, call_method, connect_client, create_account, with_timeout};

/// Returns a contract whose first turn adds `page_count` pages, and whose later turns run `body`.
fn build_module(page_count: u32, body: &str) -> Vec<u8> {
    let start = format!("(drop (memory.grow (i32.const {page_count})))");
    let turn = format!("(if (i32.eq (memory.size) (i32.const 1)) (then {start}) (else {body}))");
    let function = format!(r#"(func (export "kenvat_turn") (param i32) (local $index i32) {turn})"#);
    wat::parse_str(format!(r#"(module (memory (export "memory") 1) {function})"#)).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn long_turns_of_other_accounts_pass_an_endless_one() -> Result<()> {
    const LOOP: &str = "(loop (br_if 0 (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) \
                        (i32.const 3000000)))) unreachable";
    // Each address depends on the previous load.
    const ENDLESS_LOOP: &str = "(local.set $index (i32.const 1)) \
                                (loop (local.set $index (i32.add (i32.mul (local.get $index) (i32.const 1664525)) \
                                (i32.load8_u (i32.shr_u (local.get $index) (i32.const 5))))) (br 0))";
    let fixture = Fixture::start(3).await?;
    let client = connect_client(&fixture.cluster)?;
    let (other_home, _) = create_account(&fixture.cluster, &client, "other").await?;
    // The heap permits about 200 times the fuel of all of the other account's turns.
    let endless_module = build_module(4000, ENDLESS_LOOP);
    let options = SpawnOptions { shard: Some(1), ..SpawnOptions::new(Code::Inline(&endless_module)) };
    let endless_vat = with_timeout(other_home.spawn(options)).await??.root;
    let vat = fixture.spawn_vat(&build_module(1, LOOP), Some(ShardId(1))).await?;
    let run_long_turns = async {
        for _ in 0..10 {
            let error = call_method(&vat, "run", json!([])).await.unwrap_err();
            assert!(format!("{error:#}").contains("unreachable"), "{error:#}");
        }
    };
    tokio::select! {
        biased;
        result = call_method(&endless_vat, "run", json!([])) => panic!("the endless turn ended first: {result:?}"),
        () = run_long_turns => Ok(()),
    }
}
