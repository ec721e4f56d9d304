#!/bin/sh
# run.sh SCENARIO [FLAGS]: runs it with the programs in bin/, and says where the slowest deliveries spent their time.
export STAMPS=${STAMPS:-$(mktemp -d)} GODEBUG=gctrace=1
bin/driftsim run --relay-bin bin/driftwood --logs "$STAMPS" "$@" >"$STAMPS/report" 2>&1
grep -E "^(latency|first receipt|generator lag|relay cpu|peak memory)" "$STAMPS/report" | cut -c1-90
grep -v "^gc " "$STAMPS/report" | tail -1 | cut -c1-100
python3 "$(dirname "$0")/stages.py" "$STAMPS"
