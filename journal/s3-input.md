# Pushing from S3

**Problem.** Nightly jobs write to S3, and `tarn push` took only local paths. The checks for unfinished jobs, missing shards and table formats all use `java.nio.file`.

| Option | Result |
|---|---|
| Download first | Needs a disk as large as the push |
| AWS's own file system for NIO | Not tried. Reads must be pinned to the listing's ETags, which is the point here |
| Hardwood's S3 reader | Parquet only |
| An interface of our own under all readers and checks | It would touch every one of them |
| **A read-only file system over one listing, with the AWS SDK** | Chosen. A third of it is methods that only refuse, but no check is written twice |

The SDK adds 10 MB to the release, with the JDK's HTTP client, and nothing to the clients' jars. It retries a request but not its body, so `Bucket.read` asks for the rest
itself. Each answer's ETag is compared too, in case a server ignores `If-Match`.

Text and Avro are read in blocks of 2 MiB, six ahead. Each column of Parquet has its own windows, since a shared cache would thrash on a wide table. The looks at each
file's start and footer run 16 at a time.

SPEED

**Not tried:** AWS itself, roles and profiles, and listings of over 1,010 objects.
