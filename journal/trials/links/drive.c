// Open-loop gets of uniform keys on many connections, in turns between servers. It checks each reply's size, and each key and every eighth checksum of Tarn's.
// Arguments: keys, value bytes, connections, then label:kind:port:thread for each server. Kinds: t Tarn's protocol, v Valkey's, T and V the same with TLS, g the floor's own cipher, u, U and D datagrams.
// The first figure is the median, over the rounds, of the first server's cost divided by this one's.
// Each line of input is a trial: keys a message, messages a second (or minus the number in flight), turns, ms a turn, 1 if the driver sleeps, and optionally the only server's number.
#include "common.h"
enum{T=2,Q=1<<16,M=16};
typedef struct{int fd,used,receipt,due,head,tail,ids[16];SSL*ssl;u8*in;}Conn;
int keys,bytes,conns,batch,rate,rounds,ms,sleeps,only,servers,port[M],pid[M],cpus[T],ended;char kind[M],label[M][40];long*lat[M];_Atomic long count[M],shed[M];long cpu[M][9999],took[M][9999];pthread_barrier_t bar;SSL_CTX*ctx;
// The thread's time, or with WHOLE_CORE=n all that core's time but idling, in steps of 10 ms.
static long used(int t){char p[299];long n;if(getenv("WHOLE_CORE")){FILE*f=fopen("/proc/stat","r");for(int i=0;i<env("WHOLE_CORE",0)+2;i++)fgets(p,299,f);fclose(f);long w;sscanf(p,"%*s %*d %*d %*d %ld %ld",&n,&w);return clk(1)-(n+w)*10000000;}
 sprintf(p,"/proc/%d/task/%d/schedstat",t,t);FILE*f=fopen(p,"r");fscanf(f,"%ld",&n);fclose(f);return n;}
static void check(u8*p,int*want,int id){u8*e=p+20,*h=e+i4(p+16);if(i4(p+12)!=batch)puts("WRONG count"),exit(1);
 for(int i=0;i<batch;i++){int size=i4(h)>>4,k=i4(h)&7;u8 key[16];name(key,want[i]);if((k!=5&&k!=6)||memcmp(e+(k==5?10:19),key,16)||(id%8==0&&crc(e,size)!=*(unsigned*)e))printf("WRONG %d\n",k),exit(1);e+=size;h+=i4(h)&8?12:4;}}
// As DatagramGets does it. The direction is 1 for a reply, and 2 for a request.
static void keyed(u8*f,int n,int direction){static __thread EVP_CIPHER_CTX*c;if(!c)c=gcm(1);u8 k[16]={},iv[12]={direction},t[16];int l;be(k,i4(f+5)*7919&2047,4);memcpy(iv+8,f+5,4);EVP_CipherInit_ex(c,0,0,k,iv,direction==2);cipher(c,f+9,f+9,n);
 if(direction==2)seal(c,f+9+n);else if(EVP_CIPHER_CTX_ctrl(c,EVP_CTRL_GCM_SET_TAG,16,f+9+n),EVP_CipherFinal_ex(c,t,&l)!=1)puts("WRONG tag"),exit(1);}
static void put(Conn*c,u8*p,int n){if((c->ssl?SSL_write(c->ssl,p,n):write(c->fd,p,n))!=n)die("write");}
void*run(void*arg){long t=(long)arg;cpu_set_t s;CPU_ZERO(&s);CPU_SET(cpus[t],&s);sched_setaffinity(0,sizeof s,&s);prctl(PR_SET_TIMERSLACK,1000);unsigned short seed[3]={t,getpid(),7};
 int ep=epoll_create1(0),n[M],id=0,*want=malloc(4L*Q*100);long*due=malloc(8*Q);Conn*all[M];u8 out[9999],*in=malloc(4<<20);
 for(int v=0;v<servers;v++){int udp=(kind[v]|32)=='u'||kind[v]=='D';n[v]=udp?64:conns/T;all[v]=calloc(n[v],sizeof(Conn));for(int i=0;i<n[v];i++){Conn*c=all[v]+i;c->fd=dial(port[v],udp);
  if(kind[v]=='T'||kind[v]=='V'){c->ssl=SSL_new(ctx);SSL_set_fd(c->ssl,c->fd);if(SSL_connect(c->ssl)!=1)die(label[v]);if(!i&&!t)printf("%s: %s\n",label[v],SSL_get_cipher(c->ssl));}
  if((kind[v]|32)=='t'){u8*p=be(be(be(be(out,5,4),1,1),env("FORMAT",99),4),1,4);*p++='c';p=be(be(be(p,0,4),4,1),-1,4);put(c,out,p-out);}
  fcntl(c->fd,F_SETFL,O_NONBLOCK);epoll_ctl(ep,EPOLL_CTL_ADD,c->fd,&(struct epoll_event){EPOLLIN,{c}});}}
 for(;;){pthread_barrier_wait(&bar);if(!t){char line[99];only=-1;ended=!fgets(line,99,stdin);sscanf(line,"%d %d %d %d %d %d",&batch,&rate,&rounds,&ms,&sleeps,&only);for(int v=0;v<servers;v++)count[v]=shed[v]=0;}pthread_barrier_wait(&bar);if(ended)return 0;
 for(int r=0;r<rounds;r++)for(int v=0;v<servers;v++){if(only>=0&&v!=only)continue;pthread_barrier_wait(&bar);long c0=used(pid[v]),n0=count[v],start=clk(1),next=start,end=next+ms*1000000L,open=0;int resp=(kind[v]|32)=='v';
  while(next<end||open){long now=clk(1);if(now>end+3000000000L){printf("%s: %ld lost\n",label[v],open);break;}if(rate<0)next=now;
   for(int burst=0;next<=now&&next<end&&open<(rate<0?-rate/T:400)&&burst<8;burst++){Conn*c=all[v]+nrand48(seed)%n[v];u8*p=out;if(c->due)p=be(be(be(p,0,4),4,1),c->receipt,4);c->due=0;id++;int*w=want+id%Q*batch;for(int i=0;i<batch;i++)w[i]=nrand48(seed)%keys;
    if(resp){p+=sprintf(p,"*%d\r\n$4\r\nMGET\r\n",batch+1);for(int i=0;i<batch;i++)p+=sprintf(p,"$16\r\nkey:%012d\r\n",w[i]);c->ids[c->tail++&15]=id;}else p=get(p,id,batch,w);if(kind[v]=='D'||kind[v]=='E')keyed(out,p-out-9,2),p+=16;
    due[id%Q]=next;put(c,out,p-out);open++;if(rate>0)next-=log(1-erand48(seed))*1e9*T/rate;}
   long w=!sleeps?0:rate>0&&next<end&&open<400?next-clk(1):1000000;struct epoll_event ev[8];int got=epoll_pwait2(ep,ev,8,&(struct timespec){0,w<0?0:w},0);
   for(int i=0;i<got;i++){Conn*c=ev[i].data.ptr;int have=c->used;if(have)memcpy(in,c->in,have),free(c->in);
    do{int g=c->ssl?SSL_read(c->ssl,in+have,1<<20):read(c->fd,in+have,1<<20);if(g<=0){if(c->ssl?SSL_get_error(c->ssl,g)==SSL_ERROR_WANT_READ:g&&errno==EAGAIN)break;die(label[v]);}have+=g;}while(c->ssl&&SSL_has_pending(c->ssl));
    u8*p=in;int whole=snprintf(0,0,"*%d\r\n",batch)+batch*(snprintf(0,0,"$%d\r\n",bytes)+bytes+2);
    if(resp)for(;have>=whole;have-=whole,p+=whole){if(*p!='*'||p[whole-3]!='v')puts("WRONG reply"),exit(1);open--;lat[v][count[v]++]=clk(1)-due[c->ids[c->head++&15]%Q];}
    else for(;have>=9&&have>=9+i4(p);have-=9+i4(p),p+=9+i4(p)){int its=i4(p+5);if(p[4]==4){c->receipt=its,c->due=1;continue;}open--;if(p[4]!=3){if(!shed[v]++&&env("WHY",0))printf("%.*s\n",i4(p),p+9);continue;}
     if(kind[v]=='D'||kind[v]=='E')keyed(p,i4(p)-16,1);if(kind[v]!='g'&&kind[v]!='U')check(p+9,want+its%Q*batch,its);lat[v][count[v]++]=clk(1)-due[its%Q];}
    if((c->used=have))c->in=memcpy(malloc(have),p,have);}}
  pthread_barrier_wait(&bar);if(!t){took[v][r]=(count[v]-n0)*batch*1000000000L/(clk(1)-start);usleep(1500);cpu[v][r]=(used(pid[v])-c0)/((count[v]-n0)*batch+1);}}
 if(!t){printf("== %d keys a message, rate %d, %d turns of %d ms, driver %s\n",batch,rate,rounds,ms,sleeps?"sleeps":"polls");static long gain[M][9999];for(int v=0;v<servers;v++){for(int r=0;r<rounds;r++)gain[v][r]=1000*cpu[0][r]/(cpu[v][r]+1);qsort(gain[v],rounds,8,cmp);}for(int v=0;v<servers;v++)if(count[v]){long c=count[v];qsort(cpu[v],rounds,8,cmp);qsort(took[v],rounds,8,cmp);qsort(lat[v],c,8,cmp);
  printf("%-32s %.2fx %6.2f us a key (%5.2f to %5.2f) %7ld keys/s  p50 %5ld us p99 %6ld p99.9 %6ld p99.99 %6ld shed %ld\n",label[v],only<0?gain[v][rounds/2]/1e3:0,cpu[v][rounds/2]/1e3,cpu[v][rounds/4]/1e3,cpu[v][rounds*3/4]/1e3,took[v][rounds/2],lat[v][c/2]/1000,lat[v][c*99/100]/1000,lat[v][c*999/1000]/1000,lat[v][c*9999/10000]/1000,shed[v]);}fflush(stdout);}}}
int main(int k,char**a){signal(SIGPIPE,SIG_IGN);keys=atoi(a[1]),bytes=atoi(a[2]),conns=atoi(a[3]);ctx=context(0);cpu_set_t s;sched_getaffinity(0,sizeof s,&s);for(int c=0,n=0;n<T;c++)if(CPU_ISSET(c,&s))cpus[n++]=c;
 for(int i=4;i<k;i++)sscanf(a[i],"%[^:]:%c:%d:%d",label[servers],kind+servers,port+servers,pid+servers),lat[servers++]=malloc(200000000);
 pthread_barrier_init(&bar,0,T);pthread_t t[T];for(long i=0;i<T;i++)pthread_create(t+i,0,run,(void*)i);for(int i=0;i<T;i++)pthread_join(t[i],0);}
