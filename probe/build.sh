export TMPDIR=/tmp/bin; mkdir -p $TMPDIR
source tools/setup.sh; need_packages packages.txt
for d in . ../start; do (cd $d; cmake -B build -G Ninja -DADHEX_UNITY=ON -DADHEX_TESTS=OFF >/dev/null; ninja -C build -j20 bench_kernel | tail -1) & done; wait
cp ../start/build/bin/bench_kernel $TMPDIR/old; cp build/bin/bench_kernel $TMPDIR/new
v="bash probe/variant.sh"; D="-DMODES=DirectModes -DHM=1"
$v d $D & $v dm $D -DMC=1 & $v drest $D -DREST=1 & $v dj $D -DJOIN=1 & $v r -DMODES=RunningModes -DHM=1 &
$v rj -DMODES=RunningModes -DHM=1 -DJOIN=1 & $v dsoon $D -DSOON & $v dT0 $D -DHINT=3 & $v d8 $D -DBATCH=8 & wait
