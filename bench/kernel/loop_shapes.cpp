// A throw-away trial of loop shapes: cycles for a line at 3.69 GHz. Build with -DC=4 or 6, -O2 -std=c++20 -mavx2 -mfma.
#include <immintrin.h>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstdint>
#include <cstring>
#include <vector>
#include <algorithm>
#include <sys/mman.h>
#define I [[gnu::always_inline]] inline
typedef double V __attribute__((vector_size(32)));
I V ld(const double*p){return _mm256_loadu_pd(p);} I void st(double*p,V a){_mm256_store_pd(p,a);}
I V held(V a){asm("":"+x"(a));return a;} I V H(const double*p){return held(ld(p));}
I V fma(V a,V b,V c){return _mm256_fmadd_pd(a,b,c);} I V fnma(V a,V b,V c){return _mm256_fnmadd_pd(a,b,c);}
I V suc(V a,V b){return __builtin_shufflevector(a,b,1,2,3,4);} I V pre(V a,V b){return __builtin_shufflevector(a,b,3,4,5,6);}
I V AND(V a,V b){return _mm256_and_pd(a,b);}
#define PF(p) __builtin_prefetch(p)
struct Line{uint32_t h,x,y,xy,place,z,rates;uint8_t cells,el;};
struct F{V s,x,y,xy;}; struct M{V x,y,z,xy,xz,yz,xyz;};
alignas(64) double masks[16][4]; 
struct A{const Line*l;long n;double*v,*t,*xc,*yc,*out;double q;double*g,*tp;};
I F face(const double*v,const Line&l,int o){V a=H(v+l.h+o),b=H(v+l.x+o),c=H(v+l.y+o),d=H(v+l.xy+o);V s=a+b,x=b-a,s2=c+d,x2=d-c;return{s+s2,x+x2,s2-s,x2-x};}
I M modes(F a,F b){return{b.x+a.x,b.y+a.y,b.s-a.s,b.xy+a.xy,b.x-a.x,b.y-a.y,b.xy-a.xy};}
I F suc(F a,F b){return{suc(a.s,b.s),suc(a.x,b.x),suc(a.y,b.y),suc(a.xy,b.xy)};}
I M mask(M m,V k){return{AND(k,m.x),AND(k,m.y),AND(k,m.z),AND(k,m.xy),AND(k,m.xz),AND(k,m.yz),AND(k,m.xyz)};}
#if C==6
I M flux(const double*t,M g){V xx=H(t),yy=H(t+8),zz=H(t+16),xy=H(t+24),xz=H(t+32),yz=H(t+40),s=xx+yy;return{fma(xx,g.x,fma(xy,g.y,xz*g.z)),fma(xy,g.x,fma(yy,g.y,yz*g.z)),fma(xz,g.x,fma(yz,g.y,zz*g.z)),fma(s,g.xy,fma(xz,g.yz,yz*g.xz)),fma(xx+zz,g.xz,fma(xy,g.yz,yz*g.xy)),fma(yy+zz,g.yz,fma(xy,g.xz,xz*g.xy)),(s+zz)*g.xyz};}
#define flux0 fluxp
#else
#define flux0 flux
#endif
I void sens(double*g,M p,M v,V q){V xy=q*p.xy,xz=q*p.xz,yz=q*p.yz,all=(q*q)*p.xyz*v.xyz,wy=fma(xy,v.xy,all),wz=fma(xz,v.xz,all);
 st(g,fnma(p.x,v.x,fnma(xz,v.xz,ld(g)-wy)));st(g+8,fnma(p.y,v.y,fnma(yz,v.yz,ld(g+8)-wy)));st(g+16,fnma(p.z,v.z,fnma(yz,v.yz,ld(g+16)-wz)));
 st(g+24,fnma(p.x,v.y,fnma(p.y,v.x,fnma(xz,v.yz,fnma(yz,v.xz,ld(g+24))))));
 if(C==6){st(g+32,fnma(p.x,v.z,fnma(p.z,v.x,fnma(xy,v.yz,fnma(yz,v.xy,ld(g+32))))));st(g+40,fnma(p.y,v.z,fnma(p.z,v.y,fnma(xy,v.xz,fnma(xz,v.xy,ld(g+40))))));}}
I M flux0(const double*t,M g){V xx=H(t),yy=H(t+8),zz=H(t+16),xy=H(t+24),s=xx+yy;return{fma(xx,g.x,xy*g.y),fma(xy,g.x,yy*g.y),zz*g.z,s*g.xy,fma(xx+zz,g.xz,xy*g.yz),fma(yy+zz,g.yz,xy*g.xz),(s+zz)*g.xyz};}
I V outz(M f,F&c,V q,double*yc,double*xc){F u{f.z,fma(q,f.xz,f.x),fma(q,f.yz,f.y),fma(q,f.xyz,f.xy)};
 F a{pre(c.s,u.s)-f.z,pre(c.x,u.x)+fnma(q,f.xz,f.x),pre(c.y,u.y)+fnma(q,f.yz,f.y),pre(c.xy,u.xy)+fnma(q,f.xyz,f.xy)};c=u;
 V bs=ld(yc)+(a.s-a.y),bx=ld(yc+4)+fnma(q,a.xy,a.x);st(yc,a.s+a.y);st(yc+4,fma(q,a.xy,a.x));V r=ld(xc)+(bs-bx);st(xc,bs+bx);return r;}
I F ypart(M f,V q,double*yc){F a{ld(yc)-f.y,ld(yc+4)+fnma(q,f.xy,f.x),ld(yc+8)+fnma(q,f.yz,f.z),ld(yc+12)+fnma(q,f.xyz,f.xz)};
 st(yc,f.y);st(yc+4,fma(q,f.xy,f.x));st(yc+8,fma(q,f.yz,f.z));st(yc+12,fma(q,f.xyz,f.xz));return a;}
I V zx(F a,F&c,V q,double*xc){V us=a.s+a.y,ux=fma(q,a.xy,a.x),bs=pre(c.s,us)+(a.s-a.y),bx=pre(c.x,ux)+fnma(q,a.xy,a.x);c.s=us;c.x=ux;V r=ld(xc)+(bs-bx);st(xc,bs+bx);return r;}
// in: 0 shuffles, 1 unaligned; out: 0 z first, 1 y first, 2 y first with the tail one part late
template<int in,int out,bool msk,bool pf> [[gnu::noinline]] void run(A a){
 V q=held(_mm256_set1_pd(a.q));F c{},here=face(a.v,a.l[0],0),late{};double*o=a.out,*lxc=a.xc;
 for(const Line*l=a.l,*e=l+a.n;l<e;++l,o+=8){
  if(pf){const Line&s=l[12];PF(a.v+s.y);PF(a.v+s.xy);PF(a.xc+s.place);for(int i=0;i<C;i++)PF(a.t+1L*C*s.h+8*i);}
  const Line L=*l;
  _Pragma("GCC unroll 2") for(int p=0;p<2;p++){M m;
   if(in==0){F nx=p?face(a.v,l[1],0):face(a.v,L,4);m=modes(here,suc(here,nx));here=nx;}
   else m=modes(face(a.v,L,4*p),face(a.v,L,4*p+1));
   if(out==2)st(o+4*p-4,zx(late,c,q,lxc));
   if(msk)m=mask(m,ld(masks[L.el>>4*p&15]));
   M f=flux(a.t+1L*C*L.h+4*p,m);double*xc=a.xc+L.place+4*p;
   if(out==0)st(o+4*p,outz(f,c,q,a.yc+2*L.z+8*p,xc));
   if(out==1)st(o+4*p,zx(ypart(f,q,a.yc+4*L.z+16*p),c,q,xc));
   if(out==2)late=ypart(f,q,a.yc+4*L.z+16*p),lxc=xc;
 }}}
constexpr int S=17*8; alignas(64) double fb[8*S],yb[1024];
I F ldf(const double*p){return{H(p),H(p+S),H(p+2*S),H(p+3*S)};} I void stf(double*p,F f){st(p,f.s);st(p+S,f.x);st(p+2*S,f.y);st(p+3*S,f.xy);}
// 1: faces, 2: middle, 4: tail, 8: tail late in the middle
template<int w,int B> [[gnu::noinline]] void split(A a){V q=held(_mm256_set1_pd(a.q));F c{};
 for(long b=0;b<a.n;b+=B){const Line*l0=a.l+b,*e=l0+std::min<long>(B,a.n-b);double*o=a.out;
  if(w&1){double*f=fb;for(const Line*l=l0;l<e;++l,f+=8){PF(a.v+l[12].y);PF(a.v+l[12].xy);const Line L=*l;stf(f,face(a.v,L,0));stf(f+4,face(a.v,L,4));}stf(f,face(a.v,*e,0));}
  if(w&2){double*f=fb;F late{};double*lxc=a.xc;for(const Line*l=l0;l<e;++l,f+=8){for(int i=0;i<C;i++)PF(a.t+1L*C*l[12].h+8*i);const Line L=*l;
   _Pragma("GCC unroll 2") for(int p=0;p<2;p++){M m=mask(modes(ldf(f+4*p),ldf(f+4*p+1)),ld(masks[L.el>>4*p&15]));
    if(w&8)st(f+4*p+4*S,zx(late,c,q,lxc));
    F r=ypart(flux(a.t+1L*C*L.h+4*p,m),q,a.yc+4*L.z+16*p); if(w&8)late=r,lxc=a.xc+L.place+4*p;else stf(f+4*p,r);}}}
  if(w&4){double*f=fb;for(const Line*l=l0;l<e;++l,f+=8,o+=8){PF(a.xc+l[12].place);double*xc=a.xc+l->place;st(o,zx(ldf(f),c,q,xc));st(o+4,zx(ldf(f+4),c,q,xc+4));}}
 }}
// y carried on the way in too. lag: 1 tail late, 2 face early
template<int lag,bool un> [[gnu::noinline]] void yin(A a){
 V q=held(_mm256_set1_pd(a.q));F c{},late{},early{};V hs{},hx{};double*o=a.out,*lxc=a.xc;
 for(const Line*l=a.l,*e=l+a.n;l<e;++l,o+=8){
  {const Line&s=l[12];PF(a.v+s.y);PF(a.v+s.xy);PF(a.xc+s.place);for(int i=0;i<C;i++)PF(a.t+1L*C*s.h+8*i);}
  const Line L=*l;
  _Pragma("GCC unroll 2") for(int p=0;p<2;p++){
   auto fc=[&]{const double*u=a.v+(p?l[1].y:L.y+4),*w=a.v+(p?l[1].xy:L.xy+4);V A=H(u),B=H(w),s=A+B,x=B-A;
    if(un){V A=H(u+1),B=H(w+1),s1=A+B,x1=B-A;return F{s+s1,x+x1,s1-s,x1-x};}
    V s1=suc(hs,s),x1=suc(hx,x);F r{hs+s1,hx+x1,s1-hs,x1-hx};hs=s;hx=x;return r;};
   F up=lag&2?early:fc();double*y=yb+4*L.z+16*p;F dn{H(y),H(y+4),H(y+8),H(y+12)};st(y,up.s);st(y+4,up.x);st(y+8,up.y);st(y+12,up.xy);
   M m=mask(modes(dn,up),ld(masks[L.el>>4*p&15]));
   if(lag&1)st(o+4*p-4,zx(late,c,q,lxc));
   M f=flux(a.t+1L*C*L.h+4*p,m);double*xc=a.xc+L.place+4*p;
   if(lag&1)late=ypart(f,q,a.yc+4*L.z+16*p),lxc=xc;else st(o+4*p,zx(ypart(f,q,a.yc+4*L.z+16*p),c,q,xc));
   if(lag&2)early=fc();
 }}}
alignas(64) double vb[4*S],mb[7*S];
I void stm(double*p,M m){st(p,m.x);st(p+S,m.y);st(p+2*S,m.z);st(p+3*S,m.xy);st(p+4*S,m.xz);st(p+5*S,m.yz);st(p+6*S,m.xyz);}
I M ldm(const double*p){return{ld(p),ld(p+S),ld(p+2*S),ld(p+3*S),ld(p+4*S),ld(p+5*S),ld(p+6*S)};}
#define U _Pragma("GCC unroll 2") for(int p=0;p<2;p++)
#define LOOP long k=0;for(const Line*l=l0;l<e;++l,k+=8)
#define PT(t) for(int i=0;i<C;i++)PF(t+1L*C*l[12].h+8*i);
template<int w,int B> [[gnu::noinline]] void rev(A a){V q=held(_mm256_set1_pd(a.q));F c{};
 for(long b=0;b<a.n;b+=B){const Line*l0=a.l+b,*e=l0+std::min<long>(B,a.n-b);double*o=a.out;
  auto faces=[&](double*v,double*f){LOOP{PF(v+l[12].y);PF(v+l[12].xy);const Line L=*l;stf(f+k,face(v,L,0));stf(f+k+4,face(v,L,4));}stf(f+k,face(v,*e,0));};
  auto nextm=[&](double*v,F&here,const Line*l,int p){F nx=p?face(v,l[1],0):face(v,*l,4);M m=modes(here,suc(here,nx));here=nx;return m;};
  if(w==1||w==2){faces(a.v,fb);faces(a.tp,vb);
   {LOOP{PT(a.t)if(w==1)PT(a.g) const Line L=*l;U{long j=k+4*p;M m=mask(modes(ldf(fb+j),ldf(fb+j+1)),ld(masks[L.el>>4*p&15]));
     if(w==1)sens(a.g+1L*C*L.h+4*p,m,modes(ldf(vb+j),ldf(vb+j+1)),q);else stm(mb+j,m);
     stf(fb+j,ypart(flux(a.t+1L*C*L.h+4*p,m),q,a.yc+4*L.z+16*p));}}}
   if(w==2){LOOP{PT(a.g)double*g=a.g+1L*C*l->h;U{long j=k+4*p;sens(g+4*p,ldm(mb+j),modes(ldf(vb+j),ldf(vb+j+1)),q);}}}
   {LOOP{PF(a.xc+l[12].place);double*xc=a.xc+l->place;U st(o+k+4*p,zx(ldf(fb+k+4*p),c,q,xc+4*p));}}continue;}
  if(w==5){ {F h=face(a.v,*l0,0);LOOP{PF(a.v+l[12].y);PF(a.v+l[12].xy);PT(a.t)U stm(mb+k+4*p,mask(nextm(a.v,h,l,p),ld(masks[l->el>>4*p&15])));}}
   {F h=face(a.tp,*l0,0);LOOP{PF(a.tp+l[12].y);PF(a.tp+l[12].xy);PT(a.g)double*g=a.g+1L*C*l->h;U sens(g+4*p,ldm(mb+k+4*p),nextm(a.tp,h,l,p),q);}}
   {LOOP{PF(a.xc+l[12].place);const Line L=*l;U st(o+k+4*p,zx(ypart(flux(a.t+1L*C*L.h+4*p,ldm(mb+k+4*p)),q,a.yc+4*L.z+16*p),c,q,a.xc+L.place+4*p));}}continue;}
  if(w==4){F h=face(a.tp,*l0,0);LOOP{PF(a.tp+l[12].y);PF(a.tp+l[12].xy);U stm(mb+k+4*p,nextm(a.tp,h,l,p));}}
  {F h=face(a.v,*l0,0),hv=face(a.tp,*l0,0),late{};double*lxc=a.xc;
   LOOP{PF(a.v+l[12].y);PF(a.v+l[12].xy);PF(a.xc+l[12].place);PT(a.t)if(w!=3)PT(a.g)if(w<=0){PF(a.tp+l[12].y);PF(a.tp+l[12].xy);}const Line L=*l;
    U{M m=nextm(a.v,h,l,p);if(w>=0)st(o+k+4*p-4,zx(late,c,q,lxc));m=mask(m,ld(masks[L.el>>4*p&15]));double*g=a.g+1L*C*L.h+4*p;
     if(w<=0)sens(g,m,nextm(a.tp,hv,l,p),q);if(w==3)stm(mb+k+4*p,m);if(w==4)sens(g,m,ldm(mb+k+4*p),q);
     M f=flux(a.t+1L*C*L.h+4*p,m);
     if(w<0)st(o+k+4*p,outz(f,c,q,a.yc+2*L.z+8*p,a.xc+L.place+4*p));else late=ypart(f,q,a.yc+4*L.z+16*p),lxc=a.xc+L.place+4*p;}}}
  if(w==3){F h=face(a.tp,*l0,0);LOOP{PF(a.tp+l[12].y);PF(a.tp+l[12].xy);PT(a.g)double*g=a.g+1L*C*l->h;U sens(g+4*p,ldm(mb+k+4*p),nextm(a.tp,h,l,p),q);}}
 }}
template<int w,int r,int B> [[gnu::noinline]] void nw(A a){V q=held(_mm256_set1_pd(a.q));
 for(long b=0;b<a.n;b+=B){const Line*l0=a.l+b,*e=l0+std::min<long>(B,a.n-b);double*o=a.out;
  auto faces=[&](double*v,double*f){LOOP{PF(v+l[12].y);PF(v+l[12].xy);const Line L=*l;stf(f+k,face(v,L,0));stf(f+k+4,face(v,L,4));}stf(f+k,face(v,*e,0));};
  faces(a.v,fb);if(r)faces(a.tp,vb);
  {LOOP{PT(a.t)if(r)PT(a.g) if(w==0){PF(a.xc+2*l[12].place);PF(a.xc+2*l[12].place+8);} const Line L=*l;U{long j=k+4*p;M m=mask(modes(ldf(fb+j),ldf(fb+j+1)),ld(masks[L.el>>4*p&15]));
     if(r)sens(a.g+1L*C*L.h+4*p,m,modes(ldf(vb+j),ldf(vb+j+1)),q);
     F f=ypart(flux(a.t+1L*C*L.h+4*p,m),q,a.yc+4*L.z+16*p);
     if(w==0){double*xc=a.xc+2*L.place+8*p;V bs=ld(xc)+(f.s-f.x),bz=ld(xc+4)+fnma(q,f.xy,f.y);st(xc,f.s+f.x);st(xc+4,fma(q,f.xy,f.y));st(fb+j,bs+bz);st(fb+j+S,bs-bz);}
     else stf(fb+j,F{f.s+f.y,fma(q,f.xy,f.x),f.s-f.y,fnma(q,f.xy,f.x)});}}}
  if(w==1){LOOP{PF(a.xc+l[12].place);double*xc=a.xc+l->place;U{double*f=fb+k+4*p;V bs=ld(f-1)+ld(f+2*S),bx=ld(f+S-1)+ld(f+3*S);st(o+k+4*p,ld(xc+4*p)+(bs-bx));st(xc+4*p,bs+bx);}}}
 }}
[[gnu::noinline]] void mem(A a){double*o=a.out;
 for(const Line*l=a.l,*e=l+a.n;l<e;++l,o+=8){
  {const Line&s=l[12];PF(a.v+s.y);PF(a.v+s.xy);PF(a.xc+s.place);for(int i=0;i<C;i++)PF(a.t+1L*C*s.h+8*i);}
  const Line L=*l;for(int p=0;p<8;p+=4){const double*t=a.t+1L*C*L.h+p;V r=ld(a.v+L.h+p)+ld(a.v+L.x+p)+(ld(a.v+L.y+p)+ld(a.v+L.xy+p))+((ld(t)+ld(t+8))+(ld(t+16)+ld(t+24)));st(o+p,ld(a.xc+L.place+p));st(a.xc+L.place+p,r);}}}
double*al(long n){double*p=(double*)aligned_alloc(2<<20,(n*8+(4<<20))>>21<<21);madvise(p,n*8+(2<<20),MADV_HUGEPAGE);memset(p,0,n*8+(1<<20));return p;}
int main(){memset(masks,255,sizeof masks);
 struct{const char*n;void(*f)(A);}vs[]={{"mem",mem},
#define R(...) {#__VA_ARGS__,run<__VA_ARGS__>}

#define P(...) {"s" #__VA_ARGS__,split<__VA_ARGS__>}
#define Y(...) {"y" #__VA_ARGS__,yin<__VA_ARGS__>}
#define Z(...) {"r" #__VA_ARGS__,rev<__VA_ARGS__>}

#define N(...) {"n" #__VA_ARGS__,nw<__VA_ARGS__>}
N(0,0,16),N(1,0,16),N(0,1,16),N(1,1,16),R(0,0,1,1),R(0,1,1,1),R(0,2,1,1),R(1,1,1,1),Y(1,1),P(7,16),Z(-1,64),Z(0,64),Z(1,16),Z(3,16),Z(5,16)};
 for(auto&v:vs){printf("%-8s",v.n);
 for(auto[n,P]:{std::pair{270,2},{270,16}}){
  long pl=(n+9)*8;std::vector<Line>l(n+20);for(int i=0;i<n+20;i++){uint32_t h=std::min(i,n)*8;l[i]={h,uint32_t(h+pl),h+72,uint32_t(h+pl+72),h,h%72,0,255,255};}
  double*m=al(pl*(P+2)*18+9999),*t=m+pl*(P+2)+216,*xc=t+C*pl*P+216,*yc=xc+2*pl*P,*out=yc+400;
  double best=1e9;for(int r=0;r<40;r++){auto t0=std::chrono::steady_clock::now();int k=100000/n/P;
   for(int j=0;j<k;j++)for(int p=0;p<P;p++)for(int b=0;b<n;b+=45)v.f({l.data()+b,45,m+p*pl,t+C*p*pl,xc+2*p*pl,yc,out,1/3.,out+1000+C*p*pl,out+1000+C*P*pl+p*pl});
   best=std::min(best,std::chrono::duration<double>(std::chrono::steady_clock::now()-t0).count()*3.69e9/k/P/n);}
  printf(" %4.0f",best);free(m);}puts("");}
}
