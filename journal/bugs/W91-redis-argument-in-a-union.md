# W91: HSET into a union saved null for empty bytes, and refused some text

**Found by** a tester, a model, as a lead.

**How it showed.** An empty argument for a union of null, bytes and long read as null. `5` was refused by a union of string and
timestamp, and `1.50` and `True` by one of string and long.

**Cause.** Empty text stayed only where a union had a string. Text that looked like JSON was never tried as text.

**Fix.** A blank Redis argument is bytes where the union has those and no string. A guess that fits no branch stays text if there
is a string, also in CSV. A wrong record or list is still refused where the union has one.

**Cost.** None.

**Test.** `ConversionTest.aRedisArgumentIsKeptInAUnion`, four of whose cases failed before.
