#!/usr/bin/env bash
# Usage: run.sh MILLIONS_OF_RECORDS [beside | purge | bucket | lookups]. See README.md.
set -u
tools=${TOOLS:-bin} program=${RELAY:-bin/driftwood} relay=http://127.0.0.1:2470 accounts=$(($1 * 1600))
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
export DRIFTWOOD_ADMIN_PASSWORD=only-for-this-run DRIFTWOOD_CLUSTER_SECRET=only-for-this-run
taskset -pc "${OTHER_CPUS:-8-31}" $$ >/dev/null
load='{rate: 20, duration: 1h}' kept=all large=
[ "${2:-}" = beside ] && load='{rate: 1000, duration: 55s}' kept=app.bsky.feed.post
[ "${2:-}" = lookups ] && load="{rate: ${RATE:-6000}, duration: 1h}"
[ "${2:-}" = lookups ] && [ -z "${NO_LARGE:-}" ] && large='misbehaviour: [{kind: huge_repo, records: 1400000, size: 280MB, at: 5s, for: 1s}]'
[ "${2:-}" = purge ] && export DRIFTWOOD_REWRITE_AFTER=2s # so that a redaction waits for the kept files alone
cat >"$work/scenario.yaml" <<END
name: import
network: {hosts: 100, accounts: $accounts, largest_host: $((accounts / 50)), repo_records: 650, real_repos: true}
load: $load
relay: {flags: [--plc-unlimited]}
consumers: [{name: live, count: 1}]
expect: {during_import: true}
$large
END
flags=(--plc-url http://127.0.0.1:4000 --plc-unlimited --directory-mirror --allow-private-hosts --join 127.0.0.1:2480)
[ "${2:-}" = lookups ] && flags+=(--max-kept $(($1 * 200 + 4000))MB) # the default would leave the disk to three days of that load
if [ "${2:-}" = bucket ]; then
	mkdir "$work/bucket" && flags+=(--archive s3://kept/relay)
	export AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b AWS_EC2_METADATA_DISABLED=true
	"$tools/window" bucket "$work/bucket" &
fi
# await SECONDS COMMAND...: ends the run, with its logs, unless the command succeeds in time.
await() {
	local end=$((SECONDS + $1))
	until "${@:2}"; do
		((SECONDS < end)) || { tail -n 5 "$work"/{log,simulator} | cut -c1-200; exit 1; }
		sleep 0.2
	done
}
measure() {
	[ "${PROFILE:-}" != "$1" ] || (sleep "${PROFILE_AFTER:-0}"; curl -so "$1.prof" -u admin:$DRIFTWOOD_ADMIN_PASSWORD "$relay/admin/debug/pprof/profile?seconds=5") &
	RELAY=$program timeout "${LIMIT:-400}" "$tools/backfill" $relay $node "$@" || await 0 false
}
moved() { (($(du -sm "$work/data/extents" | cut -f1) < 30)); }
serve() { exec taskset -c "${RELAY_CPUS:-0-7}" "$1" serve "${flags[@]}" --data "$work/data" --memory 8GiB --cluster-listen 127.0.0.1:2480 --keep-records $kept >>"$work/log" 2>&1; }
serve "$program" &
node=$!
await 10 grep -qs "waiting for a cluster" "$work/log"
"$program" cluster init --url $relay >/dev/null || exit
add_stores() {
	stores=()
	for ((i = 1; i < ${STORES:-1}; i++)); do
		taskset -c "${RELAY_CPUS:-$((8 * i + 8))-$((8 * i + 15))}" "$1" serve "${flags[@]}" --data "$work/store$i" --memory 8GiB --roles store \
			--listen 127.0.0.1:$((2471 + i)) --cluster-listen 127.0.0.1:$((2481 + i)) >>"$work/log" 2>&1 &
		stores+=($!)
	done
}
add_stores "$program"
"$tools/driftsim" run --relay $relay --listen 127.0.0.1:4000 --data "$work" "$work/scenario.yaml" >"$work/simulator" 2>&1 &
simulator=$!
if [ "${2:-}" = purge ]; then
	measure import org.example.rare.entry all members withdraw
	sleep 5
	kill $node "${stores[@]}" && wait $node "${stores[@]}"
	add_stores "$tools/hasty"
	serve "$tools/hasty" &
	node=$!
	await "${LIMIT:-400}" grep -m1 -o 'have left the kept files.*' "$work/log"
	for pid in $node "${stores[@]}"; do awk '{printf "%s s of CPU, ", ($14 + $15) / 100}' /proc/$pid/stat; grep ^write_bytes /proc/$pid/io; done
elif [ "${2:-}" = bucket ]; then
	measure import
	began=$SECONDS && await "${LIMIT:-400}" moved && echo "in the bucket $((SECONDS - began)) s later"
	for asked in org.example.rare.entry all members; do
		curl -so /dev/null $AWS_ENDPOINT_URL/counts && measure $asked && curl -s $AWS_ENDPOINT_URL/counts
	done
elif [ "${2:-}" = lookups ]; then
	await 120 grep -qs 'starting the load' "$work/simulator" && began=$(date +%s)
	measure import
	measure lookups | tee "$work/steps" | grep -v '^@'
	kill -INT $simulator && wait $simulator
	# Each step gets the median and the highest of the live p99s of its seconds.
	awk -v began=$began 'NR == FNR { if ($2 == "sent") p99[$1 + 0] = $11 * ($12 == "s" ? 1000 : 1); next }
		/^@/ { split(substr($1, 2), span, "-"); n = 0; $1 = ""
			for (s = span[1] - began + 1; s <= span[2] - began + 1; s++) if (s in p99) { for (i = n++; i && own[i - 1] > p99[s]; i--) own[i] = own[i - 1]; own[i] = p99[s] }
			printf "%s; live %.0f, %.0f ms\n", substr($0, 2), own[int(n / 2)], own[n - 1] }' "$work/simulator" "$work/steps"
	curl -su admin:$DRIFTWOOD_ADMIN_PASSWORD $relay/admin/metrics | grep -E '^driftwood_kept_(index_)?bytes' | xargs
	grep -E '^(checker|generator lag|mean frame)' "$work/simulator" | xargs
elif [ $kept = all ]; then
	measure import org.example.rare.entry all plans
else
	sleep 33 # the load begins after about 3 s
	"$program" serve "${flags[@]}" --data "$work/edge" --listen 127.0.0.1:2471 --cluster-listen 127.0.0.1:2481 --roles edge --keep-records "${ADDED:-app.bsky.feed.like}" >/dev/null 2>&1 &
	[ -n "${NO_CROWD:-}" ] || "$tools/backfill" $relay $node crowd &
	wait $simulator
	curl -s "$relay/xrpc/_backfill?limit=1"
	grep -E '^ *(seconds|[0-9]+-[0-9]+) |^checker|^generator' "$work/simulator"
fi
grep VmHWM /proc/$node/status
grep -e WARN -e ERROR "$work/log" | grep -v "read /export" | tail -2 | cut -c1-200
