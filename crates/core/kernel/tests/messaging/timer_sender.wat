;; A call starts an endless series of due timers. Each sends one message to the first reference of that call.
(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
(memory (export "memory") 2)

;; The arguments of ReadInput are at 0, those of Send at 65536, and those of SetTimer, all zero, at 66000.
(data (i32.const 67000) "notify")

(func (export "kenvat_turn") (param $input_length i32)
  (local $input_kind i32)
  (i64.store (i32.const 0) (i64.const 8192))
  (drop (call $syscall (i32.const 1) (i32.const 0)))
  (local.set $input_kind (i32.load (i32.const 8192)))
  ;; InputKind::Start
  (br_if 0 (i32.eq (local.get $input_kind) (i32.const 1)))
  ;; InputKind::Call. Its handles follow the header of 80 bytes.
  (if (i32.eq (local.get $input_kind) (i32.const 2))
    (then
      (memory.copy (i32.const 65536) (i32.const 8272) (i32.const 16))
      (i64.store (i32.const 65552) (i64.const 67000))
      (i64.store (i32.const 65560) (i64.const 6)))
    (else (drop (call $syscall (i32.const 2) (i32.const 65536)))))
  (drop (call $syscall (i32.const 5) (i32.const 66000))))
