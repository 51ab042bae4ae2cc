# One gate for the control format

**The problem.** Checks of the control format had grown from 73 in 32 files (0.3.0) to 175 in 74 (0.5.0). A design review, by a model, counted 71 outside the fold's rules.
Each let some feature half work in an old format, in which no test ran it. Format 6 was about to add more, for restores and for a feed's runs.

## Options

| Option | Verdict |
|---|---|
| Take no command until the newest format is raised | The review's proposal, and the simplest. It deadlocks: format 6 waits for a new push ([W1367](bugs/W1367-rewrite-without-its-dictionary.md)), and for an operator to renew certificates ([O9](bugs/O9-appends-past-the-client.md)). It would also stop erasures, rollbacks and a stream's first write for the hours of a rolling upgrade |
| An operator raises the format by a command | It leaves the same states to handle, and adds a step that is easily forgotten. Not built |
| **Two steps.** No command below format 5, which nothing holds back. In format 5, refuse a short list | Chosen |

## What was built

`FormatGate` has the three cases. A controller's own routine work, such as audits, rewrites and horizons, waits for format 5 at one place in `RegionManager`.
Each region votes for 5 or 6, and the cluster goes to the lowest vote, so a cluster on old data reaches 5 after the 7 s in which its controllers listen.

The sender asks the gate too. A controller of 0.5.0 drops the fields that it doesn't know, and would store a feed without its run number.
My first version had the sender refuse everything below format 5 as well. That failed at once where a retry at the controller succeeds, and it failed 70-odd client tests whose fake cluster is in format 1.

Outside the rules, these still read the format: the way out of format 1 (`Founding`, `ControlLog`, `CheckIns`, `Controller`), opening old stores (`Replicas`, `ServerDisk`),
`ControlWatch`, which only notices a change, and the two that show it. The rules keep their checks, since logs of formats 1 to 3 hold commands that they replay.

Deleting the writer's check showed that `WriteOverloadTest` had only worked because format 1 switched packing off: its rows were zeros. They are now random bytes.

## What holds format 6 back

- **Log nodes now count,** by the check-ins that they already sent every 3 s. They enforce the stamps and the roles.
- **A silent server counts while it has replicas.** Release 0.5.0 gave up on a server after 30 s. Such a server, if it was only cut off, runs on by snapshots of the state, and 0.5.0 needed an altered state and a discard of stores
  to contain that. A server of 0.5.0 would count a feed's messages twice after one of the new restores. Waiting removes the case, since a server that is down gets no new replicas. It costs a
  `tarn server remove` in a cluster that has no spare server.
- **Certificates.** See O9.
- **Doubtful rewrites, and a running restore of 0.5.0,** are read from the state, so no vote covers them.

Controllers put their reasons into their region's progress as sentences, and name at most three nodes. An exact count would append a record for each of 4,500 restarts.

## The rule for programs of 0.5.0

| Option | Verdict |
|---|---|
| Only readers stay | It stops every writer at a moment that no operator chooses, and their writes are sound |
| Refuse each removed form | The controller does that for all senders. But most guesses lie in the command, and leave no trace in what it sends |
| Let an old feed take new rounds | A restart looks like a new round, so old feeds would run for ever. After a new restore they scope ids by the wrong epoch, which is [W1505](bugs/W1505-feed-upgrade-counts-an-id-twice.md) again |
| **They begin no load:** no `begin_push`, `put_feed` or `carry_ids`, and no record with a feed's mark | Chosen. A running push can finish |

Feeds of this release work against nodes of 0.5.0, so the manual upgrades them first, and they need no outage.
I wrongly thought that every feed starts with a `put_feed`. `RollingUpgradeIT` showed an old `ingest` going on from its notes in format 6, with no command at all.
So the log's leader refuses marks from a client whose id names format 5. It walks the tags of such a client's records, and copies nothing. That cost was not timed, and ends with the clients' upgrade.
I also listed an export's hold too. The old command ignores that refusal, and would only have lost its protection.

**What is left.** An old `tarn write` from a pipe sends plain writes, which nothing tells from a client's. An old gateway keeps its own bugs until it is restarted.
