// A model of a wide server's core: reads of 40 us beside a feed (8 ms in 100) and a push (6 ms in 50). It counts how long the others ran while a read waited.
// Arguments: reads a second, the feed's policy and nice, the reader's policy, its nap in percent of its last busy spell and in us, then in us how often it puts the alarm off, by how much, and the woken thread's slice.
// Compile it with -Denv_core=N. It uses cores N and N+1.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <stdint.h>
#include <math.h>
#include <time.h>
#include <unistd.h>
#include <poll.h>
#include <fcntl.h>
#include <sys/timerfd.h>
#include <sys/prctl.h>
struct a{uint32_t size,policy;uint64_t flags;int32_t nice;uint32_t prio;uint64_t rt,dl,per;};
static void set(int p,int n,long s){struct a a={48,0,0,n,0,s*1000};syscall(314,0,&a,0);a.policy=p;a.prio=p==1;if(p==1)a.rt=0;if(syscall(314,0,&a,0))perror("set");}
static long clk(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
#define now() clk(1)
static void pin(int c){cpu_set_t s;CPU_ZERO(&s);CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s);}
volatile long spent[99],live;static void work(long ns,int w){for(long l=now(),t;ns>0;l=t){t=now();if(t-l<1000)ns-=t-l,__sync_fetch_and_add(spent+w,t-l);}}
int A[10],fd[2],n;long lat[1000000],cpu;
struct h{int policy,nice;long ms,per,worst;}H[]={{3,10,8,101},{5,10,6,49}};
void*hog(void*p){struct h*h=p;prctl(PR_SET_NAME,h->policy==5?"push":"feed");set(h->policy,h->nice,3500);for(long d=now();;){__sync_fetch_and_add(&live,1);work(h->ms*1000000,0);__sync_fetch_and_add(&live,-1);long t=now();if(t-d>h->worst)h->worst=t-d;d+=h->per*1000000;if(d>t)usleep((d-t)/1000);}}
int tfd;volatile long arms;long fired,wcpu;void*dog(void*_){prctl(PR_SET_NAME,"dog");set(0,0,A[9]);prctl(PR_SET_TIMERSLACK,1);for(long x;read(tfd,&x,8)==8;){fired++;long a=arms;for(int i=0;i<6;i++){usleep(300);if(a!=arms)break;}wcpu=clk(3);}}
void*rd(void*_){prctl(PR_SET_NAME,"tarn-listener");set(A[4],0,3400);prctl(PR_SET_TIMERSLACK,1);long woke=now(),armed=0;for(long t;;){if(A[7]&&now()-armed>A[7]*1000L)armed=now(),arms++,timerfd_settime(tfd,0,&(struct itimerspec){{0},{0,A[8]*1000}},0);int g=read(fd[0],&t,8);if(!g)break;if(g==8){work(36000,50);lat[n++]=spent[0]-t;continue;}
 if(A[5]&&live)nanosleep(&(struct timespec){0,A[6]*1000+(now()-woke)*A[5]/100},0);poll(&(struct pollfd){fd[0],POLLIN},1,-1);woke=now();}cpu=clk(3);return 0;}
int c(const void*a,const void*b){long d=*(long*)a-*(long*)b;return d<0?-1:d>0;}
int main(int k,char**v){for(int i=1;i<k;i++)A[i]=atoi(v[i]);H[0].policy=A[2];H[0].nice=A[3];pipe(fd);fcntl(fd[0],F_SETFL,O_NONBLOCK);pin(env_core);pthread_t t,r;for(int i=0;i<2;i++)pthread_create(&t,0,hog,H+i);pthread_create(&r,0,rd,0);tfd=timerfd_create(1,0);pthread_create(&t,0,dog,0);pin(env_core+1);
long s=now();for(long d=s;d<s+4000000000L;d+=-log(1-drand48())*1e9/A[1]){while(now()<d);long t=spent[0];write(fd[1],&t,8);}close(fd[1]);pthread_join(r,0);qsort(lat,n,8,c);
for(int i=1;i<k;i++)printf("%s ",v[i]);printf(": others ran for p99 %ld p99.9 %ld us; %.1f us a read; worst feed %ld push %ld ms; fired %ld, %ld us\n",lat[n*99/100]/1000,lat[n*999/1000]/1000,cpu/1e3/n,H[0].worst/1000000,H[1].worst/1000000,fired,wcpu/1000);}
