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

**On a quiet 32-core virtual machine** `scripts/time-s3.py` pushed 1.2 GB in each of three runs. The pusher and SeaweedFS shared eight cores, one region had sixteen, and a benchmark of the gateway ran on the other eight.
The host took some CPU in the first run. **The target is missed at this size.**

| Input | Local, s | S3, s | Share of the local speed |
|---|--:|--:|--:|
| Parquet | 7.1, 6.3, 6.2 | 10.9, 8.4, 8.7 | 65, 75, 71% |
| CSV | 10.2, 8.8, 9.0 | 12.4, 11.9, 12.2 | 82, 74, 74% |

About a second of the gap doesn't grow with the input: a log of class loading showed 2,060 classes of the SDK, mostly loaded before the command even connects, and a push of 100 MB took 1.3 s longer from S3. So a nightly push should come
closer, which was not measured. Listing while connecting would save about 0.7 s, and was not built.

**Not tried:** AWS itself, roles and profiles, and listings of over 1,010 objects.
