package web

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWithoutAddresses(t *testing.T) {
	for text, want := range map[string]string{
		"waits for 10.0.0.1:2471, node-2.internal:2471 and [fd00::2]:2471":             "waits for [address], [address] and [address]",
		`Get "http://user:pw@replica/export": read tcp 10.1.2.3:5->1.1.1.1:443: reset`: `Get "[address]": read tcp [address]->[address]: reset`,
		"refused to connect: fd00::1 is private":                                       "refused to connect: [address] is private",
		"lookup plc.internal on 10.0.0.2:53: no such host":                             "[address] on [address]: no such host",
	} {
		require.Equal(t, want, WithoutAddresses(text))
	}
	for _, text := range []string{"the disk is full: add room", "HTTP 502 Bad Gateway", "did:plc:2a7ygipkrbh544aqhcav53oy"} {
		require.Equal(t, text, WithoutAddresses(text))
	}
}
