package dev.tarn.push.feed;

import com.google.common.hash.Hashing;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.push.write.WriteRules;

/**
 * Keeps rows' own ids from spoiling a replay. Replicas forget an id after ten minutes, so an old put or delete would count
 * again, and the recent writes after it be taken for repeats. Hence ids match only within one pass over a source. Only
 * additions and appends that nothing can undo share theirs with other passes and clients.
 */
public final class FeedIds {
    private final WriteRules rules;
    private final boolean sharesMerges;
    private final long scope;

    public FeedIds(WriteRules rules, FeedEpoch feed, long round) {
        this.rules = rules;

        sharesMerges = rules.merges() && rules.deleteIf() == null && feed.feed().getReplayFromCount() == 0;
        // A restore goes on with the backup's pass.
        boolean restored = feed.feed().getRestored() && feed.feed().getIdsEpoch() != 0;
        scope = Hashing.murmur3_128()
                        .newHasher()
                        .putInt(restored ? feed.feed().getIdsIndex() : feed.index())
                        .putLong(restored ? feed.feed().getIdsEpoch() : FeedRules.firstEpoch(feed.index(), feed.feed()))
                        .putLong(round)
                        .hash()
                        .asLong()
                | 1;
    }

    public Change scoped(Change change) {
        if (rules.id() != null && change.id() == null && sharesMerges) {
            throw new OptionNeeded(
                    "--id is refused for a topic with tombstones among rows that add or append. If they were read"
                            + " again, the tombstones would count anew, and the rows after them not. Leave out --id, or add --delete-if");
        }
        boolean merges = change.kind() == Change.Kind.ADD || change.kind() == Change.Kind.APPEND;
        return change.id() == null || (merges && sharesMerges)
                ? change
                : change.with(change.write().withIdScope(scope));
    }
}
