package rpc

// Reads rises whenever something comes on the connection of a lane to a peer. It is 0 while there is none.
func (n *Network) Reads(addr string, lane Lane) uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.links[route{addr, lane}]; l != nil && l.carrier != nil {
		return l.carrier.Reads()
	}
	return 0
}
