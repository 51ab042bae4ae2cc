package dev.tarn.controller;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.tarn.proto.AbortCause;
import dev.tarn.proto.FindDuplicate;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ServerReport;

/** Keeps the key over which a push has failed in memory for its pusher, since no purge would reach it in the control log. */
final class DuplicateKeys {
    private final Cache<FindDuplicate, ByteString> latest =
            CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(256).build();

    /** The report without such keys. */
    ServerReport takeFrom(ServerReport report) {
        if (report.getFailedPushesCount() == 0) {
            return report;
        }
        ServerReport.Builder rest = report.toBuilder();
        for (AbortCause.Builder cause : rest.getFailedPushesBuilderList()) {
            if (cause.getFailure().hasDuplicateKey()) {
                latest.put(
                        FindDuplicate.newBuilder()
                                .setDatasetId(cause.getDatasetId())
                                .setPushId(cause.getPushId())
                                .build(),
                        cause.getFailure().getDuplicateKey());
                cause.getFailureBuilder().clearDuplicateKey().setWithholdsDuplicate(true);
            }
        }
        return rest.build();
    }

    Reply find(FindDuplicate call) {
        ByteString key = latest.getIfPresent(call);
        return (key == null
                        ? Reply.newBuilder().setDone(Nothing.getDefaultInstance())
                        : Reply.newBuilder().setDuplicateKey(key))
                .build();
    }
}
