#!/bin/sh
# Builds bin/hasty: a relay whose purges are due after seconds, and not after hours.
set -eu
source=$PWD/internal/cluster/records/merge.go
sed -E 's/^(\s+(SnapshotTime|purgeTime) += ).*/\12 * time.Second/' "$source" >bin/hasty.txt
echo "{\"Replace\": {\"$source\": \"$PWD/bin/hasty.txt\"}}" >bin/hasty.json
go build -overlay bin/hasty.json -o bin/hasty ./cmd/driftwood
