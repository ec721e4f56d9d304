#!/bin/bash
# Builds the whole-frame relay from a patched copy of the commit that it was measured against.
# Usage: build.sh OUTPUT [go build flags]
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
output=$(realpath -m "${1:?name the program to write}")
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$here/../.." archive 33520e3 cmd internal go.mod go.sum | tar -x -C "$copy"
cp -R "$here"/_added/internal "$copy"
cd "$copy"
patch --quiet --strip 1 < "$here/wholeframe.patch"
go build -o "$output" "${@:2}" ./cmd/driftwood
