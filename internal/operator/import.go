package operator

import (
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
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/hostname"
	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	maxImported  = 1_000_000
	maxListBytes = 32_000_000
	// importAttempts outlasts an election, or a small node that is busy dialling the hosts so far.
	importAttempts = 20
	// maxComplaints is how many bad names are spelled out.
	maxComplaints = 10
)

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	headings = []string{"host", "hosts", "hostname"}
)

type hostsImport struct {
	connection
	Source string `arg:"" name:"file-or-url" help:"A file with one host a line, - for standard input, or a relay's URL."`
}

func (*hostsImport) Help() string {
	return "In a file, blank lines and all after a # are ignored. A table works too, if its first column is headed hostname. From a relay, the hosts that it has banned are left out."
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
		return fmt.Errorf("the relay refused %s names, such as:%w", count(len(total.Invalid)), complain(total.Invalid))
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
	return nil, fmt.Errorf("it lists over %s hosts", count(maxImported))
}

// readHostList returns the hosts in a file, each once, or an error that names the bad lines.
func readHostList(file io.Reader) (names []string, err error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxListBytes+1))
	if err != nil {
		return nil, err
	} else if len(content) > maxListBytes {
		return nil, fmt.Errorf("it is over %s: split it", size(maxListBytes))
	}
	var bad []string
	seen, number, isTable := map[string]bool{}, 0, false
	for line := range strings.Lines(lineEnds.Replace(string(content))) {
		number++
		line, _, _ = strings.Cut(line, "#")
		// Without a heading, a second column might be a second host, so it is not dropped.
		if len(names) == 0 && slices.Contains(headings, strings.ToLower(firstCell(line))) {
			isTable = true
			continue
		} else if isTable {
			line = firstCell(line)
		}
		if line = trimCell(line); line == "" {
			continue
		}
		if name, err := hostname.Normalize(line, true); err != nil {
			bad = append(bad, fmt.Sprintf("line %d: %s", number, err))
		} else if !seen[name] {
			names, seen[name] = append(names, name), true
		}
		if len(bad) == maxComplaints {
			break
		}
	}
	switch {
	case len(bad) > 0:
		return nil, fmt.Errorf("give one host a line, and start any other line with #:%w", complain(bad))
	case len(names) == 0:
		return nil, errors.New("it names no host")
	}
	return names, nil
}

func firstCell(line string) string {
	return trimCell(line[:strings.IndexAny(line+",", ",;\t")])
}

// trimCell also drops the quotes and empty columns that a spreadsheet adds.
func trimCell(text string) string { return strings.Trim(strings.TrimSpace(text), "\"',; \t") }

func complain(problems []string) error {
	var text string
	for _, problem := range problems[:min(len(problems), maxComplaints)] {
		text += "\n" + outbound.Printable(problem)
	}
	return errors.New(text)
}
