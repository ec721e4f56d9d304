package mst

// Thin returns the few of the sorted keys that decide what a proof looks like when a record is added at the end of a collection:
// those in the nodes on the way there, and a neighbour on each side, so that no subtree beside the way becomes empty.
// A tree of these gives proofs of the same shape as a tree of all.
func Thin(keys []Key, heights []uint8) []Key {
	keep := make([]bool, len(keys))
	climb := func(from, step int) {
		for i, level := from, uint8(0); i >= 0 && i < len(keys); i += step {
			if heights[i] >= level {
				level = heights[i]
				keep[max(0, i-1)], keep[i], keep[min(i+1, len(keys)-1)] = true, true, true
			}
		}
	}
	for i, key := range keys {
		if i == len(keys)-1 || keys[i+1]>>tidBits != key>>tidBits {
			climb(i, -1)
			climb(i+1, 1)
		}
	}
	var kept []Key
	for i, key := range keys {
		if keep[i] {
			kept = append(kept, key)
		}
	}
	return kept
}
