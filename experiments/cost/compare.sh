#!/bin/bash
# compare.sh FIRST SECOND: times two relay programs on 32 cores, in about four minutes. Repeat it with the two swapped.
# The clusters' scenarios run one program after the other, and the small end runs both side by side.
cd "$(dirname "$0")/../.."
out=$(mktemp -d) memory=$(mktemp -d -p /dev/shm)
trap 'rm -r "$out" "$memory"' EXIT

# measure PROGRAM CORES NUMBER SCENARIO FLAGS...
measure() {
	taskset -c "$2" timeout 245 experiments/cost/measure.py "${@:4}" --relay-bin "$1" --listen "127.77.0.$3:$((3000 * $3))" 2>&1 | sed "s|^|$(basename "$1") |" >>"$out/$3"
}

for program; do measure "$program" 0-7 1 scenarios/cost/three-mixed.yaml --stretch 50:70:4000; done &
for program; do measure "$program" 8-15 2 scenarios/cost/nine-mixed.yaml --stretch 50:70:4000 --simulator-cores 2; done &
# One disk cannot stand in for three, so the drains write to memory.
for nodes in one three; do
	for program; do measure "$program" 16-25 3 "scenarios/cost/drain-$nodes.yaml" --data "$memory"; done
done &
sed '/^faults:/d; s/, {rate: 400, duration: 20s}//' scenarios/directory/small-end.yaml >"$memory/small-end.yaml"
measure "$1" 26-28 4 "$memory/small-end.yaml" --stretch 85:125:400 --stretch 190:210:0 &
measure "$2" 29-31 5 "$memory/small-end.yaml" --stretch 85:125:400 --stretch 190:210:0 &
wait
cat "$out"/* | grep -Ev 'exit 0|drain.*(latency|relay cpu)|mixed capacity|small-end relay cpu'
