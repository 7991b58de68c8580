#!/bin/sh
# Prints the cores and memory that an idle Accord's processes use, its slow links among them.
# Usage: idle.sh BOREAL [flags for up]
set -eu
boreal=$1
shift
folder=$(mktemp -d)
"$boreal" up --dir "$folder/accord" --port 0 "$@" >"$folder/log" 2>&1 &
up=$!
trap 'kill $up; wait $up; rm -r "$folder"' EXIT

each() { for process in $up $(pgrep -P $up); do cat "/proc/$process/$1"; done; }
seconds() { each stat | awk '{ ticks += $14 + $15 } END { print ticks / 100 }'; }
sleep 30
before=$(seconds) began=$(date +%s.%N)
sleep 15
after=$(seconds) ended=$(date +%s.%N)
# Proportional sets count the program's text once.
each smaps_rollup | awk "/^Pss:/ { n++; kib += \$2 }
	END { printf \"%d processes, %.2f cores, %.2f GiB\\n\", n, ($after - $before) / ($ended - $began), kib / 2^20 }"
