package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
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
	if err := c.postAndWait(ctx, "/admin/identities/export", control.ExportCursor{}, &part); err != nil {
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
	mark, pages, err := checkIdentities(file, func(at int64) error {
		c.meter.update("%s  checking the file", bar(float64(at)/float64(info.Size())))
		return ctx.Err()
	})
	var begun control.LoadedIdentities
	if err == nil {
		c.meter.update("finding the file's place in the change feed")
		err = c.postAndWait(ctx, "/admin/identities/begin", mark, &begun)
	}
	if err != nil {
		return fmt.Errorf("%s was not imported: %w", c.File, err)
	}
	if err := c.load(ctx, begun.Round, file, pages); err != nil {
		return fmt.Errorf("none of the identities in %s will count, so import it again: %w", c.File, err)
	}
	return c.awaitImport(ctx)
}

// load mixes the pages. In the order of their DIDs, all would fall into the last range of the relay's table, which is written back as a whole.
func (c *identitiesImport) load(ctx context.Context, round int64, file io.ReaderAt, pages []checkedPage) error {
	rand.Shuffle(len(pages), func(i, j int) { pages[i], pages[j] = pages[j], pages[i] })
	sending, sendingCtx := errgroup.WithContext(ctx)
	sending.SetLimit(partsInFlight)
	for left := pages; len(left) > 0 && sendingCtx.Err() == nil; {
		c.meter.update("%s  loading", bar(1-float64(len(left))/float64(len(pages))))
		count := 0
		for bytes := uint32(0); count < len(left) && bytes < partBytes; count++ {
			bytes += left[count].length
		}
		some := left[:count]
		sending.Go(func() error { return c.loadPart(sendingCtx, control.LoadedIdentities{Round: round}, file, some) })
		left = left[count:]
	}
	if err := cmp.Or(sending.Wait(), ctx.Err()); err != nil {
		return err
	}
	return c.loadPart(ctx, control.LoadedIdentities{Round: round, Last: true}, file, nil)
}

func (c *identitiesImport) loadPart(ctx context.Context, part control.LoadedIdentities, file io.ReaderAt, pages []checkedPage) error {
	for _, p := range pages {
		page, err := p.read(file)
		if err != nil {
			return err
		}
		part.Pages = append(part.Pages, page)
	}
	return c.postAndWait(ctx, "/admin/identities/load", part, new(wire.Done))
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
