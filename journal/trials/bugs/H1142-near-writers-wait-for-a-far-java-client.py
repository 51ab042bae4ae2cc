"""A Java client in east waits for a new Java client or sequence in slow west that writes its key. Times are in ms. CONTROL=1: west writes another key."""
import sys
sys.path.insert(0, "journal/trials/bugs")
from clocks_kit import *
import re
from program import command
SOURCE=r'''
void run() throws Exception {
  TarnClient near=connect("east"); RawDataset d=near.raw("h"); d.put(bytes("w"),bytes("x")); System.out.println("ready");
  for (String line; (line=IO.readln())!=null;) { 
    StringBuilder out=new StringBuilder(line); long end=System.nanoTime()+20_000_000_000L;
    if (line.equals("near")) { var all=new ConcurrentLinkedQueue<Long>(); var bad=new AtomicInteger();
      while(System.nanoTime()<end){ long t=System.nanoTime(); d.writeAsync(List.of(Write.put(bytes("k"),bytes("n")))).thenAccept(r->{all.add((System.nanoTime()-t)/1000000); if(!r.saved())bad.incrementAndGet();}); sleep(20);}
      var l=all.stream().sorted().toList(); out.append(" n="+l.size()+" bad="+bad+" p50="+l.get(l.size()/2)+" p90="+l.get(l.size()*9/10)+" max="+l.getLast());
    } else while(System.nanoTime()<end){ long t=System.nanoTime(); var w=List.of(Write.put(bytes(CONTROL?"other":"k"),bytes("f"))); WriteResult r;
      if(line.equals("seq")) try(var s=d.sequence()){ r=await(s.writeAsync(x->w)); } else r=await(d.writeAsync(w));
      out.append(" "+r.outcome()+":"+(System.nanoTime()-t)/1000000); if(line.equals("idle")) sleep(4000);}
    System.out.println(out);
  }
}
'''
with wide() as c:
    worst = 0
    c.tarn("dataset","create","h","--bytes","--partitions",1,"--home","east").check_returncode()
    js=[]
    for r in("east","west"):
        (c.dir/f"j{r}").mkdir()
        js.append(subprocess.Popen(command(SOURCE.replace('"east"',f'"{r}"'),c.dir,c.dir/f"j{r}",jvm=[f"-Djdk.net.hosts.file={c.dir}/hosts-{r}"]),stdin=subprocess.PIPE,stdout=subprocess.PIPE,text=True))
    try:
        for j in js: assert j.stdout.readline()=="ready\n"
        for ms,mode in((700,"busy"),(700,"seq"),(980,"seq"),(980,"seq")):
            c.links("west",ms)
            for j,m in zip(js,("near",mode)): print(m,file=j.stdin,flush=True)
            print(ms,lines:=[j.stdout.readline().strip() for j in js],flush=True)
            worst=max(worst,int(lines[0].rpartition("=")[2]))
    finally: [j.kill() for j in js]
print("the longest write in east took", worst, "ms")
sys.exit(worst > 1200)
