package main

import (
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/datadir"
)

type restoreCommand struct {
	Data string `required:"" type:"path" placeholder:"DIR" help:"The stopped node's data folder."`
}

func (restoreCommand) Help() string {
	return `An old disk may lack events that consumers have seen, and their seqs must never
be used again. At its next start the node becomes the only voter, and its seq
jumps to the time in microseconds, which is above any that it can have reached.

In a cluster, use this only when most voters are lost for good. Stop every node
first, and empty the "sequencer" folder of any other that has one.`
}

func (c *restoreCommand) Run() error {
	if !datadir.Exists(c.Data) {
		return fmt.Errorf("%s is not a driftwood data folder", c.Data)
	}
	dir, err := datadir.Open(c.Data)
	if err != nil {
		return err
	}
	dir.ForceAlone, dir.FirstSeq = true, time.Now().UnixMicro()
	if err := errors.Join(dir.Save(), dir.Close()); err != nil {
		return err
	}
	_, err = fmt.Printf("The next seq will be %d or higher. Start the node as usual.\n", dir.FirstSeq)
	return err
}
