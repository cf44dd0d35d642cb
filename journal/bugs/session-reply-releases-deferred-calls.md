# A session's reply made its waiting calls run on the old code

**Found by** an independent test of the SDK. A client pipelined `upgrade` and a call while a task awaited a call of that client's object. The upgrade
succeeded, but the old code ran the call.

**Cause.** A session answers each call by itself. That reply must not overtake the session's earlier calls, so the drain [ran them first](drain-runs-old-code.md).

**Fix.** It refuses them with `Overloaded` (`vat_busy`), which keeps the order and has no effect. Letting the reply pass would reorder a sender's
messages, and holding it would fail the upgrade.

**Test.** `reply_of_a_session_lets_none_of_its_deferred_calls_reach_the_old_code`.

**Cost.** Such a client has to repeat those calls.
