# The order of a server's work

## The problem

[H1420](bugs/H1420-stale-reads-during-a-rebuild.md) was cured in pieces, and each job's thread was chosen at its call. A review, by reading, named three loops, and I found a fourth.

1. A retired version was folded into until a spare thread detached it.
2. A store that lost ground went to the live threads, all of them at once, whether or not the server was behind.
3. While it was behind, spare threads rested for seven times what they had waited. Ranked threads wait nearly all the time, so they hardly ran.
4. A replica that has yet to catch up stores its stream on spare threads, under its writer's lock. Its trims and attachments took that lock on live threads, which could then wait for a starved one.

`WorkOrder` now has the order, and the rests by waiting are gone.

## Options

| Question | Options | Choice |
|---|---|---|
| How spare work gets a share | Raise its threads' rank; give them nice 19 for good; or a stand-in of the live rank | The stand-in. Linux lets no plain user raise a thread, and nice 19 had [twice the holes in reads](threads.md#a-model-first) |
| A share of what | CPU time; or a thread's time, with its waits | A fifth of a thread's time. A tenth of a core is half of a crowded server |
| Who takes jobs while the pool starves | Both kinds of thread; or the stand-in alone | I landed the first, and a dump showed both starved threads holding jobs beside an idle stand-in. Now it takes all, and a probe of the spare rank says when that ends |
| Which store gains first | Each in turn; the oldest claim; or both by turns | Both. By reasoning, the first may let none catch up, and in the second one that can't stops the rest |
| Detaching | Close the store on a live thread; or only mark it | Mark it. Closing waits for a compaction, which a starved thread may be running. Marked, it fails the reads that have taken it, as a closed one does |

## Runs

`trials/full-cores/run.py` has three regions. East's four servers have the shipped flags and ranked threads, and **share one core,** since I had three. It streams additions and appends to uneven keys, pushes 40 MB, and then drains and wipes the west
and drains one server of the east. `HOG=1` adds a process that spins on that core, which leaves each server an eighth of it. Each row is one run on a shared machine. No read failed or had another key's row, and no write was lost to a refusal.

| Build | Writes a second | Push served, s | West whole, s | Drained server empty, s | Highest lag in the push and the drains, s | Reads' p99 in those, ms |
|---|---|--:|--:|--:|---|---|
| Before | 6,000 on cold servers, an overload by itself | Over 90 | Over 90 | Over 90 | 14.8, 24.7 | 1,068, 700 |
| First stand-in | 3,000 on cold servers, an overload too | Over 80 | 21 | Over 80 | 7.4, 14.9 | 74, 893 |
| First stand-in | 1,500, with a third of the core to spare | 22 | 11 | 34 | 1.5, 1.6 | 24, 10 |
| First stand-in | 1,500, and the hog | Over 90 | 37 | Over 90 | 7.7, 13.7 | 435, 2,307 |
| First stand-in | 500, and the hog | 68 | 23 | Over 120 | 8.3, 8.7 | 41, 580 |
| With the probe | 500, and the hog | 63 | 7 | Over 70 | 5.2, 5.4 | 29, 215 |

Builds shared the cores for parts of the last row but one, and I deleted its files in its last seconds. A drained server keeps its replicas for 30 s.

**No row has the old build at the same load,** since a hog that an earlier run had left behind spoiled those runs. So no gain over it is measured. **And the target is missed:** beside the hog the server's drain did not end while I watched,
and at 1,500 writes Fresh broke. The stand-ins of all four servers then got about 2% of the core, which is the share as designed. Whether that drain was slow or stuck is not known.

## A starved compiler

The optimising compiler has the spare rank too, and no stand-in can do its work. With 3,000 writes a second from the start, it got 1.3% of the core, the live threads took 55 to 64%, and replicas lagged by up to 15 s.
After 40 s of light load first, 1,500 writes took them 12%. So a server that starts into a stream which fills its core stays slow, because it is slow. That is not cured.
Live threads could rest for the compiler as read threads do, or the rehearsal could fold writes too. I built neither. The first costs capacity just when the stream is behind.

## A leader's reason for being stale

The review would have a leader say that it waits for the log, and delete `LogStall`. I did not, since a leader can't tell a late log from its own cut. `LateLogTest` demands that followers stay for 7.5 s in the first case,
and `OverloadedLogTest` that they are fresh again after 6 s in the second. The leader would say the same in both. Only the follower's own view of the log tells them apart, and that is `LogStall`. Servers of 0.6.0 would also need it.

## Reads beside a push

`bench ladder --shape one-server --one-region --keys 100000 300k:push` ran once with each build, on three cores of a shared machine. Its windows had a p99 of 0.58/0.91/0.92 ms before, and 1.63/4.83/1.33 with the probe.
No stand-in for a pool ran. The server's core was under half full, so this says nothing of its peak, and one run each can't show a small change.
The host took 3.6% of the cores in that second figure's run, and 0.3% in the first. One more run of the new build had 0.88/1.44/1.19 ms, with 0.9% taken.
