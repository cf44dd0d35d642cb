;; Holds the first call. The second answers it with a large result that carries the second call's right to reply.
(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
(memory (export "memory") 2)

;; The arguments of ReadInput are at 0, and those of Reply at 65536.
(func (export "kenvat_turn") (param $input_length i32)
  (i64.store (i32.const 0) (i64.const 8192))
  (drop (call $syscall (i32.const 1) (i32.const 0)))
  ;; InputKind::Call. Its right to reply is at offset 16.
  (br_if 0 (i32.ne (i32.load (i32.const 8192)) (i32.const 2)))
  (if (i64.eqz (i64.load (i32.const 65536)))
    (then (memory.copy (i32.const 65536) (i32.const 8208) (i32.const 16)))
    (else
      (i64.store (i32.const 65568) (i64.const 1000))
      (i64.store (i32.const 65576) (i64.const 8208))
      (i64.store (i32.const 65584) (i64.const 1))
      (drop (call $syscall (i32.const 3) (i32.const 65536))))))
