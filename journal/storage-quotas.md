# Quotas for saved replies and modules

## Replies

A session with 64 MiB of unconfirmed events admits no call, but the replies to earlier calls were all saved, up to 1 MiB
each. Their size is unknown at admission.

- Reserving 1 MiB per unanswered call would refuse before any effect, but a session may have millions of open offers.
- Holding the reply back would block its channel, or move the same bytes to another table.
- Ending the session would lose its references and receipts.

So beyond `max_session_event_bytes` a reply above 4 KiB becomes `Abandoned`, which says that the call may have had effects.
The default of 4 GiB takes over 4,000 unanswered calls with replies of the largest size. Smaller replies are always saved.

## Modules

Inline modules were bounded only by `max_vats`. Counting inline code alone would not do: an upload that is used and then
removed also stays, outside `max_uploaded_bytes`. Each shard therefore charges a module at its first use by a vat, until it
deletes the module. A count per account and module would be exact, but adds a write to every spawn. In exchange, the first
account stays charged while only other accounts run the same code.
