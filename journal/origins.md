# Origins: marks and ids stay with the rows that they explain

## The problem

Replicas judge marks and ids once, from the stream. But a layer can have writes that the stream lacks: a push or a checkpoint whose stretch the log has lost, or a restored backup.
Such a write counted again when it was sent again ([W669](bugs/W669-writes-count-again-over-a-push.md), [W551](bugs/W551-feeds-count-twice-after-a-loss.md), [W520](bugs/W520-retries-across-a-restore.md)).
The first fix stopped the feeds, and did nothing for ids.

## The options

| Option | Verdict |
|---|---|
| Marks and ids as entries of every push and checkpoint | Every layer would pay for ten minutes of ids, and every pusher would have to fetch them. Erasure, growth, merges and scans would each need a rule for them. A plain put would still be applied without a look at its layer |
| One set of marks, that of the served version | A rollback would lack the lost messages, and drop the retries of lost writes that were acknowledged a second time |
| **Carry them into the stream when the stream stops explaining the rows** | Chosen. It costs nothing until a loss or a restore |

A layer from the lost period has usually lost its own topic too, so it survives only on replicas. Those have the stream up to its end, since they could not serve it otherwise.

## The design

An **origin** is a lost position, or a negative number that a restore draws for its backup. Records without a write carry ids and marks into the stream under their origins.
A later write that matches one is stored as a repeat, with those origins. That depends on the log alone, so a rebuilt replica reaches the same verdict.
Each push records the origins that it has (`Origins`), and its deltas take a repeat only if it has none of them. Checkpoints inherit that, and so do pushes as far as their cuts reach.

A halted replica now keeps its store until the loss's generation is recorded, and answers no read meanwhile. The controller has the furthest one find the log's surviving end, renew the note of the trimmed marks,
and append the marks at each layer's end and the ids in between (`HandOvers`, `LostWrites`). Nothing is held in a controller's memory, so any controller can begin that again. Feeds resume from the lowest cut.
A checkpoint has the writes below its snapshot's position, which is past its cut, so it now records that position.

## What is still refused

Feeds stop, as before, in four cases.

- No replica that has the lost records answers.
- A version's patches have other lost writes than its base. A merged patch has one set of origins, and nothing bounds how late a feed sends its messages again. For ids, merges wait for twelve minutes.
- A feed's write counted between the loss and the halt. It lies at a lost position, where a layer may hide it. Tarn's own log holds the stream back after an override, so that takes a loss which the log has not noticed.
- A checkpoint of release 0.4.0 reaches past the surviving end.

In the first case the ids are gone too, and a retry counts again ([W1011](bugs/W1011-ids-lost-with-every-replica.md)). The runbook therefore starts all servers first.

## Cost

All of it needs control format 5, and the carrying records are in stream format 5. A backup grows by ten minutes of ids, and a restore reads it once more and appends them.
For ten minutes afterward, a write with an id costs one more look-up for each origin. An acceptance takes as long as the replicas need to read the lost stretch. An embedded reader of 0.4.0 is refused at the first write that has an origin.
