"""Jedis callers at their defaults (2 s, and a reset on closing) write large hashes while the log node pauses for 14 s. The gateway runs out of heap.
CONTROL=1 gives them a timeout of 60 s. THREADS, KB, HEAP, and VERB=set change the load."""
import glob, os, subprocess, time
from one_region import *
from cluster import JAVA
SOURCE = """
import java.util.*; import java.util.concurrent.*; import redis.clients.jedis.*;
public class Callers {
    public static void main(String[] a) throws Exception {
        byte[] value = new byte[Integer.parseInt(a[3]) << 10];
        new Random(1).nextBytes(value);
        Map<String, Integer> outcomes = new ConcurrentHashMap<>();
        for (int i = 0; i < Integer.parseInt(a[2]); i++) {
            byte[] key = (a[1] + ":" + i).getBytes();
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    try (Jedis jedis = new Jedis("127.0.0.1", Integer.parseInt(a[0]), Integer.parseInt(a[4]))) {
                        while (true) {
                            if (a[5].equals("set")) jedis.set(key, value); else jedis.hset(key, "v".getBytes(), value);
                            outcomes.merge("saved", 1, Integer::sum);
                            Thread.sleep(2000);
                        }
                    } catch (Exception e) {
                        outcomes.merge(String.format("%.70s", e.getMessage()), 1, Integer::sum);
                        java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
                    }
                }
            });
            Thread.sleep(40);
        }
        System.out.println("running");
        System.in.read();
        System.out.println(outcomes);
    }
}"""
JARS = [jar for group in ("redis/clients", "org/slf4j/slf4j-api/2*", "org/apache/commons/commons-pool2", "com/google/code/gson", "org/json")
        for jar in glob.glob(os.path.expanduser(f"~/.m2/repository/{group}/**/*.jar"), recursive=True)]
VERB = os.environ.get("VERB", "hset")
with One() as c:
    if VERB == "set":
        tarn.Client(c.urls["east"]).raw(NAME).define(None, partitions=2)
    else:
        c.define([{"name": "v", "type": ["null", "bytes"]}]).set("first", {"v": b""})
    java = subprocess.Popen([JAVA, "-Xmx300m", "-cp", ":".join(JARS), c.file("Callers.java", SOURCE), str(c.redis().get_connection_kwargs()["port"]), NAME,
                             os.environ.get("THREADS", "32"), os.environ.get("KB", "1024"), "60000" if CONTROL else "2000", VERB],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    try:
        setup(java.stdout.readline() == "running\n", "the callers did not start")
        time.sleep(3)
        setup(c.nodes(role="gateway")[0]["up"], "the gateway ended before the pause")
        c.pause(c.nodes(role="log"))
        time.sleep(14)
        c.resume()
        time.sleep(5)
        print(java.communicate("\n")[0])
    finally:
        java.kill()
    log = (c.dir / "logs/east-gateway-1.log").read_text()
    verdict([] if c.nodes(role="gateway")[0]["up"] else ["the gateway ended: " + log.splitlines()[-1][:200]])
