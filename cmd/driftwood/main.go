// Driftwood is a relay for the AT Protocol, and its operator's commands.
package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"driftwood.example/driftwood/internal/cli"
	"driftwood.example/driftwood/internal/system/machine"
)

// build is set by the release build, and names its commit.
var build string

func main() {
	hangUps := make(chan os.Signal, 1)
	if slices.Contains(os.Args, "serve") {
		machine.SlackenTimers()
		signal.Notify(hangUps, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	cli.Run(ctx, cli.VersionOf(build), os.Args[1:], hangUps)
}
