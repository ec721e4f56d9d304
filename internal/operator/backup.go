package operator

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"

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
	err := c.get(ctx, "/admin/backup", nil, download(func(body io.Reader) error {
		return volume.Replace(c.File, func(saved io.Writer) error {
			file, err := gzip.NewReader(io.TeeReader(body, saved))
			if err == nil {
				_, err = io.Copy(io.Discard, file) // which checks its sum and its end
			}
			return err
		})
	}))
	if err != nil {
		return fmt.Errorf("no backup was saved: %w", err)
	}
	return c.done("saved", c.File)
}
