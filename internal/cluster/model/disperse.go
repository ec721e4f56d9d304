package model

import "slices"

// Disperse adds candidates to those chosen until there are n, each from a zone that has the fewest so far. The earliest wins a tie.
func Disperse(chosen []*Node, n int, candidates ...[]*Node) []*Node {
	for len(chosen) < n {
		next := loneliest(chosen, candidates)
		if next == nil {
			break
		}
		chosen = append(chosen, next)
	}
	return chosen
}

func loneliest(chosen []*Node, candidates [][]*Node) (best *Node) {
	fewest := len(chosen) + 1
	for _, some := range candidates {
		for _, c := range some {
			switch company := Count(chosen, c.SharesZone); {
			case company == 0:
				return c
			case company < fewest && !slices.Contains(chosen, c):
				best, fewest = c, company
			}
		}
	}
	return best
}
