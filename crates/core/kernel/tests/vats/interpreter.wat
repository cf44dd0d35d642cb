;; Runs a program that a test built with program.rs. For Start and Call turns the program is the payload; for the
;; others it is in a data segment. The results of all instructions are the reply to a call.
;;
;; A program is an instruction count, the instructions, and data. An instruction has 15 words: the operation, a mask of
;; the arguments to load from memory, a mask of those that are relative to the program, and 12 arguments.
(import "kenvat_v1" "syscall" (func $syscall (param i32 i32) (result i64)))
(memory (export "memory") 3)

;; Scratch memory: arguments at 0, results at 256, the input at 8192.
(func $recurse (result i64) (i64.add (call $recurse) (i64.const 1)))

(func $execute (param $operation i32) (result i64)
  (local $first i32) (local $second i32) (local $third i32)
  (local.set $first (i32.load (i32.const 0)))
  (local.set $second (i32.load (i32.const 8)))
  (local.set $third (i32.load (i32.const 16)))
  (block $syscall (block $recurse (block $fill (block $grow (block $spin (block $divide (block $add (block $copy (block $get
    (br_table $get $copy $add $divide $spin $grow $fill $recurse $syscall (i32.sub (local.get $operation) (i32.const 100))))
    (return (i64.load (i32.const 0))))
    (memory.copy (local.get $first) (local.get $second) (local.get $third))
    (return (i64.const 0)))
    (i64.store (local.get $first) (i64.add (i64.load (local.get $first)) (i64.load (i32.const 8))))
    (return (i64.load (local.get $first))))
    (return (i64.div_u (i64.load (i32.const 0)) (i64.load (i32.const 8)))))
    (loop $again (br_if $again (local.tee $first (i32.sub (local.get $first) (i32.const 1)))))
    (return (i64.const 0)))
    (return (i64.extend_i32_s (memory.grow (local.get $first)))))
    (memory.fill (local.get $first) (local.get $second) (local.get $third))
    (return (i64.const 0)))
    (return (call $recurse)))
  (call $syscall (local.get $operation) (i32.const 0)))

(func $load_arguments (param $instruction i32) (param $program i32)
  (local $index i32) (local $word i64)
  (loop $next
    (local.set $word (i64.load offset=24 (i32.add (local.get $instruction) (i32.shl (local.get $index) (i32.const 3)))))
    (if (i32.and (i32.shr_u (i32.load offset=8 (local.get $instruction)) (local.get $index)) (i32.const 1))
      (then (local.set $word (i64.load (i32.wrap_i64 (local.get $word))))))
    (if (i32.and (i32.shr_u (i32.load offset=16 (local.get $instruction)) (local.get $index)) (i32.const 1))
      (then (local.set $word (i64.add (local.get $word) (i64.extend_i32_u (local.get $program))))))
    (i64.store (i32.shl (local.get $index) (i32.const 3)) (local.get $word))
    (br_if $next (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 12)))))

(func (export "kenvat_turn") (param $input_length i32)
  (local $program i32) (local $index i32) (local $instruction i32) (local $repetitions i32)
  (i64.store (i32.const 0) (i64.const 8192))
  (drop (call $syscall (i32.const 1) (i32.const 0)))
  (local.set $program
    (select
      (i32.sub (i32.add (i32.const 8192) (local.get $input_length)) (i32.load (i32.const 8264)))
      (i32.add (i32.const 131072) (i32.shl (i32.load (i32.const 8192)) (i32.const 12)))
      (i32.le_u (i32.load (i32.const 8192)) (i32.const 2))))
  (block $done (loop $next
    (br_if $done (i32.ge_u (local.get $index) (i32.load (local.get $program))))
    (local.set $instruction (i32.add (i32.add (local.get $program) (i32.const 8)) (i32.mul (local.get $index) (i32.const 120))))
    ;; The upper half of the operation is the number of repetitions. Address 128 counts them down.
    (local.set $repetitions (i32.load offset=4 (local.get $instruction)))
    (loop $repeat
      (i64.store (i32.const 128) (i64.extend_i32_u (local.get $repetitions)))
      (call $load_arguments (local.get $instruction) (local.get $program))
      (i64.store offset=256 (i32.shl (local.get $index) (i32.const 3)) (call $execute (i32.load (local.get $instruction))))
      (br_if $repeat (local.tee $repetitions (i32.sub (local.get $repetitions) (i32.const 1)))))
    (local.set $index (i32.add (local.get $index) (i32.const 1)))
    (br $next)))
  ;; Object 1 leaves its calls unanswered.
  (if (i64.ne (i64.load (i32.const 8200)) (i64.const 1))
    (then
      (memory.fill (i32.const 0) (i32.const 0) (i32.const 56))
      (memory.copy (i32.const 0) (i32.const 8208) (i32.const 16))
      (i64.store (i32.const 24) (i64.const 256))
      (i32.store (i32.const 32) (i32.shl (local.get $index) (i32.const 3)))
      (drop (call $syscall (i32.const 3) (i32.const 0))))))
