# A shorter manual

## The problem

The manual had 75,951 words, by `cat $(find docs -name '*.md') | wc -w`. Each fix had added its own exception to a guide, so a reader could not tell the rule from the cases. The goal was 45,000
words, in plainer sentences, which are longer. A model did the rewriting. `git show 583942b1:docs/PAGE` gives any old page.

## What stays, and what goes

| Option | Verdict |
|---|---|
| Pack the sentences | Not tried. A review had found that many sentences already needed the code to be understood |
| Move the internals and formats to `lab/` | Rejected. It meets the count and helps nobody, and operators need the reasons. Only what a contributor alone needs moved, which is about 7,000 words |
| **Keep each rule once, and leave out what the product says when it matters** | Chosen |

A sentence stayed if a user who doesn't know it could lose data, get a wrong answer or be surprised by a limit. It went if it was one of these:

1. **A repeat.** The rule is on one page, and the others link to it.
2. **A refusal whose error names the way on.** The guide says that such refusals exist, and `reference/checks.md` lists those that can be confirmed.
3. **An option or a member** that `tarn help COMMAND`, `/v1/openapi.json` or the API's own comments describe.
4. **A tuning constant.** The manual keeps the mechanism and its reason, and the class has the number. Such numbers went stale first.
5. **An older run.** [figures-0.6.0.md](figures-0.6.0.md) is the old page on performance, whole.

The first draft had 40,400 words, and had dropped some 70 rules that pass the test above. A second reading of the old pages against the new put those back.

## The ledger

The eight promises and all that is not promised are unchanged but for their wording. The two items about earlier releases are in `operating/upgrades.md`. Every upgrade step, metric, check and row of limits is still listed,
except for the finer shares of a gateway's memory and of a log node's descriptors. Names in `code` below are classes.

### Pages that are gone

| Old page | New place |
|---|---|
| guides/loading | The index's table of guides |
| guides/nightly-job, guides/compression | guides/push. The log's spans are in reference/formats, and the dictionary's size and the backing off in [compression.md](compression.md) |
| guides/write | guides/streamed-writes. The check of a misspelt flag is in reference/checks |
| guides/ranking | guides/groups |
| guides/export | guides/backups |
| clients/feast | clients/python |
| runbook/bad-push, runbook/clocks | runbook/other-alerts |
| internals/formats | reference/formats, and lab/old-formats for those of earlier releases |
| internals/testing, internals/fault-tests, reference/benchmarks | lab/ |

### Passages that are gone

| Old page | What went | Where it is now |
|---|---|---|
| guides/push | The table of options; the thresholds of checks; ties in `--latest-by` | The help; reference/checks and `NullShares`; the refusal |
| guides/rollout | The 3 s for late replicas; how checkpoints are retried and kept for earlier versions | `Checkpoints`, [checkpoints-are-no-versions.md](checkpoints-are-no-versions.md) |
| guides/patches | Merging in eights; the estimate of keys; options that don't go together | `Patches`, [patches.md](patches.md); the refusals |
| guides/groups | The syntax in each client; the 300 ms before a call falls back | The clients' pages; `GroupRead` |
| guides/feeds, guides/ingest, guides/spark | Each case in which a feed stops, after a restore, a growth or a compaction | The errors, which name the way on, and reference/checks |
| guides/schemas | Ambiguous composite keys; removed and reserved columns; the list of suspect times | The refusals, `Conversion`; operating/upgrades. Placement is in guides/lists |
| guides/backups | When `--leave-feeds` is needed; the table of undone restores; waits of 90 s | The refusals; one paragraph, and `RestoreRules` |
| guides/erasure | The five cases in which a load asks; the moment at which `tarn write` takes a ledger over | One rule, the refusals and `Inheritance`; [erasure.md](erasure.md) |
| clients/* | Errors, timeouts, traces and outcomes, which each page had repeated | clients/README |
| clients/java | The sizes of the queues; how sequences share a connection; the trace's fields | reference/limits; [write-order.md](write-order.md); `ReadTrace` |
| clients/http, clients/python | Each member and argument; how Python times its deadlines | OpenAPI and the docstrings |
| clients/redis | Reading on through a pause; the answers of `CLUSTER` | reference/limits, [gateway-pipelines.md](gateway-pipelines.md) |
| operating/deployment | How the unit and the manifests were tested | One sentence each, and [operating.md](operating.md) |
| operating/security | The table of ports and checks; samples for curl and Prometheus | One paragraph; `deploy/prometheus/prometheus.yml` |
| operating/sizing | Rows that follow from others; descriptors and connections | `tarn size`, [costs-that-grow.md](costs-that-grow.md). The settings of machines are in operating/deployment |
| reference/cli | Each command's options; clusters of hundreds on one machine; variables for comparisons | The help; lab/README |
| reference/input-files | Each sign of an incomplete folder; the order of odd names; each inferred type | The refusals; `Folders`; `CellGuess` |
| internals/architecture | Modules and threads; splicing and TLS | lab/README; [lent-replies.md](lent-replies.md), [lean-links.md](lean-links.md) |
| internals/servers | The numbers of the queue, the budgets and the warm-up; origins and generations | `GetQueue`, `Line`, `Budget`, `Rehearsal`; `Origins`, `Generations` |
| internals/routing | The numbers of hedges, silences and hot keys | `Stragglers`, `RegionSilence`, `HotKeys`, [hedging.md](hedging.md) |
| internals/controllers | How to add a rule; a restore's spare marks; scattering | lab/README; `RestoreRules`; [scattered-placement.md](scattered-placement.md) |
| internals/storage | The shares of memory; the ring of results; compaction's steps; rewrites | `MemoryPlan`, [scoring.md](scoring.md), `Compactor`, [erasure.md](erasure.md) |
| internals/log | The supervisor's rates; the clock's errors; stamps and their grace; the steps of a full disk | `Supervisor`, `ClockErrors`, `WriteOrder`, `DiskReserve`, [log-clock.md](log-clock.md) |

The classes and entries in the last column cover those subjects, but their comments were not compared with the old pages sentence by sentence.

## Found on the way

- The help of `dataset create` still said that the number of partitions is fixed for good.
- The release archive lacked `lab/check/README.md`, to which the manual linked. It now has the lab's pages.

## Not done

No reader who knows only the new manual has tried it. Issue 80 asks for one to complete a nightly job, a rollback and a drain, and to explain three pages drawn at random.
