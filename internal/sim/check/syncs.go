package check

import (
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
)

// UnwitnessedSyncs returns the seqs of the #sync events whose ops no witness has seen. Judge needs their lines in SyncLines.
func UnwitnessedSyncs(in Input) (seqs []int64) {
	h := newHistory(in, new(Findings))
	for _, d := range h.events {
		if d.Kind == record.Sync && d.Ops == 0 && len(h.witnessedLines(d.Seq)) == 0 {
			seqs = append(seqs, d.Seq)
		}
	}
	return seqs
}

func (h *history) witnessedLines(seq int64) []frame.Line {
	lines := h.linesAfter(seq - 1)
	return lines[:len(lines)-len(h.linesAfter(seq))]
}

// addOpsOfSyncs gives each #sync the ops of the commit that it stands for, which only the records feed shows.
func (h *history) addOpsOfSyncs() {
	for i := range h.events {
		d := &h.events[i]
		if d.Kind != record.Sync || d.Ops != 0 {
			continue
		}
		lines, fetched := h.SyncLines[d.Seq]
		if !fetched {
			lines = h.witnessedLines(d.Seq)
		}
		d.Event = new(*d.Event)
		for _, line := range lines {
			if line.Kind == record.Commit {
				d.Ops = record.AddOp(d.Ops, line.Op)
			}
		}
		_, redacted := h.redactions[d.DID]
		d.erased = fetched && redacted && len(lines) == 1 && lines[0].TakenDown
		if problem := mismatch(*d, lines, true); fetched && !d.erased && problem != "" {
			h.findings.Add(Records, "at seq %d of %s, the records feed %s", d.Seq, h.dids[d.DID], problem)
		}
	}
}
