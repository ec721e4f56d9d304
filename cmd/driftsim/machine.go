package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/scenario"
)

type machineCommand struct {
	scenarioFlags
	Index    *int     `placeholder:"N" help:"Which machine this is, from 0. Without it, the machines that the scenario needs are listed."`
	Names    []string `default:"node%d" help:"The machines' names in order, or one name with %d for the index."`
	Port     int      `default:"4000" help:"The first port on every machine."`
	RelayBin string   `type:"path" default:"bin/driftwood" placeholder:"FILE" help:"The relay program."`
	Data     string   `type:"existingdir" default:"." placeholder:"DIR" help:"Where this machine's data goes. A relay finds it there again when it is restarted."`
	Imported bool     `help:"The relay's folders hold a cluster that has imported the directory and done nothing else."`
	JSON     string   `type:"path" placeholder:"FILE" help:"Where the coordinator also writes the results, as JSON."`
	Flags    []string `arg:"" optional:"" help:"After --, more flags for every node of the relay."`
}

// Run does one machine's job. The relay's nodes come first, then the network's parts, the consumers and the coordinator.
func (c *machineCommand) Run() error {
	s, err := c.read()
	if err != nil {
		return err
	}
	firstPart := len(s.Relay.EachNode())
	firstConsumers := firstPart + s.Machines.Network
	coordinator := firstConsumers + s.Machines.Consumers
	if len(c.Names) != coordinator+1 && (len(c.Names) != 1 || strings.Count(c.Names[0], "%d") != 1) {
		return fmt.Errorf("--names is %q, and must be %d names, or one that holds %%d once", strings.Join(c.Names, ","), coordinator+1)
	}
	if c.Index == nil {
		return c.list(s)
	}
	if os.Getenv("DRIFTWOOD_ADMIN_PASSWORD") == "" || firstPart > 1 && os.Getenv("DRIFTWOOD_CLUSTER_SECRET") == "" {
		return errors.New("set DRIFTWOOD_ADMIN_PASSWORD and DRIFTWOOD_CLUSTER_SECRET, to the same values on every machine")
	}
	var names, addresses, edges, others []string
	for i := range coordinator {
		names = append(names, c.name(i))
		addresses = append(addresses, net.JoinHostPort(c.name(i), strconv.Itoa(c.Port)))
	}
	parts := addresses[firstPart:firstConsumers]
	relay := launch.NewSpread(launch.Options{Binary: c.RelayBin, Scenario: s, Directory: certs.URL(parts[0], s.Network.TLS), Data: c.Data}, names, c.Port)
	for _, node := range relay.Members() {
		if node.Edge {
			edges = append(edges, node.URL)
		} else {
			others = append(others, node.URL)
		}
	}
	switch i := *c.Index; {
	case i < 0 || i > coordinator:
		return fmt.Errorf("--index is %d, and the scenario's machines are 0 to %d", i, coordinator)
	case i < firstPart:
		return relay.Become(i, c.Flags)
	case i < firstConsumers:
		return (&networkCommand{scenarioFlags: c.scenarioFlags, Parts: parts, Part: i - firstPart, Data: c.Data}).Run()
	case i < coordinator:
		return (&consumersCommand{Listen: addresses[i], Relay: edges}).Run()
	}
	if !c.Imported {
		if err := relay.Create(context.Background()); err != nil {
			return err
		}
	}
	return (&runCommand{
		scenarioFlags: c.scenarioFlags, Relay: edges, Measure: others, Parts: parts, Consumers: addresses[firstConsumers:],
		NoFaults: true, Data: c.Data, JSON: c.JSON, restored: c.Imported,
	}).Run()
}

func (c *machineCommand) name(i int) string {
	if len(c.Names) > 1 {
		return c.Names[i]
	}
	return strings.Replace(c.Names[0], "%d", strconv.Itoa(i), 1)
}

func (c *machineCommand) list(s *scenario.Scenario) error {
	table, next := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0), 0
	fmt.Fprintln(table, "first\tmachines\tcores each\tjob")
	row := func(count, cores int, job string) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", c.name(next), count, cores, job)
		next += count
	}
	for _, group := range s.Relay.Nodes {
		roles := slices.DeleteFunc(slices.Clone(scenario.Roles), func(role string) bool { return !group.Has(role) })
		row(max(1, group.Count), cmp.Or(group.Cores, s.Machines.Cores), "relay: "+strings.Join(roles, ", "))
	}
	row(s.Machines.Network, s.Machines.Cores, "hosts, and on the first the directory")
	row(s.Machines.Consumers, s.Machines.Cores, "consumers")
	row(1, s.Machines.Cores, "coordinator")
	return table.Flush()
}
