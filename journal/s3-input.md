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

**Where the time goes.** These runs were on two cores of a busy machine, which the pusher, SeaweedFS and one region shared, with 1.2 GB of Parquet and all files in memory.
By `perf`, a push from S3 took 7.3 s more CPU than the local one's 16.2. Fetching took 2.7 s, with a flat profile, the compilers 2.3 s more, and the start 0.8 s more. SeaweedFS took another 2.6 s.

The first guess was copying. Each page was copied out of its window, and Hardwood then allocated native memory for a second copy, which only a garbage collection freed. That is mended, but whole pushes
didn't get faster: 20.2, 21.3 and 21.5 s before, and 21.0, 21.4 and 20.5 s after, in turn with 15.0, 15.1 and 15.3 s from local files. The second guess was the SDK's cost for each request. Columns now share
a file's read-ahead by their sizes, so an embedding's windows have 12 MiB instead of 4.

The next table has the CPU seconds of reading alone, without a cluster, in three runs of each in turn.

| Input | CPU, s |
|---|--:|
| Local files | 7.2, 8.7, 7.2 |
| S3, before | 14.2, 13.4, 14.4 |
| With one copy of a page, and 128 kept connections instead of 5 | 14.3, 12.5, 13.3 |
| With the larger windows too | 13.3, 12.3, 12.1 |

With both changes, whole pushes took 20.2, 16.5 and 18.3 s, in turn with 15.3, 12.2 and 13.6 s from local files. That is 74 to 76% of the local speed, against 71 to 75% before, so **the target is still missed**,
and no gain in a whole push is shown. Transparent huge pages made both kinds of push slower, in one run of each. The quiet machine was not run again, nor was a larger input, and text is read as before.

The next thing to try is one streaming request for each column chunk, since the SDK's code for a request would then hardly need compiling.

**Not tried:** AWS itself, roles and profiles, and listings of over 1,010 objects.
