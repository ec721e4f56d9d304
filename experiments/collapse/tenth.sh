#!/usr/bin/env bash
# Usage: tenth.sh OUT. Builds a relay whose load control has a tenth of its constants in bytes. See README.md.
set -eu
work=$(mktemp -d) replaced=
trap 'rm -rf "$work"' EXIT
scale() {
	sed -E "$2" "internal/$1" >"$work/${1##*/}"
	! cmp -s "internal/$1" "$work/${1##*/}" || { echo "$1 has changed" >&2; exit 1; }
	replaced+="${replaced:+,}\"$PWD/internal/$1\": \"$work/${1##*/}\""
}
scale cluster/window/class.go 's|([tT]rickle: [0-9e]+)|\1 / 10|g'
scale cluster/window/window.go 's|(untriedBurst = [0-9e]+)(, [0-9e]+)|\1 / 10\2 / 10|; s|(leastRate = [0-9e]+)|\1 / 10|'
scale role/ingest/flow/flight.go 's|(leastFlight = .*)|\1 / 10|'
echo "{\"Replace\": {$replaced}}" >"$work/overlay.json"
go build -overlay "$work/overlay.json" -o "$1" ./cmd/driftwood
