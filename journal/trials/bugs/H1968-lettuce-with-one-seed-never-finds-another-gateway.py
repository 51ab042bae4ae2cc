"""Lettuce's cluster client never finds another gateway if it was given one, though redis.md says that a cluster client does so by itself (promises 194 and 5).

It is given east's gateway, with every kind of topology refresh on, and that gateway is killed. CONTROL=1 gives it all three gateways. CLIENT=jedis takes Jedis.
Run it from a checkout's root, after a build with the tests. It exits with 1 if it shows the bug."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path.cwd().parent / "shared/bugs/lib"))
from cluster import JAVA
from plain import *

PROGRAM = '''
import io.lettuce.core.*; import io.lettuce.core.cluster.*; import java.time.*; import java.util.*; import java.util.function.*;
public class Main { public static void main(String[] a) throws Exception {
  List<Integer> ports = Arrays.stream(a).skip(2).map(Integer::valueOf).toList();
  Supplier<String> read;
  if (a[0].equals("jedis")) {
    var jedis = new redis.clients.jedis.JedisCluster(new HashSet<>(ports.stream().map(port -> new redis.clients.jedis.HostAndPort("127.0.0.1", port)).toList()));
    read = () -> jedis.hget(a[1], "n");
  } else {
    var client = RedisClusterClient.create(ports.stream().map(port -> RedisURI.builder().withHost("127.0.0.1").withPort(port).withTimeout(Duration.ofSeconds(3)).build()).toList());
    client.setOptions(ClusterClientOptions.builder().topologyRefreshOptions(
        ClusterTopologyRefreshOptions.builder().enablePeriodicRefresh(Duration.ofSeconds(2)).enableAllAdaptiveRefreshTriggers().build()).build());
    var redis = client.connect().sync();
    read = () -> redis.hget(a[1], "n");
    client.getPartitions().forEach(node -> System.out.print(node.getUri().getPort() + " "));
  }
  System.out.println(read.get());
  System.in.read();
  int served = 0, failed = 0;
  for (long end = System.currentTimeMillis() + 30_000; System.currentTimeMillis() < end; Thread.sleep(200)) {
    try { served += read.get().equals("1") ? 1 : 0; } catch (RuntimeException e) { failed++; }
  }
  System.out.println(served + " " + failed);
  System.exit(0);
} }
'''
with Plain(servers=1) as c:
    c.create({"n": "long"}, "--partitions", 1)
    c.push([{"id": "k", "n": 1}])
    maven = pathlib.Path.home() / ".m2/repository"
    jars = [max((maven / part).glob("*/*.jar"), default=None) for part in ("io/lettuce/lettuce-core", "io/projectreactor/reactor-core", "io/netty/netty-resolver-dns",
            "io/netty/netty-codec-dns", "redis/clients/authentication/redis-authx-core", "redis/clients/jedis", "org/apache/commons/commons-pool2", "com/google/code/gson/gson", "org/json/json")]
    setup(all(jars), "Lettuce or Jedis is missing")
    jars += [jar for start in ("netty-", "reactive-streams", "slf4j-api") for jar in pathlib.Path("build/lib").resolve().glob(start + "*")]
    gateways = {int(node["http"].rpartition(":")[2]) + 1: node for node in c.nodes(role="gateway")}
    ports = list(gateways)[:3 if CONTROL else 1]
    app = subprocess.Popen([JAVA, "-Xmx200m", "--enable-native-access=ALL-UNNAMED", "-cp", ":".join(map(str, jars)), c.file("Main.java", PROGRAM),
                            os.environ.get("CLIENT", "lettuce"), f"{{tarn}}{NAME}:k", *map(str, ports)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    first = app.stdout.readline().split()
    setup(first[-1:] == ["1"], "no first read")
    c.kill([gateways[int(first[0]) - 1 if len(first) > 1 else ports[0]]])
    served, failed = map(int, app.communicate("\n")[0].split())
    c.run("local", "up", "--dir", c.dir)
    print(f"in the 30 s after its gateway was killed, {served} reads were served and {failed} failed")
    verdict([] if served else ["it never found another gateway"])
