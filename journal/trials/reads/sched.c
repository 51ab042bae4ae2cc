// A model of a server's core: reads of 60 us take 77% of it, beside a feed (2 ms in 100), a push (3 ms in 50) and a compiler (40 ms a second).
// Arguments: policy, nice and slice in us for the feed, then for the push and compiler; the waking thread's policy and period; the reads' slice.
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <stdint.h>
#include <math.h>
#include <time.h>
#include <unistd.h>
struct a{uint32_t size,policy;uint64_t flags;int32_t nice;uint32_t prio;uint64_t rt,dl,per;};
static void set(int p,int n,long s){struct a a={48,0,0,n,0,s*1000};syscall(314,0,&a,0);a.policy=p;if(syscall(314,0,&a,0))perror("set");}
static long now(){struct timespec t;clock_gettime(1,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
static void pin(int c){cpu_set_t s;CPU_ZERO(&s);CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s);}
volatile long spent[99];static void work(long ns,int w){for(long l=now(),t;ns>0;l=t){t=now();if(t-l<1000)ns-=t-l,__sync_fetch_and_add(spent+w,t-l);}}
int A[10],fd[2],n;long lat[1000000];
struct h{int*a;long ms,per,worst;}H[]={{A+1,2,101},{A+4,3,49},{A+4,40,1000}};
void*hog(void*p){struct h*h=p;if(h->a[0]<0)return 0;set(h->a[0],h->a[1],h->a[2]);for(long d=now();;){work(h->ms*1000000,0);long t=now();if(t-d>h->worst)h->worst=t-d;d+=h->per*1000000;if(d>t)usleep((d-t)/1000);}}
void*met(void*_){set(A[7],0,100);for(;;)usleep(A[8]);}
void*rd(void*_){set(0,0,A[9]);for(long t;read(fd[0],&t,8)==8;){work(56000,50);lat[n++]=spent[0]-t;}return 0;}
int c(const void*a,const void*b){long d=*(long*)a-*(long*)b;return d<0?-1:d>0;}
int main(int k,char**v){for(int i=1;i<k;i++)A[i]=atoi(v[i]);pipe(fd);pin(8);pthread_t t,r;for(int i=0;i<3;i++)pthread_create(&t,0,hog,H+i);if(A[8])pthread_create(&t,0,met,0);pthread_create(&r,0,rd,0);pin(7);
long s=now();for(long d=s;d<s+4000000000L;d+=-log(1-drand48())*78000){while(now()<d);long t=spent[0];write(fd[1],&t,8);}close(fd[1]);pthread_join(r,0);qsort(lat,n,8,c);
printf("others ran for: p50 %ld p99 %ld p999 %ld; worst feed %ld push %ld jit %ld ms\n",lat[n/2]/1000,lat[n*99/100]/1000,lat[n*999/1000]/1000,H[0].worst/1000000,H[1].worst/1000000,H[2].worst/1000000);}
