// Shared by floor.c, drive.c and wide.c.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <sched.h>
#include <time.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>
#include <nmmintrin.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>
typedef unsigned char u8;
static long clk(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
static u8*be(u8*p,long v,int n){while(n--)*p++=v>>8*n;return p;}
static int i4(void*p){return ntohl(*(int*)p);}
static void name(u8*p,long n){memcpy(p,"key:000000000000",16);for(p+=16;n;n/=10)*--p='0'+n%10;}
static unsigned crc(u8*e,int size){unsigned long c=~0u;int at=4;for(;at+8<=size;at+=8)c=_mm_crc32_u64(c,*(long*)(e+at));for(;at<size;at++)c=_mm_crc32_u8(c,e[at]);return ~c;}
static long env(char*n,long d){char*v=getenv(n);return v?atol(v):d;}
static void die(char*s){perror(s);ERR_print_errors_fp(stderr);exit(1);}
static int cmp(const void*a,const void*b){long d=*(long*)a-*(long*)b;return d<0?-1:d>0;}
static in_addr_t host(){return inet_addr(getenv("HOST")?getenv("HOST"):"127.0.0.1");}
// The cipher's work is real, but the keys are dummies and tags are not compared.
static EVP_CIPHER_CTX*gcm(int enc){EVP_CIPHER_CTX*c=EVP_CIPHER_CTX_new();u8 k[16]={1};EVP_CipherInit_ex(c,EVP_aes_128_gcm(),0,k,k,enc);return c;}
static void begin(EVP_CIPHER_CTX*c){static u8 iv[12];EVP_CipherInit_ex(c,0,0,0,iv,-1);}
static u8*cipher(EVP_CIPHER_CTX*c,u8*out,u8*in,int n){int l;EVP_CipherUpdate(c,out,&l,in,n);return out+n;}
static u8*seal(EVP_CIPHER_CTX*c,u8*out){int l;EVP_CipherFinal_ex(c,out,&l);EVP_CIPHER_CTX_ctrl(c,EVP_CTRL_GCM_GET_TAG,16,out);return out+16;}
static void unseal(EVP_CIPHER_CTX*c,u8*out,u8*in,int n){int l;u8 t[16]={};begin(c);cipher(c,out,in,n);EVP_CIPHER_CTX_ctrl(c,EVP_CTRL_GCM_SET_TAG,16,t);EVP_CipherFinal_ex(c,t,&l);}
static u8*get(u8*p,int id,int batch,int*want){p=be(be(be(p,29+18*batch+8,4),3,1),id,4);p=be(be(be(be(be(be(p,1,8),1,8),0,4),1,1),batch,4),0,4);
 for(int i=0;i<batch;i++,p+=18)name(be(p,16,2),want[i]);return be(be(p,60000,4),0,4);}
static int dial(int port,int udp){int fd=socket(AF_INET,udp?SOCK_DGRAM:SOCK_STREAM,0),on=1,big=64<<20;
 if(udp)setsockopt(fd,SOL_UDP,UDP_GRO,&on,4),setsockopt(fd,SOL_SOCKET,SO_RCVBUF,&big,4);else setsockopt(fd,6,TCP_NODELAY,&on,4),setsockopt(fd,6,TCP_CONGESTION,"cubic",5);
 struct sockaddr_in a={AF_INET,htons(port),{host()}};if(connect(fd,(void*)&a,sizeof a))die("connect");return fd;}
static SSL_CTX*context(int server){SSL_CTX*x=SSL_CTX_new(server?TLS_server_method():TLS_client_method());char*pem=getenv("PEM");
 if(pem&&(SSL_CTX_use_certificate_file(x,pem,1)!=1||SSL_CTX_use_PrivateKey_file(x,pem,1)!=1))die("PEM");
 SSL_CTX_set_ciphersuites(x,getenv("SUITE")?getenv("SUITE"):"TLS_AES_128_GCM_SHA256");SSL_CTX_set_read_ahead(x,1);SSL_CTX_set_num_tickets(x,0);SSL_CTX_set1_groups_list(x,"X25519");return x;}
