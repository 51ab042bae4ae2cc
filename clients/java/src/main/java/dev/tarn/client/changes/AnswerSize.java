package dev.tarn.client.changes;

import dev.tarn.proto.ChangeTokenOrBuilder;
import dev.tarn.protocol.ChangeSizes;
import dev.tarn.protocol.Limits;

/**
 * How much one answer asks for. The token carries it, so that each call needn't find out again what fits.
 *
 * @param bytes no further page is asked for past this. It is less than usual after an answer was too large as JSON
 * @param pageRoom the heap that is taken for a page. It is more than usual after a page with a large row
 */
record AnswerSize(int bytes, long pageRoom) {
    private static final int USUAL_PAGES = 4;
    private static final int USUAL_BYTES = USUAL_PAGES * ChangeSizes.PAGE_BYTES;
    private static final int MOST_PAGES_AT_ONCE = 8;

    /** A full page of the smallest rows needs nearly this much. */
    private static final long USUAL_ROOM = 4L * ChangeSizes.PAGE_BYTES;

    /** An answer that is smaller than this for each page gets fewer pages at once. */
    private static final int SMALL_PAGE_BYTES = 4 << 10;

    static AnswerSize of(ChangeTokenOrBuilder token) {
        return new AnswerSize(
                token.getAnswerBytes() > 0 ? Math.min(token.getAnswerBytes(), USUAL_BYTES) : USUAL_BYTES,
                Math.max(USUAL_ROOM, Math.min(token.getPageRoom(), 2L * Limits.REQUEST_BYTES)));
    }

    int pageBytes() {
        return Math.max(1, bytes / USUAL_PAGES);
    }

    int pagesAtOnce() {
        return pageRoom > USUAL_ROOM ? 1 : Math.max(1, Math.min(MOST_PAGES_AT_ONCE, bytes / SMALL_PAGE_BYTES));
    }

    /** For the next token. It creeps back to the usual size, which is 0 there. */
    int nextBytes() {
        int grown = bytes + bytes / 4 + 1;
        return grown < USUAL_BYTES ? grown : 0;
    }

    /** For the next token, after a page that needed so much. The usual room is 0 there. */
    static long nextRoom(long largestPageBytes) {
        return largestPageBytes > USUAL_ROOM ? largestPageBytes + largestPageBytes / 4 : 0;
    }

    /** The bytes to ask for in place of an answer of that size, of which only a share fitted. 0 if there is no smaller answer. */
    int smaller(long answerBytes, double share) {
        return bytes == 1 ? 0 : (int) Math.max(1, Math.min(bytes, USUAL_PAGES * answerBytes) * share / 2);
    }
}
