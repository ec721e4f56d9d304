// Window times replays of a long window by real nodes. See README.md.
package main

import (
	"log"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Make   maker    `cmd:"" help:"Write a window."`
		Replay replayer `cmd:"" help:"Replay it, and check every message."`
		Bucket bucket   `cmd:"" help:"Serve a folder as a bucket that is far away."`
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
