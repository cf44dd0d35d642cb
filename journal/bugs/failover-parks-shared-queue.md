# After a failover, one account's stop held other accounts' messages

**Found by** reading the code, during an independent test of the operator's tools.

**Symptom.** A waiting queue belongs to a sender and a receiver, and can hold the messages of several accounts, as the one
between two kernels does. After a change of the sender's leader, it sent nothing for as long as the receiver stopped the
account that had started the queue, even if none of its messages could be stopped.

**Cause.** Stops are not saved, so `FlowControl::open` parks every queue until the receiver has answered for the account that
started it. Only the answer "no stop" released the queue.

**Fix.** Either first answer releases it. The visit of the queue then parks it again only if its first message is stopped.

**Test.** `stop_of_one_account_holds_no_kernel_request_after_a_failover`; `stopped_call_still_waits_after_a_failover` checks the
other side.

**Cost.** A new leader reads the first chunk of each stopped queue once.
