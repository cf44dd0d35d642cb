;; Records the calls that it runs. The first letter of the method selects the behavior:
;;   echo     Records the first 8 bytes of the payload, and returns the payload.
;;   defer    Records them, and returns them at a later `answer`.
;;   answer   Answers the oldest deferred call, if there is one.
;;   history  Returns the records as a CBOR byte string.
;;   notify   Sends its payload to the last reference that any call has passed.
(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
(memory (export "memory") 8)

;; A syscall's arguments are at 0, the input at 1024, the listener at 65536, deferred calls of 24 bytes from 66560, and the
;; records from 131072, behind their CBOR header.
(global $deferred_start (mut i32) (i32.const 66560))
(global $deferred_end (mut i32) (i32.const 66560))
(global $record_bytes (mut i32) (i32.const 0))
(data (i32.const 66000) "notify\f6")

(func $reply (param $handle i32) (param $payload i32) (param $length i32)
  (memory.fill (i32.const 0) (i32.const 0) (i32.const 80))
  (memory.copy (i32.const 0) (local.get $handle) (i32.const 16))
  (i32.store (i32.const 24) (local.get $payload))
  (i32.store (i32.const 32) (local.get $length))
  (drop (call $syscall (i32.const 3) (i32.const 0))))

(func $record (param $payload i32)
  (i64.store offset=131072 (global.get $record_bytes) (i64.load (local.get $payload)))
  (global.set $record_bytes (i32.add (global.get $record_bytes) (i32.const 8))))

(func (export "kenvat_turn") (param $input_length i32)
  (local $method i32) (local $payload i32) (local $length i32)
  (i64.store (i32.const 0) (i64.const 1024))
  (drop (call $syscall (i32.const 1) (i32.const 0)))
  ;; InputKind::Call
  (br_if 0 (i32.ne (i32.load (i32.const 1024)) (i32.const 2)))
  (if (i32.load (i32.const 1088)) (then (memory.copy (i32.const 65536) (i32.const 1104) (i32.const 16))))
  (local.set $method (i32.add (i32.const 1104) (i32.mul (i32.load (i32.const 1088)) (i32.const 16))))
  (local.set $payload (i32.add (local.get $method) (i32.load (i32.const 1092))))
  (local.set $length (i32.load (i32.const 1096)))
  (local.set $method (i32.load8_u (local.get $method)))

  (if (i32.eq (local.get $method) (i32.const 0x65))
    (then
      (call $record (local.get $payload))
      (return (call $reply (i32.const 1040) (local.get $payload) (local.get $length)))))
  (if (i32.eq (local.get $method) (i32.const 0x64))
    (then
      (call $record (local.get $payload))
      (memory.copy (global.get $deferred_end) (i32.const 1040) (i32.const 16))
      (i64.store offset=16 (global.get $deferred_end) (i64.load (local.get $payload)))
      (return (global.set $deferred_end (i32.add (global.get $deferred_end) (i32.const 24))))))
  (if (i32.eq (local.get $method) (i32.const 0x68))
    (then
      (i32.store16 (i32.const 131067) (i32.const 0x5a))
      (i32.store8 (i32.const 131069) (i32.shr_u (global.get $record_bytes) (i32.const 16)))
      (i32.store8 (i32.const 131070) (i32.shr_u (global.get $record_bytes) (i32.const 8)))
      (i32.store8 (i32.const 131071) (global.get $record_bytes))
      (return (call $reply (i32.const 1040) (i32.const 131067) (i32.add (global.get $record_bytes) (i32.const 5))))))
  (if (i32.and (i32.eq (local.get $method) (i32.const 0x61)) (i32.lt_u (global.get $deferred_start) (global.get $deferred_end)))
    (then
      (call $reply (global.get $deferred_start) (i32.add (global.get $deferred_start) (i32.const 16)) (i32.const 8))
      (global.set $deferred_start (i32.add (global.get $deferred_start) (i32.const 24)))))
  (if (i32.eq (local.get $method) (i32.const 0x6e))
    (then
      (memory.fill (i32.const 0) (i32.const 0) (i32.const 96))
      (memory.copy (i32.const 0) (i32.const 65536) (i32.const 16))
      (i32.store (i32.const 16) (i32.const 66000))
      (i32.store (i32.const 24) (i32.const 6))
      (i32.store (i32.const 32) (local.get $payload))
      (i32.store (i32.const 40) (local.get $length))
      (drop (call $syscall (i32.const 2) (i32.const 0)))))
  (call $reply (i32.const 1040) (i32.const 66006) (i32.const 1)))
