// Driftwood is a relay for the AT Protocol, and its operator's commands.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/operator"
)

// version is set by the release build.
var version = "dev"

type commandLine struct {
	Serve serveCommand `cmd:"" help:"Run a node."`
	operator.Commands
	Restore restoreCommand `cmd:"" help:"Prepare a stopped node to go on from a backup, or as the last voter left."`
	Version versionCommand `cmd:"" help:"Print the version."`
}

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Printf("driftwood %s (%s, %s/%s, signatures by %s)\n", version, runtime.Version(), runtime.GOOS, runtime.GOARCH, sig.Backend())
	return err
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	switch {
	case len(os.Args) == 1:
		os.Args = append(os.Args, "--help")
	case os.Args[1] == "help":
		os.Args = append(slices.Delete(os.Args, 1, 2), "--help")
	case os.Args[1] == "--version":
		os.Args[1] = "version"
	}
	command := kong.Parse(new(commandLine),
		kong.Name("driftwood"),
		kong.Description("A relay for the AT Protocol: it reads hosts, verifies every commit, and serves one sequenced feed."),
		kong.DefaultEnvars("DRIFTWOOD"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)
	command.FatalIfErrorf(command.Run())
}
