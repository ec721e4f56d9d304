package rpc

import (
	"net"
	"slices"
)

// Yielding returns the weights of the connections that yield, for each peer.
func (n *Network) Yielding() map[string][]int {
	n.peers.mu.Lock()
	defer n.peers.mu.Unlock()
	all := map[string][]int{}
	for addr, p := range n.peers.byAddr {
		p.mu.Lock()
		all[addr] = nil
		for _, path := range p.paths {
			all[addr] = append(all[addr], path.weight)
		}
		p.mu.Unlock()
		slices.Sort(all[addr])
	}
	return all
}

const HandshakeTimeout = handshakeTimeout

var TLSConfig = tlsConfig

// NewOfVersion5 returns a network whose handshake is that of the fifth release.
func NewOfVersion5(listener net.Listener, secret string) (*Network, error) {
	config, err := tlsConfig(secret)
	if err != nil {
		return nil, err
	}
	config.NextProtos = []string{"h2"}
	return serve(listener, listener.Addr().String(), config), nil
}
