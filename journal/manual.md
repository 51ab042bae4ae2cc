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

## A first reading, by a model

A second model, which had not seen Tarn, tried the manual at `6af5f2dfa`. **This is one model's reading, and no person has tried the manual.** It had README.md, `docs/` and the commands' output, and
opened no source, journal or changelog until it had finished. It had read nearly all of `docs/` before its first command, which a hurried user would not. It had also seen the team's rules, style guide
and messages, and the former text of the promises and of "Programs of 0.5.0".

### Three pages drawn by `shuf`

| Page | Sentences or cells that it could not explain |
|---|---|
| concepts/versions | None |
| operating/sizing | 9: `--retire-after` before it is introduced; whose option `--size` is; why two disk reads a key; what an export's parts are; where 32 hours come from; `voters = 3`; "leaders", which the terms define as servers; which case a missed push belongs to, and why `--checkpoint` helps; heartbeats |
| guides/rollout | 10: whether a held push is a "trial"; "could leave the dataset empty"; "in which every push is one"; the rollback of a repeat with no earlier push; "evict"; "a first restore of the served rows"; "kept as one from before a patch is"; why a loss retires a version; "lies back by half the checkpoint age" with the cut that it can't pass; where 2.5 ages come from |

In guides/rollout, most were exceptions that had kept their rule and lost their reason. They were rewritten from `Succession`, `KeptVersions` and `RollbackRules`, and are longer now. The reader
also wrote the new text, so no fresh reader has judged it.

### The three tasks

All three were completed in one run of about six minutes, on three regions with one server each and a dataset of 1,000 rows. Every value that was checked was the one that the manual predicts,
including an event from before midnight that arrived late and counted once. These places misled the reader or left it guessing, and each is now mended in the manual:

| Task | What happened | Page |
|---|---|---|
| Drain | **Misled.** "Its clients move to the other regions", and the status showed 0 keys a second. But the region's gateway stayed ready and kept its callers, so stopping the region failed 250 of 794 HTTP reads | runbook/regions |
| Rollback | **Misled.** "Use `--to` in scripts, since repeating it changes nothing." The repeat does change nothing, but exits with 1, since the rollback has renumbered its target | guides/rollout |
| Rollback | **Misled.** "`--keep 3` keeps two earlier nights", but a rejected push kept its place, and a good night went instead | guides/rollout |
| Rollback | `tarn versions` has a column `ROLLBACK`, which could mean "can be rolled back to", and shows no rejection | guides/rollout |
| Drain | A drained region that is stopped shows as `unreachable`, and nothing said that it stays drained, or which columns mean "well" | runbook/regions |
| Nightly job | The table of options gave `--add` without `--feed` and `--run`, which came only under failures. The command's error gave the way on | guides/streamed-writes |
| Nightly job | A folder of parts needs `_SUCCESS` or `--expect-rows`, which only the list of checks said. Nothing said which time a corrected push takes | guides/push |
| Setting up | `--port` and `TARN_CLUSTER` for a cluster in `--dir` came from the help and the output. So did starting all stopped nodes with `local up` | reference/cli, runbook/README |

The first three were faults of the product, and are [fixed there](drains-and-rollbacks.md).

## The promises, compared again

The second model compared concepts/promises with its text at `583942b1`. The eight promises were the same, word for word. Three limits had changed, and are restored:

- The limit on backups from before 0.5.0 had left the page, though operating/upgrades had it.
- "Programs of 0.5.0 get weaker promises" had become "Upgrades says what differs".
- Input that loses its end unnoticed had widened from a marked folder, text and Avro to any folder and any file.

One limit is now stated more widely, and could not be restored. The page said that reads fail "for up to 2 s after an overload has ended". The simulations in the entry of bug H1710 show that this never held for a
short overload: `583942b1` failed reads up to 12 s after one. H1710's fix lowers that worst case, but overloads of 2 to 4 s now pass the 2 s too. The page says so.

## The changelog

It went from 15,500 words to about 10,700. The sections on upgrading, which are about 7,000 of those, are unchanged. The other sections now have one short line for each change that a user would notice,
and related fixes share a line. `git show 6af5f2dfa:CHANGELOG.md` has every case, and the bugs' ids.
