// A server's floor. It answers Tarn's gets from an array, with no look-up. Arguments: port, epoll|uring|zc|udp, none|tls|gcm|sealed, keys, value bytes.
// gcm encrypts straight from the array into the buffer that is sent. sealed encrypts only the header. TICK=µs waits so long to gather requests. SPIN=1 never sleeps.
// With SPIN, each connection stands for a server that stalls for STALL_MS in about every EVERY_MS.
#include "common.h"
int zero,slot;static u8 ring[160][32768];
typedef struct{int fd,used;long phase;SSL*ssl;EVP_CIPHER_CTX*enc,*dec;u8 in[4096];}Conn;
int keys,size,stride,mode,crypto;u8*store,out[1<<21];enum{EPOLL,URING,ZC,UDP};enum{NONE,TLS,GCM,SEALED};
// Fills vectors for the answer to one frame, and uses *at for what is not sent from the array.
static int answer(Conn*c,u8*f,u8**at,struct iovec*v,int flat){if(f[4]!=3)return 0;u8*q=f+9+29,*p=*at,*e[100],scratch[4096],head[20];int n=i4(f+9+21),k=0;
 if(crypto>=GCM)unseal(c->dec,scratch,f+9,i4(f));
 for(int i=0;i<n;i++){int l=q[0]<<8|q[1];q+=l&0x8000?10:2;l&=0x7fff;long x=0;for(int j=4;j<l;j++)x=x*10+q[j]-'0';q+=l;e[i]=store+x%keys*stride;}
 p=be(be(be(p,20+n*(size+4)+(crypto>=GCM?16:0),4),3,1),i4(f+5),4);be(be(be(be(head,1,8),0,4),n,4),n*size,4);
 if(crypto>=GCM)begin(c->enc),p=cipher(c->enc,p,head,20);else p=mempcpy(p,head,20);
 for(int i=0;i<n;i++)if(crypto==GCM)p=cipher(c->enc,p,e[i],size);else if(flat)p=mempcpy(p,e[i],size);else{if(p>*at)v[k++]=(struct iovec){*at,p-*at};*at=p;v[k++]=(struct iovec){e[i],size};}
 for(int i=0;i<n;i++)p=be(p,size<<4|5,4);if(crypto>=GCM)p=seal(c->enc,p);v[k++]=(struct iovec){*at,p-*at};*at=p;return k;}
static int frames(Conn*c,u8**at,struct iovec*v,int flat){u8*p=c->in;int k=0;for(;c->used>=9&&c->used>=9+i4(p);c->used-=9+i4(p),p+=9+i4(p))k+=answer(c,p,at,v+k,flat);if(c->used)memmove(c->in,p,c->used);return k;}
static Conn*fresh(int fd){Conn*c=calloc(1,sizeof*c);c->fd=fd;c->phase=random()*997L;if(crypto>=GCM)c->enc=gcm(1),c->dec=gcm(0);return c;}
int main(int k,char**a){signal(SIGPIPE,SIG_IGN);mode=!strcmp(a[2],"uring")?URING:!strcmp(a[2],"zc")?ZC:!strcmp(a[2],"udp")?UDP:EPOLL;crypto=a[3][0]=='t'?TLS:a[3][0]=='g'?GCM:a[3][0]=='s'?SEALED:NONE;
 zero=env("ZERO",0);keys=atoi(a[4]);int bytes=atoi(a[5]),on=1;size=26+bytes;stride=size;long tick=env("TICK",0)*1000,spin=env("SPIN",0),stall=env("STALL_MS",0)*1000000,every=env("EVERY_MS",1)*1000000*8/9;srandom(getpid());prctl(PR_SET_TIMERSLACK,1000);
 store=mmap(0,(long)keys*stride+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);madvise(store,(long)keys*stride,MADV_HUGEPAGE);
 for(long i=0;i<keys;i++){u8*e=store+i*stride;*(short*)(e+4)=16;*(int*)(e+6)=bytes;name(e+10,i);memset(e+26,'v',bytes);*(unsigned*)e=crc(e,size);}
 int l=socket(AF_INET,mode==UDP?SOCK_DGRAM:SOCK_STREAM,0);setsockopt(l,SOL_SOCKET,SO_REUSEADDR,&on,4);setsockopt(l,SOL_SOCKET,SO_REUSEPORT,&on,4);setsockopt(l,6,TCP_NODELAY,&on,4);setsockopt(l,6,TCP_CONGESTION,"cubic",5);
 struct sockaddr_in s={AF_INET,htons(atoi(a[1])),{host()}};if(bind(l,(void*)&s,sizeof s))die("bind");listen(l,4096);static struct iovec v[9999];
 if(mode==UDP){int seg=1400,big=8<<20;setsockopt(l,SOL_UDP,UDP_SEGMENT,&seg,4);setsockopt(l,SOL_SOCKET,SO_RCVBUF,&big,4);setsockopt(l,SOL_SOCKET,SO_SNDBUF,&big,4);Conn*peers[2048];for(int i=0;i<2048;i++)peers[i]=fresh(0);
  static u8 in[32][4096];struct sockaddr_in from[32];struct mmsghdr m[32];struct iovec iv[32];
  for(;;){for(int i=0;i<32;i++)iv[i]=(struct iovec){in[i],4096},m[i].msg_hdr=(struct msghdr){from+i,sizeof*from,iv+i,1};
   int n=recvmmsg(l,m,32,spin?MSG_DONTWAIT:MSG_WAITFORONE,0);long t=clk(1);
   for(int i=0;i<n;i++){u8*at=out;int c=answer(peers[i4(in[i]+5)*7919u%2048],in[i],&at,v,0);if(c)sendmsg(l,&(struct msghdr){from+i,sizeof*from,v,c},0);}
   if(tick&&n<32)clock_nanosleep(1,TIMER_ABSTIME,&(struct timespec){(t+tick)/1000000000,(t+tick)%1000000000},0);}}
 if(mode==EPOLL){SSL_CTX*x=crypto==TLS?context(1):0;int ep=epoll_create1(0);epoll_ctl(ep,EPOLL_CTL_ADD,l,&(struct epoll_event){EPOLLIN,{0}});
  for(;;){struct epoll_event ev[256];int n=epoll_wait(ep,ev,256,spin?0:-1);long t=tick?clk(1):0;
   for(int i=0;i<n;i++){Conn*c=ev[i].data.ptr;
    if(!c){c=fresh(accept4(l,0,0,SOCK_NONBLOCK));if(zero)setsockopt(c->fd,SOL_SOCKET,SO_ZEROCOPY,&on,4);if(x)c->ssl=SSL_new(x),SSL_set_fd(c->ssl,c->fd),SSL_set_accept_state(c->ssl);epoll_ctl(ep,EPOLL_CTL_ADD,c->fd,&(struct epoll_event){EPOLLIN,{c}});continue;}
    if(ev[i].events&EPOLLERR){char note[128];recvmsg(c->fd,&(struct msghdr){0,0,0,0,note,128},MSG_ERRQUEUE);if(!(ev[i].events&EPOLLIN))continue;}
    if(stall&&(clk(1)+c->phase)%(every+c->phase%every/4)<stall)continue;
    do{int g=x?SSL_read(c->ssl,c->in+c->used,4096-c->used):recv(c->fd,c->in+c->used,4096-c->used,0);
     if(g<=0){if(x?SSL_get_error(c->ssl,g)!=SSL_ERROR_WANT_READ:!g||errno!=EAGAIN)ERR_clear_error(),close(c->fd),SSL_free(c->ssl),free(c);break;}
     c->used+=g;u8*at=zero?ring[slot++&127]:out;int m=frames(c,&at,v,crypto==TLS);
     if(m&&x){while((g=SSL_write(c->ssl,out,at-out))<=0&&SSL_get_error(c->ssl,g)==SSL_ERROR_WANT_WRITE);}
     else for(struct iovec*w=v;m;){long s=sendmsg(c->fd,&(struct msghdr){0,0,w,m},zero?MSG_ZEROCOPY:0);if(s<0){if(errno==EAGAIN)continue;break;}for(;m&&s>=w->iov_len;m--)s-=w++->iov_len;if(m)w->iov_base+=s,w->iov_len-=s;}
    }while(x&&SSL_has_pending(c->ssl));}
   if(tick&&n<256)clock_nanosleep(1,TIMER_ABSTIME,&(struct timespec){(t+tick)/1000000000,(t+tick)%1000000000},0);}}
}
