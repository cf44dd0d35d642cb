;; Keeps the right to reply of each call, exports those handles as one chunk, and drops them all in its import.
(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
(memory (export "memory") 2)

;; The input is at 64, and its payload at 144. The size of the kept handles is at 65536, and they start at 65552.
(func (export "kenvat_turn") (param $input_length i32) (local $size i32)
  (i64.store (i32.const 0) (i64.const 64))
  (drop (call $syscall (i32.const 1) (i32.const 0)))
  (local.set $size (i32.load (i32.const 65536)))
  ;; InputKind::Call
  (if (i32.eq (i32.load (i32.const 64)) (i32.const 2))
    (then
      (memory.copy (i32.add (i32.const 65552) (local.get $size)) (i32.const 80) (i32.const 16))
      (i32.store (i32.const 65536) (i32.add (local.get $size) (i32.const 16)))))
  ;; InputKind::Export
  (if (i32.eq (i32.load (i32.const 64)) (i32.const 6))
    (then
      (i64.store (i32.const 0) (i64.const 65552))
      (i64.store (i32.const 8) (i64.extend_i32_u (local.get $size)))
      (i64.store (i32.const 16) (i64.const 1))
      (drop (call $syscall (i32.const 13) (i32.const 0)))))
  ;; InputKind::Import. The header has `payload_length` at offset 72.
  (if (i32.eq (i32.load (i32.const 64)) (i32.const 7))
    (then
      (local.set $size (i32.load (i32.const 136)))
      (loop $next_handle
        (local.set $size (i32.sub (local.get $size) (i32.const 16)))
        (drop (call $syscall (i32.const 4) (i32.add (i32.const 144) (local.get $size))))
        (br_if $next_handle (local.get $size))))))
