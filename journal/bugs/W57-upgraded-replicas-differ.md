# W57: after an upgrade, replicas differed in a record's defaults

**Found by** a tester, a model.

**How it showed.** On 0.1.0 a `set` started a record, the schema changed, and the same field was set again until the store was
compacted. After the upgrade a rebuilt replica had the first schema's defaults and the others the second's, and `verify` failed.
Release 0.2.0 drops a set only for one of the same schema, so there it takes writers of two schemas in turn.

**Cause.** Since the fix of W10, the set that starts a record gives its defaults. Earlier releases drop that set for a later one of
the same fields, each replica at its own time, and the upgrade took such a store for exact.

**Fix.** A stream store has a note once it is known to be exact, and only such a store feeds an upgraded server. One without the
note is fetched again if it has sets and its dataset has several schemas. That waits for a fresh control state, and until the log has
shown the store's first and last records, so the only copy of a lost record is never dropped. The replica doesn't serve before.
An embedded reader does the same once the cluster is in format 3.

**Wrong guess.** The first fix dropped stores of 0.1.0 as they were opened, without asking the log, and left those of 0.2.0 alone,
since a peer of that release would hand on the same gap. This one replaces it.

**Options.** Writers could mark their sets, and unmarked ones keep the earlier rule. Earlier clients would then keep W10 for good, and
the fold two rules. A checkpoint makes replicas agree, but on either value, and not in the versions before it.

**Cost.** A server's first start on this release needs a controller. Such a store comes from the log or an upgraded peer, so an upgrade of all servers at once leaves its partition unserved
for that long. While servers of 0.2.0 run, an upgraded one behind them in line reads the log itself. If the log lacks a store's
first records, its server serves but isn't ready until a push has moved the cut past them. A record that read with the newest
defaults gets those that it began with.

**Test.** `RefetchTest`, in place of `Format1UpgradeTest` and of an expected failure in `MergedRowsTest`. It fails with the
refetch, the refusal of such a peer or the check of the log taken out. The tester's script shows nothing, nor does a copy for a
rolling upgrade from 0.2.0.
