# Release 0.6.0 beside 0.5.0, Valkey and the baseline

Every run that was made for the release's figures is here, the bad ones too. [The manual](../docs/performance.md) has one figure for each claim.

Each section had a fresh virtual machine of 32 AMD EPYC cores, which ran nothing else. Its host had other tenants, and a trial is void if the host took over 0.5% of the time.
Release 0.5.0 is `6cc9115c`. No run was allowed more than five minutes, so some searches ended before they had found a limit. No answer was wrong in any run.

## The main job

    ./tarn bench ladder --shape main-job 756436:push:bracket valkey:510000:push:bracket

Release 0.5.0 and `e92f039a` ran in turn, each with its own benchmark. On this shape the two benchmarks differ only in Valkey's settings, so Valkey ran in the new tree alone.
Each search began at the rate that had last held. [`docs/main-job.csv`](../docs/main-job.csv) has every trial, with a failed read as 60,000 ms. Rates are thousand keys a second per server core.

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
