import java.io.*; import java.net.*;
/** Runs the command line's commands in one warm JVM, for small machines. One request is a line of tab-separated words. */
public class Cli { public static void main(String[] a) throws Exception {
  var server = new ServerSocket(Integer.parseInt(a[0]), 50, InetAddress.getLoopbackAddress());
  while (true) { var s = server.accept(); new Thread(() -> { try (s) {
    var words = new BufferedReader(new InputStreamReader(s.getInputStream())).readLine().split("\t");
    var out = new StringWriter(); var err = new StringWriter();
    int code = dev.tarn.cli.Tarn.commandLine().setOut(new PrintWriter(out)).setErr(new PrintWriter(err)).execute(words);
    s.getOutputStream().write((code + "\0" + out + "\0" + err).getBytes());
  } catch (IOException e) { e.printStackTrace(); } }).start(); } } }
