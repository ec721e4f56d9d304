package mst

import "driftwood.example/driftwood/internal/atproto/cid"

// Sorted gives the root of a tree whose keys come in rising order. It holds one node of each level. The zero value is the empty tree.
type Sorted struct{ levels []*level }

// level is the last node at one height.
type level struct {
	memory
	node
}

// Add takes a key above all earlier ones.
func (s *Sorted) Add(key []byte, value cid.Link) {
	height := KeyHeight(key)
	for len(s.levels) <= height {
		s.levels = append(s.levels, new(level))
	}
	s.closeBelow(height)
	l := s.levels[height]
	l.node.entries = append(l.node.entries, entry{key: l.keep(key), value: l.keep(value)})
}

// closeBelow makes each lower node the last child of the one above it.
func (s *Sorted) closeBelow(height int) {
	for i, l := range s.levels[:height] {
		if above := s.levels[i+1]; len(l.node.entries) > 0 || !l.left.isEmpty() {
			sum := l.close()
			above.child(len(above.node.entries)).cid = above.keep(sum[:]).from
		}
	}
}

func (l *level) close() cid.CID {
	sum := cid.Sum(l.encode(nil, &l.node))
	l.reset()
	l.node = node{entries: l.node.entries[:0]}
	return sum
}

// Root must be the last call.
func (s *Sorted) Root() cid.CID {
	top := len(s.levels) - 1
	if top < 0 {
		return EmptyRoot
	}
	s.closeBelow(top)
	return s.levels[top].close()
}
