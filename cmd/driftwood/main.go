// Driftwood is a relay for the AT Protocol, and its operator's commands.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"driftwood.example/driftwood/internal/cli"
)

// version is set by the release build.
var version = "dev"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	cli.Run(ctx, cli.Version(version), os.Args[1:])
}
