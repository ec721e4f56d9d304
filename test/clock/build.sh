#!/bin/sh
# Builds the relay as $1, with a wall clock that driftsim's clock_jump can move.
# The relay's own code is unchanged, and so is the machine's clock.
set -eu
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# Go takes no overlay inside the module cache, where a downloaded toolchain lies, so it is reached through a link.
ln -s "$(go env GOROOT)" "$work/go"
time=$work/go/src/time
sed '/^func Now() Time {$/,/^}$/s/:= runtimeNow()$/&; sec += shift.Load()/' "$time/time.go" >"$work/time.go"
if cmp -s "$time/time.go" "$work/time.go"; then
	echo "time.Now has changed in this version of Go: update $0" >&2
	exit 1
fi
cat >"$work/overlay.json" <<END
{"Replace": {"$time/time.go": "$work/time.go", "$time/shift.go": "$PWD/test/clock/shift.go.txt"}}
END
GOROOT=$work/go "$work/go/bin/go" build -trimpath -overlay "$work/overlay.json" -o "$1" ./cmd/driftwood
