package operator

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/system/volume"
)

// download is an answer that is read as it comes, for however long that takes.
type download func(io.Reader) error

type backupCommand struct {
	connection
	File string `arg:"" type:"path" help:"Where to save it, or - for standard output. An earlier backup there is replaced once the new one is whole."`
}

func (*backupCommand) Help() string {
	return "It holds hosts, cursors, accounts, bans, limits, takedowns, redactions and the list of the window's files. The events stay in the stores or the bucket."
}

func (c *backupCommand) Run(ctx context.Context) error {
	if c.File == "-" {
		err := c.get(ctx, "/admin/backup", nil, download(func(body io.Reader) error { return c.copyBackup(c.out, body) }))
		if err != nil {
			return fmt.Errorf("the output is not a whole backup: %w", err)
		}
		return nil
	}
	if err := c.save(ctx); err != nil {
		return fmt.Errorf("no backup was saved: %w", err)
	}
	return c.done("saved", c.File)
}

func (c *backupCommand) save(ctx context.Context) error {
	path, err := fileToReplace(c.File)
	if err != nil {
		return err
	}
	return c.get(ctx, "/admin/backup", nil, download(func(body io.Reader) error {
		return volume.Replace(path, func(saved io.Writer) error { return c.copyBackup(saved, body) })
	}))
}

// copyBackup fails unless the backup has its end and its sum.
func (c *backupCommand) copyBackup(to io.Writer, from io.Reader) error {
	file, err := gzip.NewReader(io.TeeReader(from, to))
	if err != nil {
		return err
	}
	if file.Name == wire.FilesNotKept {
		c.warn("the relay may delete files that this backup names, since its voters' disks are full or it is being upgraded: take another later")
	}
	_, err = io.Copy(io.Discard, file)
	return err
}

// fileToReplace follows links, since a rename would replace the link, or a pipe or a device, and leave what it leads to as it was.
func fileToReplace(path string) (string, error) {
	info, err := os.Stat(path)
	switch {
	case err == nil && info.Mode().IsRegular():
		return filepath.EvalSymlinks(path)
	case err == nil:
		return "", fmt.Errorf("%s is not a regular file: give a file's name, or - for standard output", path)
	case !errors.Is(err, fs.ErrNotExist): // a loop of links too
		return "", err
	}
	target, notALink := os.Readlink(path)
	switch {
	case notALink != nil:
		return path, nil
	case filepath.IsAbs(target):
		return fileToReplace(target)
	}
	folder, _ := filepath.Split(path)
	return fileToReplace(folder + target) // Join would take a ".." from the name, and not from where a linked folder leads
}
