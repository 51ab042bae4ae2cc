# A leader that sends what came at 7.5 MB/s over N connections, and waits for all to ask again. Run it beside links.c.
import socket,sys,threading,time,statistics
from concurrent.futures import ThreadPoolExecutor
def follow(port):
    s=socket.create_connection(('127.77.0.2',port));s.setsockopt(6,1,1);f=s.makefile('rb')
    while n:=f.read(4): f.read(int.from_bytes(n,'big'));s.send(b'x')
def run(n,backlog,port):
    l=socket.create_server(('127.0.0.1',port),backlog=32)
    for _ in range(n): threading.Thread(target=follow,args=(port,),daemon=True).start()
    cs=[l.accept()[0] for _ in range(n)];[c.setsockopt(6,1,1) for c in cs];pool=ThreadPoolExecutor(n)
    last=time.time()-backlog;end=time.time()+8;ts=[]
    while (now:=time.time())<end:
        size=int((now-last)*7.5e6/n)+1;last=now
        list(pool.map(lambda c:(c.sendall(size.to_bytes(4,'big')+bytes(size)),c.recv(1)),cs));ts.append(time.time()-now)
    print(n,'connections, backlog',backlog,'s: a round takes',round(1e3*statistics.median(ts[-20:])),'ms',flush=True)
for i,(n,b) in enumerate([(1,.1),(1,2),(4,2),(12,2)]): run(n,b,22000+i)
