#!/usr/bin/env bash
# Times `tarn ingest` of small JSON messages on a new cluster of one region, whose log also holds the source topic.
# From a built checkout: journal/trials/ingest-rate.sh CLUSTER-CORES INGEST-CORES PORT [MESSAGES [TARN...]]
set -euo pipefail
dir=$(mktemp -d) count=${4:-3000000} tarns=("${@:5}")
export TARN_CLUSTER=$dir/cluster.toml
trap 'build/tarn local down --dir "$dir" >/dev/null; rm -r "$dir"' EXIT
TARN_CROWDED='' taskset -c "$1" build/tarn local up --regions 1 --dir "$dir" --port "$3" >/dev/null
broker=127.0.0.1:$(grep -A8 'east-log-1"' "$TARN_CLUSTER" | awk '$1 == "port" { print $3; exit }')
cat >"$dir/Fill.java" <<'J'
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

void main(String[] args) throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "batch.size", 500_000, "linger.ms", 50);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
        admin.createTopics(List.of(new NewTopic("source", 4, (short) 1))).all().get();
    }
    Thread.sleep(1000);
    Random random = new Random();
    try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        for (int i = Integer.parseInt(args[1]); i > 0; i--) {
            long id = (long) (1e6 * Math.pow(random.nextDouble(), 3));
            producer.send(new ProducerRecord<>("source", "" + id, "{\"id\":" + id + ",\"n\":" + i + ",\"score\":" + random.nextFloat() + ",\"page\":\"/items/" + random.nextInt(9999) + "\"}"));
        }
    }
}
J
taskset -c "$2" java -cp 'build/lib/*' "$dir/Fill.java" "$broker" "$count" 2>/dev/null >/dev/null
echo '{"type":"record","name":"V","fields":[{"name":"id","type":"long"},{"name":"n","type":"long"},{"name":"score","type":"double"},{"name":"page","type":"string"}]}' >"$dir/v.avsc"
n=0 TIMEFORMAT='%1R s, of CPU %1U + %1S'
for tarn in "${tarns[@]:-build/tarn}"; do
  build/tarn dataset create "views$((++n))" --key id --schema "$dir/v.avsc" >/dev/null
  # The second run finds nothing to read, so it shows the start-up alone.
  for _ in 1 2; do
    time taskset -c "$2" "$tarn" ingest "views$n" --brokers "$broker" --topic source --once 2>&1 | tail -1
  done
done
