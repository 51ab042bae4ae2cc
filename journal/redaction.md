# What a user without rights may see

**Problem.** Every client folds the whole control log, and a failed push's record quotes a cell, a key or a path.

| Option | Result |
|---|---|
| Send each user only its own datasets | Not built. The folds would differ, and a client that gains a right would lack that dataset's past |
| Keep failures out of the control log | Not built. Logs and snapshots of release 0.1.0 hold them already |
| **Blank marked fields on the way out** | Chosen. No rule of the fold reads them |

The mark is protobuf's `debug_redact`, so a new field is covered where it is declared. Names, settings, schemas and sizes stay
visible to every user, as a database's catalog is.

**Expired certificates.** Closing their connections is not enough, since a resumed TLS session skips the check of the dates.
Tarn's protocol checks again on a connection's first request, and each of Kafka's connections gets a context of its own, which
has no session to resume.
