# H1509: a client that read its pipeline steadily was cut off

**Found by** a tester, a model.

**Cause.** The 30 s for one answer were counted over a whole turn, of up to 1,000 replies. The 10 s after which a long pipeline's rest is refused were counted in the same way.

**Fix.** Both now count from when the client's kernel last acknowledged more bytes. Netty's own progress is too coarse, since Linux calls a socket writable only once about a third of its buffer is free.
When others wait for memory, a slow reader is still ended, as the manual says.

**A second cause** showed in the test of [H1508](H1508-pipelines-behind-a-stall.md), whose half-closed clients lost their last replies. I first suspected the new slicing.
Netty 4.2.21 takes a socket out of epoll once its input has ended, and then fails when it has to wait for that socket again. So a client that had closed its end was cut off as soon as its replies filled the kernel's buffer. Netty 4.2.22 keeps the socket, and Tarn now uses that.

**Test.** `LimitsTest.aClientThatKeepsReadingIsNotCutOff`. Each of its cases failed before its fix.
