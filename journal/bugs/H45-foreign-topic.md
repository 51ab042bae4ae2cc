# H45: another program's topic kept log nodes from becoming ready

**Found by** a tester, a model: report log.md.

**How it showed.** A topic that wasn't Tarn's was trimmed to its end, and all log nodes were killed. Two of four then refused their leader.

**Cause.** Each start erased Kafka's notes of where such topics begin and what they have saved, so a follower truncated too far, and later
led. The refusal to truncate, which is meant for Tarn's topics, then applied to that one.

**Fix.** A start keeps those notes, and such topics are left to Kafka in truncations too.

**Cost.** None.

**Test.** `KafkaFilesTest`, which failed before the fix. The tester's script no longer shows it.
