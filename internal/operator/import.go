package operator

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/control"
	"driftwood.example/driftwood/internal/hostname"
	"driftwood.example/driftwood/internal/outbound"
)

const (
	maxImported = 1_000_000
	// importAttempts outlasts an election, or a small node that is busy dialling the hosts so far.
	importAttempts = 20
	// maxComplaints is how many bad names are spelled out.
	maxComplaints = 10
)

var errTooManyHosts = fmt.Errorf("the list has over %s hosts", count(maxImported))

type hostsImport struct {
	connection
	Source string `arg:"" name:"file-or-url" help:"A file with one host a line, - for standard input, or a relay's URL."`
}

func (*hostsImport) Help() string {
	return "In a file, blank lines and all after a # are ignored. From a relay, the hosts that it has banned are left out."
}

func (c *hostsImport) Run(ctx context.Context) error {
	names, err := c.read(ctx)
	if err != nil {
		return fmt.Errorf("nothing was imported from %s: %w", c.Source, err)
	}
	total, err := c.add(ctx, names)
	if err != nil {
		return fmt.Errorf("stopped after adding %s hosts, and can safely be run again: %w", count(total.Added), err)
	}
	if err := c.show(total, row(fmt.Sprintf("added %s hosts; %s were known already or are banned", count(total.Added), count(total.Skipped)))); err != nil {
		return err
	}
	if len(total.Invalid) > 0 {
		return fmt.Errorf("the relay refused some names: %w", complain(total.Invalid))
	}
	return nil
}

func (c *hostsImport) add(ctx context.Context, names []string) (wire.Imported, error) {
	total, meter := wire.Imported{Invalid: []string{}}, c.meter()
	defer meter.clear()
	for chunk := range slices.Chunk(names, wire.MaxImport) {
		var part wire.Imported
		var err error
		for range importAttempts {
			if err = c.post(ctx, "/admin/hosts/import", wire.Import{Hostnames: chunk}, &part); !isNamed(err, wire.Unavailable) {
				break
			}
			meter.update("waiting for the leader")
		}
		if err != nil {
			return total, err
		}
		total = wire.Imported{Added: total.Added + part.Added, Skipped: total.Skipped + part.Skipped, Invalid: append(total.Invalid, part.Invalid...)}
		meter.update("imported %s of %s hosts", count(total.Added+total.Skipped), count(len(names)))
	}
	return total, nil
}

func (c *hostsImport) read(ctx context.Context) ([]string, error) {
	switch {
	case strings.Contains(c.Source, "://"):
		return c.readRelay(ctx)
	case c.Source == "-":
		return readHostList(os.Stdin)
	}
	file, err := os.Open(c.Source)
	if err != nil {
		return nil, fmt.Errorf("%w; a relay's URL starts with https://", err)
	}
	defer file.Close()
	return readHostList(file)
}

// readRelay leaves the names as the relay spells them, so that one bad name does not stop the rest.
func (c *hostsImport) readRelay(ctx context.Context) (names []string, err error) {
	address, _, _ := strings.Cut(c.Source, "/xrpc/")
	relay, err := hostname.Normalize(address, true)
	if err != nil {
		return nil, err
	}
	client, meter := outbound.New(outbound.Config{AllowPrivate: true, UserAgent: "driftwood"}), c.meter()
	defer client.CloseIdle()
	defer meter.clear()
	for cursor, listed := "", 0; listed <= maxImported; {
		var page []outbound.ListedHost
		if page, cursor, err = client.ListHosts(ctx, relay, cursor); err != nil {
			return nil, err
		}
		for _, host := range page {
			if host.Status != string(control.HostBanned) {
				names = append(names, host.Hostname)
			}
		}
		if listed += len(page); cursor == "" {
			return names, nil
		}
		meter.update("listed %s hosts", count(listed))
	}
	return nil, errTooManyHosts
}

// readHostList returns the hosts in a file, each once, or an error that names the bad lines.
func readHostList(file io.Reader) (names []string, err error) {
	var bad []string
	seen := map[string]bool{}
	lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for number := 1; lines.Scan() && len(names)+len(bad) <= maxImported; number++ {
		text, _, _ := strings.Cut(lines.Text(), "#")
		text = strings.Trim(strings.TrimSpace(text), "\"',; \t") // as a spreadsheet saves a column
		if isHeading := len(names) == 0 && slices.Contains([]string{"host", "hosts", "hostname"}, strings.ToLower(text)); text == "" || isHeading {
			continue
		}
		if name, err := hostname.Normalize(text, true); err != nil {
			bad = append(bad, fmt.Sprintf("line %d: %s", number, err))
		} else if !seen[name] {
			names, seen[name] = append(names, name), true
		}
	}
	switch {
	case lines.Err() != nil:
		return nil, fmt.Errorf("it cannot be read as one host a line: %w", lines.Err())
	case len(bad) > 0:
		return nil, fmt.Errorf("give one host a line, and start any other line with #: %w", complain(bad))
	case len(names) > maxImported:
		return nil, errTooManyHosts
	case len(names) == 0:
		return nil, errors.New("it names no host")
	}
	return names, nil
}

func complain(problems []string) error {
	text := count(len(problems)) + " bad"
	for _, problem := range problems[:min(len(problems), maxComplaints)] {
		text += "\n" + printable(problem)
	}
	return errors.New(text)
}
