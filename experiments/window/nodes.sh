# Functions that run real nodes on a made window. Source it from the repository's root, with W set to a folder. See README.md.
H=${H:-127.0.0.1}
export DRIFTWOOD_CLUSTER_SECRET="a secret for this experiment" DRIFTWOOD_ADMIN_PASSWORD="a password for this experiment"
export DRIFTWOOD_PLC_URL=http://$H:9000 DRIFTWOOD_JOIN=$H:2571 DRIFTWOOD_MEMORY=8GiB
export AWS_ENDPOINT_URL=http://$H:9000 AWS_ACCESS_KEY_ID=a AWS_SECRET_ACCESS_KEY=b AWS_EC2_METADATA_DISABLED=true
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
declare -A pid

# overlaid PROGRAM PACKAGE [FILE EDIT]...: builds a package with some of its files edited.
overlaid() {
	local out=$1 package=$2 dir pairs=; dir=$(mktemp -d)
	for ((i = 3; i < $#; i += 2)); do
		sed "${@:i+1:1}" "${!i}" >"$dir/$i.go"
		cmp -s "${!i}" "$dir/$i.go" && { echo "the edit no longer fits ${!i}" >&2; return 1; }
		pairs+=",\"$PWD/${!i}\":\"$dir/$i.go\""
	done
	echo "{\"Replace\":{${pairs#,}}}" >"$dir/overlay"
	go build -overlay "$dir/overlay" -o "$out" "$package" && rm -r "$dir"
}

# The seeder is the relay, but its stores take the made files for their next segments, straight into the bucket if it has one. All that is timed runs the real program.
build() {
	local codec='s|^import (|&"os"; "fmt"; "driftwood.example/driftwood/internal/cluster/codec"|; /^\t"fmt"/d'
	local row='var made model.Segment; name := fmt.Sprint(os.Getenv("MADE"), "/", AFTER); data, _ := os.ReadFile(name + ".row"); if codec.Unmarshal(data, \&made) == nil'
	go build -o bin/ ./cmd/driftwood ./experiments/window &&
		overlaid bin/window-thin ./experiments/window \
			internal/cluster/segment/lister.go 's|16 << 10, 16$|16 << 10, 1|' internal/cluster/segment/merge.go 's|mergedCopiesShare = .*|mergedCopiesShare = 1|' &&
		overlaid bin/driftwood-apart ./cmd/driftwood internal/role/edge/narrow/hits.go 's|return next.row == run.0..row && next.span == run.0..span|return false|' \
			internal/role/edge/narrow/errands.go 's|readGap, maxRead = .*|readGap, maxRead = 0, 0|' &&
		overlaid bin/window-tiny ./experiments/window experiments/window/traffic.go 's|24_700, 98$|24_700, 4|' &&
		overlaid bin/seeder ./cmd/driftwood \
			internal/role/sequencer/upkeep/cut.go "$codec; s|^\tcut.Hurry = .*|&; ${row/AFTER/cut.Segment.Last} { made.Contents, made.FirstTime, made.LastTime = model.Contents{}, 0, 0; return l.begin(state.Draft{Segment: made, Writer: r.Node}) }|" \
			internal/role/store/rewrite/write.go "$codec; s|^func (r \*Rewriter) write(.*|& ${row/AFTER/task.Write.After} { made.ID = task.Write.ID; data, _ = os.ReadFile(name); defer os.Remove(name); if made.History = task.Write.History; r.Archive != nil { _, err = r.Archive.Upload(ctx, \&made, data); return \&made, err }; return \&made, r.Keep(made.ID, data, false) }|" \
			internal/role/sequencer/state/storage/segments.go 's|^import (|&"os"|; s|^\t*m.dropOrder(d.Last)|&; m.Totals.Head = max(m.Totals.Head, d.Last); if d.Archived = os.Getenv("DRIFTWOOD_ARCHIVE") != ""; d.Archived { m.deleteExtent(d.ID) }|'
}

# outside serves the bucket and the directory.
outside() { mkdir -p "$W/bucket"; bin/window bucket "$W/bucket" --listen $H:9000 "$@" & pid[outside]=$!; until curl -so /dev/null $H:9000/export; do sleep 0.1; done; }

# start N ROLES [FLAG]...: node 0 is the edge, and 1 the leader.
start() {
	taskset -c "${CORES_OF_NODE:-$(taskset -cp $$ | cut -d: -f2 | tr -d ' ')}" "${PROGRAM:-bin/driftwood}" serve --data "$W/node$1" --roles "$2" "${@:3}" \
		--listen $H:247$1 --cluster-listen $H:257$1 --metrics-listen $H:267$1 2>>"$W/node$1.log" &
	pid[$1]=$!
}
stop() { for n; do kill "${pid[$n]}"; wait "${pid[$n]}"; done; }
metric() { curl -s $H:267$1/metrics | awk -v name="driftwood_$2" 'index($1, name) == 1 { sum += $2 } END { printf "%.0f\n", sum }'; }
status() { bin/driftwood cluster status --url http://$H:2471 "$@"; }

# seed STORES: moves what `window make $W/made` wrote onto so many stores.
seed() {
	local stores; stores=$(seq 2 "$1")
	MADE=$W/seeding PROGRAM=bin/seeder start 1 sequencer,store
	for n in $stores; do MADE=$W/seeding PROGRAM=bin/seeder start "$n" store; done
	sleep 2; bin/driftwood cluster init --url http://$H:2471 || return
	sleep 3; ln -s made "$W/seeding"
	while [ -n "$(find "$W/made" -name '*[0-9]' -type f -print -quit)" ]; do sleep 1; done
	sleep 3; rm "$W/seeding"; stop $stores 1
}

# replay [FLAG]...: from a cold edge. It adds the edge's CPU time and peak memory, and what node 1 or the bucket has sent.
replay() {
	[ -e "$W/cert" ] || openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge -keyout "$W/key" -out "$W/cert" 2>/dev/null
	find "$W/node0" -mindepth 1 -maxdepth 1 -type d -exec rm -r {} + 2>/dev/null
	CORES_OF_NODE=${EDGE_CORES:-0-3} start 0 edge --tls-cert "$W/cert" --tls-key "$W/key"
	until curl -sfo /dev/null $H:2670/livez; do sleep 0.1; done; sleep 1
	local index pages; index=$(metric 1 'store_read_bytes_total{lane="bulk"}') pages=$(metric 1 'store_read_bytes_total{lane="scattered"}')
	curl -so /dev/null $AWS_ENDPOINT_URL/counts
	[ -z "$PROFILE" ] || { sleep 1; curl -so "$PROFILE" -u "admin:$DRIFTWOOD_ADMIN_PASSWORD" -k "https://$H:2470/admin/debug/pprof/profile?seconds=${PROFILE_SECONDS:-8}"; } >/dev/null &
	bin/window replay "$W/made" --edge $H:2470 "$@"
	awk '/^VmHWM/ { printf "%d MB RSS; ", $2 / 1000 } FILENAME ~ /stat$/ { printf "%.1f CPU-s, ", ($14 + $15) / 100 }' /proc/"${pid[0]}"/{stat,status}
	if [ -n "$DRIFTWOOD_ARCHIVE" ]; then curl -s $AWS_ENDPOINT_URL/counts; else
		echo "$((($(metric 1 'store_read_bytes_total{lane="scattered"}') - pages) / 1000)) KB of pages, $((($(metric 1 'store_read_bytes_total{lane="bulk"}') - index) / 1000)) KB else"
	fi
	kill -9 "${pid[0]}"; wait "${pid[0]}" 2>/dev/null || true
}
