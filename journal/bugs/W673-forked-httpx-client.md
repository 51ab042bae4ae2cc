# W673: forked workers got each other's rows

**Found by** a tester, a model.

**How it showed.** An httpx client made a request before a fork, and was given to Tarn after it. The workers shared its socket.

**Cause.** Nothing tied an answer to its request.

**Fix.** A request through httpx has a random `Tarn-Request`, which the gateway repeats. An answer with another id, or with none, counts as no answer.

**Cost.** None. It needs a gateway of 0.5.0.

**Test.** `test_an_answer_to_another_request_of_a_shared_httpx_client_is_refused`.
