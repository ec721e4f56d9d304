package main

import (
	"fmt"
	"os"
	"strings"

	"driftwood.example/driftwood/internal/sim/certs"
)

type certsCommand struct {
	Dir  string `arg:"" type:"path" help:"Where the files go."`
	Name string `default:"localhost" help:"The name or IP address at which consumers reach this relay."`
}

func (c *certsCommand) Run() error {
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	files, err := certs.Write(c.Dir, c.Name)
	if err != nil {
		return err
	}
	_, err = fmt.Printf("Start the relay with %s and %s\n", files.Env(), strings.Join(files.Flags(), " "))
	return err
}
