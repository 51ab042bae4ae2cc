# W284: a group's read over HTTP returned an empty session token

**Found by** an independent test: with no fault, keys went backward 17 times in a minute. No release had it.

**Cause.** A group's reads run in stand-ins for their sessions, so that a discarded answer leaves no trace. The gateway took the token from the options that its read was given, and the stand-in
passed on only the methods that the read path calls. The tests had kept their sessions in Java, and never looked at a token.

**Fix.** The stand-in passes on every method. Taking the token from the caller's own options would have cured only the gateway.

**Tests.** `GroupsTest` compares the two tokens after every call, and failed before the fix. `PatchesAndGroupsIT` checks the tokens over HTTP.
