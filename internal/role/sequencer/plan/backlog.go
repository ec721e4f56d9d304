package plan

import (
	"cmp"
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// A reader above fullCPU gives backlogs away, to those below spareCPU.
	fullCPU, spareCPU = 0.85, 0.7
	// maxTaken is for one reader and round. A move wastes what the host had sent ahead.
	maxTaken = 16
)

// ShareBacklog moves hosts that are catching up from full machines to readers with time to spare.
// It also reports whether any machine is full of such work: then past events say nothing of the work
// that is left, and Hosts should not rebalance.
func ShareBacklog(readers []model.NodeID, hosts []HostLoad, contacts map[model.NodeID]Contact) (moves []state.Assignment, draining bool) {
	behind := map[model.NodeID][]HostLoad{}
	for _, h := range hosts {
		if h.Late > 0 {
			behind[h.Node] = append(behind[h.Node], h)
		}
	}
	var givers, takers []model.NodeID
	for _, id := range readers {
		switch cpu := contacts[id].Vitals.Progress.CPU; {
		case cpu > fullCPU && len(behind[id]) > 1:
			slices.SortStableFunc(behind[id], func(a, b HostLoad) int { return cmp.Compare(b.Late, a.Late) })
			givers = append(givers, id)
		case cpu < spareCPU:
			takers = append(takers, id)
		}
	}
	if len(givers) == 0 {
		return nil, false
	}
	byCount := func(a, b model.NodeID) int { return cmp.Compare(len(behind[a]), len(behind[b])) }
	for range maxTaken {
		for _, taker := range takers {
			giver := slices.MaxFunc(givers, byCount)
			if len(behind[giver]) > len(behind[taker])+1 {
				h := behind[giver][0]
				behind[giver], behind[taker] = behind[giver][1:], append(behind[taker], h)
				moves = append(moves, state.Assignment{Host: h.ID, Node: taker})
			}
		}
	}
	return moves, true
}
