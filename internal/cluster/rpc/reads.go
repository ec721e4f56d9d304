package rpc

import "context"

// Reads rises whenever something comes on the connection of a lane to a peer. It is 0 while there is none.
func (n *Network) Reads(addr string, lane Lane) uint64 {
	if c := n.carrierAt(route{addr, lane}); c != nil {
		return c.Reads()
	}
	return 0
}

// Answers rises whenever a part of a reply comes from a peer, on the connection that a call with this context takes.
func (m Method[Q, A]) Answers(ctx context.Context, n *Network, addr string) uint64 {
	to, _ := routeOf(ctx, addr, m.Lane)
	if c := n.carrierAt(to); c != nil {
		return c.meter.answers(m.Name)
	}
	return 0
}

func (n *Network) carrierAt(to route) *carrier {
	n.mu.Lock()
	defer n.mu.Unlock()
	if l := n.links[to]; l != nil {
		return l.carrier
	}
	return nil
}
