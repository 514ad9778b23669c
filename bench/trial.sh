#!/bin/bash
# trial.sh LIST: each call runs the next three lines' worth of variants.
W=/tmp/w; mkdir -p $W; C=$(realpath ../candidate/build/bin/adhex); S=$(realpath ../start/build/bin/adhex)
n=$(cat $W/n 2>/dev/null || echo 0); echo $((n + 1)) > $W/n
export PATH=/tmp/venv/bin:$PATH
if [ $n = 0 ]; then
lscpu | grep -E "^(Model|Thread|L2|L3)" | tr -s ' \n' ' '
python3 - <<'P'
import sys, argparse, pathlib
sys.path.insert(0,'../candidate/bench')
import ventricles
w=pathlib.Path('/tmp/w')
o=argparse.Namespace(work=w,data=pathlib.Path('../shared/data/biventricle'),steps=4000,memory=None)
s=ventricles.write_scar(o.data,w)
ventricles.write_job(o,'recording',s,[]); ventricles.write_job(o,'gradient',s,[])
P
$C run $W/recording.toml --out $W/recording --threads 32 --nodes 1 >/dev/null 2>&1
fi
shift $n
IFS=';' read -ra V <<< "$1"
for v in "${V[@]}"; do
  p=$C; job="run $W/gradient.toml"; e=K_TRACE=1; t=32; pin=
  for w in $v; do case $w in old) p=$S;; slab) job="bench larchmont --shape 384 384 128";;
    small) job="bench larchmont --shape 128 128 128 --steps 1500";;
    t1) t=1; job="bench larchmont --shape 96 96 64 --steps 1500";; t4) t=4;;
    --*) job="$job ${w//[=,]/ }";; *) e="$e K_$w";; esac; done
  rm -rf $W/o /tmp/chain.txt; env $e timeout 100 $p $job --out $W/o --threads $t --nodes 1 2>&1 | grep ^error
  python3 -c "
import json;r=json.load(open('$W/o/result.json'));print('$v: %.1f'%r['seconds'],r['digest'][:4],' '.join('%s%.1f'%(k[:3],v) for k,v in r['pace']['parts'].items() if v>.25),end=' ')"
  cat /tmp/chain.txt 2>/dev/null; echo
done
