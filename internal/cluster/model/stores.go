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
