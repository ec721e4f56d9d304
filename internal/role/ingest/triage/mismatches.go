package triage

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// EachMismatch visits the last signed event of each line that waits because its account's identity speaks against it,
// and the first of each account whose commits were set aside because it is another host's.
func (c *Core) EachMismatch(visit func(*Source, model.Refusal)) {
	for _, a := range c.asides.values {
		if a.gone.Foreign && a.gone.Rev != 0 && !a.due && a.kept == 0 && !a.source.dropped {
			visit(a.source, model.Refusal{At: a.since, DID: a.gone.DID, Reason: model.WrongHostReason, Rev: a.gone.Rev})
		}
	}
	for _, l := range c.lines {
		if l.mismatched == 0 {
			continue
		}
		for _, it := range slices.Backward(l.items) {
			if it.stage == mismatched && it.signed() {
				visit(l.source, model.Refusal{At: it.Read, DID: l.did, Reason: Describe(it.mismatch), Rev: it.Event.Rev})
				break
			}
		}
	}
}
