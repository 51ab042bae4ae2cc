# S622: write ids that differed only in an unpaired surrogate counted as one

**Found by** a tester, a model.

**How it showed.** Two additions with such ids were acknowledged, and the sum was 1.

**Cause.** Protobuf writes each unpaired surrogate as a question mark.

**Fix.** `Write` refuses such an id or label, as keys and values are refused.

**Cost.** None.

**Test.** `HttpTest.textThatWouldBeStoredLikeAnotherIsRefused`.
