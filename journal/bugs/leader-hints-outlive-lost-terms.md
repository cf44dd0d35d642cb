# Nodes ignored the leaders of a shard that had lost its latest terms

**Found by** an independent test of the operator's tools.

**How it showed.** A shard held some elections while one replica was down, lost the other two, and continued after `accept-data-loss`. When
another node stopped later, no call reached the shard, although `status` showed its new leader.

**Cause.** The survivor continued from its own, earlier term. Running nodes keep the leader of the latest term that they have seen.

**Fix.** A node that ignores an announcement, or gets no answer, tells the shard's replicas the term that it knows. A leader of an earlier term
adopts it and resigns, so the next election's term is later than any hint. Letting an announcement replace every hint would have let a
delayed one undo its successor's.

**Test.** `nodes_follow_the_leaders_of_a_shard_that_has_lost_later_terms` failed before.

**Cost.** One more election after such a loss, and one more field in the query for a leader.
