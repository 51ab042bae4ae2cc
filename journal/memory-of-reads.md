# The memory of a server's reads

H1914 and H1915 ended servers, because budgets counted stored bytes while reads held something else. `docs/internals/storage.md` has the resulting bounds.

## The paths

| Path | What it holds | Who reserves that |
|---|---|---|
| A get whose entries go out as stored | Its reply | The network's budget for replies. Unchanged |
| Checked gets, projections, scores, lists and their ranking, reads of kept versions, embedded gets | A copy of each entry, its unpacked value, and its merge | `CheckedAnswers`, through `LaneRoom` |
| Finding a key's patch | The patch's row | `BatchRead.ownersSource`, through `LaneRoom` |
| Any of those from the disk, or after a wait for a session | Look-ups for each key, and a buffer | `AsideReads.Claim` |
| Merges for scans, changes, checkpoints, their checks and a key's origin | The merge, with the pushed row | `LargeMerges.inTurn`, which has one turn apart from those of large gets (H2070) |

These still reserve nothing, and are bounded only by their threads or callers: a scan's own copy of a row without updates, `KeptKeys`' pushed rows outside its merge, `KeyReplay`,
`DeltaDraft.pushedRow` on the write path, and the embedded reader's `ChangeNotifier`.

## The choices

None of the rejected options was built or timed.

- **Ask where the bytes are taken.** Adding the pushed row to the merge's estimate would have fixed the script. But patches, checkpoints' parts and unpacking have the same gap.
  They all pass through `Lookup.read` or `Beneath.decode`.
- **A fixed share for each thread, and no counter, for small rows.** A shared counter would put a contended write on the get from memory.
- **Turns, not bytes, for large rows.** A row's size is learnt in steps, so a reservation of bytes would have to grow while it is held.
- **Large rows apart from the disk's budget.** Scans run at the lowest rank, and one that starved while holding 128 MB would stop every small read of the disk.
- **Wait in the line.** A read that waited for memory after taking its place would escape the line's cutoff and expiry.
- **Pack slices in one buffer.** Answering slice by slice would need a reply that outlives its turn, and lists rank all rows first. Packing makes 10,000 rows of 200 bytes hold 3 MB, not 40.

The buffers' pools keep their highest use. The cache gives way to that, as to any other memory of the process.
