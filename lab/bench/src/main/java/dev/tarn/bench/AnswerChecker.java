package dev.tarn.bench;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Checks that each value was written for its key, and that a version always shows the same push. Thread-safe. */
final class AnswerChecker {
    private final Corpus corpus;
    private final Map<Long, Long> pushOfVersion = new ConcurrentHashMap<>();

    AnswerChecker(Corpus corpus) {
        this.corpus = corpus;
    }

    boolean isRight(long[] numbers, Target.Answer answer) {
        if (answer.size() != numbers.length) {
            return false;
        }
        long push = 0;
        for (int i = 0; i < numbers.length; i++) {
            ByteBuffer value = answer.value(i);
            if ((value == null) != (numbers[i] >= corpus.keys())) {
                return false;
            }
            long tag = value == null ? -1 : corpus.tagOf(numbers[i], value);
            if (tag == 0 || (tag > 0 && push != 0 && tag != push)) {
                return false;
            }
            push = Math.max(push, tag);
        }
        return push == 0 || shows(answer.version(), push);
    }

    /** Notes that a version shows a push, and says whether that agrees with all that was seen before. */
    boolean shows(long version, long push) {
        Long known = pushOfVersion.get(version);
        return (known != null ? known : pushOfVersion.computeIfAbsent(version, _ -> push)) == push;
    }
}
