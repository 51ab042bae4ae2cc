# Leads that nobody has run

Testers, which were models, listed these after reading release 0.4.0 and the first fixes that followed it. Later commits may have mended some.

## The log and recorded runs

1. **`WriteOrder` (the fix of S615) may starve writers of shared keys on a slow cluster.** 53 broke in both shared runs with that code, and in neither of the shared runs 1 and 2 without it, though their faults differed. In run 5, east got only 9 writes into one partition in about 15 s while the other regions got more in. A put-off batch keeps its turn for only 2 s (`TURN_MS`). Runs 10 and 11 show no difference, so CPU starvation may explain it all. Try syncs of 1 s with three writers of hot keys, on both releases.
2. Plain writes that meet several sequences at a key waited up to 27 s, or were refused as `OVERLOADED`, beside link stalls of at most 3 s (run 4). `KeyTurns` may form convoys (H550).
3. A client whose clock is ahead, and that has its state from controllers alone, keeps its own clock for its first writes' deadlines, since only servers send the log's time.
4. Not run: leads 1, 2, 4 and 6 of bugs/writes/report.md, and those of bugs/record/report.md.

## Reading clients

- `LocalRead` lacks the check of `Delivery.deliver` for keys that were spelt before the dataset had a schema. A session's first write of a UUID or time key may read as absent from a reader that was paused.
- `ChangeFeed.pastExpired` assumes that a checkpoint holds no unexpired value. After late expiry, or a backup that is pushed with an early `--as-of`, a new listener may keep expired rows.
- `GroupRead.agree` can still fall back to a rejected push. I found no way to reach that in steady state.
- `Rewrites.begin` takes the version's cut as the lowest position, and not the erasure's. A replica with the rewrite but a lagging stream may give an erased key as absent at position 0, so that a session could see it again elsewhere.
- Feast's async reads run on threads with the timeout of 40 s. Under shorter deadlines, all may fail for the first 40 s of a frozen gateway.
- I did not try accepted losses, shortened tokens, hot keys on 24 servers, TLS and rights, Java's `together()`, or a reader whose files exceed its memory.

## The operator's tools

- In one run of H827, `tarn verify` exited with 0 just as the stuck server was being restarted. It may pass over servers that count as down (promise 81).
- One checkpoint was aborted without a fault: "Partition 0 … is not ready to write that checkpoint". A later one ended well.

The rest come from reading.

- `dataset restore` should be refused for a backup whose `--home` is no region of the cluster (`DatasetRules.checkHome`), and no option leaves the home out.
- A definition that is saved while a push's schema is unshown restores it as unshown. A later backup is then refused for its "history of schemas", and the advised `dataset restore` changes nothing.
- `BackupRows.replacesNothing` ignores patches, so a backup is confirmed by itself over a dataset that has only patches.
- `PushJob.checkKeyCount` leaves out a backup's keys without rows, so pushing the backup of a dataset with `--ttl` may be refused as empty.
- Restoring an ordered patch's deletes marks a dataset as streamed, so its pushes would then need `--as-of`.
- A pushed backup's cut is raised to the export's ends, so it drops a patch whose cut lies between `--as-of` and the export, even one that it lacks.
- An Avro export doesn't name values of enum symbols that the newest schema has removed.

Not tried: several servers in a region, `dataset replicas`, drains of single servers, groups, large data, TLS, and cut links.

## The fixes of ingest and file input

- `--as-of 0s` skips the check for S610. A held push that `now` had refused was accepted, in one run.
- A fresh copy of a backup passes that check with a count, though the file holds its own time. Seen once; the manual admits copies.
- From reading: `takes_plain_rows` isn't set for puts from before the upgrade, and `feeds --forget` removes the sign of another feed (S612).
- From reading: a second header whose names start with digits, such as `id,2024,2025`, only gets a warning (W658).
- From reading: one use of `--confirm=open-line` or `no-marker` disarms that check for the next push too.
- From reading: `Compaction` judges by the topic's present settings, so raising the lag without the advised push hides a real loss.

## The fixes of erasure

- A new patch takes the lowest stamp of all layers, and rewrites begin up to 10 minutes apart. Patches that come more often may never be purged.
- S890 should also follow a rebuild of all replicas from the log.
- `FileWrite` takes over a remade dataset's ledger before the first row, so a write that fails has erased, also rows of a held push.
- `--leave` says that loads go on without a ledger, but `Inheritance.trace` takes a fitting one over all the same.
- A load of A's export between A's loss and its `accept-loss` reads a ledger that lacks the lost erasures.
- `Erasures.recover` asks no replica if the control state has lost `hasLedger`.

## The fixes of gateways

1. Hot keys through a failover, or with one writer behind a slow link. Each of its attempts that is put off can hold the healthy regions for 2 s.
2. `HiddenClose.read` counts each command's overhead as bytes drained from the kernel. On a heap under 250 MB, tiny commands may pass for a drained backlog while the close is still hidden.
3. W901 with positions: one connection reads with a token from a region that is ahead, and its own region is then cut off.
4. `discardUnless` discards whenever reading is off, so a pipeline within the limit may get `TOO_LARGE` when others hold the room.
5. H682: bench a nearly full node for long under heavy writes, and then lose another region. Do writes resume within 20 s?
6. H905 with a failover, with `SET`s, and on a quiet machine with a default heap.

## The fixes of restores and Spark

- Seen once: restore into a dataset of another name, and `ingest` with changed rules. The refusal says to give the old `group.id`, and that is refused with "Give it a group.id of its own". `--replay-from` is left, but neither message has the backup's offsets.
- From the code: `Rounds.isOlderThanBackup` compares epochs and rounds but not the feed's index.
- From the code: after a kill, the passing mark has leader -1 and lies below the last real mark, so H686 may remain for a quiet partition.
- From the code: `FeedIdentity.rename` takes two commands. A second process of the group could make its name again between them, and go on from the group's offsets.
- From the code: an unfinished file input with lost marks advises the next input, which is refused with "Run that command again" unless it is confirmed.
- From the code: `BackupFeeds.noteInputs` skips a feed name that the dataset already has, so the backup's input could count again.

## The fixes of versions

- A first restore of a backup with the served push's own rows evicts the previous push (seen once), though rollout.md says that only other rows take a place. Not compared with 0.4.0.
- After an aborted canary with a new column, a push with that column in another type is refused, though no read shows the column (seen once). Not compared with 0.4.0.
- S920's `holdReleased` may fail a rollout that loads for long.
- From the code: keys that one patch adds and another deletes still raise the count, so a sound nightly push may be refused.
- From the code: restore an old backup and then a newer one, and the runs between them stay forgotten, so their `--id` makes a second version.
