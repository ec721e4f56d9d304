package rpc

const HandshakeTimeout = handshakeTimeout

var TLSConfig = tlsConfig
