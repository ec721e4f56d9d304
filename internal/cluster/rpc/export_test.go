package rpc

import "net"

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
