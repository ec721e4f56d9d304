// Package cli is the program's command line.
package cli

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/operator"
)

// Version names the build.
type Version string

// VersionOf numbers a release by the format of its data, and adds the name of a build if there is one.
func VersionOf(build string) Version {
	release := fmt.Sprint("0.", model.NewestVersion)
	if build == "" {
		return Version(release)
	}
	return Version(release + "+" + build)
}

type commandLine struct {
	Serve serveCommand `cmd:"" help:"Run a node."`
	operator.Commands
	Restore restoreCommand `cmd:"" help:"Prepare a stopped node to go on from a backup, or as the last voter left."`
	Version versionCommand `cmd:"" help:"Print the version."`
}

type versionCommand struct{}

func (versionCommand) Run(version Version) error {
	_, err := fmt.Printf("driftwood %s (%s, %s/%s, signatures by %s)\n", version, runtime.Version(), runtime.GOOS, runtime.GOARCH, sig.Backend())
	return err
}

// valueless matches what kong says of a flag that ends the line, or that another flag follows.
var valueless = regexp.MustCompile(`^(--[\w-]+): expected \w+ value but got "(EOL|--)`)

// HangUps has each SIGHUP.
type HangUps <-chan os.Signal

// Run carries out a command line. If that fails, it prints why and ends the process.
func Run(ctx context.Context, version Version, args []string, hangUps HangUps) {
	switch {
	case len(args) == 0:
		args = []string{"--help"}
	case args[0] == "help":
		args = slices.Concat(args[1:], []string{"--help"})
	case args[0] == "--version":
		args = slices.Concat([]string{"version"}, args[1:])
	}
	parser := kong.Must(new(commandLine),
		kong.Name("driftwood"),
		kong.Description("A relay for the AT Protocol: it reads hosts, verifies every commit, and serves one sequenced feed."),
		kong.DefaultEnvars("DRIFTWOOD"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(version, hangUps),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)
	command, err := parser.Parse(args)
	if flag := valueless.FindStringSubmatch(fmt.Sprint(err)); flag != nil {
		parser.Fatalf("%s needs a value: --help says which", flag[1])
	}
	parser.FatalIfErrorf(err)
	command.FatalIfErrorf(command.Run())
}

// unknownVariables names those that look like settings, and that no command reads.
func unknownVariables(app *kong.Application, environment []string) (unknown []string) {
	known := []string{"DRIFTWOOD_ADMIN_PASSWORD", "DRIFTWOOD_OLD_ADMIN_PASSWORD", "DRIFTWOOD_CLUSTER_SECRET", "DRIFTWOOD_PREVIOUS_CLUSTER_SECRET", "DRIFTWOOD_KEY"}
	for _, command := range app.Leaves(false) {
		for _, flag := range slices.Concat(command.AllFlags(false)...) {
			known = append(known, flag.Envs...)
		}
	}
	for _, assignment := range environment {
		if name, _, _ := strings.Cut(assignment, "="); strings.HasPrefix(name, "DRIFTWOOD_") && !slices.Contains(known, name) {
			unknown = append(unknown, name)
		}
	}
	return unknown
}
