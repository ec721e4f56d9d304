package triage

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// EachDoubt visits the last signed event of each line that waits because its account's identity speaks against it.
func (c *Core) EachDoubt(visit func(*Source, model.Refusal)) {
	for _, l := range c.lines {
		if l.doubted == 0 {
			continue
		}
		for _, it := range slices.Backward(l.items) {
			if it.stage == doubted && it.signed() {
				visit(l.source, model.Refusal{At: it.Read, DID: l.did, Reason: Describe(it.doubt), Rev: it.Event.Rev})
				break
			}
		}
	}
}
