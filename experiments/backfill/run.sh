#!/usr/bin/env bash
# Usage: run.sh ACCOUNTS [LOAD_KEYS]. See README.md.
set -u
work=$(mktemp -d) relay=http://127.0.0.1:2470
trap 'kill $(jobs -p); wait; rm -rf "$work"' EXIT
export DRIFTWOOD_ADMIN_PASSWORD=only-for-this-run
cat >"$work/scenario.yaml" <<END
name: import
network: {hosts: 200, accounts: $1, largest_host: $(($1 / 20)), repo_records: 650}
load: {rate: 20, duration: 1h, ${2:-}}
consumers: [{name: live, count: 1}]
expect: {during_import: true}
END
bin/driftwood serve --data "$work/data" --plc-url http://127.0.0.1:4000 --plc-unlimited --directory-mirror --allow-private-hosts --keep-records all >"$work/log" 2>&1 &
node=$!
bin/driftsim run --relay $relay --listen 127.0.0.1:4000 --data "$work" "$work/scenario.yaml" >"$work/simulator" 2>&1 &
simulator=$!
usage() { echo "  at $SECONDS s: $(awk '{print ($14 + $15) / 100}' /proc/$node/stat) CPU-s, $(grep VmHWM /proc/$node/status)"; }
until grep -q 'import of records is complete' "$work/log"; do
	kill -0 $node $simulator || { tail "$work/log" "$work/simulator" && exit 1; }
	sleep 0.5
done
curl -s "$relay/xrpc/_backfill?limit=1"
usage
for collection in org.example.rare.entry app.bsky.graph.follow all; do
	bin/backfill $relay $collection
	usage
done
