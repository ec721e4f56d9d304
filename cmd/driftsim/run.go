package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"driftwood.example/driftwood/internal/sim/drive"
	"driftwood.example/driftwood/internal/sim/report"
	"driftwood.example/driftwood/internal/sim/scenario"
)

type runCommand struct {
	scenarioFlags
	RelayBin    string   `xor:"relay" required:"" type:"existingfile" placeholder:"FILE" help:"Launch this relay program on loopback, with the scenario's nodes."`
	UpgradeFrom string   `type:"existingfile" placeholder:"FILE" help:"Launch this older relay program first. Each node changes to --relay-bin when a fault restarts it."`
	Relay       []string `xor:"relay" required:"" placeholder:"URL" help:"Drive a relay that already runs, through these edges. Its admin password is read from DRIFTWOOD_ADMIN_PASSWORD."`
	Measure     []string `placeholder:"URL" help:"That relay's other nodes, whose CPU time and memory count too."`
	Listen      string   `xor:"network" placeholder:"NAME:PORT" help:"Serve the directory here, and the hosts on the ports after it. The default is free ports."`
	Parts       []string `xor:"network" placeholder:"NAME:PORT" help:"Use these 'driftsim network' processes."`
	Consumers   []string `placeholder:"NAME:PORT" help:"Use these 'driftsim consumers' processes."`
	NoFaults    bool     `help:"Leave out the scenario's process faults."`
	Data        string   `type:"existingdir" placeholder:"DIR" help:"Where the relay's data goes while the run lasts. The default is the temporary folder."`
	HostsData   string   `type:"existingdir" placeholder:"DIR" help:"Where the hosts' replay window goes, if not beside that."`
	Imported    string   `type:"path" placeholder:"DIR" help:"Keep a lone relay's import of the directory here, and start from it in later runs. It needs --listen."`
	Logs        string   `type:"path" placeholder:"DIR" help:"Where the logs of launched processes are kept. The default is a new temporary folder."`
	JSON        string   `type:"path" placeholder:"FILE" help:"Also write the results here, as JSON."`

	restored bool
}

func (c *runCommand) Run() error {
	opts, err := c.options()
	if err != nil {
		return err
	}
	spareMemory(opts.Scenario)
	if opts.Logs == "" {
		if opts.Logs, err = os.MkdirTemp("", "driftsim-logs-"); err != nil {
			return err
		}
		defer os.Remove(opts.Logs) // it stays if it holds a log
	}
	ctx, abort := context.WithCancelCause(context.Background())
	defer abort(nil)
	opts.EndEarly = watchSignals(abort)
	result, err := drive.Run(ctx, opts)
	if err != nil {
		return err
	}
	if err := errors.Join(result.WriteText(os.Stdout), c.writeJSON(result)); err != nil {
		return err
	}
	if len(result.Violations) > 0 {
		return errViolations
	}
	return nil
}

func (c *runCommand) options() (drive.Options, error) {
	s, err := c.read()
	if err != nil {
		return drive.Options{}, err
	}
	if c.NoFaults {
		s.Faults, s.RandomFaults = nil, scenario.RandomFaults{}
	}
	edges, edgesErr := relayURLs(c.Relay)
	others, othersErr := relayURLs(c.Measure)
	self, selfErr := os.Executable()
	if err := errors.Join(edgesErr, othersErr, selfErr); err != nil {
		return drive.Options{}, err
	}
	if c.Logs != "" {
		err = os.MkdirAll(c.Logs, 0o755)
	}
	return drive.Options{
		Scenario: s, RelayBinary: c.RelayBin, FirstBinary: c.UpgradeFrom, Edges: edges, OtherNodes: others, Password: os.Getenv("DRIFTWOOD_ADMIN_PASSWORD"),
		Parts: c.Parts, Consumers: c.Consumers, Listen: c.Listen, PartCommand: append([]string{self, "network"}, c.args(s)...),
		Data: c.Data, HostsData: c.HostsData, Logs: c.Logs, Imported: c.Imported, Restored: c.restored, Progress: os.Stderr,
	}, err
}

// spareMemory collects sooner in a long run. Its heap is mostly frames and records, which stay and hold no pointers.
func spareMemory(s *scenario.Scenario) {
	if s.Load.Length() > 5*time.Minute {
		debug.SetGCPercent(25)
	}
}

// watchSignals returns a channel that the first Ctrl-C closes. A second one, or any other request to end, aborts the run.
func watchSignals(abort context.CancelCauseFunc) <-chan struct{} {
	signals, endEarly := make(chan os.Signal, 2), make(chan struct{})
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	go func() {
		if <-signals == os.Interrupt {
			fmt.Fprintln(os.Stderr, "\nending the load and judging the run; press Ctrl-C again to quit at once")
			close(endEarly)
			<-signals
		}
		abort(errors.New("interrupted"))
	}()
	return endEarly
}

func (c *runCommand) writeJSON(result *report.Report) error {
	if c.JSON == "" {
		return nil
	}
	text, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(c.JSON, append(text, '\n'), 0o644)
}
