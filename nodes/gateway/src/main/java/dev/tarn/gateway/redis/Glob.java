package dev.tarn.gateway.redis;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A pattern of Redis: *, ?, [a-z], [^a-z] and \ before any of those. A regular expression could take exponential time. */
final class Glob {
    /** The bytes that may stand at each place. A star is the empty place after them. */
    private final List<BitSet> places = new ArrayList<>();

    private final BitSet stars = new BitSet();

    Glob(byte[] pattern) {
        for (int i = 0; i < pattern.length; i++) {
            BitSet allowed = new BitSet();
            switch (pattern[i]) {
                case '*' -> stars.set(places.size());
                case '?' -> allowed.set(0, 256);
                case '[' -> i = readSet(pattern, i + 1, allowed);
                default -> allowed.set(pattern[pattern[i] == '\\' && i + 1 < pattern.length ? ++i : i] & 0xff);
            }
            places.add(allowed);
        }
    }

    /** Returns the place of its closing bracket, which may be missing. */
    private static int readSet(byte[] pattern, int from, BitSet allowed) {
        boolean negated = from < pattern.length && pattern[from] == '^';
        int i = negated ? from + 1 : from;
        for (; i < pattern.length && pattern[i] != ']'; i++) {
            int first = pattern[i] & 0xff;
            if (first == '\\' && i + 1 < pattern.length) {
                allowed.set(pattern[++i] & 0xff);
            } else if (i + 2 < pattern.length && pattern[i + 1] == '-') {
                i += 2;
                int last = pattern[i] & 0xff;
                allowed.set(Math.min(first, last), Math.max(first, last) + 1);
            } else {
                allowed.set(first);
            }
        }
        if (negated) {
            allowed.flip(0, 256);
        }
        return i;
    }

    /** After a mismatch the latest star takes one more byte. No earlier star ever needs to. */
    boolean matches(byte[] text) {
        int place = 0;
        int afterStar = -1;
        int starEnd = 0;
        for (int at = 0; at < text.length; ) {
            if (stars.get(place)) {
                afterStar = ++place;
                starEnd = at;
            } else if (place < places.size() && places.get(place).get(text[at] & 0xff)) {
                place++;
                at++;
            } else if (afterStar >= 0) {
                place = afterStar;
                at = ++starEnd;
            } else {
                return false;
            }
        }
        return stars.nextClearBit(place) >= places.size();
    }
}
