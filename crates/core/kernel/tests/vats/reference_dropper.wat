;; Keeps the handles of each call. Its export drops them all, and writes no state.
(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
(memory (export "memory") 48)

;; The arguments of ReadInput are at 0, the size of the kept handles is at 65536, and they start at 65552.
(func (export "kenvat_turn") (param $input_length i32) (local $size i32) (local $added_size i32)
  (i64.store (i32.const 0) (i64.const 8192))
  (drop (call $syscall (i32.const 1) (i32.const 0)))
  (local.set $size (i32.load (i32.const 65536)))
  ;; InputKind::Export
  (if (i32.eq (i32.load (i32.const 8192)) (i32.const 6))
    (then
      (loop $next_handle
        (local.set $size (i32.sub (local.get $size) (i32.const 16)))
        (drop (call $syscall (i32.const 4) (i32.add (i32.const 65552) (local.get $size))))
        (br_if $next_handle (local.get $size)))
      (return)))
  ;; The header has `handle_count` at offset 64, and the handles follow its 80 bytes.
  (local.set $added_size (i32.mul (i32.load (i32.const 8256)) (i32.const 16)))
  (memory.copy (i32.add (i32.const 65552) (local.get $size)) (i32.const 8272) (local.get $added_size))
  (i32.store (i32.const 65536) (i32.add (local.get $size) (local.get $added_size))))
