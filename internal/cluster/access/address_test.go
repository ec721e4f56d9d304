package access

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientAddress(t *testing.T) {
	trusted := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for _, c := range []struct {
		peer, want string
		forwarded  []string
	}{
		{"203.0.113.9:1", "203.0.113.9", []string{"198.51.100.1"}},
		{"10.0.0.1:1", "10.0.0.1", nil},
		{"10.0.0.1:1", "198.51.100.1", []string{"192.0.2.1, 198.51.100.1"}},
		{"10.0.0.1:1", "198.51.100.1", []string{"192.0.2.1", "198.51.100.1:4711,10.0.0.2"}},
		{"[::ffff:10.0.0.1]:1", "2001:db8::1", []string{"[2001:db8::1]:80"}},
		{"10.0.0.1:1", "10.0.0.1", []string{"192.0.2.1, unknown"}},
	} {
		request := &http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": c.forwarded}}
		require.Equal(t, c.want, ClientAddress(request, trusted).String(), "%+v", c)
	}
}
