import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.collect_list;
import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.sort_array;

import dev.tarn.spark.TarnPush;
import java.io.IOException;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/**
 * A nightly job. Arguments: the cluster file, a region, a dataset keyed by member_id, the time up to which the edges are
 * complete, and JSON Lines of edges.
 */
public class SparkPush {
    public static void main(String[] args) throws IOException {
        var options = Map.of("cluster", args[0], "region", args[1], "dataset", args[2], "asOf", args[3]);
        try (SparkSession spark = SparkSession.builder().appName("connections").getOrCreate();
                TarnPush push = TarnPush.begin(options)) {
            spark.read()
                    .json(args[4])
                    .groupBy(col("from").as("member_id"))
                    .agg(count("*").as("connections"), sort_array(collect_list("to")).as("friends"))
                    .write()
                    .format("tarn")
                    .option("push", push.id())
                    .mode("overwrite")
                    .save();
            System.out.println("Version " + push.version() + " is served");
        }
    }
}
