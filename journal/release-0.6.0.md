# Release 0.6.0 beside 0.5.0, Valkey and the baseline

Every run that was made for the release's figures is here, the bad ones too. [The manual](../docs/performance.md) has one figure for each claim.

Each section had a fresh virtual machine of 32 AMD EPYC cores, which ran nothing else. Its host had other tenants, and a trial is void if the host took over 0.5% of the time.
Release 0.5.0 is `6cc9115c`. No run was allowed more than five minutes, so some searches ended before they had found a limit. No answer was wrong in any run.

## The main job

    ./tarn bench ladder --shape main-job 756436:push:bracket valkey:510000:push:bracket

Release 0.5.0 and `e92f039a` ran in turn, each with its own benchmark. On this shape the two benchmarks differ only in Valkey's settings, so Valkey ran in the new tree alone.
Each search began at the rate that had last held. [`trials/main-job-0.6.0.csv`](trials/main-job-0.6.0.csv) has every trial, with a failed read as 60,000 ms. Rates are thousand keys a second per server core.

| Run | 0.5.0 held; failed | `e92f039a` held; failed | Valkey held; failed | Over Valkey | Over 0.5.0 |
|--:|---|---|---|--:|--:|
| 1 | 756; 802 | 758; 804 | 511; 540 | 1.48 | 1.00 |
| 2 | 713; 758 | 758; 801 | 542; not found | 1.40 | 1.06 |
| 3 | 755; not found | 716; 756 | 510; 542 | 1.40 | 0.95 |

**The target of 1.6 is missed in every run, and the release holds no more than 0.5.0.** It costs the server more:

| In the trials that held | 0.5.0 | `e92f039a` |
|---|---|---|
| The server's ns a key at about 715 | 1,186 and 1,190 | 1,238 and 1,227 |
| At about 757 | 1,162 and 1,141 | 1,234 and 1,219 |
| The client's ns a key at about 757 | 1,705 and 1,685 | 1,656 and 1,638 |

No Tarn held its first trial after the warm-up, but for the new one in run 1. In three of those five trials the host took over 0.5%, and in one of them 54,292 reads failed.

`main-job-tls` and `main-job-defaults` ran once on that machine, in the new tree.

- With TLS, Tarn held 539, and at 573 it lost 85,061 requests. Valkey failed 407, 384 and 362, and the time ran out.
- With its clients' defaults, Tarn held 1,132, 1,199 and 1,274, and the time ran out. Valkey's one trial was void. Its clients don't cache in either shape, so its rates above apply, and the ratio is at least 2.35 to 2.50.

A second run with TLS, of `006a6793` on the next section's machine, found both limits. Tarn held 538 and failed 573, and Valkey held 305 and failed 321. **That is 1.77, and meets 1.6 in this one run.**

## One server of a large region

    taskset -c 0-15 ./tarn bench ladder --shape fan-out-1x15KB 7750:push 15500:push:bracket valkey:13000:push:bracket
    taskset -c 16-31 ./tarn bench ladder --shape fan-out-2x15KB 13300:push 26600:push:bracket valkey:18900:push:bracket

The two shapes ran side by side on `006a6793`. Later runs began at the rate that had last held, or at 80% of the first guess if none had, after a trial at half of that.
[`docs/fan-out.csv`](../docs/fan-out.csv) has every trial. Release 0.5.0 did not run, since its shapes have no push.

| Shape | Run | Tarn held; failed | Valkey held; failed | Ratio | Tarn's p99.9 in the first trial |
|---|--:|---|---|--:|---|
| `fan-out-1x15KB` | 1 | Only 7.7; 13.1 | No time | | 4.0 ms at 7.7 |
| | 2 | 15.7; not found | No time | | 3.4 ms at 6.2 |
| | 3 | 14.9; 15.6 | 13.9; not found | At most 1.07 | 5.4 ms at 7.9 |
| `fan-out-2x15KB` | 1 | 22.3; 23.7 | No time | | 2.8 ms at 13.2 |
| | 2 | 25.1; 26.4 | 18.9; not found | At most 1.33 | 2.9 ms at 11.1 |
| | 3 | 23.7; 25.1 | 18.8; 19.9 | 1.26 | 10.2 ms at 12.6 |

**Both targets are missed on both shapes:** 1.5 times Valkey, and a p99.9 under 2 ms at half the peak. That trial followed a gentle warm-up, so the compilers may have a share in its tail.
Run 1, on the fresh machine, was again the worst. But it had no [floor of 6 ms](fresh-pages.md): its first trials had a p99 under 1 ms.

Our plan was poor. The set-up took 85 to 100 s, which left five or six trials, and Tarn's search came first and used them up. Turns for the two stores would have given three ratios.

`-polling` and `-mtu1500` ran once, side by side, and the host took up to 28% of the time. With polling Tarn held 16.6, and every other trial of either shape was void.
Over the link a key cost Tarn 77 to 87 µs, and its core was full at 11.2. **Neither shape has a ratio.**

## Other shapes

    ./tarn bench ladder --one-region --shape 10x15KB 120k:bracket valkey:91k:bracket
    ./tarn bench ladder --one-region --shape score-100x15KB 500k:bracket valkey:109k:bracket
    ./tarn bench ladder --shape 100x1KB 850k:bracket

These ran once on that machine and build, side by side on eight cores each.

| Shape | Tarn held; failed | Valkey held; failed | Ratio | Before, with the [allocator's handicap](stalls.md#our-benchmark-had-handicapped-valkey) |
|---|---|---|--:|--:|
| `10x15KB` | 127; 135 | 91; 97 | 1.40 | 1.39 |
| `score-100x15KB` | 397; 419, 449, 468 and 498 | 130; 138 | **3.06** | 4.86 |
| `100x1KB` | 853; 901 | | | |

**Scoring fell from both sides.** Valkey held 19% more than before, and Tarn a quarter less than the 531 of `ef77a0d2`. Tarn's trials failed with a p99 of 6 to 41 ms on a core that was 82 to 91% busy.
The old build did not run here, so we can't say whether the release or the machine is the cause.

The baseline's `bench peers --shape 100x1KB` had the last eight cores. Its Valkey held 570, and after 240 s its Tarn had begun no trial, for a reason that we did not see.

## Wide reads

This section and the next two shared a machine. The release is `0c4357b5`. So that one instrument measured both, 0.5.0 got the present `bench clients` by [a patch](trials/clients-bench-on-0.5.0.patch), which touches only `lab/`.

    ./tarn bench clients wide --servers 501 --seconds 12

| Three runs in turn | C, µs a key | Java in calm | Ratio | Java with stalls | Messages a read | Calm p99, ms | Stalled p99, ms |
|---|---|---|---|---|--:|---|---|
| 0.5.0 | 20.4, 25.8, 24.7 | 32.2, 37.7, 29.7 | 1.57, 1.46, 1.20 | 36.2, 34.8, 33.4 | 78 | 5.0, 5.2, 4.5 | 10.05, 9.60, 9.86 |
| The release | 24.1, 23.6, 20.3 | 26.9, 28.7, 30.2 | 1.12, 1.21, 1.49 | 28.9, 30.6, 28.6 | 62 | 3.7, 4.1, 4.4 | 4.29, 4.80, 4.03 |

**The stalled p99 fell by over half, and still misses 4 ms in every run.** CPU fell by about 15%. The ratio to C missed 1.25 once, and says little, since C's own figure varies by a quarter.
Both read a scattered placement, which 0.5.0's controller would not have made. No read failed, and the host took nothing.

## Faults

    deploy/archive-classes.sh
    export TARN_JAVA_OPTS=-Djava.io.tmpdir=/dev/shm/runs
    taskset -c 0-15 ./tarn bench clients faults --regions 1 --peak 28000
    taskset -c 16-31 ./tarn bench clients restarts blackout --regions 1 --peak 28000

The two commands ran side by side, and the builds in turn. **The release has only two runs, since our time ended before its third.** The host took at most 0.3%.
A cell has the worst window's p99 in ms, and then the failed reads, if any. A dash means that over 1% failed.

| | 0.5.0, run 1 | 2 | 3 | The release, run 1 | 2 |
|---|---|---|---|---|---|
| Calm, in each command | 1.3, 1.4 | 1.5, 1.6 | 1.3, 1.2 | 1.5, 1.6 | 1.3, 1.3 |
| More readers come and go | 15.1 | –; 6,468 | 9.6 | –; 6,198 | 51.5 |
| Those readers themselves | 14.9 | –; 3,411 | 9.7 | –; 3,221 | 52.2 |
| Paused | 15.0 | 16.8 | 13.0 | **–; 2,376** | 2.4 |
| Stalls of 8 ms, and of 40 | 5.7, 3.2 | 7.4, 7.4 | 9.3, 9.7 | 3.3, 2.9 | 2.3, 3.2 |
| Killed | 25.3; 136 | 5.1 | 14.5 | 4.3 | 5.8 |
| Rebuilt | 3.3 | 20.0 | 7.9 | 14.9 | 10.5 |
| A rolling restart | 13.4 | –; 13,728 | 26.2; 501 | **62.0** | **73.2**; 554 |
| The quiet reader's worst in all those | 20.7; 3 | 46.3 | 22.3 | 4.3 | 4.1 |
| All servers restart: the last failure, s | 11.1 | 17.9 | 11.3 | 3.9 | 4.5 |

The release is better at stalls, kills, the restart of all servers, and shielding a quiet dataset. **It is not better where the servers run at 82%,** and there it has figures that are worse than 0.5.0's:

- A pause failed 2,376 reads in 1.3 s, which were refused as an overload. No pause failed a read of 0.5.0's.
- The p99 of a rolling restart, and beside more readers, was 52 to 73 ms. It was 10 to 26 in 0.5.0's runs, but for the one that failed thousands of reads in both.

We did not trace either. The peak was fixed and not searched for, so the load may be a larger share of this machine's. The benchmark marked all episodes with more readers as doubtful, since
the generator was 62 to 72% busy, and 0.5.0's second rolling restart too.

Earlier runs of `e92f039a`, or of builds just before it, each had a whole quiet machine:

- A kill failed 40, 0 and 6,400 reads. [The client changed](kills.md) after that.
- After all servers restarted, reads failed for 4.9, 4.9, 4.6 and 10.7 s. After all nodes did, they failed for 7.8, 10.3 and 8.8 s.
- A second overload run had a quiet p99 of 5.7 and 5.4 ms, and answered 50% and 82% of the peak in its first half second.

### Before and after the client's last changes

The same commands ran again without `blackout`, three times in turn, on `e92f039a` and on the release (`fe1714c2`). Between them lie the changes for [kills](kills.md), rebuilds and piles. A cell has the failed reads of each run.

| | `e92f039a` | The release | The release's worst p99, ms |
|---|--:|--:|--:|
| More readers come and go | 0; 6,639; 3,442 | 104; 0; 2,044 | 65; 54; – |
| **Paused** | 0; 0; 0 | **1,247; 0; 1,040** | 77; 24; 68 |
| Stalls of 40 ms | 1; 0; 0 | 0; 0; 0 | 5.4; 22; 14 |
| Killed | 0; 0; 0 | 0; 0; 156 | 8.4; 28; 59 |
| Rebuilt | 0; 832; 0 | 0; 0; 837 | 31; 32; 73 |
| A rolling restart | 5,435; 11,254; 3,978 | 849; 743; 2,129 | 71; 67; 79 |

So those changes made a rolling restart fail a sixth as many reads, and **they are probably what makes a pause fail reads.** The suspect is the later hedge, which was not tried alone. They did not end the failures at a kill.
All these figures are worse than those of the two runs above, so the fixed load may have been a larger share of this machine's peak.

## The baseline

The baseline, `5a9448e9`, has no shape with a push, no wide reads and no faults. It and the release ran the same workload file once, in turn: a million keys a second of 256 bytes, beside 1,000 updates.

    ./tarn bench lab/bench/workloads/100x256B.toml    # the baseline has it in bench/workloads

| Each 10 s window | p99, ms | Server, ns a key | Client, ns a key | Saved to readable, p99 in ms |
|---|---|---|---|---|
| The baseline | 635, 336, 4.5 | 4,681, 5,462, 4,888 | 4,245, 4,670, 2,525 | 87, 66, 57 |
| The release | 3.5, 3.4, 3.1 | 2,156, 2,074, 1,954 | 2,450, 2,144, 2,262 | 274, 251, 270 |

The host withheld 221 CPU-seconds from the baseline's run, and 7 from the release's. So compare only the last windows, where the baseline agrees with [its earlier runs](read-path.md#against-the-baseline).
**A key costs the server 40% of what it did, and a write takes over four times as long to become readable.**
