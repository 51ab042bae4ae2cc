package dev.tarn.spark;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.control.OtherLedgers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * The exports whose rows a query may still send, in its checkpoint. Those rows outlast their files in a {@link StoredBatch}, and in the
 * state of a join or an aggregate, which may emit them in any later batch.
 */
final class ReadExports {
    private final FileSystem files;
    private final Path folder;
    private final Path state;

    ReadExports(String checkpoint, Configuration hadoop) throws IOException {
        folder = new Path(checkpoint, "tarn-exports");
        state = new Path(checkpoint, "state");
        files = folder.getFileSystem(hadoop);
    }

    /** Call it before the batch that reads them is computed. Returns them with the earlier ones. */
    List<Exported> add(List<Exported> exports) throws IOException {
        List<Exported> all = list();
        for (Exported export : exports) {
            Exported origin = origin(export);
            if (!all.contains(origin)) {
                String name =
                        Hashing.murmur3_128().hashBytes(origin.toByteArray()).toString();
                try (OutputStream out = files.create(new Path(folder, name))) {
                    origin.writeTo(out);
                }
                all.add(origin);
            }
        }
        return all;
    }

    /** Call it once no rows are stored. */
    void forgetUnlessInState() throws IOException {
        if (files.exists(folder) && !files.exists(state)) {
            files.delete(folder, true);
        }
    }

    /** Only what names a ledger, so that nightly exports of one dataset take one file. */
    private static Exported origin(Exported export) {
        return Exported.newBuilder()
                .setDatasetId(OtherLedgers.sourceOf(export))
                .setDatasetName(export.getDatasetName())
                .setLinesOf(export.getLinesOf())
                .setHasErasures(export.getHasErasures())
                .build();
    }

    private List<Exported> list() throws IOException {
        List<Exported> all = new ArrayList<>();
        for (FileStatus file : files.exists(folder) ? files.listStatus(folder) : new FileStatus[0]) {
            try (InputStream in = files.open(file.getPath())) {
                all.add(Exported.parseFrom(in.readAllBytes()));
            } catch (InvalidProtocolBufferException | ChecksumException torn) {
                // An export that names no dataset is held to every ledger that fits.
                all.add(Exported.getDefaultInstance());
            }
        }
        return all;
    }
}
