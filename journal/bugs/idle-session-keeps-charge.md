# An idle session stayed charged for answered calls

**Found by** reading `charge_usage`, and reproduced in the harness.

**Symptom.** With every call answered and every event confirmed, `get_usage` reported 20 pending calls and 4,640 bytes of events. Each idle session could keep 31 calls and almost 32 KiB, so
200,000 of them could exceed `max_pending_calls` and `max_session_event_bytes`.

**Cause.** A session updates its account's usage only after a change of 32 calls or 32 KiB. The last, smaller change was never applied.

**Fix.** A session without pending calls releases its charge for calls, and one without events that for events. A release adds no other charge, so a small call still needs no write.
A session that is already idle releases its charge with its next command or confirmation, or when it ends.

**Cost.** At most two more updates for each one that was made before.

**Test.** `idle_session_is_charged_for_no_answered_call_or_confirmed_event` failed before.
