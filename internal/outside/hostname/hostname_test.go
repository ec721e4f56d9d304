package hostname

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublicSpellings(t *testing.T) {
	for want, spellings := range map[string][]string{
		"pds.example.com": {
			"pds.example.com", "PDS.Example.COM", " pds.example.com\r\n", "\ufeffpds.example.com", "pds.example.com.",
			"pds.example.com/", "HTTPS://pds.example.com:443/", "wss://pds.example.com", "http://pds.example.com:80",
			"ws://pds.example.com", "pds.example.com:443", "pds.example.com:0443",
		},
		"xn--bcher-kva.example": {"bücher.example", "https://BÜCHER.example", "xn--bcher-kva.example"},
		"r3--sn.example.com":    {"r3--sn.example.com"},
	} {
		for _, text := range spellings {
			for _, allowPrivate := range []bool{false, true} {
				got, err := Normalize(text, allowPrivate)
				require.NoError(t, err)
				require.Equal(t, want, got, text)
			}
		}
	}
}

func TestPrivateSpellings(t *testing.T) {
	for text, want := range map[string]string{
		"localhost:2583": "localhost:2583", "http://LOCALHOST:2583/": "localhost:2583", "ws://pds3:080": "pds3:80",
		"http://pds": "pds:80", "127.0.0.1:9000": "127.0.0.1:9000", "pds.example.com:8080": "pds.example.com:8080",
	} {
		got, err := Normalize(text, true)
		require.NoError(t, err)
		require.Equal(t, want, got)
		again, err := Normalize(got, true)
		require.NoError(t, err)
		require.Equal(t, got, again)
		_, err = Normalize(text, false)
		require.ErrorContains(t, err, "--allow-private-hosts")
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		"": "1 to 1024", strings.Repeat("a", 2000): "1 to 1024", "localhost": "needs a port", "127.0.0.1": "needs a port",
		"ftp://example.com": "scheme", "example.com/xrpc": "path", "me@example.com": "user name", "example.com:0": "port",
		"example.com:70000": "port", "example.com:x": "port", "exa mple.com": "invalid character", "a_b.example.com": "letters",
		"[::1]:80": "letters", "a..b": "neither", "-a.com": "neither", "127.1:80": "neither", "0x7f000001:80": "neither", "https://": "neither",
	} {
		_, err := Normalize(text, true)
		require.ErrorContains(t, err, cause, text)
	}
}

func TestUnder(t *testing.T) {
	require.True(t, Under("example.com", "example.com"))
	require.True(t, Under("a.b.example.com:8080", "example.com"))
	require.True(t, Under("localhost:1", "localhost:1"))
	require.False(t, Under("localhost:2", "localhost:1"))
	require.False(t, Under("badexample.com", "example.com"))
	require.False(t, Under("example.com", "a.example.com"))
}
