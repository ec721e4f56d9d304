package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"syscall"

	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/worker"
)

type networkCommand struct {
	scenarioFlags
	Parts []string `required:"" placeholder:"NAME:PORT" help:"Every part, in the same order everywhere. Each uses PORT, and one port after it for each of its hosts."`
	Part  int      `help:"Which of them this is, from 0. Part 0 serves the directory."`
	Bind  string   `placeholder:"IP" help:"The address to listen on. The default is that of the part's NAME."`
	Data  string   `type:"existingdir" placeholder:"DIR" help:"Where the hosts' replay window overflows to. The default is the temporary folder."`
	Stay  bool     `help:"Go on serving after the run has ended."`
}

func (c *networkCommand) Run() error {
	s, err := c.read()
	if err != nil {
		return err
	}
	spareMemory(s)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	exit := func() {
		if !c.Stay {
			stop()
		}
	}
	part, err := worker.StartPart(ctx, s, network.Options{Parts: c.Parts, Part: c.Part, Bind: c.Bind, Dir: c.Data}, exit)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "part %d of %d is ready; the directory is %s\n", c.Part, len(c.Parts), part.DirectoryURL())
	<-ctx.Done()
	return part.Close()
}

type consumersCommand struct {
	Listen string   `required:"" placeholder:"NAME:PORT" help:"Where the coordinator reaches this process."`
	Relay  []string `required:"" placeholder:"URL" help:"The edges to read from."`
}

func (c *consumersCommand) Run() error {
	edges, err := relayURLs(c.Relay)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	fmt.Fprintln(os.Stderr, "waiting for a coordinator on", listener.Addr())
	return worker.ServeConsumers(ctx, listener, edges)
}
