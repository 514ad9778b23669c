n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
BAND="--band 96"
k() { e=$1; shift; echo "$e $* $(env $e ${B:-build}/bin/bench_kernel --steps 16 --repeats 3 $BAND "$@" | sed 's/.*step://;s/[a-z,]//g')"; }
v() { e=$1; shift; rm -rf /tmp/v/o; env $e "$@" build/bin/adhex run /tmp/v/gradient.toml --nodes 1 --threads 32 --out /tmp/v/o >/dev/null 2>&1; python3 -c "
import json;r=json.load(open('/tmp/v/o/result.json'));print('$e',r['seconds'],[int(x) for x in r['effort'].values()][:6])"; }
blocks() { perf annotate -i /tmp/p --stdio -s "$1" 2>/dev/null | grep -E '^ +[0-9]+\.[0-9]+ +:' | awk '{s+=$1;n++; if($1>1.8)printf "[%s %s %s] ",$1,$4,substr($5,1,22); if($4 ~ /^j/){if(s>1.5)printf "%d:%.0f\n",n,s;s=0;n=0}}'; }
case $n in
0) lscpu | grep -E 'Model|Thread|L2|L3|NUMA node|MHz'| tr -s ' '; grep -c avx512f /proc/cpuinfo; cat /sys/kernel/mm/transparent_hugepage/enabled; ./stream; for t in 1 8 16 32; do k A=0 --threads $t; done;;
1|4) for e in A=0 ALIAS=1 ALIAS=6 SPAN=300 SPAN=700 SPAN=4000 NOFETCH=1; do k $e --threads 32; done; B=soon k SOON=1 --threads 32; k A=0 --threads 32 --lean;  k SPAN=600 --threads 32 --lean; BAND="--steps 16" ;  build/bin/bench_kernel --threads 32 --block 16 24 32 --ghosts 0 0 0 --steps 8 --repeats 2000 | sed "s/.*step://";;
2) v A=0 perf record -F 300 -o /tmp/p; perf report -i /tmp/p --stdio --sort sym 2>/dev/null| grep -v '^#' | head -30 | sed 's/adhex:://g;s/model:://g;s/avx2:://g;s/(anonymous namespace):://;s/MitchellSchaeffer, //;s/double __vector(4), //' | tr -s ' ' | cut -c1-58;;
3) blocks 'adhex::model::avx2::advance_in_one_loop<adhex::model::MitchellSchaeffer, (adhex::model::Form)0, false>'; echo; blocks 'adhex::model::avx2::(anonymous namespace)::store_inflows<double __vector(4), (adhex::model::Form)0, true, true>';;
5) v SPAN=700;;
esac
