# A restored ledger reused the ids of purses, offers and journal entries

It was a documented limit, found by reading the code. An old purse id could name another holder's purse, and a reader that kept its journal
cursor was refused, or later skipped entries.

**Cause.** Those counters are in the ledger's heap, which a restore does not change.

**Fix.** A restore, or an accepted loss of data, gives the shard a new random `id_epoch`, which is in the header of every input of a ledger. When it
changes, the ledger skips offer ids, each purse record skips a random part of its remaining generations at its next use, and the journal's visible
numbers jump by more than 2^32. A cursor inside a jump continues after it.

A purse id has only about a million generations. One recurs if its record was reused more often in the lost period than the skip, which is
at least a 64th of what is left. A ledger that still runs older code skips nothing until it is upgraded.

**Formats.** The header's last field, a key of the shard, and one record of the ledger's state.

**Test.** `restored_ledger_gives_other_ids_to_purses_offers_and_journal_entries`.
