# W45: Feast misses its own write through a second FeatureStore

**Found by** a tester, a model: report clients-feast_second_store_misses_write.md.

**How it showed.** One thread wrote through one `FeatureStore` and read through another. 11 and 15 of 200 reads gave the
value before.

**Cause, as reported.** `TarnOnlineStore._written` belongs to the instance, and each `FeatureStore` makes its own.

**Open.** No fix has been tried.

**Test.** `test_a_process_reads_what_it_has_just_written_through_another_store` in the Python client's `test_feast_writes.py`
is expected to fail.
