# S1907: a removed user's waiting call got rows that were written after the removal

**Found by** a tester, a model, on release 0.6.0, with `operating/removed_user_gets_later_rows.py`.

**How it showed.** An HTTP call for changes waited through its user's removal, and returned a row that was written 8 s later.

**Cause.** Rights were checked as a request arrived, and never again.

**Fix.** A read is checked again when it is answered, if the node's keys have changed meanwhile.

| Path | Where |
|---|---|
| HTTP's and Redis's gets, lists, scores and changes | `PermittedDatasets`, with the login that the call began with |
| HTTP's catalog and status, and any request that waited for room | `HttpRouter` |
| The protocol's calls, such as an embedded reader's poll, and its gets, which may wait for a session | `RequestAuthorizer`. Redaction uses the newer rights too |
| An embedded reader's listener | It stops with the reader's right, as scans did |

A change that has been made is still answered, since a refusal would say that nothing was done.

**Tests.** `TlsTest.aReadThatHasWaitedNeedsItsRightStillAndAChangeIsAnswered` failed before the fix.
`SecurityIT.aWaitingCallGetsNoRowsOnceItsUserHasLostTheRight` has the script's case, and a user whose rights are narrowed.

**Cost.** One small object for each get over TLS. It was not timed.

**On real processes** the script showed the bug before the fix. After it, the script and its control passed.
