import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.collect_list;
import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.sort_array;

import dev.tarn.spark.TarnPush;
import java.io.IOException;
import org.apache.spark.sql.SparkSession;

/** A nightly job. Arguments: the cluster file, a region, a dataset keyed by member_id, and JSON Lines of edges. */
public class SparkPush {
    public static void main(String[] args) throws IOException {
        // This takes a cut, which is right only if the edges have every write so far. If they lag the stream,
        // leave TarnPush out and give their own time as the option asOf, as spark_push.py does.
        try (SparkSession spark = SparkSession.builder().appName("connections").getOrCreate();
                TarnPush push = TarnPush.begin(args[0], args[1], args[2])) {
            spark.read()
                    .json(args[3])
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
