package org.apache.kafka.controller;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.AlterPartitionRequestData;
import org.apache.kafka.common.message.AlterPartitionResponseData;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * Has the quorum raise a partition's epoch whenever it refuses to add a copy to the in-sync set. On that refusal Kafka's
 * leader stops waiting for the copy. But an earlier attempt of the same request may still be on its way, and would add
 * the copy once its node is fit again, without what was saved meanwhile. A later epoch voids every attempt.
 *
 * <p>The quorum answers only once the new epoch is committed, so that holds under its later leaders too, and a deposed one
 * refuses nothing. This class is in Kafka's package, since the refusal and the rise must be one step of Kafka's controller.
 */
public final class FinalRefusals {
    /** Every version of the metadata can hold it. */
    private static final short RECORD_VERSION = 0;

    private FinalRefusals() {}

    /** Kafka must use the result in place of its own. */
    public static Controller wrap(Controller stock) {
        QuorumController quorum = (QuorumController) stock;
        return Reflection.newProxy(Controller.class, (_, method, arguments) -> {
            if (method.getName().equals("alterPartition")) {
                ControllerRequestContext context = (ControllerRequestContext) arguments[0];
                AlterPartitionRequestData request = (AlterPartitionRequestData) arguments[1];
                return quorum.appendWriteEvent(
                        method.getName(),
                        context.deadlineNs(),
                        () -> withRises(quorum.replicationControl().alterPartition(context, request)));
            }
            try {
                return method.invoke(stock, arguments);
            } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
            }
        });
    }

    /** After any other refusal a leader goes on waiting until it hears of a later epoch. */
    private static ControllerResult<AlterPartitionResponseData> withRises(
            ControllerResult<AlterPartitionResponseData> result) {
        List<ApiMessageAndVersion> records = new ArrayList<>(result.records());
        for (var topic : result.response().topics()) {
            for (var partition : topic.partitions()) {
                if (partition.errorCode() == Errors.INELIGIBLE_REPLICA.code()) {
                    PartitionChangeRecord nothingButTheEpoch = new PartitionChangeRecord()
                            .setTopicId(topic.topicId())
                            .setPartitionId(partition.partitionIndex());
                    records.add(new ApiMessageAndVersion(nothingButTheEpoch, RECORD_VERSION));
                }
            }
        }
        return ControllerResult.of(records, result.response());
    }
}
