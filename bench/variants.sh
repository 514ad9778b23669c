#!/bin/bash
# Times variants of the kernel's loops, of its tiles and of the blocks. Needs NumPy.
#
#   bench/variants.sh build; for stage in $(seq 6); do bench/variants.sh $stage; done
W=/tmp/variants
declare -A FLAGS=([plain]="" [t1]=-DTRY_HINT=2 [swap]=-DTRY_SWAP [cut1]=-DTRY_CUT=1 [cut2]=-DTRY_CUT=2
  [cut1swap]="-DTRY_CUT=1 -DTRY_SWAP -fno-tree-ter" [ahead]=-DTRY_AHEAD [two]=-DTRY_TWO_LOOPS
  [noter]=-fno-tree-ter [sched]="-fschedule-insns -fsched-pressure" [zen]=-mtune=znver3)
NAMES="plain t1 swap cut1 cut2 cut1swap ahead two noter sched zen"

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
    for name in $NAMES; do variant $name & done; wait
    cp build/bin/adhex $W/usual
    sed -i 's/bytes && \*bytes <= whole_tape_bytes/bytes.has_value()/' src/schedule/*.cpp
    sed -i 's/return least() + .*/return least() + per_taped_round * rounds;/' src/protocol/footprint.cpp
    ninja -C build adhex | tail -1; cp build/bin/adhex $W/whole ;;
  1) lscpu | grep -E 'Model|family'
    for _ in 1 2 3 4; do for name in $NAMES; do kernel 2 $name $ONE >>$W/one.$name; done; done
    for name in $NAMES; do echo "$name $(cat $W/one.$name)"; done ;;
  2 | 3) rm -f $W/many.*
    for _ in 1 2 3 4 5 6; do
      for c in plain:32:128:4:{5000,2500,1300} t1:32:128:4:5000 plain:64:64:{4,6}:{5000,2500}; do
        IFS=: read -r name y z k kb <<<$c
        KB=$kb kernel 0-15 $name --threads 16 --steps 12 --repeats 3 --ghosts 1 1 0 --blocks 2 \
          --block 64 $y $((z == 64 ? 72 : z)) --depth $k | awk '{printf " %s", $4}' >>$W/many.$c
      done
    done
    grep . $W/many.* | sed 's/.*many.//' ;;
  4) for _ in 1 2; do for name in usual whole; do echo $name; jobs 2 --adhex $W/$name; done; done
    for cores in 0-3 0-15; do jobs $cores --adhex $W/usual --blocks 2,2,1 1,1,1 2,2,1 1,1,1; done ;;
  5) for _ in 1 2; do for name in usual whole; do echo $name; jobs 0-15 $LARGE --adhex $W/$name; done; done ;;
  6) for _ in 1 2; do for kb in 5000 2500; do echo $kb; KB=$kb jobs 0-15 $LARGE --adhex $W/usual --blocks 4,8,1 4,4,2; done; done ;;
esac
