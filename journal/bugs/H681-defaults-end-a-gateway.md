# H681: small writes with a large default ended a gateway

**Found by** a tester, a model.

**How it showed.** 24 requests of 130 KB, whose rows each got a default of 10 KB, ended a gateway with 16 cores and 400 MB.

**Cause.** Each request was limited, but the encoded rows of all requests together were not.

**Fix.** `WriteEncodings` reserves the rows as they are encoded, for HTTP and Redis, and holds that until they are saved. A turn that finds no room has sent nothing, so it waits and begins again.

**Cost.** Large writes wait for each other. A Redis pipeline sends at most 4 MiB of commands in one turn.

**Test.** `LargeRequestsTest.writesThatGrowWaitForRoomAndAreThenSaved`.
