case $1 in start) o="--block 64 128 64 --band 96";; *) o="--block 64 96 192 --wall 40 --band 40";; esac
k() { echo "$1 $2 $(env $2 /tmp/bin/$1 --steps 12 --repeats 4 --threads 32 $o | sed 's/.*step://;s/[a-z,]//g')"; }
for b in old new d dm drest dj r rj dsoon dT0 d8; do k $b; done
for s in 500 900 1400; do k d SPAN=$s; done; k dsoon SPAN=900; k old
