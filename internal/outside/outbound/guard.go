package outbound

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"github.com/bluesky-social/indigo/util/ssrf"
)

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// neverDialled lists cloud metadata services outside the link-local ranges, and
// the IPv6 ranges that can wrap any IPv4 address.
var neverDialled = []netip.Prefix{
	netip.MustParsePrefix("100.100.100.200/32"),
	netip.MustParsePrefix("168.63.129.16/32"),
	netip.MustParsePrefix("192.0.0.192/32"),
	netip.MustParsePrefix("fd00:ec2::/32"),
	netip.MustParsePrefix("fd20:ce::254/128"),
	netip.MustParsePrefix("64:ff9b::/32"),
	netip.MustParsePrefix("2001::/32"),
	netip.MustParsePrefix("2002::/16"),
}

// guard decides which addresses may be dialled.
type guard struct{ allowPrivate bool }

func (g guard) check(target netip.AddrPort) error {
	addr := target.Addr().Unmap().WithZone("")
	switch {
	case !addr.IsGlobalUnicast() && !addr.IsLoopback(),
		slices.ContainsFunc(neverDialled, func(p netip.Prefix) bool { return p.Contains(addr) }):
		return fmt.Errorf("%w: %s is link-local or reserved", ErrForbiddenAddress, addr)
	case g.allowPrivate:
		return nil
	case !ssrf.IsPublicIPAddress(addr.AsSlice()):
		return fmt.Errorf("%w: %s is not public, and --allow-private-hosts is off", ErrForbiddenAddress, addr)
	case target.Port() != 80 && target.Port() != 443:
		return fmt.Errorf("%w: port %d is neither 80 nor 443", ErrForbiddenAddress, target.Port())
	}
	return nil
}

// dialer checks each address after DNS and just before connecting, so neither a
// redirect nor a name whose answer changes can get around the check.
func (g guard) dialer(fake dialFunc) dialFunc {
	if fake != nil {
		return func(ctx context.Context, network, address string) (net.Conn, error) {
			if target, err := netip.ParseAddrPort(address); err == nil {
				if err := g.check(target); err != nil {
					return nil, err
				}
			}
			return fake(ctx, network, address)
		}
	}
	dialer := &net.Dialer{Timeout: dialTimeout, Control: func(_, address string, _ syscall.RawConn) error {
		target, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		return g.check(target)
	}}
	return dialer.DialContext
}
