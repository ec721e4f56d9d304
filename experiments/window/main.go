// Window times replays of a long window by one real edge. See README.md.
package main

import (
	"log"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Make   maker    `cmd:"" help:"Write a window."`
		Replay replayer `cmd:"" help:"Replay it from a cold edge, and check every message."`
		Edge   server   `cmd:"" hidden:""`
	}
	check(kong.Parse(&commands).Run())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
