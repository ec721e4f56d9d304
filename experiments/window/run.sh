#!/bin/bash
# run.sh PART: one part of the measurements, in the folder W. See README.md.
. "$(dirname "$0")/nodes.sh"
await() { until status --json 2>/dev/null | tr -d ' \n' | grep -qiE "$1"; do sleep 0.2; done; }
since() { awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $1 }"; }
io() { for n; do cat /proc/"${pid[$n]}"/{io,stat}; done | awk '/^rchar/ { r += $2 } /^wchar/ { w += $2 } NF > 20 { c += $14 + $15 } END { printf "%.0f MB read, %.0f MB written, %.1f CPU-s\n", r / 1e6, w / 1e6, c / 100 }'; }
stores() { start 1 sequencer,store,edge "${@:2}"; for n in $(seq 2 "$1"); do start "$n" store; done; await '"segments":[1-9]'; sleep 3; }
[ "$1" = build ] || { outside --delay 0; segments=$(find "$W/made" -name '*.row' | wc -l); }

[ ! -d "$W/bucket/window" ] || export DRIFTWOOD_ARCHIVE=s3://window/relay

case $1 in
build) build ;;
seed) seed "$2" ;;
stores | bucket) # each further argument is the flags of one replay
	[ "$1" = stores ] || export DRIFTWOOD_ARCHIVE=s3://window/relay
	start 1 sequencer,store; start 0 edge # every member must have seen the bucket
	if [ "$1" = stores ]; then await '"segments":[1-9]'; else await "\"archived\":$segments\\b"; fi
	stop 0 outside; outside $BUCKET_FLAGS; sleep 3
	for flags in "${@:2}"; do echo "$1: $(replay $flags)"; done
	;;
quiet) # from wherever the window is now
	stop outside; outside
	began=$EPOCHREALTIME; start 1 sequencer,store,edge; await '"segments":[1-9]'
	echo -n "$segments segments: a start $(since "$began") s; "
	sleep 20 # for the bucket's lease
	for letter in a b c; do
		began=$EPOCHREALTIME
		bin/driftwood accounts redact "did:web:$letter$RANDOM.example.com" --yes --url "http://$H:2471" &>/dev/null || exit
		echo -n "a redaction $(since "$began") s, a status $(curl -fsSo /dev/null -w '%{time_total}' -u "admin:$DRIFTWOOD_ADMIN_PASSWORD" "$H:2471/admin/cluster") s; "
	done
	echo "$(awk '/^VmHWM/ { print int($2 / 1000) }' /proc/"${pid[1]}"/status) MB RSS, $(io 1)"
	;;
erase) # after seed 4
	stores 4; sleep 17 # for the bucket's lease
	began=$EPOCHREALTIME
	bin/driftwood accounts redact "$(cat "$W/made/everywhere")" --yes --url "http://$H:2471" >/dev/null
	echo "erasing from $segments segments: $(since "$began") s; in files and sockets $(io 1 2 3 4)"
	;;
lose) # after seed 4
	stores 4 --repair-after 2s
	copied() { echo $(($(metric 1 store_repaired) + $(metric 2 store_repaired) + $(metric 3 store_repaired))); }
	kill -9 "${pid[4]}"
	until [ "$(copied)" -gt 0 ]; do sleep 0.02; done
	began=$EPOCHREALTIME lost=$(du -cb "$W"/node4/extents/*.v1 | tail -1 | cut -f1)
	until [ "$(copied)" -ge "$lost" ]; do sleep 0.05; done
	echo "copying a lost store's $((lost / 1000000)) MB: $(since "$began") s; in files and sockets $(io 1 2 3)"
	stop 3 2 1; began=$EPOCHREALTIME
	find "$W/node4/extents" -name '*.v1' | xargs -P 9 -I{} dd if={} of={}.copy bs=4M iflag=direct oflag=direct conv=fsync status=none
	echo "the same files with nine dd at once: $(since "$began") s"
	;;
expire) # from wherever the window is now
	stop outside; outside
	stores 1 --retention 1m
	while [ "$(status --json | tr -d ' \n' | grep -ciE "\"segments\":$segments\\b")" = 1 ]; do sleep 1; done
	began=$EPOCHREALTIME
	while [ -n "$(find "$W/node1/extents" "$W/bucket" \( -name '*.v1' -o -name '*.segment' \) -print -quit)" ]; do sleep 0.5; done
	echo "$segments segments expired at once, and were gone after $(since "$began") s; $(io 1)"
	;;
esac
