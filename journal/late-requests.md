# Late and repeated requests to the quorum

[S1890](bugs/S1890-late-request-elects-a-copy-without-a-saved-write.md) lost a saved write, since a refusal settled a request of which another attempt was still on its way.

## The options

Only the last was built. The others were judged by reading Kafka 4.4.0.

| Option | Why it lost |
|---|---|
| The quorum refuses an attempt whose correlation id is below the highest that it has seen | A new leader of the quorum has seen none |
| The partition's leader keeps asking until the copy is added | It saves nothing while that copy's node is down, and can add no other copy |
| The leader submits its committed set in another order, which Kafka takes for a change | A set of one has no other order. It also costs a second round trip without saves |
| The quorum raises the epoch after the refusal, as a second step | The late attempt can come between the two |
| **The quorum raises the epoch in the same step** | It needs a class in Kafka's own package, and doesn't help while the quorum's leader runs 0.6.0 |

Kafka answers a step that has records only once they are committed. So a deposed leader can no longer refuse from its old state, which it did at once before.

## The model

`requests.pml` lets every request that was ever sent arrive at any time, any number of times. It is a second model, since `guard.pml` already needs gigabytes, and treats Kafka's metadata as one state.
Its first form kept the requests of past epochs, and took 27 million states and 52 s for five epochs. Four epochs were too few to find S1980. Dropping requests that can no longer count left 269,000 states for five epochs, and it now searches seven.
It finds S1680, S1890 and S1980 when their defences are taken away.

## Every request

| Request | If it is late or repeated | Checked by |
|---|---|---|
| `AlterPartition` that adds a copy | The leader waits for the copy until the epoch rises | The model, real nodes |
| The same, after the added copy's node has restarted | It lost data: [S1980](bugs/S1980-late-request-adds-a-copy-that-a-start-has-dropped.md) | The model, real nodes |
| The same, after the leader has restarted | It names the leader's last registration, and is refused | Reading |
| `AlterPartition` that drops a copy | The leader waits for more copies than it must | The model |
| Kafka's own `OPERATION_NOT_ATTEMPTED` | It is given only for a request that was never sent | Reading |
| A heartbeat | It can unfence a dead process for one session. That process can be elected, but saves and truncates nothing | The model, real nodes |
| A heartbeat that asks to be fenced or to stop, and the supervisor's fence | It costs a failover | The model |
| The supervisor's elections | Kafka checks each against the in-sync set of that moment | The model |
| The supervisor's changes of order, and a controller's moves | From an old view one can begin or call off a move. Kafka drops a copy only once the new ones are in sync | Reading; the model has their rise of the epoch |
| A registration | It names the last one, or else the quorum stops counting on the node's copies | Reading |
| Creating and deleting a topic | Names hold ids that are never used again, and replicas check a topic's identity | Reading |
| Giving and taking a vote | Each names a directory's id, and Kafka gives a vote only to a node that has caught up | Reading |

A running node also drops a damaged copy that is out of sync, in `Truncations`. It does so only after it has parted from its leader in that leader's epoch, so no request of that epoch can name it.

**A lead that was not tried.** A late registration of a dead process could displace a live one which a new leader of the quorum has not yet heard (`PresumedSessions`). That would cost the node until its restart, but no write.

## The recorded run

`lab/check/run late` holds single requests between log nodes. One run of five minutes, on the fixed code, held 30 changes of the in-sync set and 46 other requests in four faults. All 34,927 saved writes were in the log, and no promise was broken.
It was not run on 0.6.0, so it isn't known whether it would meet S1890 by chance.

## Ending a halt

A replica can't go on merely because the log has its own last record. One that halted on a peer's word always passes that test, so wiping the only replica with the lost records would have hidden the loss, and no feed would have been rewound.
So some replica must have seen its record missing, and then back. Each waits for all its peers, since one that is down may have more. The check only reads, since an append would take a lost offset.
