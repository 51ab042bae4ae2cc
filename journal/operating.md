# Watching feeds, an organisation's authority, and the deployment files

A model that tried release 0.5.0 as a ranking team listed these gaps. This entry has the choices, and what is left.

## A feed's backlog

| Option | Verdict |
|---|---|
| The feed reports its lag to the controllers | It is silent exactly when it matters, and adds a record to the control log every few seconds |
| The consumer's own lag metric | It stands still while the feed's thread waits for Tarn's log, and covers one process |
| **Ask Kafka for the group's offsets and the topic's ends** | Chosen. `tarn feeds` and the metrics share `FeedLag`. The cost is that `tarn feeds` needs `--brokers`, since the cluster stores no address or login of the user's Kafka |

The age comes from the "caught up" time that each committed offset already had in its note. The oldest message's timestamp would be the producer's, which is often an event time of long ago.
So the figure is an upper bound: a feed that was stopped on a quiet topic shows its whole outage once one message arrives.

The rate of writes is counted where a leader takes records from the log. The older figure, from offsets, includes heartbeats, and so is never zero.

## Debezium

A delete goes by the message's key, through the path of tombstones, which already checks that keys name rows. Its `before` isn't used, since PostgreSQL's default replica identity fills it with zeros,
and a dataset with another key would then delete row 0. For the same reason `--order-by` is refused. The events in the tests were written from memory of Debezium's format. No connector was run.

## An organisation's authority

| Option | Verdict |
|---|---|
| Nodes take any certificate of the organisation's authority | Tarn reads rights from the subject, so whoever gets such a subject signed is a node. Renewal, retiring and users would each need a second path. Not built |
| **The organisation issues an intermediate for the cluster** | Chosen. All commands work as before, and clients can trust the organisation's root. It doesn't suit one that never hands out an authority. Only `init` has run with one, and not a rotation to it |

## The audit log

It is written where rights are checked, since only that place knows the user. Putting the user into the control log would have made it durable and ordered, but it is a new stored form,
every client reads that log's state, and refused requests never reach it. The gateway logs for itself, since it calls the controllers under its own name.

## Kubernetes

- **Size.** A plain `kubectl apply` copies an object into an annotation of 256 KiB. `--server-side` doesn't, and the cluster file of 4,500 servers fits a ConfigMap's 1 MiB.
- **Keys.** A StatefulSet can't name a Secret for each pod. `subPathExpr` would mount one key, but such a mount misses renewals. A set for each node would make 4,500 sets. So a sidecar copies the pod's key.
  The node's container has only its own key, but the sidecar and the machine have those of the whole set.
- **`restricted`.** By the manual it forbids the sysctl for slow start before Kubernetes 1.37, where default kubelets refuse it too. So `no-slow-start.yaml` is now off, and a server warns at its start.

## systemd

The JDK has no datagram sockets of the Unix domain, so a node runs `systemd-notify`. I didn't boot systemd again: the machine's cgroups were shared with other work, and systemd rearranges them.

## Next steps

1. Run the unit under a real systemd, and a pod under a real kubelet. The sidecar has run only as a plain process.
2. Run `--unwrap debezium` against a real connector, with decimals and timestamps.
3. Show the most written keys on the status page, and the feeds in Grafana's dashboard.
4. `AioRing.reap` doesn't repeat a short read, and spins if a sandbox allows `io_submit` but not `io_getevents`.
