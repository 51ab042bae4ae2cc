import dev.tarn.client.*;
import dev.tarn.proto.*;
import java.lang.management.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
/** Writes CLUSTER_FILE RATE BATCH BYTES: the writer's CPU time and garbage for each write, at a fixed rate. */
public class Writes {
  static Map<String,Long> cpu() throws Exception { Map<String,Long> m=new TreeMap<>(); try (var d=Files.newDirectoryStream(Path.of("/proc/self/task"))) { for (Path t: d) try { m.merge(Files.readString(t.resolve("comm")).strip().replaceAll("[#\\d]+$|^G[C1] .*",""), Long.parseLong(Files.readString(t.resolve("schedstat")).split(" ")[0]), Long::sum);} catch(Exception e){} } return m; }
  public static void main(String[] a) throws Exception {
    int rate=Integer.parseInt(a[1]), batch=Integer.parseInt(a[2]), size=Integer.parseInt(a[3]);
    var c=TarnClient.connect(Path.of(a[0]),"east"); String name="w"+System.nanoTime();
    c.admin().createDataset(DatasetSpec.newBuilder().setName(name).setPartitions(12).build(),null).join();
    var set=c.raw(name); var r=new SplittableRandom(); byte[] pool=new byte[1<<20]; r.nextBytes(pool);
    set.writeAsync(List.of(Write.put(new byte[1],new byte[1]))).join();
    var tb=(com.sun.management.ThreadMXBean)ManagementFactory.getThreadMXBean();
    for (int pass=0;pass<2;pass++) {
      long total=pass==0?rate*3L:rate*8L; int rt=pass==0?rate/2:rate; AtomicLong open=new AtomicLong(),bad=new AtomicLong(),lat=new AtomicLong();
      var c0=cpu(); long h0=tb.getTotalThreadAllocatedBytes(), t0=System.nanoTime();
      for (long n=0;n<total;n+=batch) {
        long due=t0+n*1_000_000_000L/rt; if (due>System.nanoTime()) LockSupport.parkNanos(Math.max(1_000_000,due-System.nanoTime()));
        List<Write> w=new ArrayList<>(batch);
        for (int i=0;i<batch;i++){int at=r.nextInt(1<<19); w.add(Write.put(Long.toString((long)Math.pow(1e6,r.nextDouble())).getBytes(),Arrays.copyOfRange(pool,at,at+size)));}
        open.incrementAndGet(); set.writeAsync(w).thenAccept(x->{ if(!x.saved()) bad.incrementAndGet(); lat.addAndGet(System.nanoTime()-due); open.decrementAndGet();});
      }
      while(open.get()>0) Thread.sleep(2);
      var c1=cpu(); c1.replaceAll((k,v)->(v-c0.getOrDefault(k,0L))/total); c1.entrySet().removeIf(e->e.getValue()<30||e.getKey().contains("Compiler"));
      if (pass>0) System.out.printf("batch %d: %d ns a write %s, %d B, mean save %d ms, failed %d%n",batch,c1.values().stream().mapToLong(x->x).sum(),c1,(tb.getTotalThreadAllocatedBytes()-h0)/total,lat.get()/(total/batch)/1000000,bad.get());
    }
    c.admin().deleteDataset(name).join(); System.exit(0);
  }
}
