# Links between workers

## One connection per pair

Two one-way connections would need no agreement, but a reply could not carry the TCP acknowledgment of its request, and
packets are the cost on the fleet. With one connection, both workers may dial at once. Frames wait for the acceptor's
reply, and the lower id's connection wins, so the race loses no frame. That matters because a reported failure starts an
election.

**A wrong guess.** The loser's abandoned hello can arrive late, so each attempt has a sequence number, which the first
version kept in the link. The tests of simultaneous dials and of a restarted peer then failed in about half of 100 runs:
the hello also outlived the link, and "reopened" it to a dead peer. The number is now kept per peer, for good.

## Dead connections

Replication has its own heartbeats, so the link only has to recover after a partition. TCP alone backs off
exponentially, and stays silent for about as long again as the partition lasted. Pings would add packets and a protocol.
Instead `TCP_USER_TIMEOUT` (3 s) fails a connection with unacknowledged bytes, and a connect is abandoned after 1 s and
retried within 0.5 s. With three nodes in network namespaces and one cut off for 58 s, its links failed 3.2 s after the
cut and were restored 0.4 and 0.7 s after the heal (one run).

## TLS

`rustls`'s buffered API copies received bytes three times. Its unbuffered API or kernel TLS would save some of that, but
were not built: in a profile of a saturated 3-node cluster (scale 0.02, shared host), all symbols of the server crate,
`mio`, `rustls` and `ring` together were 1.8% of the workers' time, and `memmove` from all callers 5%. One `recv` of up to
256 KiB feeds `rustls`, which would otherwise read the socket 4 KiB at a time, and a short read counts as an empty socket.

Each attempt to reach a dead peer built its `ClientHello`, and so generated a key, before TCP had connected. In a zone's outage on 200 machines, those are up to
66 peers, each about every 0.4 s. TLS now starts on a connected socket. The gain was not measured.

## Credentials

A joining node needs the certificate authority to verify its seed, and a certificate of its own. Signing requests would
need the authority's key on running nodes, stored and replicated, and a new node would get a certificate for the join
token anyway. So the key is derived from the token, and each node signs its own certificate at start. The price is that
rotating the token also replaces the authority ([token-rotation.md](token-rotation.md#the-join-token)).
