import java.util.*;

/**
 * A model of one slice of the main job: 17 clients, three servers, and gets of 50 keys. A get costs a server 40 us, and each read and
 * write of a socket 18 more. Other threads, collections and a host of uneven speed take their share. Run with `java Sharing.java`.
 */
public class Sharing {
    static final int CLIENTS = Integer.getInteger("clients", 17), SERVERS = 3;
    static final double GET = 40, READ = 3, WRITE = 15, WIRE = 70, SECONDS = 20;

    /** @param horizon how much later a connection's get may have come, to be answered with an earlier one; -1 for no queue */
    record Rule(String name, boolean waitsSpareFavoured, boolean waits, int keepsUpMs, int mostSharing, double horizon, boolean last, double queueAfter) {}

    record Event(double at, Runnable task) {}

    static class Get { Peer peer; double sent, read; }

    class Peer {
        Server server;
        ArrayDeque<Get> socket = new ArrayDeque<>(), open = new ArrayDeque<>();
        long sinceMs;
        int meanWait;
        long stayMs;

        boolean isFavoured() {
            long ms = (long) (now / 1000);
            return open.size() < rule.mostSharing && ms - sinceMs <= rule.keepsUpMs && ms % 256 != 0;
        }

        double cost() {
            long ms = (long) (now / 1000);
            boolean favoured = isFavoured();
            boolean putOff = rule.waits && !(favoured && rule.waitsSpareFavoured) && random.nextDouble() * (2000 + meanWait) > 2000;
            double lateMs = open.isEmpty() ? 0 : Math.max(0, Math.floor((now - open.peek().sent) / 1000) - 3);
            return (1 + lateMs) * (8 + (favoured ? 0 : 1 + open.size()) + (putOff ? 2 : 0) + (favoured && rule.last ? (Math.min(255, ms - stayMs) + random.nextDouble()) / 256 : random.nextDouble()));
        }
    }

    class Server {
        ArrayDeque<Peer> ready = new ArrayDeque<>();
        LinkedList<Get> queue = new LinkedList<>();
        boolean running;
        double speed = 1, owed, pause, turnStart, lastTurn, idleSince;
        int left;

        void arrive(Get get) {
            if (get.peer.socket.isEmpty()) ready.add(get.peer);
            get.peer.socket.add(get);
            if (!running) {
                running = true;
                owed = Math.max(0, owed - (now - idleSince));
                lastTurn = Math.max(0, lastTurn - (now - idleSince));
                turnStart = now;
                at(now, this::poll);
            }
        }

        void poll() {
            lastTurn = now - turnStart;
            turnStart = now;
            left = ready.size();
            if (left == 0 && queue.isEmpty()) {
                running = false;
                idleSince = now;
                return;
            }
            // Lower threads run when it is idle, and cut in once they are owed 5 ms.
            double away = pause + (owed > 5000 ? 500 : 0);
            owed -= owed > 5000 ? 500 : 0;
            pause = 0;
            at(now + 1 + away, this::read);
        }

        void read() {
            if (left-- == 0) {
                work(now);
                return;
            }
            Peer peer = ready.remove();
            List<Get> gets = new ArrayList<>(peer.socket);
            peer.socket.clear();
            gets.forEach(get -> get.read = now);
            double waited = Math.max(lastTurn, now - turnStart);
            if (rule.horizon >= 0 && (waited >= rule.queueAfter || !queue.isEmpty())) {
                queue.addAll(gets);
                at(now + spend(READ + gets.size()), this::read);
            } else {
                at(answer(gets, READ, waited), this::read);
            }
        }

        void work(double since) {
            if (queue.isEmpty() || now - since > 1000) {
                poll();
                return;
            }
            Get first = queue.peek();
            List<Get> gets = new ArrayList<>();
            for (Iterator<Get> all = queue.iterator(); all.hasNext(); ) {
                Get get = all.next();
                if (get.read - first.read > rule.horizon) break;
                if (get.peer == first.peer) {
                    gets.add(get);
                    all.remove();
                }
            }
            at(answer(gets, 0, lastTurn + now - first.read), () -> work(since));
        }

        double spend(double us) {
            busy += us;
            return us * speed;
        }

        double answer(List<Get> gets, double read, double waited) {
            double end = now + spend(read + GET * gets.size() + WRITE);
            writes++;
            at(end + WIRE, () -> gets.forEach(get -> {
                Peer peer = get.peer;
                peer.open.remove(get);
                peer.sinceMs = (long) (get.sent / 1000);
                peer.meanWait = (3 * peer.meanWait + (int) (waited < LEAST_WAIT ? 0 : Math.min(10_000, waited))) / 4;
                times[count++] = now - get.sent;
            }));
            return end;
        }

        void tick() {
            owed += 0.09 * 10_000;
            pause += random.nextInt(400) == 0 ? 4500 : 0;
            speed = 0.9 * speed + 0.1 + 0.025 * random.nextGaussian();
            if (now < SECONDS * 1e6) at(now + 10_000, this::tick);
        }
    }

    static final double LEAST_WAIT = 100;
    final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingDouble(Event::at));
    final Random random = new Random(Integer.getInteger("seed", 1));
    final double[] times = new double[2_000_000];
    Rule rule;
    double now, busy;
    int count, writes;

    void at(double time, Runnable task) { events.add(new Event(time, task)); }

    void send(List<Peer> peers, double gap) {
        Get get = new Get();
        double best = Double.MAX_VALUE;
        for (Peer peer : peers) {
            double cost = peer.cost();
            if (cost < best) { best = cost; get.peer = peer; }
        }
        if (!get.peer.isFavoured()) get.peer.stayMs = (long) (now / 1000);
        get.sent = now;
        if (get.peer.open.isEmpty()) get.peer.sinceMs = (long) (now / 1000);
        get.peer.open.add(get);
        at(now + WIRE, () -> get.peer.server.arrive(get));
        if (now < SECONDS * 1e6 && get.peer.open.size() < 300) at(now + gap * random.nextExponential(), () -> send(peers, gap));
    }

    String run(Rule rule, int thousands) {
        this.rule = rule;
        List<Server> servers = java.util.stream.Stream.generate(Server::new).limit(SERVERS).toList();
        servers.forEach(Server::tick);
        for (int c = 0; c < CLIENTS; c++) {
            send(servers.stream().map(s -> { Peer p = new Peer(); p.server = s; return p; }).toList(), 50e3 * CLIENTS / SERVERS / thousands);
        }
        for (Event next; (next = events.poll()) != null; next.task.run()) now = next.at;
        Arrays.sort(times, 0, count);
        // A read waits for two gets.
        return String.format("%5.1f %4.0f %3.1f", times[(int) (count * 0.995)] / 1000, busy * 20 / count, (double) count / writes);
    }

    public static void main(String[] args) {
        System.out.println("A read's p99 in ms, ns a key, and gets a write, at 850, 900, 950 and 1,000 thousand keys a second");
        for (Rule rule : List.of(
                new Rule("0.5.0", false, false, 1, 5, -1, false, 0),
                new Rule("0.6.0", false, true, 1, 5, 0, false, 1000),
                new Rule("spared", true, true, 1, 5, 0, false, 1000),
                new Rule("runs", false, true, 1, 5, 10000, false, 1000),
                new Rule("runs, spared", true, true, 1, 5, 10000, false, 1000),
                new Rule("+ latest stay", true, true, 1, 5, 10000, true, 1000),
                new Rule("+ 8 calls", true, true, 1, 8, 10000, true, 1000),
                new Rule("+ 2 ms", true, true, 2, 8, 10000, true, 1000))) {
            System.out.printf("%-18s%s%n", rule.name, String.join(" | ", List.of(850, 900, 950, 1000).parallelStream().map(rate -> new Sharing().run(rule, rate)).toList()));
        }
    }
}
