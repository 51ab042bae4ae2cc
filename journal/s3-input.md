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

**Speed.** These are the seconds of a whole `tarn push`, with SeaweedFS, a cluster of one region and the pusher all on three cores of a busy machine. The target was 80% of the
speed of local files. It was met in the first series but for one run, and mostly missed in the second, which ran beside a large test.

| Input | Local | S3 | S3 behind 30 ms |
|---|--:|--:|--:|
| 480 MB of Parquet, with Hardwood 1.1 | 8.1, 7.3, 7.6 | 9.3, 9.6, 8.8 | |
| 180 MB of Avro | 6.0, 6.4, 5.7 | 7.3, 6.6, 6.1 | |
| Second series: 543 MB of Parquet | 8.0, 8.3 | 8.9, 11.1 | 12.0, 12.8 |
| 180 MB of Avro | 5.1, 5.4 | 7.0, 8.5 | 7.3, 8.4 |
| Two files of CSV | 8.1, 7.7 | 12.5, 12.2 | 13.2, 11.6 |

**Not tried:** AWS itself, roles and profiles, and listings of over 1,010 objects.
