#!/bin/sh
# Runs a fresh, durable PostgreSQL in the foreground until it is interrupted.
# Usage: serve.sh EMPTY_FOLDER PORT
set -eu
folder=$1 port=$2

bin=$(find /usr/lib/postgresql -maxdepth 2 -name bin 2>/dev/null | sort -V | tail -n 1)
if [ ! -x "$bin/postgres" ]; then
	echo "PostgreSQL 14 or later is not installed (Debian's package is postgresql)" >&2
	exit 1
fi

# The server refuses to run as root. It must not outlive the benchmark either way.
launch="setpriv --pdeathsig QUIT"
if [ "$(id -u)" = 0 ]; then
	chown postgres "$folder"
	launch="$launch --reuid postgres --regid postgres --init-groups"
fi
cd "$folder"
$launch "$bin/initdb" --pgdata data --username bench --auth trust --locale C >/dev/null

cat >>data/postgresql.conf <<CONF
listen_addresses = '127.0.0.1'
port = $port
unix_socket_directories = ''
max_connections = 1200

# Every answer waits for its commit to reach the disk, as Boreal's does.
fsync = on
synchronous_commit = on

# Everything fits in memory, and no checkpoint falls inside a run.
shared_buffers = 4GB
wal_buffers = 64MB
max_wal_size = 16GB
checkpoint_timeout = 30min

# The tables start empty, so left alone the planner would settle on scans.
enable_seqscan = off
enable_bitmapscan = off
plan_cache_mode = force_generic_plan
jit = off
CONF
exec $launch "$bin/postgres" -D data
