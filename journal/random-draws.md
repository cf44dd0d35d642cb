# What a failed turn does with its random bytes

## Problem

A caller who can make the losing branch fail [never loses](bugs/failed-turn-discards-draw.md). A failed turn must give its caller no new draw, and must not make
another draw predictable.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| One generator for each vat, which a failure rolls back | The caller learns the draw of whoever comes next, and can leave each loss to them. |
| A seed that is derived from the message | Another argument gives another draw. |
| Refuse a caller's draws for a while after a failure | A contract that draws an id and then rejects an argument would lock out honest callers. |
| A seed for each session or token | New ones cost nothing. |
| **A failed turn's seed is stored for its account** | Chosen. Only the operator creates accounts. |

The seed is a row in section 0 of the vat's data, so it survives evictions and failovers. Version 0.4.0 never reads that section, and deletes it with the vat,
so it needs no new format version.

## What no rule can give

A failure that depends on the draw is visible, and undoes the stake. Its caller then knows that its own next draw loses. If that draw is kept, the caller can spend it
on a lower stake, and if it is replaced, the caller has a free retry. Only the contract can prevent both, by storing the draw in one turn and acting in a later one.
The users of one account share its kept draw.

The turn of a call keeps its draw, and so does that of a reply which another account's call has awaited. A timer and a continuation do not tell the kernel whose call they resume, so a draw that they kept would
[pass to the next caller](bugs/failed-draw-passes-to-other-account.md).
