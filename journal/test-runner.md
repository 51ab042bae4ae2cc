# Running the tests from one queue

**Problem.** CI took 2,316 s on 32 cores for 3,075 passed and 22 skipped tests. Maven tests a module before it compiles the
modules that depend on it, so the unit tests, the command line's end-to-end tests and the chaos scenarios ran one after
another. The aim is 20 minutes on 32 cores, and 10 minutes for `./tarn test` on 8.

All figures come from a machine that was busy with other work, so they are rough. **Neither aim has been measured on an idle one.**
A whole run at a load of 180 to 500 had used 31,000 CPU-seconds with six jobs left. Overload inflates that, since idle nodes
poll for longer, but it leaves no slack: 20 minutes on 32 cores are 38,400.

## The runner

Surefire's and Failsafe's forks belong to one module, and know neither a class's cost nor the other modules' forks. So
`lab/runner` starts JUnit's launcher in JVMs of its own. A file states each job's time and cores, and unlisted classes get a default.

| Tried | Result |
|---|---|
| Strictly longest first | On five cores, a job of six waited for an empty machine and held up all behind it. The shorter suite took 1,248 s for 4,460 CPU-seconds |
| The first job in that order that fits | Chosen. A wide job can then wait until the end, so the simulation is listed first |
| `ChaosIT` on 24 cores of its own | 32 scenarios on three clusters took 584 s and 6,721 CPU-seconds, which is half of those cores |
| The other jobs pinned to the remaining eight cores for their whole life | Wrong. Later jobs used those cores too, and three JVMs of the log's fault tests timed out there at a load of 300 to 500. Jobs now get all cores when `ChaosIT` ends |
| All jobs in the runner's session | Wrong. With `sched_autogroup_enabled`, Linux divides the CPU evenly among sessions, and each node of a local cluster has its own. On a full machine `OverrideIT` got 0.4 cores, and timed out. Now each job, and each node of the log's fault tests, has a session too |

`ChaosIT` keeps eight cores for each cluster, as before. Fewer would save the most, but its limits in time were set with eight.

## What each saving gave by itself

| Change | Before | After |
|---|---|---|
| A class-data archive: CPU until a log node is ready | 5.7 to 6.8 s | 3.4 s |
| The same for a controller, a server and a gateway | 3.4, 2.6 and 2.4 s | 1.8, 1.3 and 1.2 s |
| The same for `tarn get` | 2.6 s | 1.2 s |
| The same with `-XX:+AOTClassLinking` | | No further gain, so it is off |
| Linting with only the quick compiler and the serial collector | 500 CPU-s | 340 |
| One region in place of three: cores used with one idle dataset | 2.3 | 0.4 |
| An eighth of the simulation's seeds outside CI | | Not measured apart |

The archive takes 20 to 40 s to make, beside the tests' compilation, so only a whole run makes it. It fits only JVMs with
compressed pointers, which a default heap of 32 GB turns off. A node under `faketime` refuses it, and starts without.

**Wrong guess.** Starting clusters and commands looked like the main cost. But 24 nodes use 1.6 cores with no dataset at all,
spread over many threads that poll. Five classes on one such cluster took 1,071 CPU-seconds in 417 s, most of it in this way.
So a JVM keeps only one shared cluster, and tests of features use one region. Making idle nodes cheaper is the next step.

**Commands in the test's JVM** lose what they log, because the logger writes to the process's standard error. So only the calls
that keep nothing but the JSON result run there.

**A cluster in one JVM over `MemoryLog`** was not built. One region of real processes is ready in 7 s, and needs no second wiring.

## The development cluster

`tarn local up --regions 1` starts four nodes with the serial collector and the quick compiler. On five cores it was ready in
6.6 s with 616 MB resident, and had 698 MB after a push of 100,000 rows. Two regions are refused, since they stop saving when
either is lost. Moving the tests of `ingest` there showed that a log of one node had no consumer groups, because Kafka wants
three copies of their offsets.

## A whole run

`.ci/run` at 1b6db1f6 took 1,602 s on 32 cores, with 3,275 tests passed and 12 skipped. Release 0.3.0's took 2,316 s for 3,075 and 22, on a machine of the same size.
Some other tests ran beside the new run, which also built release 0.3.0. **The goal of 20 minutes is missed.** The jobs took 33,200 CPU-seconds, which is 17 minutes
of all cores before the build is counted, and a third of the machine idles during `ChaosIT`'s 8 minutes. So a better order alone won't do: idle nodes must get cheaper.
`./tarn test` has not been timed on 8 cores.

An earlier run beside other heavy work, at a load of 300 to 500, failed `RegionLossIT` and timed out in six of the log's tests. On this kernel each session gets an equal share of the CPU,
and those tests' nodes all shared one. With a session for each node they passed, unchanged.

## Booking by measurements

**Problem.** Release 0.5.0's CI took 30 minutes. Its plan was written by hand, lacked 36 of 121 end-to-end classes, and booked 61,900 core-seconds. The aims were 15 minutes
on 32 cores, and 10 for `./tarn test` on eight. The guess was that waiting tests book several times what they use.

**Both aims are missed, and CI is no quicker.** The one whole run took 2,181 s, with nearly every booking still a guess, and with other work on the machine. Replaying the queue over
its measurements predicts 33 minutes. `./tarn test` was not timed on eight cores.

**The guess was wrong.** With all their processes counted, the jobs use about 42,000 CPU-seconds, which is 22 minutes of all 32 cores. Overload in the run's last third inflates that somewhat.
Most end-to-end jobs use one to three cores, so the default of two was about right. No order or booking can reach 15 minutes: the tests must compute less.

| Jobs | CPU-seconds |
|---|--:|
| `lab/upgrade` | 9,100 |
| `ChaosIT` and the two overload classes, which book 15,000 core-seconds of their own | 7,400 |
| The simulation | 3,000 |
| The linters | 470 |
| All the rest, mostly `lab/e2e` and the log's faults | about 22,000 |

### What each change gained by itself

These are single runs on three cores of a busy machine. Like runs differ by about a tenth.

| Change | Before | After | Kept |
|---|---|---|---|
| Eight classes on one region run at once, not in turn | 263 s, 195 CPU-s | 112 s, 183 CPU-s | Yes, on five lines of the plan |
| Only the quick compiler in `lab/e2e`'s test JVMs: `ExportsIT`, with its cluster | 47 CPU-s | 37 | Yes |
| The parallel collector in the simulation: 150 schedules | 201 CPU-s | 168 | Yes |
| Huge pages and a young generation of 512 MB on top | 168 CPU-s | 154 | Yes. The JVM of 2,000 schedules reached 13 GB, which was not compared with G1 |
| The simulation in three JVMs, not six | | Each JVM compiles for about 60 CPU-s | Yes |
| `restore`, `feeds` and `group` run in the test's JVM | 1 to 2 CPU-s a call | Not measured apart | Yes |
| A shorter run starts no JVM for a class that is tagged `long` | | Not measured apart | Yes |
| Nodes and commands compile later (`CompileThresholdScaling` 5 and 20), without inlining, with huge pages, or without perf data: one region's start | 8.0 and 8.2 CPU-s | 7.6 and 9.3, 9.6, 7.6, 8.3 | No |
| An ahead-of-time cache trained on `tarn push`, in place of the class archive | 2.8 CPU-s for a push, 2.0 for a get | 2.4 and 1.9, and `--version` rose from 1.0 to 1.4 | No |

Running at once saves little CPU, since one idle region takes only 0.2 cores. Ten small datasets added nothing to that, so classes that run at once needn't delete theirs. Three regions take 58 CPU-s to start, and 1.25 cores with one dataset.
Classes whose feeds and restores were being rewritten still run in turn: 6% doesn't pay for two classes that choose one name.

### Measuring

The shell's `times` missed every node that `tarn local up` leaves behind, and knew no memory. The runner now samples `/proc` each second, and follows a process after its parent has gone.
Walking each job's descendants apart cost 2% of a core for each job, so all jobs share one reading.

**What failed.** A job without a measurement is booked at what it has used so far, and at first the runner counted only its own jobs. When other tests took ten cores, its jobs used less, which looked like room.
It kept starting more, and the load reached 680. No test failed from that. It now subtracts what other programs use, which has a unit test but has not met such a load again.

So not all of the first `test-costs.txt` is as measured. End-to-end jobs that ended in the overload have their time divided by 1.4, which restores about the old plan's bookings. `RollingUpgradeIT`'s time is an estimate, and the unit jobs of that period have no line.
The next run on a quiet machine should replace the file.

The slack of a quarter stays. A tenth would save about four minutes in the replay, but the healthy part of the run was at a quarter, with 24 to 30 cores busy.

### Leads

- `lab/upgrade` takes over a fifth of the CPU in three classes. Its nodes under `faketime`, and those of the earlier release, can't use the class archive. Nobody has profiled it.
- Idle nodes poll: one region switches context about 1,200 times a second. That is the product's cost, and every job pays it.
- A command needs 1 CPU-s even for `--version`, and commands were a quarter of the CPU of the eight classes above.
- Variants of loading and restoring were not moved into the simulation.

## Tests that failed by chance

Three whole runs in a row had two failures each, and never the same two. None of them was cured by a looser limit.

| Test | Cause |
|---|---|
| `OverloadIT`, beside a hot prefix | The product: a client took a stall for an overload (H1710) |
| `NativeMemoryTest` | The test: a fill can end while the observer has no core. It now tries up to 50 fills, and a planted fault fails all of them |
| `FullOverloadIT`, in an overload | The product, after the first cures of H1710 and H1730. Both were mended at once, so which of them it was is not known |
| `GrownTopicsIT` | Inferred, not reproduced: the test's producer lost a new topic's first batch. `ingest` began only after the producer's 120 s had run out. Sends are now checked |

After those cures, four runs of the full overload side by side, on eight cores each, failed no read that they must answer. The quiet dataset's p99 was 6.5 to 14 ms.
**In two of the four, goodput was only 49% and 61% of the peak,** against 85%. All cores were full, and the cause is not known.

86 unit classes that use threads passed four times on one crowded core.

A profile of one case of `StoredReleasesIT` (820 CPU-seconds, on crowded cores) is flat: its nodes idle at 1.5 to 2 cores while commands start one after another.
Kafka's request threads take 14%, the quick compiler 15%, and the servers' loops 9%. Running its reads side by side would shorten the idling, and was not tried.
