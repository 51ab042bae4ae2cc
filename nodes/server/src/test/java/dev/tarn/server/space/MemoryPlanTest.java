package dev.tarn.server.space;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.store.base.Base;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryPlanTest {
    @TempDir
    Path dir;

    @Test
    void smallDatasetsLeaveACacheToOneThatDoesNotFit() {
        List<MemoryPlan.Files> datasets = List.of(dataset(60_000), dataset(100_000), dataset(230_000));
        MemoryPlan plan = MemoryPlan.of(datasets, 300_000, 160_000);
        assertThat(plan.mapped()).isEqualTo(datasets.getFirst().current());

        assertThat(MemoryPlan.of(datasets, 400_000, 160_000).direct())
                .as("files that all fit need no cache")
                .isEmpty();
    }

    @Test
    void anEarlierVersionThatIsReadGetsWhatIsLeftOrIsReadDirectly() {
        MemoryPlan.Files files = dataset(100_000);
        files.inUse().addAll(dataset(90_000).current());
        files.earlier().addAll(dataset(80_000).current());

        assertThat(MemoryPlan.of(List.of(files), 200_000, 200_000).mapped())
                .containsAll(files.inUse())
                .hasSize(2);
        assertThat(MemoryPlan.of(List.of(files), 150_000, 150_000).direct()).isEqualTo(files.inUse());
    }

    private MemoryPlan.Files dataset(int bytes) {
        MemoryPlan.Files files = new MemoryPlan.Files();
        try (Base base = Base.open(dir.resolve("" + bytes))) {
            OffsetBlock.Builder block = OffsetBlock.newBuilder().setBlock(ByteString.copyFrom(new byte[bytes]));
            base.append(0, BaseReply.newBuilder().setTo(1).addBlocks(block).build());
            files.current().add(base.dataResidence());
        }
        return files;
    }
}
