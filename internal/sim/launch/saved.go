package launch

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
)

// SaveData stops a relay of one node, copies its data to a new folder, and starts it again.
func (c *Cluster) SaveData(ctx context.Context, folder string) error {
	n, partial := c.nodes[0], folder+".partial"
	for _, step := range []func() error{
		n.terminate,
		func() error { return os.RemoveAll(partial) },
		func() error { return copyData(partial, n.data) },
		func() error { return os.Rename(partial, folder) },
		func() error { return n.start() },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return c.awaitHealth(ctx, startLimit)
}

// RestoreData puts what SaveData kept where Start, given the same Data, looks for it.
func RestoreData(data, folder string) error { return copyData(filepath.Join(data, "relay0"), folder) }

// copyData syncs, so that writing the copy out does not slow the run.
func copyData(to, from string) error {
	defer syscall.Sync()
	return os.CopyFS(to, os.DirFS(from))
}
