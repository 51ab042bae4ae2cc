# Reading one kept version

## The problem

A request that read a member's vector and then scored with it mixed two models in 19 of 41,257 tries (a model's trial as a new user, on 0.5.0).
Servers answer for every version that they hold, so the work is in the client: name the version, and keep the lag true.

## First: do the two look-ups agree?

`BatchRead` and `RowReader` each work out what a key reads as. `LookupsAgreeTest` reads both on the same replica at the same instant, on the layers that
the simulated users leave, and compares value and position. Random keys would never reach the one place where the two differ by design, a get's guess of the
owning patch from 32 bits of a hash. So its keys are searched to clash. It found no difference in ten schedules.

## The ten meetings

| It meets | What happens |
|---|---|
| A swap | A number stays where it is. A label moves if the new version has it, and its lag covers that |
| A rollback | The rejected version can be read while it is kept. Its label then means the rollback's number if that has it |
| A patch | It is a new number with the same label. The old number lacks the patch |
| A group | A number needs no agreement. By label, members that differ read again from the highest number up, and never go back |
| An erasure | It is in the stream, so it counts in every kept version |
| An expiry | The same look-up |
| A session | Positions apply and are recorded. The version floor is neither applied nor raised |
| A growth | The same routing. A version that the growth retires is `NOT_FOUND` |
| A restore | A new number. Earlier ones read as they did for as long as they are listed |
| An accepted loss | Offsets are used again. A plain read is safe because it asks for the loss's version, which a stale replica lacks. A kept read with positions instead rejects a reply whose server hasn't heard of that version (`KeptVersion.neededForPositions`) |

## Decisions

- **No change on the wire.** Each reply has had the stream's own lag since before 0.5.0. The client takes that as the whole lag, before it judges the
  replica. Otherwise each such read would call its replica stale, go abroad, and spoil the routing of other reads. Servers of 0.5.0 therefore answer these reads rightly.
- **A label is resolved by the client's control state,** and that state's age joins the lag. Resolving it at the servers would need a new request, and the parts of one read could disagree.
- **No cache answers alone.** An entry's freshness counts newer versions, and such an answer's doesn't, so sharing entries would understate a plain read's lag.
- **Memory.** The plan left earlier versions to the kernel, while reads trusted their mappings. A version that is read more than 5 s after its swap now gets what memory
  is left, or is read directly. The 5 s keep an ordinary swap from loading it. Until the plan's next round, at most 2 s, a read can still fault a page in.
  The plan also didn't know a rewritten base as the served one's, and now does.
- **No second served version.** It would need its own rules for keeping, patching and overtaking. Two groups give the same with none.
