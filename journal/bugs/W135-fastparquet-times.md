# W135: fastparquet's timestamps loaded as 1970

**How it showed.** Files were written by fastparquet 2025.12.0 with pandas 3.0.6, in four units and six shapes, and read with PyArrow. `datetime64[s]` gave 1970-01-01 00:29:59 for
2027-01-06, also with a zone, as an index and as a category. With `times="int96"`, all units but nanoseconds gave days in 1970.

**Cause.** fastparquet divides seconds by 1,000 where it should multiply them, and doesn't scale INT96.

**Options.** The division has dropped the last three digits, so the times can't be mended. Refusing times near 1970 would refuse true ones.

**Fix.** pandas's metadata names the writer and the unit, and such columns are refused. A category doesn't name its unit, so a sound one in milliseconds is refused too.

**Test.** `ParquetWritersTest.refusesTimesThatFastparquetHasScaledWrongly`, which failed before.
