#!/usr/bin/env bash
# Builds static programs for Linux into a folder, with their checksums. A clean checkout of one commit
# and one version of Go give the same bytes on any machine. `boreal version` names both.
set -euo pipefail
out=$(realpath -m "${1:?usage: release.sh FOLDER}")
cd "$(dirname "$0")/.."

name=$(sed -n 's/^const Name = "\(.*\)"$/\1/p' internal/world/release/release.go)
programs=()
mkdir -p "$out"
for arch in amd64 arm64; do
  programs+=("boreal-$name-linux-$arch")
  # Each setting that could come from the builder's environment and change the program is fixed here.
  # With more than one thread (-c), Go 1.26 compiles some packages differently from run to run.
  CGO_ENABLED=0 GOOS=linux GOARCH=$arch GOAMD64=v1 GOARM64=v8.0 GOFIPS140=off GOFLAGS=-mod=readonly GOEXPERIMENT='' GOWORK=off \
    go build -trimpath -gcflags=all=-c=1 -o "$out/${programs[-1]}" ./cmd/boreal
done
cd "$out"
sha256sum "${programs[@]}" | tee SHA256SUMS
