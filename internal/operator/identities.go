package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// A request has pages until they pass partBytes, so that with the last it fits the limit of a body in base64.
	partBytes     = 400 << 10
	partsInFlight = 8
)

type identityCommands struct {
	Export identitiesExport `cmd:"" help:"Save the identities that the relay knows, and their place in the directory's change feed."`
	Import identitiesImport `cmd:"" help:"Load such a file, so that the relay need not look its accounts up."`
}

// postAndWait has no time limit of its own. The node has one.
func (c *connection) postAndWait(ctx context.Context, path string, body, answer any) error {
	return c.post(ctx, path, body, download(func(text io.Reader) error { return json.NewDecoder(text).Decode(answer) }))
}

type identitiesExport struct {
	connection
	File string `arg:"" type:"path" help:"Where to save them, or - for standard output. An earlier file is replaced once the new one is whole."`
}

func (c *identitiesExport) Run(ctx context.Context) error {
	var saved int64
	write := func(to io.Writer) (err error) {
		saved, err = c.write(ctx, to)
		return err
	}
	if c.File == "-" {
		return write(c.out)
	}
	path, err := fileToReplace(c.File)
	if err == nil {
		err = volume.Replace(path, write)
	}
	if err != nil {
		return fmt.Errorf("no identities were saved: %w", err)
	}
	return c.done("saved", count(saved)+" identities in "+c.File)
}

func (c *identitiesExport) write(ctx context.Context, to io.Writer) (saved int64, err error) {
	var part control.ExportedIdentities
	if err := c.postAndWait(ctx, "/admin/identities/export", control.ExportPlace{}, &part); err != nil {
		return 0, err
	}
	err = writeIdentities(to, part.Mark, func(write func([]byte)) error {
		for part.Next != nil {
			place := part.Next
			c.meter.update("%s  %s identities", bar(shareBefore(place.After)), count(saved))
			part = control.ExportedIdentities{}
			if err := c.postAndWait(ctx, "/admin/identities/export", place, &part); err != nil {
				return err
			}
			for _, page := range part.Pages {
				write(page)
			}
			saved += part.Count
		}
		return nil
	})
	return saved, err
}

// shareBefore goes by the first digits of a DID, which are a hash.
func shareBefore(did string) (share float64) {
	const digits = "234567abcdefghijklmnopqrstuvwxyz"
	hash, unit := strings.TrimPrefix(did, "did:plc:"), 1.0
	for _, digit := range hash[:min(len(hash), 2)] {
		unit /= float64(len(digits))
		share += unit * float64(max(strings.IndexRune(digits, digit), 0))
	}
	return share
}

type identitiesImport struct {
	connection
	File string `arg:"" type:"existingfile" help:"A file from 'driftwood identities export'."`
}

func (*identitiesImport) Help() string {
	return "The file is trusted as the directory is: whoever wrote it decides which host and key speak for each account. Its identities count " +
		"once the relay has read the directory's later changes, which goes on if the command is stopped then. It is fastest before the relay has hosts."
}

func (c *identitiesImport) Run(ctx context.Context) error {
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return errors.Join(err, fmt.Errorf("%s is not a regular file, and it has to be read twice", c.File))
	}
	read := func(doing string, take func(page []byte) error) (model.FeedMark, error) {
		from, shown := io.NewSectionReader(file, 0, info.Size()), time.Time{}
		return readIdentities(from, func(page []byte) error {
			if done, _ := from.Seek(0, io.SeekCurrent); time.Since(shown) > pollEvery { // which cannot fail
				shown = time.Now()
				c.meter.update("%s  %s", bar(float64(done)/float64(info.Size())), doing)
			}
			return cmp.Or(ctx.Err(), take(page))
		})
	}
	mark, err := read("checking the file", func([]byte) error { return nil })
	var part control.LoadedIdentities
	if err == nil {
		c.meter.update("finding the file's place in the change feed")
		err = c.postAndWait(ctx, "/admin/identities/begin", mark, &part)
	}
	if err != nil {
		return fmt.Errorf("%s was not imported: %w", c.File, err)
	}
	err = c.load(ctx, part.Round, func(take func([]byte) error) error {
		if again, err := read("loading", take); err != nil || again == mark {
			return err
		}
		return errors.New("the file has changed")
	})
	if err != nil {
		return fmt.Errorf("none of the identities in %s will count, so import it again: %w", c.File, err)
	}
	return c.awaitImport(ctx)
}

// load ends the round only if the whole file has been stored.
func (c *identitiesImport) load(ctx context.Context, round int64, eachPage func(take func([]byte) error) error) error {
	send := func(ctx context.Context, part control.LoadedIdentities) error {
		return c.postAndWait(ctx, "/admin/identities/load", part, new(wire.Done))
	}
	sending, sendingCtx := errgroup.WithContext(ctx)
	sending.SetLimit(partsInFlight)
	var pages [][]byte
	var bytes int
	readErr := eachPage(func(page []byte) error {
		if pages, bytes = append(pages, page), bytes+len(page); bytes >= partBytes {
			part := control.LoadedIdentities{Round: round, Pages: pages}
			sending.Go(func() error { return send(sendingCtx, part) })
			pages, bytes = nil, 0
		}
		return sendingCtx.Err()
	})
	if err := cmp.Or(sending.Wait(), readErr); err != nil {
		return err
	}
	return send(ctx, control.LoadedIdentities{Round: round, Pages: pages, Last: true})
}

func (c *identitiesImport) awaitImport(ctx context.Context) error {
	for wait.Sleep(ctx, pollEvery) {
		cluster, err := c.status(ctx)
		switch {
		case isNamed(err, wire.Unavailable):
		case err != nil:
			return fmt.Errorf("the file is loaded, and `driftwood cluster status` shows when its identities count: %w", err)
		case cluster.Import == nil:
			return errors.New("the relay has given the file up, and its leader's log says why")
		case cluster.Import.Done:
			return c.done("imported", c.File)
		default:
			c.meter.update("reading the directory's later changes: %s", importProgress(cluster.Import))
		}
	}
	return errors.New("interrupted: the file is loaded, and `driftwood cluster status` shows when its identities count")
}

func importProgress(s *control.ImportStatus) string {
	switch {
	case s.Done:
		return "imported"
	case s.Loading:
		return "a file is being loaded"
	case s.Through.IsZero():
		return "the import has yet to read an operation"
	}
	text := "imported through " + s.Through.UTC().Format(time.DateTime)
	if s.Left > 0 {
		text += ", with " + count(s.Left) + " operations left"
	}
	if !s.Ends.IsZero() {
		text += "; it ends about " + when(s.Ends)
	}
	return text
}
