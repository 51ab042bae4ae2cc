# H1935: an outside authority locked the Python client out

**Found by** a tester, a model.

**How it showed.** After a rotation to an intermediate, every Python call failed with "unable to get issuer certificate".

**Cause.** `ca.pem` has only the intermediate. OpenSSL takes that for an anchor only with `VERIFY_X509_PARTIAL_CHAIN`.

**Fix.** One function makes the client's contexts, and sets that flag. Feast uses the same `Credentials`. The manual now says that other clients need the root.

**Cost.** None.

**Test.** `test_an_intermediate_authority_is_trusted_without_its_root`, which failed before.

**Rerun.** Its script no longer shows it, in one run.
