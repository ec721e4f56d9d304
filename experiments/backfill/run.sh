#!/usr/bin/env bash
# Usage: run.sh MILLIONS_OF_RECORDS. See README.md.
set -u
tools=${TOOLS:-bin} program=${RELAY:-bin/driftwood} relay=http://127.0.0.1:2470 accounts=$(($1 * 1600))
work=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
export DRIFTWOOD_ADMIN_PASSWORD=only-for-this-run
taskset -pc "${OTHER_CPUS:-8-31}" $$ >/dev/null
cat >"$work/scenario.yaml" <<END
name: import
network: {hosts: 100, accounts: $accounts, largest_host: $((accounts / 50)), repo_records: 650, real_repos: true}
load: {rate: 20, duration: 1h}
relay: {flags: [--plc-unlimited]}
consumers: [{name: live, count: 1}]
expect: {during_import: true}
END
taskset -c "${RELAY_CPUS:-0-7}" "$program" serve --data "$work/data" --memory 8GiB --plc-url http://127.0.0.1:4000 --plc-unlimited --directory-mirror \
	--allow-private-hosts --keep-records all >"$work/log" 2>&1 &
node=$!
"$tools/driftsim" run --relay $relay --listen 127.0.0.1:4000 --data "$work" "$work/scenario.yaml" >"$work/simulator" 2>&1 &
"$tools/backfill" $relay $node import org.example.rare.entry org.example.rare.entry all || tail "$work/log" "$work/simulator"
grep VmHWM /proc/$node/status
grep -e WARN -e ERROR "$work/log" | tail -3
