# S972: a Spark push of a cached export brought erased keys back

A tester (a model) found it, with a script on real processes.

**Cause.** `Dataset.inputFiles()` walks the optimized plan, in which a cached data frame has no files. Exports that had been packed with anything but gzip were also passed over.

**Fix.** The files are also taken from the analyzed plan, and are unpacked with zstd or Hadoop's codecs.

**Test.** `SparkExportsIT`.

**Cost.** None.

**Limits.** A data frame that went through an RDD or `checkpoint()` has no files in any plan.
