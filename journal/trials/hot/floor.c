// The least that scoring takes: fetch, checksum and multiply 1 KB out of each 15 KB record, with Zipf keys. cc -O3 -march=native -ffast-math floor.c -lm
#include <math.h>
#include <nmmintrin.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
enum{KEYS=100000,BYTES=15400,N=2000000};
static double now(){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e9+t.tv_nsec;}
int main(){char*m=aligned_alloc(2<<20,1536L<<20);madvise(m,1536L<<20,MADV_HUGEPAGE);memset(m,1,1536L<<20);static long at[N+9];static double q[256];
 for(int i=0;i<256;i++)q[i]=drand48();
 double t=now();long s=0;for(long i=0;i<(1536L<<20)/8;i++)s+=((long*)m)[i];printf("in order: %.0f ns a KB\n",(now()-t)/(1536<<10)+!s);
 for(int zipf=0;zipf<2;zipf++){for(int i=0;i<N;i++)at[i]=(zipf?(long)(pow(KEYS,drand48())-1)*7919%KEYS:lrand48()%KEYS)*BYTES;
  for(int ahead=0;ahead<2;ahead++){double sum=0;t=now();
   for(int i=0;i<N;i++){if(ahead){__builtin_prefetch(m+at[i+4]);for(int l=0;l<17;l++)__builtin_prefetch(m+at[i+4]+14336+64*l);}
    float f[256];memcpy(f,m+at[i]+14336,1024);unsigned long a=m[at[i]],b=0,c=0,d=0,w[128];memcpy(w,f,1024);
    for(int j=0;j<32;j++)a=_mm_crc32_u64(a,w[j]),b=_mm_crc32_u64(b,w[32+j]),c=_mm_crc32_u64(c,w[64+j]),d=_mm_crc32_u64(d,w[96+j]);
    double dot=0;for(int j=0;j<256;j++)dot+=f[j]*q[j];sum+=dot+(a^b^c^d);}
   printf("%s, %s: %.0f ns a key\n",zipf?"Zipf":"uniform",ahead?"prefetch instructions":"plain loads",(now()-t)/N+!sum);}}}
