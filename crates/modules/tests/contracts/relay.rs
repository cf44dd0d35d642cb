//! A contract that makes the calls which a session cannot make.

/// Returns a contract that passes each call on to its last reference.
///
/// It puts the right to reply in place of the reference at `replaced_index`, if there is one. Without an index it drops that
/// right, and sends a one-way call.
pub fn build_relay(replaced_index: Option<u32>) -> Vec<u8> {
    let reply_code = match replaced_index {
        Some(index) => format!(
            "(memory.copy
              (select (i32.const {}) (i32.const 72) (i32.gt_u (local.get $count) (i32.const {index})))
              (i32.const 1040) (i32.const 16))",
            1104 + 16 * index
        ),
        None => "(drop (call $syscall (i32.const 4) (i32.const 1040)))".to_owned(),
    };
    let text = format!(
        r#"(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
        (memory (export "memory") 4)
        (func (export "kenvat_turn") (param i32) (local $count i32) (local $method i32)
          (i64.store (i32.const 0) (i64.const 1024))
          (drop (call $syscall (i32.const 1) (i32.const 0)))
          (br_if 0 (i32.ne (i32.load (i32.const 1024)) (i32.const 2)))
          (local.set $count (i32.sub (i32.load (i32.const 1088)) (i32.const 1)))
          (local.set $method (i32.add (i32.const 1120) (i32.mul (local.get $count) (i32.const 16))))
          (memory.fill (i32.const 0) (i32.const 0) (i32.const 96))
          (memory.copy (i32.const 0) (i32.sub (local.get $method) (i32.const 16)) (i32.const 16))
          (i32.store (i32.const 16) (local.get $method))
          (i32.store (i32.const 24) (i32.load (i32.const 1092)))
          (i32.store (i32.const 32) (i32.add (local.get $method) (i32.load (i32.const 1092))))
          (i32.store (i32.const 40) (i32.load (i32.const 1096)))
          (i32.store (i32.const 48) (i32.const 1104))
          (i32.store (i32.const 56) (local.get $count))
          {reply_code}
          (if (i64.lt_s (call $syscall (i32.const 2) (i32.const 0)) (i64.const 0)) (then unreachable)))"#
    );
    wat::parse_str(text).unwrap()
}
