# shellcheck shell=bash disable=SC2154  # `jobs` is set in setup.sh.
# The parts of ./run test. Each is a function check_PART, which runs under `set -e`.

# Each Python test starts several processes.
python_jobs=$(((jobs + 2) / 3))

prepare_checks() {
  need_packages packages.txt packages-dev.txt
  need_python requirements-dev.txt
}

# The project's files, committed or not, among PATH... whose names match the pattern.
files_like() {
  git ls-files --cached --others --exclude-standard -- "${@:2}" | { grep -E "$1" || true; } |
    while read -r file; do [[ ! -f $file ]] || echo "$file"; done
}

# In build-edit each source is compiled alone. So an edit recompiles little, and clang-tidy and
# editors find each source's flags there.
configure_for_edits() {
  configure build-edit -DADHEX_TESTS=ON -DADHEX_UNITY=OFF
}

# It goes on after a finding, to show them all.
check_lint() {
  local failed=0 folder
  configure_for_edits
  python tools/check_layers.py || failed=1
  python tools/check_names.py || failed=1
  files_like '\.[ch]pp$' "$@" | xargs -r clang-format --dry-run --Werror || failed=1
  files_like '(^|/)run$|\.sh$|^tools/bundle$' "$@" | xargs -r shellcheck -x || failed=1
  files_like '\.pyi?$' "$@" | xargs -r ruff format --quiet --diff || failed=1
  files_like '\.pyi?$' "$@" | xargs -r ruff check --quiet || failed=1
  for folder in bench examples python tools; do
    files_like "^$folder/.*\.py$" "$@" | xargs -r mypy --no-error-summary || failed=1
  done
  files_like '\.cpp$' "$@" | xargs -r python tools/tidy.py --build build-edit --jobs "$jobs" ||
    failed=1
  return $failed
}

# run_ctest FOLDER [OPTION...]
run_ctest() {
  ctest --test-dir "$1" -j "$jobs" --output-on-failure --no-tests=error --timeout 3000 "${@:2}"
}

check_release() {
  local failed=0
  need_s3_server
  configure build -DADHEX_TESTS=ON
  compile build
  # Python's tests mostly wait for processes, so the C++ tests compute beside them.
  in_background run_ctest build >build/ctest.log 2>&1
  pytest -n "$python_jobs" --dist worksteal --durations 30 tests || failed=1
  wait $! || failed=1
  cat build/ctest.log
  return $failed
}

# The quick loop. It builds only what the C++ tests of one layer need, and runs them.
test_layer() {
  local layer=$1
  [[ -d tests/unit/$layer || $layer =~ ^(sim|promises)$ ]] ||
    die "There is no check named $layer, and no such folder in tests/unit"
  configure_for_edits
  compile build-edit "test_$layer"
  run_ctest build-edit -R "^$layer\\." "${@:2}"
}

# The quick loop for Python's tests. The arguments are pytest's.
test_python() {
  need_s3_server
  configure_for_edits
  compile build-edit adhex adhex_python
  ADHEX_PROGRAM=$PWD/build-edit/bin/adhex pytest -n "$python_jobs" --dist worksteal \
    -o pythonpath="tests/support build-edit/python" "$@"
}

# A gradient on three node processes, by the program of FOLDER.
run_small_job() {
  rm -rf "$1/result"
  "$1/bin/adhex" run tests/support/small_job.toml --out "$1/result" --nodes 3 --threads 2
}

check_address() {
  configure build-address -DADHEX_TESTS=ON -DADHEX_SANITIZE=address,undefined
  compile build-address
  # The search for a planted bug passes over any seed that ends its process, so it would hide a report.
  run_ctest build-address -E Simulation/Planted
  run_small_job build-address
}

# The other C++ tests run on one thread, most of them in the simulator.
check_thread() {
  export TSAN_OPTIONS="halt_on_error=1 ${TSAN_OPTIONS:-}"
  configure build-thread -DADHEX_TESTS=ON -DADHEX_SANITIZE=thread
  compile build-thread adhex test_{setup,os,etcd,client}
  # These are large enough that threads also share folds, lists, links and saves. They take longest.
  local bench=(build-thread/bin/adhex bench larchmont --round-steps 4 --nodes 2 --threads 4)
  local banded fit
  in_background "${bench[@]}" --shape 192 128 64 --blocks 2 2 1 --steps 72 --save-every 24
  banded=$!
  in_background "${bench[@]}" --shape 128 64 64 --blocks 2 1 1 --steps 100 --kind fit --iterations 1
  fit=$!
  "${bench[@]}" --shape 128 64 64 --blocks 2 1 1 --steps 16 --dense
  local on_a_model='Guard|ForkFaults|SwapFaults|Lines|LoneLines|Strays|Seats|Witness'
  run_ctest build-thread -R '^(setup|os|etcd|client)\.' -E "^etcd\\.($on_a_model)"
  run_small_job build-thread
  # That job's blocks are too small for threads to share.
  ADHEX_PROGRAM=build-thread/bin/adhex pytest -n "$python_jobs" -k several_tiles tests/models \
    --ignore-glob="*cellml*"  # Those import the package, which only `release` builds.
  wait "$banded"
  wait "$fit"
}

# The cases that `release` leaves out. Some of them use earlier releases.
check_cases() {
  local commit old
  ((EUID == 0)) || die "The cases make network namespaces and disks, so they need root"
  need_packages packages-cases.txt
  configure build -DADHEX_TESTS=ON
  compile build
  (build_wheel)
  for commit in dd6227b 1d86bb1 829d7477 5d3235f6 93c8792e; do
    old=build-old/$commit
    mkdir -p "$old"
    git archive "$commit" | tar -xC "$old"
    configure "$old/build" -S "$old" -DADHEX_TESTS=OFF
    compile "$old/build" adhex
    [[ $commit != 829d7477 && $commit != 5d3235f6 ]] || compile "$old/build" adhex_python
  done
  pytest -n "$python_jobs" --dist worksteal -m long -rxX tests/bugs
}

# A plain `&` would make the command ignore Ctrl-C.
in_background() { (trap - INT QUIT; "$@") & }

timed() {
  local TIMEFORMAT='processor: %0U s in programs, %0S s in the system'
  time "$@"
}

# Leaves the part's output in build/logs/PART.log, and PART.passed beside it if it passed.
run_part() {
  local log=build/logs/$1 start=$SECONDS
  say "Checking $1; its output goes to $log.log"
  # In the background, because `set -e` has no effect inside a condition.
  in_background timed "check_$1" >"$log.log" 2>&1
  if wait $!; then
    touch "$log.passed"
    say "$1 passed in $((SECONDS - start)) s; $(tail -n 1 "$log.log")"
  else
    grep -Ev '^\[( RUN|       OK|[0-9]+/[0-9]+\])|^ *Start +[0-9]+:| Passed +[0-9.]+ sec$' "$log.log" |
      tail -n 200
    say "$1 FAILED after $((SECONDS - start)) s"
  fi
}

# With enough cores the parts run side by side. Each takes half, since they end at different times.
run_checks() {
  local parts=("$@") part side_by_side=$((jobs >= 8))
  (($#)) || parts=(lint release address thread)
  for part in "${parts[@]}"; do
    [[ $part =~ ^(lint|release|address|thread|cases)$ ]] || die "There is no check named $part"
  done
  rm -rf build/logs && mkdir -p build/logs
  ((!side_by_side)) || ((${#parts[@]} == 1)) || jobs=$((jobs / 2))
  for part in "${parts[@]}"; do
    in_background run_part "$part"
    ((side_by_side)) || wait
  done
  wait
  for part in "${parts[@]}"; do
    [[ -f build/logs/$part.passed ]] || die "Not all checks passed"
  done
  say "All checks passed"
}
