# shellcheck shell=bash
# What ./run needs before anything else: Debian's packages, Python's, and a build folder.

export ADHEX_PROGRAM=$PWD/build/bin/adhex

say() { echo "==> $*" >&2; }

die() {
  say "$*"
  exit 1
}

# One for each core, as far as there are 1.5 GiB of memory for each.
default_jobs() {
  local cores by_memory
  cores=$(nproc)
  by_memory=$(awk '/^MemTotal/ { print int($2 / 1572864) + 1 }' /proc/meminfo)
  echo $((cores < by_memory ? cores : by_memory))
}
jobs=${ADHEX_JOBS:-$(default_jobs)}

listed_in() { grep -hEv '^(#|$)' "$@"; }

missing_packages() {
  comm -23 <(listed_in "$@" | sort -u) \
    <(dpkg-query -W -f '${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p' | sort -u)
}

# need_packages LIST...
need_packages() {
  if ! command -v dpkg-query >/dev/null; then
    say "This is not Debian: assuming that the likes of $* are installed"
    return
  fi
  local missing as_root=(env DEBIAN_FRONTEND=noninteractive)
  mapfile -t missing < <(missing_packages "$@")
  ((${#missing[@]})) || return 0
  if ((EUID != 0)); then
    command -v sudo >/dev/null || die "As root, run: apt-get install ${missing[*]}"
    as_root=(sudo "${as_root[@]}")
  fi
  say "Installing with apt: ${missing[*]}"
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing[@]}" >/dev/null
  # That package has just enabled a service of its own. adhex needs only the program.
  if [[ " ${missing[*]} " == *" etcd-server "* && -d /run/systemd/system ]]; then
    "${as_root[@]}" systemctl disable --now etcd
  fi
}

# need_python LIST puts an environment with those packages first on PATH: ADHEX_VENV, or else .venv.
need_python() {
  local venv=${ADHEX_VENV:-$PWD/.venv}
  local installed=$venv/installed-${1##*/}
  if [[ -z ${ADHEX_VENV:-} ]] && ! cmp -s "$1" "$installed"; then
    say "Installing into .venv: $(listed_in "$1" | xargs)"
    python3 -m venv "$venv"
    "$venv/bin/pip" install --quiet --disable-pip-version-check -r "$1"
    cp "$1" "$installed"
  fi
  export PATH=$venv/bin:$PATH
}

# The tests of buckets need a real S3 server, and Debian has none.
need_s3_server() {
  local folder=${XDG_CACHE_HOME:-$HOME/.cache}/adhex/s3-server
  if command -v minio >/dev/null || [[ -x $folder/bin/minio ]]; then return; fi
  if ! command -v micromamba >/dev/null; then
    say "The tests of buckets are skipped: they need minio, or micromamba to install it"
    return
  fi
  say "Installing into $folder: minio-server"
  micromamba create --quiet --yes --prefix "$folder" --channel conda-forge minio-server >/dev/null
}

# configure FOLDER [CMAKE OPTION...] makes a unity build. A folder that exists keeps its choice.
configure() {
  local first=()
  [[ -f $1/CMakeCache.txt ]] || first=(-DADHEX_UNITY=ON)
  cmake -B "$1" -G Ninja --log-level=WARNING "${first[@]}" "${@:2}" >/dev/null
}

# compile FOLDER [TARGET...]
compile() {
  ninja -C "$1" -j "$jobs" "${@:2}"
}
