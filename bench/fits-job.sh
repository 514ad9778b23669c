# JOB PROGRAM
ADHEX_STAGES=/tmp/stages $3 /tmp/venv/bin/python bench/versus_build.py /tmp/vb $1 --runs 1 --threads 32 --data ../shared/data/biventricle --adhex $2 | cut -c1-100
[ -z "$3" ] && python3 bench/fits-stages.py /tmp/stages; true
