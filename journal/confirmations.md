# A confirmation names its incident

## The problem

A user who passes a check once leaves the option in the job. With a bare `--confirm`, a gap in part numbers let 2 rows replace 1,000 on a later night ([S609](bugs/S609-one-confirmation-lifts-all.md)).
Release 0.5.0 gave the checks names, but kept the bare form, and `--confirm=empty` could stay in a job just as well.
For feeds it remembered which incident a name had covered ([S55](bugs/S55-earlier-backup-skips-messages.md)), in the control state for `ingest` and in the checkpoint for Spark.
That took two mechanisms with different rules, a run without the name between any two incidents, and a controller at each stop. Pushes had nothing.

## The decision

The refusal prints the state of the incident, and the confirmation repeats it. Nothing is stored. `Check.Scope` says which checks take a state, and `Confirmed.parse` is the one place that refuses the other forms, for commands, Spark and Java.

| Question | Options | Choice |
|---|---|---|
| A push's state | The served version. Or the last full push, which patches leave alone | The served version. After a rollback the last full push is the old one again, so a forgotten name would match. The state forgets old pushes, so it can't prove that none came between. The cost is that a patch after the refusal makes the user look up the new number |
| Who compares it | The controller at the seal, or the pusher at its start | The pusher. A long push outlasts hourly patches, so its seal would never match. The seal's form and the fold's rules stay as they were, and need no new format |
| A message's state | One offset. Or ranges of all partitions, up to their ends | Ranges. One broken producer spoils every partition, and one offset would take a restart for each run. The user may narrow them |
| Offsets repeat in a topic that is made again, and after a restore | Leave that. Or add a hash of the topic, dataset, epoch and generation | The hash, of 32 bits |
| A name without its state | Ignore it until the check stops the run. Or refuse it at once | Refuse. An option that does nothing misleads whoever reads the job |
| Jobs whose patches are often empty | `--expect-rows 0`. Or a standing name | The name `empty-patch`. A broken job counts its own rows as 0 too, so the count would have lifted a check silently |

`hidden-writes` takes the version too. As a standing name beside `--as-of "$(date)"` it would have brought back a time that moves with the push. A job whose files rightly stay unchanged gives a cut.

`missing-column` named only the first file's lack, while its confirmation covered all files. It now names them all.

## What it costs, and what it leaves

- A dataset whose size swings by more than the check allows has no standing name. Its job must pass the served version, which is a deliberate act like `--as-of "$(date)"`.
- A dataset that is made again counts versions from 0, so a forgotten `empty@41` matches on one night of the new dataset. A hash of its id would end that, but the number could then no longer be read from `tarn status`.
- A confirmation of messages used to end when the group was moved. It now covers the same messages again, which are the ones that it names.
- Programs of 0.5.0 keep their bare option until the cluster is in format 6, which refuses their loads.

## Tests

`UsageTest.aLoadOrExportTakesNoConfirmationThatCouldStayInAJob`, `ChecksIT.aConfirmationThatStaysInAJobCoversNoLaterNight`, `IncidentsTest`, `StayingConfirmationsIT`, and the cases of `BatchNotesTest` whose names begin with `aConfirmationThatStays`.
They use the new syntax, so they were not run on the old code.
