# Rotating the cluster's tokens

## Problem

A leaked administrator token or join token could be answered only with a new cluster.

## The administrator token

Two places check it: every worker, for operator requests, which must work without a quorum; and the root shard, for sessions.
Its hash is now in the cluster map with a generation, and the root shard copies it into its own state.

The first design read only the map. On paper that left three holes:

- A root shard leader with an old map would accept the old token again. The shard's own copy only moves forward.
- A worker with an old map would authorize a request, such as another rotation, and forward it. Forwarded requests now carry the
  generation. Without that check, a scripted simulator test drained a node with the replaced token.
- The old token's holder could have exported further tokens for the administration object. They are revoked with it.

A worker with an old map still answers for itself. Closing that needs a quorum for `kenvat status`, which is most needed without one.
A review found that this was not harmless: such a worker accepted `declare-lost` and later reported it, and the controller removed
the named node. A declaration now keeps its token's generation, and the controller ignores an old one. The worker cannot take its
own fence back, because a replica may have rejoined without the fenced node, so it raises an alarm.

## The join token

| Option | Result |
|---|---|
| Replace only the secret of the join request | Useless: the old token still derives the certificate authority. |
| Distribute the new secret through the control group | No restart, but the old token's holder can read it as a peer, and nodes would store a private key. |
| Trust both, then sign with the new one, then drop the old one | Three rolling restarts, and clients must trust both authorities in between. |
| A transitional token, whose old authority certifies the new one | Chosen. Two rolling restarts, and a client switches at any time between them. |

The cluster id was derived from the secret, and is now a separate part of the token.
