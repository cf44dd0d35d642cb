# Stopping a contract that crashes its node

## Problem

Three modules or offers that passed every limit each made a node run out of memory. The input was saved, so every successor
died in the same way, and the operator could not tell which of 400,000 vats was the cause. Those three are fixed; this is for
the next one.

## How the next process learns what the last one was running

| Option | Result |
|---|---|
| A panic hook or a signal handler | Sees nothing of an out-of-memory kill, which was the cause in all three cases. |
| A replicated "about to run" record | Adds a commit to every turn. |
| A write to a file before each turn | A system call costs as much as a trivial turn. |
| **Two stores to a shared mapping of a file, per thread** | Chosen. The page cache outlasts the process. It was [replaced](bugs/activity-mapping-kills-node.md), because a store can block or fail. |

## What counts as evidence

Counting deaths per vat was the first design. It would suspend the busiest honest agent, which is running at a fifth of all
random kills. Exonerating a vat that completes a turn fails the other way, because a contract can put harmless turns between
the deadly ones. The record therefore holds a fingerprint of the input: its kind, sender, target, call id and size. A deadly
input is never consumed, so it comes again with the same fingerprint, while an honest vat has moved on.

The evidence is local, so with three replicas up to seven processes die before one node has seen three deaths. Sharing it
would save four of those restarts, and need a protocol between nodes that are dying.

A contract that exhausts memory slowly, so that the kill comes during other work, is not found.
