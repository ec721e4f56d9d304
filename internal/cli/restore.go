package cli

import (
	"fmt"
	"os"

	"driftwood.example/driftwood/internal/node"
	"driftwood.example/driftwood/internal/node/datadir"
)

type restoreCommand struct {
	Data   string   `required:"" type:"path" placeholder:"DIR" help:"A stopped sequencer's data folder or, with a backup, a new one."`
	Backup *os.File `arg:"" optional:"" help:"A file from 'driftwood backup'. Without it, the folder's own state goes on."`

	FormerVoter bool `help:"Accept the state of a node that had lost its vote, and give up all that came after that."`
}

func (restoreCommand) Help() string {
	return `Use this when most voters are lost for good, or to go back to a backup:

  1. Stop every node.
  2. Delete "sequencer" in each data folder, and keep "extents". Without a
     backup, spare the voter that was last in touch with the lost ones.
  3. Run this for one node: that voter, if there is no backup.
  4. Start the other nodes, new ones in place of the lost, and then that one.

The restored node waits until every --join address has answered that it has no
state. Without a bucket it also waits for all stores but one, since they have
the later takedowns. Each step is safe to repeat. A lost node that turns up later
needs its step 2.`
}

func (c *restoreCommand) Run() error {
	path, err := datadir.BecomeOwner(c.Data)
	if err == nil {
		err = node.Restore(path, c.Backup, c.FormerVoter)
	}
	if err != nil {
		return fmt.Errorf("cannot restore %s: %w", c.Data, err)
	}
	_, err = fmt.Println("Restored. Start the other nodes, and then this one.\n" +
		"If it waits for one that is lost for good, run driftwood cluster skip-recovery --yes on it.")
	return err
}
