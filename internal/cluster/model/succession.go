package model

// InheritsSeatOf reports whether n is a spare that runs at the address of a voter which is down.
func (n Node) InheritsSeatOf(voter Node) bool {
	return voter.Voter && voter.Down && n.Addr == voter.Addr && !n.Voter && !n.Down && !n.Draining && n.Roles.Has(Sequencer)
}

// StoodInFor reports whether n replaced a node that runs at that address again, as after a start on an unmounted disk.
func (n Node) StoodInFor(own Node) bool {
	return n.Succeeds == own.ID && n.Addr == own.Addr && !own.Down
}
