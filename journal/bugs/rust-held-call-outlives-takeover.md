# A Rust call that waited in a full session got a successor's reply

**Found by** an independent test of the clients. 0.2.0 has the wrong reply too.

**Symptom.** A resumed session was full, and its client awaited a call. Another client resumed it, confirmed the events and called. The first call got that call's reply,
and never ran. If it [waited behind a dropped call](rust-resume-of-full-session.md), it instead ran after the successor's first call, and its fences skipped the successor's next.

**Cause.** A full session admits no fence, so both clients had read the same position and chosen the same numbers. The first took the successor's progress for its own.

**Fix.** A client sends nothing behind the fence or dropped call for which it waits. An admission or a reply among those numbers is therefore another process's, and the
held calls end with `OutcomeUnknown`. The numbers before its second fence do not count, even if that fence was withdrawn: an independent test showed that the first version
took a predecessor's dropped calls for a takeover.

**Tests.** `held_call_neither_runs_after_a_successors_call_nor_gets_its_reply` and `released_calls_of_a_predecessor_end_no_held_call` failed before.

**Left by that fix,** found by an independent test of the clients and by a randomized test of resumes: [fences with equal numbers](rust-fences-have-equal-numbers.md), and
[the order of two waiting clients](rust-takeover-has-no-order.md).
