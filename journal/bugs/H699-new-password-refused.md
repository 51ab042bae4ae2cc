# H699: a rotation failed Python's reads for up to a second

**Found by** a tester, a model.

**How it showed.** Reads got `UNAUTHENTICATED` after each of six renewals.

**Cause.** Python reads its password for each request, and a gateway read its users once a second.

**Fix.** Before it refuses a password, a gateway loads its files again if the list of users has changed.

**Cost.** A look at one file's time for each wrong password.

**Test.** `KeyringTest`.
