// Driftsim simulates a network of hosts and consumers around a relay, and checks that the relay keeps its promises.
package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/alecthomas/kong"
)

// Exit codes. Zero means that the checker is clean.
const (
	exitViolations = 1
	exitNoVerdict  = 2
)

var errViolations = errors.New("the checker found violations")

type commands struct {
	Run       runCommand       `cmd:"" help:"Run a scenario against a relay, and judge it."`
	Machine   machineCommand   `cmd:"" help:"Do one machine's job in a run on several. Every machine runs the same command."`
	Network   networkCommand   `cmd:"" help:"Serve one part of a scenario's network, for a run on several machines."`
	Consumers consumersCommand `cmd:"" help:"Serve consumers, for a run on several machines."`
	Frames    framesCommand    `cmd:"" help:"Write a scenario's commits to a file."`
	Certs     certsCommand     `cmd:"" help:"Write the files that a relay needs for a scenario with TLS."`
}

func main() {
	parsed := kong.Parse(&commands{}, kong.Name("driftsim"),
		kong.Description("Simulates hosts and consumers around a relay, and checks that it keeps its promises."))
	switch err := parsed.Run(); {
	case errors.Is(err, errViolations):
		os.Exit(exitViolations)
	case err != nil:
		fmt.Fprintln(os.Stderr, "driftsim:", err)
		os.Exit(exitNoVerdict)
	}
}
