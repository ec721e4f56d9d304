package cli

import (
	"fmt"
	"net"
	"net/netip"
	"strings"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/system/bytesize"
)

// byteSize is a flag's value such as 500GB or 384MiB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	n, err := bytesize.Parse(string(text))
	if err != nil {
		return fmt.Errorf("%q is not a size: %w", text, err)
	}
	if n > 0 && n < humanize.MByte/10 {
		return fmt.Errorf("%q is only %d bytes: give a unit, as in 500GB or 384MiB", text, n)
	}
	*s = byteSize(n)
	return nil
}

// prefix is a flag's value that names a network or one address.
type prefix struct{ netip.Prefix }

func (p *prefix) UnmarshalText(text []byte) (err error) {
	value := strings.TrimSpace(string(text))
	if addr, err := netip.ParseAddr(value); err == nil {
		p.Prefix = netip.PrefixFrom(addr, addr.BitLen())
		return nil
	}
	if p.Prefix, err = netip.ParsePrefix(value); err != nil {
		return fmt.Errorf("%q is not an address or a network such as 10.0.0.0/8", value)
	}
	return nil
}

// clusterAddress reads HOST:PORT as people type it.
func clusterAddress(flag, text string) (string, error) {
	addr := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/")
	if _, rest, hasScheme := strings.Cut(addr, "://"); hasScheme {
		addr = rest
	}
	if host, port, err := net.SplitHostPort(addr); err != nil || host == "" || port == "" {
		return "", fmt.Errorf("%s: %q is not HOST:PORT; give a node's cluster address", flag, text)
	}
	return addr, nil
}
