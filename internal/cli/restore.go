package cli

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/internal/outside/bucket"
)

type restoreCommand struct {
	Data   string   `required:"" type:"path" placeholder:"DIR" help:"A stopped sequencer's data folder or, with a backup, a new one."`
	Backup *os.File `arg:"" optional:"" help:"A file from 'driftwood backup'. Without it or --latest, the folder's own state goes on."`

	Latest      bool      `env:"-" help:"Take the newest backup that the relay has saved in its bucket."`
	Before      time.Time `env:"-" placeholder:"TIME" help:"With --latest, take the newest from before a time, such as 2027-01-10T07:00:00Z."`
	Archive     string    `placeholder:"s3://BUCKET/PREFIX" help:"The relay's bucket, for --latest. Keys and endpoint come from the usual AWS variables."`
	FormerVoter bool      `help:"Accept the state of a node that had lost its vote, and give up all that came after that."`
}

func (restoreCommand) Help() string {
	return `Use this when most voters are lost for good, or to go back to a backup:

  1. Stop every node that is left. Delete "sequencer" in its data folder, and
     keep "extents". Without a backup, spare the voter that was last in touch
     with the lost ones.
  2. Run this for one node: that voter, if there is no backup.
  3. Start every node, with new ones in place of the lost.
  4. Run "driftwood cluster finish-restore" with the restored node's --url.

Each step is safe to repeat. A lost node that turns up later needs its step 1.`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	report, err := c.restore(ctx)
	if err != nil {
		return fmt.Errorf("cannot restore %s: %w", c.Data, err)
	}
	_, err = fmt.Print(report)
	return err
}

func (c *restoreCommand) restore(ctx context.Context) (report string, err error) {
	var backup io.Reader
	var source *archive.Archive
	switch {
	case c.Latest && c.Backup != nil:
		return "", errors.New("give either a backup's file or --latest")
	case !c.Latest && !c.Before.IsZero():
		return "", errors.New("--before needs --latest")
	case c.Latest:
		if source, backup, err = c.openLatest(ctx); err != nil {
			return "", err
		}
	case c.Backup != nil:
		backup = c.Backup
	}
	path, err := datadir.BecomeOwner(c.Data)
	if err != nil {
		return "", err
	}
	restored, err := node.Restore(path, backup, c.FormerVoter)
	if errors.Is(err, archive.ErrBackupUnread) || c.Latest && errors.Is(err, gzip.ErrChecksum) {
		return "", fmt.Errorf("%w; try again, or take an earlier one with --before", err)
	} else if err != nil {
		return "", err
	}
	return describeRestore(restored, backup != nil, newestInBucket(ctx, source)), nil
}

// openLatest reads the keys before the process gives up root.
func (c *restoreCommand) openLatest(ctx context.Context) (*archive.Archive, io.Reader, error) {
	if c.Archive == "" {
		return nil, nil, errors.New("--latest needs the relay's --archive")
	}
	b, err := bucket.Open(ctx, c.Archive)
	if err != nil {
		return nil, nil, fmt.Errorf("--archive: %w", err)
	}
	source, err := archive.Discover(ctx, b)
	if err != nil {
		return nil, nil, err
	}
	all, err := source.Backups(ctx)
	if err != nil {
		return nil, nil, err
	}
	fitting := slices.DeleteFunc(slices.Clone(all), func(at time.Time) bool { return !c.Before.IsZero() && !at.Before(c.Before) })
	switch {
	case len(all) == 0:
		return nil, nil, fmt.Errorf("%s has no backup: give a file from driftwood backup, or restore from a voter's folder", b)
	case len(fitting) == 0:
		return nil, nil, fmt.Errorf("the oldest backup in %s is of %s: give --before a later time", b, all[0].Format(time.RFC3339Nano))
	}
	at := fitting[len(fitting)-1]
	fmt.Fprintf(os.Stderr, "reading the backup of %s, one of %d in %s\n", at.Format(time.RFC3339Nano), len(all), b)
	backup, err := source.OpenBackup(ctx, at)
	return source, backup, err
}

// newestInBucket is the seq of its newest event, or 0 if that is not known.
func newestInBucket(ctx context.Context, source *archive.Archive) (newest model.Seq) {
	if source == nil {
		return 0
	}
	objects, _ := source.List(ctx, math.MaxInt64, nil) // it only adds to the report
	for _, object := range objects {
		if object.Size > 0 && !model.IsKeptObject(object.Last) {
			newest = max(newest, object.Last)
		}
	}
	return newest
}

func describeRestore(r node.Restored, fromBackup bool, newestInBucket model.Seq) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Restored the state at seq %d", r.Head)
	if !fromBackup {
		text.WriteString(" or a little later") // its log has yet to be applied
	}
	if !r.At.IsZero() {
		fmt.Fprintf(&text, ", of %s, which is %s old", r.At.UTC().Format(time.RFC3339), max(0, time.Since(r.At)).Round(time.Second))
	}
	fmt.Fprint(&text, ".\n\nOnce it starts, the relay has lost:\n")
	fmt.Fprint(&text, "  - Any later seqs. Their events are read again and get new seqs, as far as the hosts still replay them.\n")
	if newestInBucket > r.Head {
		fmt.Fprintf(&text, "    The bucket has events up to seq %d.\n", newestInBucket)
	}
	fmt.Fprint(&text, `  - The cursors among those seqs. They get OutdatedCursor, until you run: driftwood cluster admit-cursors --yes
  - Later takedowns, bans, redactions, hosts and limits, unless the bucket or a store that is left has them.
  - Events that only lost stores had. The last step names those stores, and asks you first.

Next:
  1. Start every node, with new ones in place of the lost, and with the same --archive as before, if any.
  2. Run, with this node's --url: driftwood cluster finish-restore
`)
	return text.String()
}
