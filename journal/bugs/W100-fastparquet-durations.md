# W100: durations that fastparquet wrote loaded as times of day

**Found by** a tester, a model, as a lead without a cluster.

**How it showed.** A pandas `timedelta64` column got the type `time-micros`, and a file with it was refused by a dataset that had durations from any other writer.

**Cause.** fastparquet marks such a column as `TIME_MICROS`. Only the pandas metadata says what it was, and the loader read units from Arrow's and Spark's alone.

**Fix.** Without those, it reads that metadata. fastparquet 2025.12.0 stores seconds and milliseconds unscaled under the same mark, and misreads them itself, so they are refused.

**Options.** Taking the pandas unit for those would be right for this version, and wrong once the writer is mended. That version also stores `datetime64[s]` as a
time in 1970. Such a file is valid and says so to every reader, so it is loaded as it is.

**Cost.** A dataset that has such a column as a time of day refuses the next file, and the column needs a new name.

**Test.** Two cases of `ParquetWritersTest`, which failed before.

## Categories and levels of a MultiIndex

**Found by** a tester, a model. Such durations still loaded as times of day, as the metadata gives only the type of the category's codes.

**Fix.** They are refused. 90 s is stored as 90, 90,000 or 90,000,000, by its unit, under the same metadata, so no reading is right for all.

**Test.** A case in `ParquetWritersTest.refusesDurationsThatFastparquetHasNotScaled`, which failed before.
