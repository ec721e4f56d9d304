package operator

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

// download is an answer that is read as it comes, for however long that takes.
type download func(io.Reader) error

type backupCommand struct {
	connection
	File string `arg:"" type:"path" help:"Where to save it. An earlier backup there is replaced once the new one is whole."`
}

func (*backupCommand) Help() string {
	return "It holds hosts, cursors, accounts, bans, limits, takedowns, redactions and the list of the window's files. The events stay in the stores or the bucket."
}

func (c *backupCommand) Run(ctx context.Context) error {
	draft, err := os.CreateTemp(filepath.Dir(c.File), filepath.Base(c.File)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	defer draft.Close()
	err = c.get(ctx, "/admin/backup", nil, download(func(body io.Reader) error {
		file, err := gzip.NewReader(io.TeeReader(body, draft))
		if err == nil {
			_, err = io.Copy(io.Discard, file) // which checks its sum and its end
		}
		if err != nil {
			return fmt.Errorf("the backup is not whole, and was not kept: %w", err)
		}
		return draft.Sync()
	}))
	if err != nil {
		return err
	}
	if err := errors.Join(os.Rename(draft.Name(), c.File), volume.SyncFolder(vfs.Default, filepath.Dir(c.File))); err != nil {
		return err
	}
	return c.done("saved", c.File)
}
