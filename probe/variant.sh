#!/bin/bash
# var.sh NAME [flags]: kernels alone
n=$1; shift; d=$TMPDIR/o-$n; mkdir -p $d
C="g++ -Isrc -O2 -fPIC -ffp-contract=off -fno-semantic-interposition -Wall -Wextra -Wno-missing-field-initializers -mavx2 -mfma -std=c++20 -fno-trapping-math -fno-math-errno --param=early-inlining-insns=100000 --param=max-early-inliner-iterations=8"
for f in cell_models/mitchell_schaeffer kernel/inflows kernel/ring_kernels; do
 $C -DADHEX_VECTORS_AVX2 "$@" -c src/model/$f.cpp -o $d/$(basename $f)2.o &
 [ -n "$WIDE" ] && $C -DADHEX_VECTORS_AVX512 -mavx512f -mavx512dq -mtune=icelake-server "$@" -c src/model/$f.cpp -o $d/$(basename $f)5.o &
done 2>&1 | grep -E 'error|warning|required from here' | cut -c1-260 | head -20; wait
cd build; g++ bench/kernel/CMakeFiles/bench_kernel.dir/main.cpp.o $d/*.o -o $TMPDIR/$n -Wl,--start-group src/{model/libadhex_model,os/libadhex_os,protocol/libadhex_protocol,sweep/libadhex_sweep,schedule/libadhex_schedule,fit/libadhex_fit,halo/libadhex_halo,grid/libadhex_grid,base/libadhex_base}.a -Wl,--end-group -lxxhash -lsleef -lspdlog -lfmt -lcurl -lssl -lcrypto -ltomlplusplus; rm -r $d
