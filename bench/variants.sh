#!/bin/bash
# Times variants of the kernel's loops, of its tiles and of the blocks. Needs NumPy.
#
#   bench/variants.sh build; for stage in $(seq 12); do bench/variants.sh $stage; done
W=/tmp/variants
declare -A FLAGS=([plain]="" [parts]=-DADHEX_TRY_PARTS=24 [near8]=-DADHEX_TRY_NEAR=8
  [near9]=-DADHEX_TRY_NEAR=9 [near27]=-DADHEX_TRY_NEAR=27 [near4]=-DADHEX_TRY_NEAR=4
  [none]=-DADHEX_TRY_HINT=-1 [t0]=-DADHEX_TRY_HINT=3 [nta]=-DADHEX_TRY_HINT=0)
NAMES="plain parts near8 near9 near27 near4 none t0 nta"

variant() {
  local c="c++ -Isrc -O2 -std=c++20 -ffp-contract=off -fno-trapping-math -fno-math-errno -mavx2 -mfma
    --param=early-inlining-insns=100000 --param=max-early-inliner-iterations=8 ${FLAGS[$1]}
    -c src/model/cell_models/mitchell_schaeffer.cpp"
  $c -DADHEX_VECTORS_AVX2 -o $W/$1.2.o
  $c -DADHEX_VECTORS_AVX512 -mavx512f -mavx512dq -mtune=icelake-server -o $W/$1.5.o
  c++ build/bench/kernel/CMakeFiles/bench_kernel.dir/main.cpp.o $W/$1.[25].o -o $W/$1 \
    build/src/{model/libadhex_model,grid/libadhex_grid,base/libadhex_base}.a -lfmt -lxxhash -lsleef
}
kernel() { taskset -c "$1" $W/$2 "${@:3}" | sed -E 's/.*cell-step://; s/[a-z]+ //g; s/,//g' | tr '\n' '|'; }
jobs() { taskset -c "$1" "${PYTHON:-python3}" bench/layouts.py $W/job "${@:2}"; }
ONE="--ghosts 0 0 0 --steps 16 --repeats 3"
MANY="--threads 16 --steps 16 --repeats 3 --ghosts 1 1 0"
LARGE="--shape 256 256 128"

case $1 in
  build)
    mkdir -p $W && cmake -B build -G Ninja >/dev/null && ninja -C build adhex bench_kernel | tail -1
    for name in $NAMES; do variant $name & done; wait ;;
  1) lscpu | grep -E 'Model|family|L[23]|Thread'; grep -c avx512f /proc/cpuinfo
    for name in $NAMES; do echo "$name $(for _ in 1 2 3; do kernel 2 $name $ONE; done)"; done ;;
  2) for kb in 700 1500 2500 5000 10000; do echo "$kb $(for _ in 1 2; do KB=$kb kernel 2 plain $ONE; done)"; done
    for name in plain parts none; do for block in "16 24 8" "8 48 8" "16 64 32" "16 64 64"; do
      echo "$name $block $(kernel 2 $name --ghosts 0 0 0 --block $block --steps 64 --repeats 15)"; done; done ;;
  3) for name in $NAMES; do
      echo "$name $(for _ in 1 2; do kernel 0-15 $name $MANY --block 64 32 128 --blocks 2; done)"; done ;;
  4) for k in 4 6 8; do for kb in 1000 2500 5000 10000; do
      echo "$k $kb $(KB=$kb kernel 0-15 plain --threads 16 --steps $((2 * k)) --repeats 3 --ghosts 0 0 0 --depth $k)"
    done; done ;;
  5) jobs 2 --blocks 2,2,1 1,1,1 2,1,1 2,2,1 1,1,1; jobs 2 --blocks 1,1,1 --round-steps 8 ;;
  6) for cores in 0-3 0-15; do jobs $cores --blocks 2,2,1 1,1,1 2,1,1 2,2,1 1,1,1; LAG=5 jobs $cores --blocks 1,1,1; done ;;
  7) jobs 0-15 $LARGE --blocks 4,8,1 4,8,1 4,4,1 4,4,2 4,2,1 2,2,1 4,2,2 ;;
  8) jobs 0-15 $LARGE --blocks 4,4,1 4,4,2 4,2,1 2,2,1 --round-steps 8; jobs 0-15 $LARGE --blocks 4,4,1 4,4,2 --round-steps 6 ;;
  9) jobs 0-15 $LARGE --blocks 4,8,1 4,4,1 4,4,2 --nodes 4 1 ;;
  10) perf record -o $W/perf taskset -c 0-15 build/bin/adhex run $W/job/job.toml --out $W/out >/dev/null 2>&1
    perf report -i $W/perf --stdio --sort comm,sym | grep '^ .*adhex-' | head -38 |
      sed -E 's/adhex[-:]+//g; s/model:://g; s/ +/ /g' | cut -c1-50 ;;
esac
