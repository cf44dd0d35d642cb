# Recovery from a leak

## Problem

A mint that had been passed on still emptied the treasury after its owner's token was rotated. References are not tracked, so
they cannot be found and deleted.

## Choices

- **Who revokes.** A method of the mint would let the thief lock the owner out. So the home of the creating account asks, through
  the facet that already trusted it for `recover_purses`.
- **How.** An object id carries an epoch, and only revoked purses store one, so an ordinary turn pays one test of an empty map.
  Moving the funds to a new purse needs no mechanism, but changes the purse id and cannot move open offers. An alias record, like a
  spending facet's, would give the policy and other partitions an id that is not the purse's.
- **Bits.** The epoch takes 14 bits that a generation could reach, so a record now retires after about 2 million reuses instead
  of 4 billion. That costs 40 bytes.
- **Payouts ignore the epoch.** Otherwise revoking a purse would scatter the payouts of its owner's open offers over new purses.
- **Two freezes.** With one flag, the holder of a leaked mint could lift the operator's freeze. A freeze stops only debits, since
  stopping payouts would leave swaps half paid.
- **Routine rotation.** Sessions belong to a token's serial number, so moving the token to a new hash keeps them, and the next
  ordinary rotation still ends them. Leaving the old sessions without a token would have made them irrevocable.
- **The auditor facet** was first left alone, because it only read totals and the operator used the same object. With a journal, a thief
  who had once called `get_auditor` could follow every holder's payments for good. A mint now returns a facet of its own epoch.
- **`revoke_purse` accepts a revoked reference.** The storefront revokes a wallet and then stores the new reference. After a crash
  between the two, the repeat failed with `Retired`, and the wallet could be found only by listing all purses of the account.

## Left out

A thief's binding offers need the operator's refund.
