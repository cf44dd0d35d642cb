# Objects that held each other could not be upgraded

**Found by** an independent test of the SDK. The upgrade of a contract with a chain of `Exported` objects failed with
"the object is retired or has a different type".

**Cause.** `write_objects` writes in hash order, and the import resolved each `Exported<T>` as it read it.

**Fix.** During an import, a reference to an object that has not been read yet gets a cell, which that object fills. The
upgrade fails if a cell is empty at its end. Writing in order of id would have helped neither cycles nor the contracts
that are already deployed, whose old code does the export.

**Test.** `upgrade_keeps_objects_that_hold_each_other`, with a ring of 1,000 objects.

**Cost.** `Exported<T>` has a tag. The format of the state is unchanged.

## The refund of an offer with old data

Reading the code showed that `handle_offer_closed` was skipped silently if an upgrade had changed `Agent::Data`. The
refund itself was right. The SDK cannot call that method without the data, so it now calls
`handle_unreadable_offer_closed`, whose default writes to the log.

**Test.** `agent_learns_of_the_refund_of_an_offer_whose_data_type_has_changed`.
