// Copies 50 entries of 1 KB, Zipf over 500 MB, to a ring: by each way of fetching and storing.
#define _GNU_SOURCE
#include <immintrin.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
static long now(){struct timespec t;clock_gettime(1,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
char*huge(long n){char*p=aligned_alloc(2<<20,n);madvise(p,n,MADV_HUGEPAGE);return memset(p,1,n);}
int main(){enum{K=500000,S=1050,N=1000000};char*d=huge(600<<20),*ring=huge(34<<20);char**e=malloc(8*N+99);for(int i=0;i<N+9;i++)e[i]=d+(long)(pow(K,drand48())-1)*7919%K*S;
for(int r=0;r<2;r++)for(int size=0;size<=32;size=size?size*4:2){printf("ring %2d MB:",size);for(int m=0;m<7;m++){long t=now();char*o=ring;long sum=0;
 for(int b=0;b<N;b+=50){if(o-ring>size<<20)o=ring;char**x=e+b;
  if(m)for(int i=0;i<50;i++)sum+=*(volatile char*)x[i]+*(volatile char*)(x[i]+S-1);
  if(m==2)for(int i=0;i<50;i++)for(int l=64;l<S;l+=64)sum+=*(volatile char*)(x[i]+l);
  for(int i=0;i<50;i++){if(m==3||m==5)for(int l=64;l<S;l+=64)__builtin_prefetch(x[i+3]+l);
   if(m==4||m==5){for(int l=0;l<1088;l+=32)_mm256_stream_si256((void*)(o+l),_mm256_loadu_si256((void*)(x[i]+l)));o+=1088;}
   else if(m==6){char*s=x[i];long n=S;asm volatile("rep movsb":"+D"(o),"+S"(s),"+c"(n)::"memory");}
   else{volatile long n=S;o=mempcpy(o,x[i],n);}}_mm_sfence();}
 printf(" %s %ld",(char*[]){"plain","ends","lines","prefetch","nt","nt+prefetch","movsb"}[m],(now()-t)/N);}puts("");}}
