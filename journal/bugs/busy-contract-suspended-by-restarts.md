# Restarts of a node suspended an honest busy contract

**Found** by an independent test of the nodes.

**Symptom.** A contract that computed for 50 ms in each turn of a periodic timer was suspended after the third restart of its
leader's node, by SIGKILL or by SIGTERM.

**Cause.** All turns of such a timer, or of a stream of equal one-way messages, have one fingerprint. A clean exit during a job
counted as a death, and deaths never aged.

**Fix.** A deadly input is never consumed. So once a leader has committed a turn with the fingerprint of an earlier death, it no longer
records that fingerprint, nor the vat's load. A real series is then found one death later. A clean exit removes the activity file,
and a run of more than an hour clears the history.

**Tests.** `interrupted_turn_is_no_evidence_once_an_equal_one_has_committed`, `clean_exits_and_deaths_hours_apart_do_not_add_up`.
