package network

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"strconv"
	"strings"
	"syscall"

	"driftwood.example/driftwood/internal/sim/network/layout"
)

// address is where a part or a host is found. Port 0 stands for any free one.
type address struct {
	name string
	port int
}

func (a address) String() string { return net.JoinHostPort(a.name, strconv.Itoa(a.port)) }

func parseAddress(text string) (address, error) {
	bare := strings.TrimSuffix(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "http://"), "/")
	name, portText, err := net.SplitHostPort(bare)
	if err != nil {
		return address{}, fmt.Errorf("part %q must be NAME:PORT: %w", text, err)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || name == "" {
		return address{}, fmt.Errorf("part %q must be NAME:PORT, with a port up to 65535", text)
	}
	return address{name, int(port)}, nil
}

func parseParts(opts Options) ([]address, error) {
	parts := make([]address, len(opts.Parts))
	for i, text := range opts.Parts {
		var err error
		if parts[i], err = parseAddress(text); err != nil {
			return nil, err
		}
		if parts[i].port == 0 && len(parts) > 1 {
			return nil, fmt.Errorf("part %q needs a port, so that the other parts can name its hosts", text)
		}
	}
	if len(parts) == 0 {
		parts = []address{{name: "localhost"}}
	}
	if opts.Part < 0 || opts.Part >= len(parts) {
		return nil, fmt.Errorf("there is no part %d: the parts are numbered 0 to %d", opts.Part, len(parts)-1)
	}
	return parts, nil
}

// hostAddresses gives each part's hosts the ports after the part's own.
func hostAddresses(plan *layout.Plan, parts []address) ([]address, error) {
	hosts := make([]address, plan.Hosts())
	taken := map[address]bool{}
	for _, part := range parts {
		if taken[part] {
			return nil, fmt.Errorf("two parts have the address %s", part)
		}
		taken[part] = true
	}
	for i := range hosts {
		part := parts[plan.Part(uint32(i))]
		hosts[i] = part
		if plan.IsWeb(plan.First(uint32(i))) && part.name != "localhost" && part.name != "127.0.0.1" {
			return nil, fmt.Errorf("network.web_accounts needs parts named localhost, and one is %s: a did:web has a port only there", part)
		}
		if part.port == 0 {
			continue
		}
		hosts[i].port += 1 + i/len(parts)
		if hosts[i].port > math.MaxUint16 || taken[hosts[i]] {
			return nil, fmt.Errorf("part %s needs the %d ports after its own for its hosts, and %d is out of range or another part's",
				part, (len(hosts)+len(parts)-1)/len(parts), hosts[i].port)
		}
	}
	return hosts, nil
}

// listener is a port with the host that answers on it, or -1 for the part's own port.
type listener struct {
	net.Listener
	host int
}

// listen opens the part's own port and its hosts', on one address, and fills in the ports that were left free.
func (n *Network) listen(ctx context.Context, hosts []address) error {
	own := &n.parts[n.opts.Part]
	if err := checkFileLimit(len(hosts) / len(n.parts)); err != nil {
		return err
	}
	ips, err := net.DefaultResolver.LookupIP(ctx, "ip4", cmp.Or(n.opts.Bind, own.name))
	if err != nil {
		return fmt.Errorf("find the address to listen on: %w", err)
	}
	open := func(a *address, host int) error {
		l, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: ips[0], Port: a.port})
		if err != nil {
			return err
		}
		a.port = l.Addr().(*net.TCPAddr).Port
		n.listeners = append(n.listeners, listener{l, host})
		return nil
	}
	for i := n.opts.Part; i < len(hosts); i += len(n.parts) {
		if err := open(&hosts[i], i); err != nil {
			return fmt.Errorf("open host %d: %w", i, err)
		}
	}
	return open(own, -1)
}

// checkFileLimit refuses a part that would run out of files only once a relay connects.
func checkFileLimit(hosts int) error {
	const filesPerHost, spare = 2, 256
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	if need := uint64(hosts*filesPerHost + spare); need > limit.Cur {
		return fmt.Errorf("%d hosts need %d open files, and the limit is %d: use more parts", hosts, need, limit.Cur)
	}
	return nil
}
