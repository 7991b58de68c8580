#!/usr/bin/env bash
# Measures again everything that README.md, docs/performance.md and docs/scale.md publish, and
# draws their plots. Each part writes one file in bench/results, and the tables are printed last.
#
#	bench/figures.sh                 all parts: about four hours, on an idle machine of 16 cores or more
#	bench/figures.sh versions plots  only these
#
# "large" and "growth" need HOSTS: Linux machines, with commas between, that ssh reaches and
# that reach each other and this one. "large" was measured on 32 of 8 cores, and "growth" on six.
# SEEDS and WORKLOADS narrow a part down. WORK is where programs and workloads are kept, and
# BOREAL names a program to measure in place of this checkout's.
set -euo pipefail
cd "$(dirname "$0")/.."

work=${WORK:-${TMPDIR:-/tmp}/boreal-figures}
results=$(realpath -m "${RESULTS:-bench/results}")
mkdir -p "$work" "$results"
declare -A commits=([baseline]=cb3f8df [previous]=43124bd)
boreal=$work/today

# build VERSION makes $work/VERSION, unless it is there.
build() {
  [ -x "$work/$1" ] && return
  mkdir -p "$work/$1-source"
  git archive "${commits[$1]}" | tar -x -C "$work/$1-source"
  go -C "$work/$1-source" build -o "$work/$1" ./cmd/boreal
}

# keep FIELDS COMMAND... prints a line of results, with the command's report. A drill that finds a
# violation fails, but its report counts all the same.
keep() {
  local report
  report=$("${@:2}") || true
  printf '{%s,"cores":%d,"report":%s}\n' "$1" "$(nproc)" "$(tr -d '\n' <<<"${report:-null}")"
}

# play WORKLOAD SEED VERSION... has each version play the same file.
play() {
  "$boreal" workload "$1" --seed "$2" >"$work/workload.jsonl"
  for version in "${@:3}"; do
    local player=("$work/$version" drill)
    if [ "$version" = postgres ]; then player=(go -C bench run . crisis); fi
    keep "\"version\":\"$version\",\"workload\":\"$1\",\"seed\":$2" "${player[@]}" "$work/workload.jsonl" --json
  done
}

# spread FIELDS WORKLOAD FLAG... plays a workload on HOSTS.
spread() {
  local start
  BOREAL_SECRET=$(openssl rand -hex 16) && export BOREAL_SECRET
  "$boreal" workload "${@:2}" >"$work/workload.jsonl"
  grep -v -e '"order"' -e '"cancel"' "$work/workload.jsonl" >"$work/outline.jsonl"
  start=$(date -u -d '+3 min' +%FT%TZ)
  for host in ${HOSTS//,/ }; do
    tar -c -C "$work" today outline.jsonl | ssh "$host" 'mkdir -p boreal-figures && tar -x -C boreal-figures'
    ssh "$host" "cd boreal-figures && read -r BOREAL_SECRET && export BOREAL_SECRET &&
      { ./today host outline.jsonl --hosts $HOSTS --self $host --start $start --data data-$start >log 2>&1 & echo \$! >pid; }" <<<"$BOREAL_SECRET"
  done
  keep "$1" "$boreal" drill "$work/workload.jsonl" --hosts "$HOSTS" --start "$start" --json
  for host in ${HOSTS//,/ }; do
    ssh "$host" "cd boreal-figures && kill \$(cat pid) && tail --pid \$(cat pid) -f /dev/null; rm -rf data-$start"
  done
}

part_versions() {
  build baseline && build previous
  for seed in ${SEEDS:-7101 7102 7103}; do
    for workload in ${WORKLOADS:-crisis exact random}; do play "$workload" "$seed" baseline previous today; done
  done >"$results/versions.jsonl"
}

part_kinds() {
  local all=(crisis-{many,turn,unequal,narrow,long,tight,energy,storage,kill} region plans physical)
  for workload in ${WORKLOADS:-${all[*]}}; do
    play "$workload" "${SEEDS:-7101}" today
  done >"$results/kinds.jsonl"
}

part_random() { for seed in ${SEEDS:-$(seq 7104 7109)}; do play random "$seed" today; done >"$results/random.jsonl"; }

part_postgres() {
  for workload in ${WORKLOADS:-crisis exact random}; do play "$workload" "${SEEDS:-7101}" postgres; done >"$results/postgres.jsonl"
}

part_simulated() { "$boreal" simulate random --seed 7101 --seeds 100 >"$results/simulated.txt"; }

part_flat-out() {
  for _ in 1 2 3; do
    for batch in 1 500; do
      for target in boreal-spread postgres; do
        echo "$target, $batch a request: $(go -C bench run . flat-out $target --for 8s --batch $batch | tail -1)"
      done
    done
  done >"$results/flat-out.txt"
}

part_idle() { for _ in 1 2 3; do taskset -c 0-7 bench/idle.sh "$boreal"; done >"$results/idle.txt"; }

part_month() { go -C bench run . month >"$results/month.txt"; }

part_large() { spread '"version":"today","workload":"large-mixed","seed":3' large-mixed --seed 3 >"$results/large.jsonl"; }

part_growth() {
  local all='"nations","satellites","thousand orders an hour"'
  while read -r -u 3 nations satellites per_hour varies; do
    spread "\"varies\":[$varies],\"nations\":$nations,\"satellites\":$satellites,\"per_hour\":$per_hour" \
      large --nations "$nations" --satellites "$satellites" --stations 100 --per-hour "$per_hour" --ends 2700 --seed 52
  done 3<<-END >"$results/growth.jsonl"
		16 1000 200000 $all
		7 1000 200000 "nations"
		32 1000 200000 "nations"
		16 240 200000 "satellites"
		16 5000 200000 "satellites"
		16 1000 50000 "thousand orders an hour"
		16 1000 800000 "thousand orders an hour"
	END
}

part_plots() {
  go -C bench run ./plots runs "$results"/{versions,kinds,random}.jsonl ../docs/images/runs.svg
  go -C bench run ./plots growth "$results/growth.jsonl" ../docs/images/growth.png
  for part in versions kinds random; do go -C bench run ./plots table "$results/$part.jsonl"; done
}

parts=("$@")
if (($# == 0)); then
  parts=(versions kinds random postgres simulated flat-out idle month)
  if [ -n "${HOSTS:-}" ]; then parts+=(large growth); else echo "no HOSTS, so the large Accord and its growth are not measured again" >&2; fi
  parts+=(plots)
fi
if [ -n "${BOREAL:-}" ]; then cp "$BOREAL" "$boreal"; else go build -o "$boreal" ./cmd/boreal; fi
for part in "${parts[@]}"; do
  echo "== $part" >&2
  "part_$part"
done
