# A file that adds has a feed and a rising run number

## The problem

`tarn write --add` had to tell a retry from new events. Release 0.5.0 guessed from the bytes: each input became a feed named after its
checksum, pipes were known by their first row, and reruns read ids back from the log. Every list that remembered inputs was bounded, so each
forgot. An input counted again after about 2,000 others (W665), a named run after 100 (W1503), and a restore lost track when about 120 inputs
passed during its backup (S1110). No bounded state can tell any number of inputs from all others, but a rising number can.

## The decision

Rows that add or append need `--feed NAME --run N`. The feed stores one run: its number and checksum. `FileRun` has the rule.
`FileRunTest` shows that the stored feed has the same size after 8,000 further runs.

A pipe that adds is refused. Its checksum is known only at its end, so a retry with other rows would be skipped by position without a word.
Spooling it to a file would turn a producer that died halfway into a finished run.

## Where the number lives

| Option | Result |
|---|---|
| Each run is an epoch of the feed, as each input was | The first plan, and the smallest change. But a backup's partitions are saved one after another, and a restore needs one epoch in all of them. Any run that began during a backup would make its restore refuse, which is S1110 with a limit of 0 in place of 120 |
| The number leads each mark's position, in one epoch | Chosen. Marks of different runs compare, so a backup is consistent however many runs pass, and sending them again in order completes it |

With positions alone, a restore must still know which runs a backup has whole.

| Option | Why not, or why |
|---|---|
| The lowest run in any partition's copy of the control state | A replica's state can be ahead of its rows. A run that the backup has in part would then be refused as lower |
| The lowest run in any partition's mark | A partition that no recent run wrote to has an old mark, so lower runs would be accepted after every restore |
| Compare the run's start with the backup's time | It rests on a clock, and calls a run unfinished if the backup follows it closely |
| A finished run moves every partition's mark to its end | Chosen. It costs one small append for each partition of the stream in each run. If an append fails, the run only looks unfinished after a restore |

The same marks give something that 0.5.0 lacked: after an accepted loss, earlier runs than the last can be sent again exactly. A lower run is
accepted only while a loss or a restore has come since the highest was last sent, and only if some partition's mark is below its end. The first
condition is needed because a lagging replica's answer would otherwise let a backfill through, whose rows the marks would then drop.

A higher run is refused while the highest is unfinished. Accepting it would lose the remaining rows for good, since the unfinished run is lower from then on.

## Feeds of 0.4.0 and 0.5.0

They stored hashes of run names, or checksums. `OldInputs` compares a feed's first numbered run with those. The plan was to look only for the run's own
hash, but that leaves W1503 open once: the first command after the upgrade could be a rerun of a forgotten run. So it hashes the million numbers on either side,
which finds the highest numbered run exactly. An unfinished last input takes the number, and goes on under its old positions.

## Limits

- A feed has no checksum of a lower run. After a loss or a restore, the user must send those with their own files. Their order is checked (`bugs/S1604-advice-after-a-restore-skips-a-run.md`).
- A stored run whose name was no number, and which was not the last, can't be recognised. The upgrade step says to begin with a new input.
- The cost of the closing appends was not measured.
