package main

import (
	"errors"
	"fmt"
	"time"

	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/role/sequencer"
)

type restoreCommand struct {
	Data string `required:"" type:"path" placeholder:"DIR" help:"The stopped node's data folder."`
}

func (restoreCommand) Help() string {
	return `An old disk may lack events that consumers have seen, and their seqs must never
be used again. At its next start the node becomes the only voter, and its seq
jumps to the time in microseconds, which is above any that it can have reached.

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
	_, err = fmt.Printf("The next seq will be %d or higher. Start the node as usual.\n", dir.FirstSeq)
	return err
}

func (c *restoreCommand) prepare(dir *datadir.Dir) error {
	// An empty state knows of no extent, so the stores would delete them all.
	head, err := sequencer.Inspect(dir.Path(datadir.SequencerFolder))
	if err != nil {
		return fmt.Errorf("%s cannot be restored: %w; run this on a node that was a voter", c.Data, err)
	}
	now := time.Now().UnixMicro()
	if reached := max(head+1, dir.FirstSeq); now <= reached {
		return fmt.Errorf("the seq has reached %d, so a jump to the time in microseconds, %d, would use seqs again: correct the clock", reached, now)
	}
	dir.ForceAlone, dir.FirstSeq = true, now
	return dir.Save()
}
