package model

import (
	"maps"
	"slices"
)

// KeepWishes has the last --keep-records that each member was given, which is empty for one that never had any.
type KeepWishes map[NodeID]KeepWish

// Grant returns the patterns that are to be kept, and the wishes that are to be remembered.
// It takes those of the members that are heard now, and whether no other is away.
//
// A pattern is dropped only by an order: a member has changed to none, or to a list that no longer has it, and no other asks for it.
// A member that is new, has left or has lost its flag gives no order. Orders wait while any is away.
func (last KeepWishes) Grant(kept Patterns, heard KeepWishes, allHeard bool) (wanted Patterns, next KeepWishes) {
	wanted, next = slices.Clone(kept), KeepWishes{}
	if !allHeard {
		maps.Copy(next, last)
	} else if len(last) == 0 && !slices.Contains(slices.Collect(maps.Values(heard)), "") {
		wanted = nil // whoever had asked for the rest has changed its flag
	}
	for id, wish := range heard {
		former, known := last[id]
		ends := func(pattern string) bool {
			return wish == keepNone || former.Patterns().Cover(pattern) && !wish.Patterns().Cover(pattern)
		}
		switch next[id] = wish; {
		case !known || wish == former:
		case wish == "" || !allHeard && slices.ContainsFunc(kept, ends):
			next[id] = former
		default:
			wanted = slices.DeleteFunc(wanted, ends)
		}
	}
	for id, wish := range next {
		wanted = append(append(wanted, wish.Patterns()...), heard[id].Patterns()...)
	}
	if len(wanted) == 0 {
		return nil, nil
	}
	return wanted.Disjoint(), next
}
