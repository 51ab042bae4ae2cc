package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.FedDataset;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class ProducersIT extends FedDataset {
    @Test
    void debeziumsDeletesDeleteOnceTheAdviceIsFollowed() throws Exception {
        create("debezium", "");
        createTopic(1);
        send(0, 1, "{'id':1,'n':1,'__deleted':'false'}");
        send(0, 2, "{'id':2,'n':2,'__deleted':'false'}");
        send(0, 1, "{'id':1,'n':1,'__deleted':'true'}");

        assertThat(refusal(ingest("--replace --ignore-unknown"))).contains("--delete-if __deleted");
        tarn(ingest("--replace --ignore-unknown --delete-if __deleted"));

        assertThat(rows()).containsExactly("2=2");
    }
}
