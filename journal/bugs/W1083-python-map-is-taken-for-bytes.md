# W1083: a Python dict whose only key was `$bytes` was saved as bytes

**Found by** a tester, a model.

**How it showed.** In a union of a map with text or bytes it was saved as that text or those bytes, and in a map field it was refused.

**Cause.** The gateway reserves that form for bytes, and the client sent the dict as it was.

**Fix.** The client sends the dict's text as bytes, so that the dict itself no longer has the reserved form.

**Cost.** A Python caller that built the reserved form itself must pass `bytes` instead.

**Test.** `test_values_from_numpy_and_pandas_keep_their_meaning`, and `HttpTest.aMapWhoseOnlyKeyIsTheTagOfBytesCanBeWritten` for the gateway's side.
