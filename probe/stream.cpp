#include <sys/mman.h>
#include <barrier>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <thread>
#include <vector>
#include <immintrin.h>
int main(){ for(int T:{1,32}){ printf("T%d GB/s each:",T); for(size_t kb:{128,700,1400,2800,200000}) for(int w:{0,1}){
 std::barrier b(T); std::vector<double> r(T); {std::vector<std::jthread> ts; for(int t=0;t<T;++t) ts.emplace_back([&,t]{
 size_t n=kb*1024/32; auto*m=mmap(0,n*32+(4<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0); madvise(m,n*32+(4<<20),MADV_HUGEPAGE); auto*p=(__m256i*)(((size_t)m+(2<<20))&~((2ul<<20)-1)); memset(p,1,n*32); b.arrive_and_wait();
 auto s=std::chrono::steady_clock::now(); __m256i a{},c{}; long k=0; double d;
 do{ if(w) for(size_t i=0;i<n;i+=2){p[i]^=a;p[i+1]^=a;} else for(size_t i=0;i<n;i+=2){a^=p[i];c^=p[i+1];} asm volatile("":"+x"(a),"+x"(c)::"memory"); ++k;}while((d=std::chrono::duration<double>(std::chrono::steady_clock::now()-s).count())<.25);
 r[t]=k*n*32/d/1e9; b.arrive_and_wait(); munmap(m,n*32+(4<<20));});} double s=0; for(double x:r)s+=x; if(w)printf("/%.1f",s/T);else printf(" %zuK %.1f",kb,s/T);} puts("");}}
