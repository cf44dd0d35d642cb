# Floods shrank the share of a busy honest account

**Found by** `bench swap --local-nodes 48 --hostile`, with a patch that logged the queue and the window behind each refusal.

**How it showed.** Three runs rejected 107, 1,437 and 5,653 honest swaps. In the third, which had the patch, every refusal for `flow_queue` was
of one honest account. The five that were read were at the popular ledger.

**Cause.** [Heavy accounts divided one quarter](combined-floods-fill-ledger-queue.md) of a worker's grants. Beside four floods, the busiest honest account
counted as heavy once round trips were slow, and got a sixteenth, which was less than it needed. A flood's queue was no longer than
that account's, because refusals keep it short.

**Fix.** Refused calls count towards a flow's demand. Only the accounts that ask for more than the whole budget divide the quarter. Together they count as one more of the
heavy accounts, without which an independent reading found the shares to exceed the budget.

**Tests.** `floods_do_not_shrink_the_share_of_a_busy_account`, `refused_calls_count_as_demand`

**Cost.** Floods that limit themselves to less than the budget get up to a quarter each, as in 0.2.0.
