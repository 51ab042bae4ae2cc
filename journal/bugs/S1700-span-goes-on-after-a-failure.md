# S1700: a span went on after a failure, and its later puts could never be read

**Found by** a reviewer, a model, by reading. No release has it.

**Cause.** The leader counted a put as a part of the dictionary, and then built that. If the build failed, as for lack of memory, the put was stored without its tag. Later tags then had a checksum that no reader could reach, so the stream would have stopped there in every region.

**Fix.** Any failure while tagging ends the span. Also, zstd's lack of memory is no longer reported as a corrupt value, which replicas skip.

**Test.** `SpansTest.aFailureWhileTaggingEndsTheSpan`, with a put that can't be unpacked. No test makes an allocation fail.
