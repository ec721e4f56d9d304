package access

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// ClientAddress is the address of whoever made a request. X-Forwarded-For is
// believed, from its end, only as far as trusted proxies wrote it.
func ClientAddress(r *http.Request, trustedProxies []netip.Prefix) netip.Addr {
	client, _ := parseAddress(r.RemoteAddr)
	hops := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	for slices.ContainsFunc(trustedProxies, func(p netip.Prefix) bool { return p.Contains(client) }) {
		comma := strings.LastIndexByte(hops, ',')
		forwarded, ok := parseAddress(strings.TrimSpace(hops[comma+1:]))
		if !ok {
			break
		}
		client, hops = forwarded, hops[:max(comma, 0)]
	}
	return client
}

// parseAddress reads an address with or without a port: proxies write both.
func parseAddress(text string) (netip.Addr, bool) {
	addr, err := netip.ParseAddr(text)
	if err != nil {
		var withPort netip.AddrPort
		withPort, err = netip.ParseAddrPort(text)
		addr = withPort.Addr()
	}
	return addr.Unmap().WithZone(""), err == nil
}

// AddressGroup is what limits count by: an IPv4 address, or the /64 that one
// IPv6 subscriber gets.
func AddressGroup(addr netip.Addr) netip.Prefix {
	return netip.PrefixFrom(addr, min(addr.BitLen(), 64)).Masked()
}

// IsLocal reports whether an address is on the operator's own network, and so may be a proxy or a test.
func IsLocal(addr netip.Addr) bool { return addr.IsLoopback() || addr.IsPrivate() }
