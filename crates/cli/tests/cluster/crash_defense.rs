//! Nodes that are killed again and again during one turn suspend its vat.

use anyhow::Result;
use kenvat_client::Status;
use serde_json::json;

use crate::fixture::{Fixture, RunCommand, wait_until};

/// A call of this contract ends only when its fuel does.
const ENDLESS_CALL: &str = r#"(module
    (import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
    (memory (export "memory") 2)
    (global $is_started (mut i32) (i32.const 0))
    (func (export "kenvat_turn") (param i32)
        (loop $again (br_if $again (global.get $is_started)))
        (global.set $is_started (i32.const 1))))"#;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vat_in_which_nodes_keep_dying_is_suspended_with_an_alarm() -> Result<()> {
    let fixture = Fixture::start(3).await?;
    let account = fixture.home.get_account().await?;
    let set_quota = format!("account quotas {} max_turn_fuel=1000000000", account.name);
    fixture.build_admin_command(&set_quota).capture_output(true)?;
    let vat = fixture.spawn_vat(&wat::parse_str(ENDLESS_CALL)?, None).await?;
    let is_running_turn = |node_index| {
        let slots = std::fs::read(fixture.cluster.get_data_directory(node_index).join("activity")).unwrap_or_default();
        slots.chunks(64).any(|slot| slot[..8] == vat.vat().0.to_ne_bytes() && slot[8..16] != [0; 8])
    };
    let kill_nodes_in_turn = async {
        loop {
            if let Some(node_index) = (0..3).find(|&node_index| is_running_turn(node_index)) {
                fixture.cluster.kill_node(node_index)?;
                std::thread::sleep(std::time::Duration::from_millis(50));
                fixture.cluster.restart_node(node_index)?;
                wait_until(async || Ok(!is_running_turn(node_index))).await?;
            }
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
    };
    // A turn that ends before the kill comes is followed by the next call.
    let call_until_suspended = wait_until(async || {
        Ok(vat.call_json("run", &json!([])).await.is_err_and(|error| error.status() == Some(Status::VatSuspended)))
    });
    tokio::select! {
        result = kill_nodes_in_turn => result,
        result = call_until_suspended => result,
    }?;
    fixture.wait_for_status_text(&format!("Vat {} of account {} is suspended", vat.vat(), account.account)).await?;
    fixture.build_admin_command(&format!("vat delete {}", vat.vat())).assert_prints("deleted");
    Ok(())
}
