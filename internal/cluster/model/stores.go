package model

// LacksStores reports that too few stores are up and have room for any event to be saved.
func (v *View) LacksStores() bool {
	usable := 0
	for _, n := range v.Nodes {
		if n.Takes(Store) && !n.Full {
			usable++
		}
	}
	return usable < v.SyncCopies
}

// Workspace is what a store of some capacity keeps from new events, so that it can rewrite when it is full.
func Workspace(capacity int64) int64 { return min(1<<30, capacity/8) }
