# H550: plain writes that met short sequences waited for long, or were refused

**Found by** testers, which were models, in recorded runs. Plain writes waited up to 27 s or were refused as `OVERLOADED`, beside stalls of at most 3 s or with no fault at all.

**Cause.** A key's writes take turns between connections ([H71](H71-one-shared-key-starves-the-dataset.md)), and a closed sequence's connection took no more guests. So each close sent busy keys on to the next sequence, whose connection had yet to open.
Those turns and openings added up, and each batch passed its wait on to its other keys. An earlier model missed that, since its connections opened in no time and its sequences lived long.

**Fix.** A closed sequence's connection goes on taking guests while it has any, until none of the dataset's sequences has written for 10 s.

In the model, with 40 keys, 8 short sequences at a time, 1.5 s to open a connection and stalls of 3 s, 92 plain writes were refused before, and the longest wait was 11 s. Taking guests for as long as there are any brought that to none and 4.6 s.
Taking them only behind a batch that still waits left a wait of 10.2 s.

**Cost.** Plain writes of busy keys stay up to 10 s longer on a connection that halts at its first failure, and so are open to what remains of H71 for that long.

**Tests.** `SharedConnectionTest.norDoShortSequences`, whose workload showed the refusals before the fix, and `busyKeysLeaveAClosedSequencesConnectionInTheEnd`.
The recorded runs were not repeated. They had full cores, which makes openings slower, but it isn't shown that this was their only cause.
