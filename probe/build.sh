set -e
g++ -O2 -mavx2 -std=c++20 -pthread probe/stream.cpp -o stream
(python3 -m venv /tmp/ve; /tmp/ve/bin/pip -q install numpy nibabel) &
cmake -B build -G Ninja -DADHEX_UNITY=ON -DADHEX_TESTS=OFF >/dev/null
cmake -B soon -G Ninja -DADHEX_UNITY=ON -DADHEX_TESTS=OFF -DCMAKE_CXX_FLAGS=-DSOON >/dev/null
ninja -C soon -j12 bench_kernel | tail -3 &
ninja -C build adhex bench_kernel | tail -3
wait
/tmp/ve/bin/python - <<'P'
import sys, argparse, pathlib
sys.path.insert(0,'bench')
import ventricles
w=pathlib.Path('/tmp/v'); w.mkdir(exist_ok=True)
o=argparse.Namespace(work=w,data=pathlib.Path('../shared/data/biventricle'),steps=4000,memory=None)
s=ventricles.write_scar(o.data,w)
ventricles.write_job(o,'recording',s,[]); ventricles.write_job(o,'gradient',s,[])
P
build/bin/adhex run /tmp/v/recording.toml --nodes 1 --threads 32 --out /tmp/v/recording 2>&1 | tail -1
