#!/usr/bin/env bash
# Builds a package for each kind of Linux machine into a folder, with their checksums. A package has the static
# program, the units, alerts and dashboard, and the manual. Clean checkouts of one commit give the same program
# under one version of Go, and `boreal version` names both.
set -euo pipefail
out=$(realpath -m "${1:?usage: release.sh FOLDER}")
cd "$(dirname "$0")/.."

ledger=$(awk '$1 == "Ledger" { print $3 }' internal/world/release/release.go)
committed=$(git log -1 --format=%ct 2>/dev/null || date +%s)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$out"

packages=()
for arch in amd64 arm64; do
  name=boreal-$ledger-linux-$arch
  # Each setting that could come from the builder's environment and change the program is fixed here.
  # With more than one thread (-c), Go 1.26 compiles some packages differently from run to run.
  CGO_ENABLED=0 GOOS=linux GOARCH=$arch GOAMD64=v1 GOARM64=v8.0 GOFIPS140=off GOFLAGS=-mod=readonly GOEXPERIMENT='' GOWORK=off \
    go build -trimpath -gcflags=all=-c=1 -o "$stage/$name/boreal" ./cmd/boreal
  cp -r --parents README.md CHANGELOG.md SECURITY.md docs deploy/*.service deploy/alerts.yaml deploy/dashboard.json "$stage/$name"
  tar -c -C "$stage" --sort=name --mtime="@$committed" --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX "$name" | gzip -n >"$out/$name.tar.gz"
  packages+=("$name.tar.gz")
done
cd "$out"
sha256sum "${packages[@]}" | tee SHA256SUMS
