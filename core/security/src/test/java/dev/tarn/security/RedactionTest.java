package dev.tarn.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetResult;
import dev.tarn.proto.DatasetTraffic;
import dev.tarn.proto.HotKey;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ServerReport;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RedactionTest {
    private static final ServerReport REPORT = ServerReport.newBuilder()
            .addTraffic(DatasetTraffic.newBuilder().setDatasetId(1).addHotKeys(HotKey.getDefaultInstance()))
            .addReplicas(ReplicaReport.newBuilder().setDatasetId(1).setTrouble("a cause"))
            .build();

    private static ServerReport shown(List<String> read, List<String> write) {
        return new Redaction(new Caller("user", false, new Rights(read, write, List.of(), List.of())), id -> "people")
                .apply(REPORT);
    }

    @Test
    void aResultShowsAPushsFailureOnlyToThoseWithARightOnItsDataset() {
        DatasetResult.Builder result = DatasetResult.newBuilder().setDataset("people");
        result.getValuesBuilder().addPushesBuilder().getFailureBuilder().setMessage("a secret row");
        for (String readable : List.of("people", "others")) {
            Caller caller = new Caller("user", false, new Rights(List.of(readable), List.of(), List.of(), List.of()));
            assertThat(new Redaction(caller, id -> null).apply(result.build()).equals(result.build()))
                    .isEqualTo(readable.equals("people"));
        }
    }

    /** W1905. A marked field that no dataset surrounds is blanked for every user of one dataset. */
    @Test
    void everyMarkedFieldOfAReplyLiesWithinItsDataset() {
        assertThat(markedOutsideADataset(Reply.getDescriptor(), new HashSet<>()))
                .isEmpty();
    }

    private static List<String> markedOutsideADataset(Descriptor type, Set<Descriptor> seen) {
        if (!seen.add(type)
                || type.equals(Dataset.getDescriptor())
                || type.findFieldByName("dataset") != null
                || type.findFieldByName("dataset_id") != null) {
            return List.of();
        }
        List<String> marked = new ArrayList<>();
        for (FieldDescriptor field : type.getFields()) {
            if (field.getOptions().getDebugRedact()) {
                marked.add(field.getFullName());
            } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                marked.addAll(markedOutsideADataset(field.getMessageType(), seen));
            }
        }
        return marked;
    }

    @Test
    void onlyAReaderSeesTheKeysThatAreRead() {
        for (String pattern : List.of("people", Rights.EVERYTHING)) {
            assertThat(shown(List.of(pattern), List.of())).isEqualTo(REPORT);
            ServerReport writers = shown(List.of(), List.of(pattern));
            assertThat(writers.getTraffic(0).getHotKeysList()).isEmpty();
            assertThat(writers.getReplicasList()).isEqualTo(REPORT.getReplicasList());
        }
    }
}
