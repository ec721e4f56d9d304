#!/usr/bin/env bash
# plant.sh FOLDER builds test/regress/random ten times, each with one bug of the journal put back, as FOLDER/BUG.test.
# BUG-staged.test has the bug's own staged tests, if it has some.
# Run one with SEED=N FOLDER/BUG.test -test.run NAME. journal/whole-nodes.md has the results.
set -euo pipefail
out=$(realpath "$1")
cd "$(dirname "$0")/../.."
mkdir -p "$out/tree"
git archive adb2390f | tar -x -C "$out/tree"
git archive d3d6ffe9 test/regress/random | tar -x -C "$out/tree"
cd "$out/tree"

plant() {
	local name=$1 file=internal/$2
	sed -E -i.sound "$3" "$file"
	cmp -s "$file" "$file.sound" && { echo "$name changes nothing" >&2; exit 1; }
	test/simulate -vet=off -c -o "$out/$name.test" ./test/regress/random
	[ -z "${4:-}" ] || test/simulate -vet=off -c -o "$out/$name-staged.test" "./test/regress/$4"
	mv "$file.sound" "$file"
}

test/simulate -vet=off -c -o "$out/sound.test" ./test/regress/random
plant K121 role/ingest/stream/liveness.go 's/ \|\| signs.Begun && silence > deafSilence//'
plant W2 cluster/consensus/core/vouching.go 's/= said.Sure && .*/= said.Sure || true/' leader
plant K119 role/sequencer/state/accounts/returns.go '/^func .* noteMove/,/^}/s/m.noteReturn.*//' repair
plant A1 role/sequencer/identities.go 's/return ids.foreseen.Remove/return false \&\& ids.foreseen.Remove/'
plant G25 role/sequencer/identities.go 's/if upgraded && c.WasAway/if false \&\& c.WasAway/' repair
plant L10 role/repair/policy/catchup.go 's/case advancing && p.Clock.After\(q.named/case c.now.After(after) || advancing \&\& p.Clock.After(q.named/' repair
plant M35 role/ingest/triage/redactions.go 's/case l.cleared < c.gate.redactions/case false/'
plant N18 role/sequencer/calls.go 's/current(\(ofUpkeep\(\(\*upkeep.Leader\).FilesKnown\)\))/\1/'
plant log-sync cluster/consensus/wal/echo.go 's/return e, file.SyncData\(\)/return e, nil/'
plant log-folder-sync cluster/consensus/wal/log.go 's/errors.Join\(err, volume.SyncFolder\(l.fs, l.dir\)\)/errors.Join(err)/'
