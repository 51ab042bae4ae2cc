# A few witnesses in place of every server

## The problem

Before it saved without a region, each log node left a note with every server ([S13](bugs/S13-rollback.md)). With 3 x 1,500 stand-in servers,
TLS and closed connections, the longest save took 6.5 s, and the handshakes made the supervisor call a good link cut. With 120 log nodes a
region it would be two million calls. Each start also called every server, and silent ones twice a second for ever.

## Options

| Option | Why not |
|---|---|
| The nine servers with the lowest hashes | It needs no record. But dead ones are never replaced, and when a region grows, a log node with an old state has a wholly different set |
| The controllers | There are two in a region, so no majority outlasts one |
| A list in the control state, trusted as it is | The control log stands still just while a note is needed. A log node that missed the last change would write to the wrong servers, or wait for ever |
| A list that changes by one, and that servers repeat in their answers (chosen) | |

## Why it is safe

- Of 15 witnesses, 8 keep a note and 9 are heard. Two lists that differ by one server share 14, of which 7 have the note and 8 are heard.
- The controller takes a further step only once 9 of the present list have it on disk. So any 8 of the list before include one that knows better. Its
  answer doesn't count, and gives the log node the new list.
- Those 9 reports also include one with each earlier note, and the next list carries the latest forward.
- From all servers to a list, and back, there is a step at which both must answer.

Nine witnesses would need six to be heard, which is exactly what a lost zone leaves. Fifteen leave one to spare.

`WitnessChoiceTest` runs the real choice for 20,000 turns against writers and readers that are as stale as the servers let them be. It fails if only 8 are
heard, and if a step doesn't wait for the last.
`KnownWitnessesTest` has the log node's side, and a scenario of the simulation has real servers and controllers. The tests with real rolled-back disks have under 32
servers a region, so **no test rolls a real disk back beside a recorded list.**

## Result

With 3 x 1,500 stand-ins, TLS, one log node a region and five shared cores, the longest save after a region was lost took 2.96 and 2.68 s with closed
connections, and 2.88 s with open ones. That is Kafka's own 3 s. A region's servers got 30 connections, where there had been 3,000.

## What it costs

- Eight particular servers can now do what took half a region: stop that region from keeping a note. If a random 30% of a region's servers fail at one
  moment, that has a chance of 5%. It stops writes only if another region is lost too, and `tarn log override` lifts it.
- A start still asks the servers that read the node's own partitions, once, since only they know how far those were read. With 250 stream partitions on
  a node that is up to 2,250 servers. Silent ones are asked again 32 at a time. The controllers can't sum this up, as they take no reports while the log is down.
- A log node that knows no control state yet asks the servers of its cluster file.
- A log node of 0.3.0 still writes to all servers and asks all, so beside it a note is found in practice, but not by the counts above.
