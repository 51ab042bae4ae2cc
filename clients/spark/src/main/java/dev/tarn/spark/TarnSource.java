package dev.tarn.spark;

import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.SQLContext;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableProvider;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.execution.streaming.Sink;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.sources.StreamSinkProvider;
import org.apache.spark.sql.streaming.OutputMode;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** The format "tarn". {@code df.write()} pushes a new version of a dataset, and {@code df.writeStream()} feeds its stream. */
public final class TarnSource implements TableProvider, StreamSinkProvider, DataSourceRegister {
    @Override
    public String shortName() {
        return "tarn";
    }

    /** Makes Spark hand over the data frame's own schema. */
    @Override
    public boolean supportsExternalMetadata() {
        return true;
    }

    @Override
    public StructType inferSchema(CaseInsensitiveStringMap options) {
        throw new UnsupportedOperationException("The tarn format can be written, but not read");
    }

    @Override
    public Table getTable(StructType schema, Transform[] partitioning, Map<String, String> properties) {
        return new DatasetTable(schema);
    }

    @Override
    public Sink createSink(
            SQLContext context,
            scala.collection.immutable.Map<String, String> options,
            Seq<String> partitionColumns,
            OutputMode mode) {
        if (mode.equals(OutputMode.Complete())) {
            throw new IllegalArgumentException(
                    "A stream can't delete the rows that a result no longer has: use outputMode(\"update\")");
        }
        return new StreamSink(new SinkOptions(new CaseInsensitiveStringMap(CollectionConverters.asJava(options))));
    }

    // Spark 4.0 has no other way to state a table's schema than the deprecated one.
    @SuppressWarnings("deprecation")
    private record DatasetTable(StructType schema) implements SupportsWrite {
        @Override
        public String name() {
            return "tarn";
        }

        @Override
        public Set<TableCapability> capabilities() {
            return Set.of(
                    TableCapability.BATCH_WRITE,
                    TableCapability.V1_BATCH_WRITE,
                    TableCapability.TRUNCATE,
                    TableCapability.ACCEPT_ANY_SCHEMA);
        }

        @Override
        public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
            return new Builder(new WriteOptions(info.options()), false);
        }
    }

    private record Builder(WriteOptions options, boolean overwrite) implements SupportsTruncate {
        @Override
        public WriteBuilder truncate() {
            return new Builder(options, true);
        }

        @Override
        public Write build() {
            if (!overwrite) {
                throw new IllegalArgumentException("A push replaces a dataset's whole batch: use mode(\"overwrite\")");
            }
            return new PushWrite(options);
        }
    }
}
