# `top` omitted a turn that was still running

**Found by** an independent test of the monitoring. 0.2.0 has it too.

**Symptom.** A contract that ran turns of many seconds back to back was absent from 15 of 18 samples. The other three overstated its rate more than tenfold.

**Cause.** A turn's fuel was recorded only when it ended, and all of it in the window of that moment.

**Fix.** The job of an extended turn starts a timer for its thread. A report adds each such turn with an estimate of 1 fuel per nanosecond of the thread's CPU time, at
most the turn's limit. A job that waits for a reservation or a core therefore counts nothing. An ended turn counts its actual fuel. Both are spread evenly over the time since the
job started, and only the part in the report's windows counts. Scheduling, charging and stored state read none of this.

**Rejected.** The exact figure is in the turn's fuel register, but compiled code writes that without synchronization, so no other thread may read it.

**Cost.** A status request copies 18 KiB per shard, and reads one file in `/proc` for each running extended turn. Compiled code uses fuel several times as fast as the estimate, so
its rate rises when the turn ends.

**Tests.** `recent_load_lists_a_vat_whose_turn_is_still_running` replaces the expected failure, whose job was only queued.
`thread_timer_reports_the_cpu_time_of_its_own_thread_to_another`.
