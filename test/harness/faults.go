package harness

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/kernel"
)

// Everything here skips the test unless it is simulated.

// Machine returns the machine of a node that has been started, or of any server of the test, by a URL or an address.
func Machine(t *testing.T, address string) *kernel.Machine {
	t.Helper()
	NeedsSimulation(t)
	machine := world.Owner(portOf(t, address))
	require.NotNil(t, machine, "nothing has listened at %s", address)
	return machine
}

// Callers returns the machines that have a connection to a server.
func Callers(t *testing.T, address string) []*kernel.Machine {
	NeedsSimulation(t)
	return world.Callers(portOf(t, address))
}

func portOf(t *testing.T, address string) uint16 {
	_, port, err := net.SplitHostPort(strings.TrimPrefix(address, "http://"))
	require.NoError(t, err)
	return netip.MustParseAddrPort("127.0.0.1:" + port).Port()
}

// Machine has the node's clock and disk, which may be set before it starts.
func (n *Node) Machine(t *testing.T) *kernel.Machine {
	t.Helper()
	NeedsSimulation(t)
	return n.machine
}

// CutPower is Kill, but it loses some or all of what is not synced, and the node's peers hear nothing.
func (n *Node) CutPower(t *testing.T) {
	t.Helper()
	NeedsSimulation(t)
	n.expected.Store(true)
	n.child.(simulatedChild).CutPower()
}

// SetOneWay changes the links from some addresses to others, which are given as for Machine.
func SetOneWay(t *testing.T, link kernel.Link, from, to []string) {
	t.Helper()
	Tell("the links from %v to %v are %+v", from, to, link)
	for _, a := range from {
		for _, b := range to {
			if Machine(t, a) != Machine(t, b) {
				world.SetLink(Machine(t, a), Machine(t, b), link)
			}
		}
	}
}

// SetClientLinks sets the way from a node to those who are connected to its public port.
func (n *Node) SetClientLinks(t *testing.T, link kernel.Link) {
	t.Helper()
	Tell("the links from %s to its clients are %+v", n.Listen, link)
	for _, client := range Callers(t, n.Listen) {
		world.SetLink(n.machine, client, link)
	}
}

// SetLinks is SetOneWay in both directions.
func SetLinks(t *testing.T, link kernel.Link, side, others []string) {
	t.Helper()
	SetOneWay(t, link, side, others)
	SetOneWay(t, link, others, side)
}

// Cut parts one address from others. The test itself still reaches all.
func Cut(t *testing.T, address string, others ...string) {
	t.Helper()
	SetLinks(t, kernel.Link{Cut: true}, []string{address}, others)
}

// Mend makes every link sound.
func Mend(t *testing.T) {
	NeedsSimulation(t)
	Tell("all links are mended")
	world.MendLinks()
}

// Addresses are those of nodes, such as a zone's, for the functions above.
func Addresses(nodes ...*Node) []string {
	addresses := make([]string, 0, len(nodes))
	for _, n := range nodes {
		addresses = append(addresses, n.Listen)
	}
	return addresses
}

// Leap lets hours or days pass for little real time. The nodes sleep through them with their clocks running, and
// wake after each step for long enough to act on it. To them each step is a pause of the whole relay, which
// brings sweeps and retries due but does not count towards the retention.
func Leap(t *testing.T, length, step time.Duration, nodes ...*Node) {
	t.Helper()
	NeedsSimulation(t)
	const awake = 5 * time.Second
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(awake) {
		var resumes []func()
		for _, n := range nodes {
			resumes = append(resumes, n.Pause())
		}
		time.Sleep(min(step, time.Until(end)))
		for _, resume := range resumes {
			resume()
		}
		AwaitHealth(t, nodes...)
	}
}
