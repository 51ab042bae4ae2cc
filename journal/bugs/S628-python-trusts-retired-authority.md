# S628: a running Python client trusted a retired authority

**Found by** a tester, a model.

**How it showed.** After a full rotation, the client sent its new password to a listener that had only a withdrawn key.

**Cause.** The new file was added to the TLS context, which never forgets an authority.

**Fix.** A changed file makes a new context, and connections of the old one aren't used again. An httpx client gets a context that passes each handshake on to the newest, and its kept connections close after one more request.

**Cost.** One handshake for each connection when the file changes.

**Test.** `test_a_retired_authority_is_no_longer_trusted`.
