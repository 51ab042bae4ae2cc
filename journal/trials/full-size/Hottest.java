import java.nio.file.Path;
import java.util.*;
import jdk.jfr.consumer.*;

/** java Hottest.java RECORDING... prints each thread's share of the CPU samples, and the methods under which most of those lay. */
void main(String[] files) throws Exception {
    Map<String, Map<String, Integer>> threads = new HashMap<>();
    Map<String, Integer> samples = new HashMap<>();
    for (String file : files) {
        for (RecordedEvent event : RecordingFile.readAllEvents(Path.of(file))) {
            if (!event.getEventType().getName().equals("jdk.CPUTimeSample") || event.getStackTrace() == null) continue;
            String thread = event.getThread("eventThread").getJavaName().replaceAll("[-#]?\\d+| \\|.*|-ListenerName.*", "");
            samples.merge(thread, 1, Integer::sum);
            event.getStackTrace().getFrames().stream()
                    .map(frame -> frame.getMethod().getType().getName().replaceAll(".*\\.", "") + "." + frame.getMethod().getName())
                    .filter(name -> !name.matches(".*(Lambda|\\.run|\\.runWith|forEach.*|foreach.*|\\$adapted|Pipeline\\..*|\\.accept|\\.apply)")
                            && !name.contains("$$Lambda"))
                    .distinct()
                    .forEach(name -> threads.computeIfAbsent(thread, _ -> new HashMap<>()).merge(name, 1, Integer::sum));
        }
    }
    int all = samples.values().stream().mapToInt(n -> n).sum();
    Comparator<Map.Entry<String, Integer>> most = Map.Entry.<String, Integer>comparingByValue().reversed();
    IO.println(all + " samples");
    samples.entrySet().stream().sorted(most).filter(thread -> thread.getValue() * 40 > all).forEach(thread -> {
        IO.print("\n%s %.0f%%:".formatted(thread.getKey(), 100.0 * thread.getValue() / all));
        threads.get(thread.getKey()).entrySet().stream().sorted(most).filter(method -> method.getValue() * 70 > all).limit(70)
                .forEach(method -> IO.print(" %s %.1f,".formatted(method.getKey(), 100.0 * method.getValue() / all)));
        IO.println();
    });
}
