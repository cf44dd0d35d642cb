# The pools of a ledger

The [native ledger](ledger-storage.md) has replaced these pools by quotas for each account and shard.

## Problem

Two accounts without funds made 768 offers that gave nothing and asked for 4,096 items each. That took three quarters of the
ledger's capacity for a year, and left every other account an allowance of 4,096 open offers.

## Causes and changes

| Cause | Change |
|---|---|
| The ledger used the escrow's weight, although a hold stores neither `want` nor `data`. | A hold weighs what it gives. Each unit of weight then needs a unit or an item. |
| That alone only raises the price to 3 million empty offers, which two accounts' quotas allow. | Empty holds and waiting operations, which need no funds, each have their own capacity. |
| The allowance fell from a million to 4,096 at exactly three quarters, which two accounts reach. | An account may use twice what remains of the first three quarters. One account still gets half of the capacity, and it takes about six to reach the next tier. |

Refusing empty offers was rejected, because asking for a gift is documented. An allowance of only what remains would take nine
accounts to exhaust, but lowers one account's limit from 2.1 to 1.6 million.

## The other pools

| Pool | Who can fill it | Released |
|---|---|---|
| Purses and spending facets | Anyone, within the quota and the same allowance. A policy can refuse. | By `close`, from the account in the record |
| Holds | See above | Only by the escrow's one decision, which removes the hold |
| Waiting operations | Anyone, for the policy's timeout | In `remove_pending`, through which every outcome passes |
| Issued items, metadata | The treasury's and the mint's holders | Items on their return; metadata never |
| The kernel's slots for restricted listeners, and for the references of waiting offers | Anyone, at up to 3.4 KB each and no weight | The ledger now narrows each to the methods that it will call before it keeps it. |

`issue` stored and compared its metadata once for each item, which is 4 MB of work for a call of 40 KB. The items of a call
now share one text.

## Tokens

The session of an exported token acts as the exporting account, so the holder of any facet could fill that account's purses
through `get_ledger` and `create_purse`. Refusing empty withdrawals and offers from spending facets would not have closed that.
A session whose token gives less than the whole account now has a bit in its id, and its calls stop at half of each limit. The
ledger stores nothing for this. One token's holder can still use up what the other tokens have, but not the owner's half.
