# How a rotation ends control references

## Problem

A thief could store a contract's control reference, and [upgrade or delete the contract after the rotation](bugs/control-survives-rotation.md). The kernel cannot tell that copy
from a partner's, so a rotation must end all of them.

## Options

| Option | Result |
|---|---|
| One generation for each account, checked on every reference | Rejected. It would end every deposit facet, and add a lookup to each message. |
| Ask the home at each use of a control | Rejected at first, because a contract could not be managed while its home's shard is unavailable. It was [added later](bugs/control-call-precedes-rotation.md). |
| **A generation for each account on each contract's shard** | Chosen. A control's object id repeats its shard in 20 bits, into which the generation is XORed. Stored references are generation 0. |

## What is in progress

The home's request follows its earlier spawns and grants to that shard, and a spawn records the generation at its arrival. An upgrade can drain for an hour, and would
then replace code that the owner has already checked, so the request also cancels the account's upgrades.

## Which shards a rotation waits for

The token changes at once, but `rotate_token` is answered only when no old control works. The first version asked every shard, so any outage delayed every
rotation, which two tests of recovery during an outage showed. The home now lists the shards that it has asked for a control. An account from before that list
asks all shards, unless it has no vat. The command does not wait for an unavailable shard: it delivers the token, names the shard, and fails.
