package main

import (
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/role/sequencer"
)

type restoreCommand struct {
	Data string `required:"" type:"path" placeholder:"DIR" help:"The stopped node's data folder."`
}

func (restoreCommand) Help() string {
	return `An old disk may lack events that consumers have seen, and their seqs must never
be used again. At its next start the node becomes the only voter, and its seq
jumps above any that it can have reached.

In a cluster, use this only when most voters are lost for good:

  1. Stop every node.
  2. Run this on the voter that was last in touch with the lost ones.
  3. Delete the "sequencer" folder of every other node. A lost one that turns
     up later must not start until that is done, or it can lead a second feed.
  4. Start the nodes, and new ones in place of the lost. The feed waits until
     two stores are up, in a cluster that had two.`
}

func (c *restoreCommand) Run() error {
	if !datadir.Exists(c.Data) {
		return fmt.Errorf("%s is not a driftwood data folder", c.Data)
	}
	dir, err := datadir.Open(c.Data)
	if err != nil {
		return err
	}
	if err := errors.Join(c.prepare(dir), dir.Close()); err != nil {
		return err
	}
	_, err = fmt.Println("Restored. Start the node as usual.")
	return err
}

func (c *restoreCommand) prepare(dir *datadir.Dir) error {
	// An empty state knows of no extent, so the stores would delete them all.
	if err := sequencer.Inspect(dir.Path(datadir.SequencerFolder)); err != nil {
		return fmt.Errorf("%s cannot be restored: %w; run this on a node that was a voter", c.Data, err)
	}
	dir.ForceAlone = true
	return dir.Save()
}
