package plan

import (
	"slices"

	"driftwood.example/driftwood/internal/cluster/model"
)

// spread adds candidates to those chosen until there are n, each from a zone that has the fewest so far. The earliest wins a tie.
func spread(chosen []*model.Node, n int, candidates ...[]*model.Node) []*model.Node {
	for len(chosen) < n {
		next := loneliest(chosen, candidates)
		if next == nil {
			break
		}
		chosen = append(chosen, next)
	}
	return chosen
}

func loneliest(chosen []*model.Node, candidates [][]*model.Node) (best *model.Node) {
	fewest := len(chosen) + 1
	for _, some := range candidates {
		for _, c := range some {
			switch company := model.Count(chosen, c.SharesZone); {
			case company == 0:
				return c
			case company < fewest && !slices.Contains(chosen, c):
				best, fewest = c, company
			}
		}
	}
	return best
}

func idsOf(nodes []*model.Node) (ids []model.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.ID)
	}
	return ids
}
