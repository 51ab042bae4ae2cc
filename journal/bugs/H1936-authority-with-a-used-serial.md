# H1936: a new authority with a used serial number stopped all writes

**Found by** a tester, a model.

**How it showed.** After `security new-ca --authority`, every handshake with the log failed.

**Cause.** The trust store's aliases were serial numbers, which are unique only under one issuer. The new authority replaced the one in use.

**Fix.** An authority's alias is its place in the file. Nothing else goes by a serial number.

**Cost.** None.

**Test.** `KeysTest.twoAuthoritiesWithOneSerialNumberAreBothTrusted`, which failed before.

**Rerun.** Its script no longer shows it, in one run.
