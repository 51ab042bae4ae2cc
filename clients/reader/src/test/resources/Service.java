import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.TarnException;
import dev.tarn.shaded.io.netty.channel.epoll.Epoll;
import dev.tarn.shaded.io.netty.handler.ssl.OpenSsl;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** An application that reads. It is compiled and run with the reader's jars alone. */
class Service {
    public static void main(String[] args) throws Exception {
        if (args.length > 1) {
            // Its own Netty has loaded its own native libraries first.
            Class.forName("io.netty.channel.epoll.Epoll");
            Class.forName("io.netty.handler.ssl.OpenSsl");
        }
        try (TarnClient tarn = TarnClient.connect(Path.of(args[0]), "east")) {
            var people = tarn.records("people");
            var result = people.getAll(List.of(7, 99_999), ReadOptions.in(Session.fromToken(new Session().token())));
            System.out.println("read " + result.values().get(0).get("bio").toString().length() + " " + result.values().get(1));
            System.out.println("select " + people.select("age").get(8).value());
            System.out.println("keys " + (tarn.metrics().get("people").keys() >= 3));
            System.out.println("native " + Epoll.isAvailable() + " " + OpenSsl.isAvailable());
            try {
                people.set(7, Map.of("age", 1));
            } catch (TarnException refused) {
                System.out.println(refused.getMessage());
            }
        }
    }
}
