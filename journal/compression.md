# Compression is not built

At 15 KB a value, a server's time goes to moving bytes, so sending fewer is the only large gain. We tried zstd at level 3,
decoded in the client, in `trials/run ZstdTrial` at commit `3dde0a3`. The figures are in
[docs/performance-features.md](../docs/performance-features.md#compression).

On records that repeat their feature names, a trained dictionary gave about four times the keys for each server core. But
the client spent 20 µs on each record to save the server 6, and records of ids and floats hardly shrank. It pays where servers'
memory or network is the limit. A dataset of bytes can have that gain today, by compressing its own values.

What a product would need, and we had no time to build and test:

| Part | Need |
|---|---|
| The dictionary | In the push's manifest, so that it is activated, kept and rolled back with its version. A client that lacks it waits, as it does for a schema. |
| Training | A sample before the first task writes, which for Spark is another pass. |
| Streamed writes | All versions share them, so they can't use a version's dictionary. Each answer must say how it is coded. |
| Scores, projections and partial updates | The server must decode the record: 20 µs, against under 2 for a score today. |
| Checkpoints and export | Decode, and for a checkpoint encode again. |
