# H550: plain writes that met short sequences waited for long, or were refused

**Found by** testers, which were models, in recorded runs. Plain writes waited up to 27 s or were refused as `OVERLOADED`, beside stalls of at most 3 s or with no fault at all.

**Cause.** A key's writes take turns between connections ([H71](H71-one-shared-key-starves-the-dataset.md)), and a closed sequence's connection took no more guests. So each close sent busy keys on to the next sequence, whose connection had yet to open.
Those turns and openings added up, and each batch passed its wait on to its other keys. An earlier model missed that, since its connections opened in no time and its sequences lived long.

**Fix.** A closed sequence's connection goes on taking guests while it has any, until none of the dataset's sequences has written for 10 s.

In the model, with 40 keys, 8 short sequences at a time, 1.5 s to open a connection and stalls of 3 s, 92 plain writes were refused before, and the longest wait was 11 s. Taking guests for as long as there are any brought that to none and 4.6 s.
Taking them only behind a batch that still waits left a wait of 10.2 s.

**Cost.** Plain writes of busy keys stay up to 10 s longer on a connection that halts at its first failure, and so are open to what remains of H71 for that long.

**Tests.** `SharedConnectionTest.norDoShortSequences`, whose workload showed the refusals before the fix, and `busyKeysLeaveAClosedSequencesConnectionInTheEnd`.

**Still open.** [The last check](../last-check-0.5.0.md) didn't see it on the first seed, but did on 77122: 8 calls were refused about 6 s into the traffic, on full cores. So convoys were not the only cause.
`HeavyBugsIT.soDoTheyAsTrafficBegins` makes that run, and is expected to fail. It has not been run in that form. H1386 breaks the same promise, so it can fail both of H550's cases.

The server's queue of gets plays no part in it: these are writes, which go to the log. That test needs eight cores, and has still not been run.
