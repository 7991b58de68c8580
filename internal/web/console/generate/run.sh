#!/usr/bin/env bash
# Makes static/generated again. It needs npm, and Debian's apt-get and dpkg.
set -euo pipefail
console=$(realpath "$(dirname "$0")/..")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$console"/generate/* "$work"
cd "$work"
mkdir out

npm ci --ignore-scripts --no-audit --no-fund
node bundle.js

# This package carries Natural Earth's shapefiles. Nothing else of it is used.
apt-get download libmagics++-data=4.13.0-1
dpkg --extract libmagics*.deb magics
node earth.js magics/usr/share/magics

gzip -9 --no-name out/*.js out/*.json
rm -rf "$console/static/generated"
mv out "$console/static/generated"
