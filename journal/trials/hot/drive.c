// Open-loop gets for Stand.java. It checks each entry's key and every eighth checksum, or each score. It takes turns between servers, 50 ms each.
// Arguments: keys, keys a message, messages a second, connections, rounds, floats to score or 0, and then port:thread for each server.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <nmmintrin.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>
enum{T=2,Q=8192};
typedef struct{int fd,used,receipt,due;unsigned char*in;}Conn;
int floats,keys,batch,rate,conns,rounds,servers,port[9],pid[9];long*lat[9];_Atomic long count[9],refused;long cpu[9][999],done[9][999];pthread_barrier_t bar;float score[16];
static long clk(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
static long used(int t){char p[99];long n;sprintf(p,"/proc/%d/task/%d/schedstat",t,t);FILE*f=fopen(p,"r");fscanf(f,"%ld",&n);fclose(f);return n;}
static char*be(char*p,long v,int n){while(n--)*p++=v>>8*n;return p;}
static int i4(void*p){return ntohl(*(int*)p);}
static void name(char*p,long n){memcpy(p,"key:000000000000",16);for(p+=16;n;n/=10)*--p='0'+n%10;}
static void check(unsigned char*p,int*want){unsigned char*e=p+20,*h=e+i4(p+16);if(i4(p+12)!=batch)puts("WRONG count"),exit(1);
 if(floats){for(int i=0;i<batch;i++,h+=4){int head=i4(h);h+=head&8?12:4;int bits=i4(h);if((head&~8)!=64||*(float*)&bits!=score[want[i]%16])printf("WRONG score %x\n",head),exit(1);}return;}
 for(int i=0;i<batch;i++,h+=4){int size=i4(h)>>4,kind=i4(h)&15;char k[16];name(k,want[i]);unsigned long c=~0u;int at=4;
  if(i%8==0){for(;at+8<=size;at+=8)c=_mm_crc32_u64(c,*(long*)(e+at));for(;at<size;at++)c=_mm_crc32_u8(c,e[at]);}
  if((kind!=5&&kind!=6)||memcmp(e+(kind==5?10:19),k,16)||(i%8==0&&(unsigned)~c!=*(unsigned*)e))printf("WRONG %d\n",kind),exit(1);e+=size;}}
void*run(void*arg){long t=(long)arg;cpu_set_t s;sched_getaffinity(0,sizeof s,&s);for(int c=0,i=0;c<CPU_SETSIZE;c++)if(CPU_ISSET(c,&s)&&i++!=t)CPU_CLR(c,&s);sched_setaffinity(0,sizeof s,&s);prctl(PR_SET_TIMERSLACK,1000);unsigned short seed[3]={t,getpid(),7};
 int ep=epoll_create1(0),n=conns/T,cap=conns>100?1<<18:4<<20,id=0,*want=malloc(4L*Q*batch);long*due=malloc(8*Q);Conn*all=calloc(servers*n,sizeof*all);char out[99999];
 for(int i=0;i<servers*n;i++){Conn*c=all+i;c->fd=socket(AF_INET,SOCK_STREAM,0);int on=1;setsockopt(c->fd,6,TCP_NODELAY,&on,4);struct sockaddr_in a={AF_INET,htons(port[i/n]),{htonl(INADDR_LOOPBACK)}};
  if(connect(c->fd,(void*)&a,sizeof a))perror("connect"),exit(1);c->in=malloc(cap);char*p=be(be(be(be(out,5,4),1,1),6,4),1,4);*p++='c';p=be(be(be(p,0,4),4,1),-1,4);write(c->fd,out,p-out);epoll_ctl(ep,EPOLL_CTL_ADD,c->fd,&(struct epoll_event){EPOLLIN,{c}});}
 for(int r=0;r<rounds;r++)for(int v=0;v<servers;v++){pthread_barrier_wait(&bar);long c0=used(pid[v]),n0=count[v],next=clk(1),end=next+50000000,open=0;
  while(next<end||open){long now=clk(1);
   for(;next<=now&&next<end&&open<600;next-=log(1-erand48(seed))*1e9*T/rate){Conn*c=all+v*n+nrand48(seed)%n;char*p=out;if(c->due)p=be(be(be(p,0,4),4,1),c->receipt,4);c->due=0;id++;
    int view=floats?15+4*floats:0;p=be(be(be(p,29+view+18*batch+8,4),3,1),id,4);p=be(be(be(be(be(be(p,1,8),1,8),0,4),1,1),batch,4),view,4);
    if(view){p=mempcpy(be(be(p,256,2),9,4),"embedding",9);for(int i=0;i<floats;i++){float f=i%7;p=be(p,*(unsigned*)&f,4);}}
    for(int i=0;i<batch;i++,p+=18)name(be(p,16,2),want[id%Q*batch+i]=(long)(pow(keys,erand48(seed))-1)*7919%keys);
    p=be(be(p,60000,4),1<<30,4);due[id%Q]=next;write(c->fd,out,p-out);open++;}
   long w=next<end&&open<600?next-clk(1):1000000;struct epoll_event ev[64];int got=epoll_pwait2(ep,ev,64,&(struct timespec){0,w<0?0:w},0);
   for(int i=0;i<got;i++){Conn*c=ev[i].data.ptr;int g=read(c->fd,c->in+c->used,cap-c->used);if(g<=0)puts("closed"),exit(1);c->used+=g;unsigned char*p=c->in;
    for(;c->used>=9&&c->used>=9+i4(p);c->used-=9+i4(p),p+=9+i4(p)){if(p[4]==4){c->receipt=i4(p+5),c->due=1;continue;}open--;if(p[4]!=3){refused++;continue;}check(p+9,want+i4(p+5)%Q*batch);lat[v][count[v]++]=clk(1)-due[i4(p+5)%Q];}
    memmove(c->in,p,c->used);}}
  pthread_barrier_wait(&bar);if(!t)cpu[v][r]=10*(used(pid[v])-c0)/((count[v]-n0)*batch+1);}
 return 0;}
int cmp(const void*a,const void*b){long d=*(long*)a-*(long*)b;return d<0?-1:d>0;}
int main(int k,char**a){keys=atoi(a[1]),batch=atoi(a[2]),rate=atoi(a[3]),conns=atoi(a[4]),rounds=10*atoi(a[5]);floats=atoi(a[6]);for(int i=0;i<16*floats;i++)score[i%16]+=(i%16+i/16)%16*(i/16%7);
 for(int i=7;i<k;i++)sscanf(a[i],"%d:%d",port+servers,pid+servers),lat[servers++]=malloc(200000000);
 pthread_barrier_init(&bar,0,T);pthread_t t[T];for(long i=0;i<T;i++)pthread_create(t+i,0,run,(void*)i);for(int i=0;i<T;i++)pthread_join(t[i],0);
 for(int v=0;v<servers;v++)for(int r=0;r<rounds;r++)done[v][r]=1000*cpu[v][r]/cpu[0][r];
 for(int v=0;v<servers;v++){qsort(cpu[v],rounds,8,cmp);qsort(done[v],rounds,8,cmp);qsort(lat[v],count[v],8,cmp);printf("%ld ns (x%.3f, p95 %.1f, p99 %.1f ms) | ",cpu[v][rounds/2]/10,done[v][rounds/2]/1e3,lat[v][count[v]*95/100]/1e6,lat[v][count[v]*99/100]/1e6);}printf("%ld refused\n",refused);}
