package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/outside/hostname"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/secret"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	oldPasswordVariable = "DRIFTWOOD_OLD_ADMIN_PASSWORD"
	// importAttempts outlasts an election, or a small node that is busy dialling the hosts so far.
	importAttempts = 20
	// importPause is for a node that has just started, which refuses at once.
	importPause = 250 * time.Millisecond
	// maxComplaints is how many bad names are spelled out.
	maxComplaints = 10
)

type hostsImport struct {
	connection
	Source               string `arg:"" name:"file-or-url" help:"A list of hosts, - for standard input, or a relay's URL."`
	OldAdminPasswordFile string `type:"existingfile" placeholder:"FILE" help:"Read that relay's admin password here, not from DRIFTWOOD_OLD_ADMIN_PASSWORD."`
	DryRun               bool   `env:"-" help:"Print the summary, and change nothing."`
	Yes                  bool   `env:"-" help:"Go on after the summary of what another relay has."`
}

func (*hostsImport) Help() string {
	return "A file has one host a line, with # comments, or is a table with a column headed hostname, host or url, JSON from listHosts, or the output of 'goat relay host list'. " +
		"It may have 32 MB, and one bad line stops the import. Known hosts are not changed, except that those marked banned are banned here too. " +
		"With the other relay's admin password, its takedowns, domain bans, and each host's limits and cursor come as well."
}

func (c *hostsImport) Run(ctx context.Context) error {
	found, withSettings, err := c.read(ctx)
	if err != nil {
		return fmt.Errorf("nothing was imported from %s: %w", c.Source, err)
	}
	summary := summarize(found)
	if c.fromRelay() {
		summary.NotCopied = leftOut(withSettings)
	}
	if c.DryRun || (c.fromRelay() && !c.Yes) {
		err := c.show(summary, summary.rows(withSettings)...)
		if err == nil && !c.DryRun {
			err = errors.New("nothing was imported yet: to import all this, add --yes")
		}
		return err
	}
	if !c.JSON {
		if err := c.show(nil, summary.rows(withSettings)...); err != nil {
			return err
		}
	}
	total, err := c.apply(ctx, found)
	if err != nil {
		return fmt.Errorf("stopped after adding %s hosts, and can safely be run again: %w", count(total.Added), err)
	}
	outcome := fmt.Sprintf("added %s hosts; %s were known already or are banned", count(total.Added), count(total.Skipped))
	if withSettings && total.Skipped > 0 {
		outcome += ", and the known ones keep the cursors and limits that they have here"
	}
	result := struct {
		wire.Imported
		NotCopied string `json:"notCopied,omitempty"`
	}{total, summary.NotCopied}
	if err := c.show(result, row(outcome)); err != nil {
		return err
	}
	if len(total.Invalid) > 0 {
		return fmt.Errorf("the relay refused %s names, such as:%w", count(len(total.Invalid)), complain(total.Invalid))
	}
	return nil
}

// leftOut names what another relay may have in force, and this one will not after the import.
func leftOut(withSettings bool) string {
	const always = "its redactions, its consumer bans, a closed requestCrawl, and its default and domain limits"
	if !withSettings {
		return always + ". For its cursors, takedowns, domain bans and each host's limits, set " + oldPasswordVariable
	}
	return always + ". A redacted account is only taken down here. " +
		"Each imported host gets the limit that it had as its own, and later hosts get none until you run `driftwood hosts limit default`"
}

type importSummary struct {
	Hosts         int `json:"hosts"`
	Cursors       int `json:"cursors"`
	Limits        int `json:"limits"`
	BannedHosts   int `json:"bannedHosts"`
	BannedDomains int `json:"bannedDomains"`
	Takedowns     int `json:"takedowns"`

	NotCopied string `json:"notCopied,omitempty"`
}

func summarize(found wire.Import) importSummary {
	s := importSummary{BannedDomains: len(found.BannedDomains), Takedowns: len(found.Takedowns)}
	for _, host := range found.Hosts {
		if host.Banned {
			s.BannedHosts++
			continue
		}
		s.Hosts++
		if host.Cursor > 0 {
			s.Cursors++
		}
		if host.AccountLimit != 0 || host.RateLimit > 0 {
			s.Limits++
		}
	}
	return s
}

func (s importSummary) rows(withSettings bool) [][]string {
	rows := [][]string{row(fmt.Sprintf("%s hosts to read, and %s to ban", count(s.Hosts), count(s.BannedHosts)))}
	if withSettings {
		rows = append(rows,
			row(fmt.Sprintf("if they are new here, %s of them resume at the old relay's cursor, and the rest at their next event, or if they are quiet at their oldest", count(s.Cursors))),
			row(fmt.Sprintf("%s have a limit of accounts or of events a second; limits by the hour and the day are not kept", count(s.Limits))),
			row(fmt.Sprintf("%s domains to ban, and %s accounts to take down", count(s.BannedDomains), count(s.Takedowns))))
	}
	if s.NotCopied != "" {
		rows = append(rows, row("not copied: "+s.NotCopied))
	}
	return rows
}

// apply puts the bans first, so that nothing that is banned is ever read.
func (c *hostsImport) apply(ctx context.Context, found wire.Import) (wire.Imported, error) {
	var requests []wire.Import
	for chunk := range slices.Chunk(found.BannedDomains, wire.MaxImport) {
		requests = append(requests, wire.Import{BannedDomains: chunk})
	}
	for chunk := range slices.Chunk(found.Takedowns, wire.MaxImport) {
		downWith := map[string][]string{}
		for _, did := range chunk {
			if hosts := found.DownWith[did]; hosts != nil {
				downWith[did] = hosts
			}
		}
		requests = append(requests, wire.Import{Takedowns: chunk, DownWith: downWith})
	}
	for chunk := range slices.Chunk(found.Hosts, wire.MaxImport) {
		requests = append(requests, wire.Import{Hosts: chunk})
	}
	total := wire.Imported{Invalid: []string{}}
	for i, request := range requests {
		var part wire.Imported
		var err error
		for range importAttempts {
			if err = c.post(ctx, "/admin/hosts/import", request, &part); !isNamed(err, wire.Unavailable) {
				break
			}
			c.meter.update("waiting for the leader")
			wait.Sleep(ctx, importPause)
		}
		if err != nil {
			return total, err
		}
		total = wire.Imported{Added: total.Added + part.Added, Skipped: total.Skipped + part.Skipped, Invalid: append(total.Invalid, part.Invalid...)}
		c.meter.update("imported %d%%", 100*(i+1)/len(requests))
	}
	return total, nil
}

func (c *hostsImport) fromRelay() bool { return strings.Contains(c.Source, "://") }

func (c *hostsImport) read(ctx context.Context) (found wire.Import, withSettings bool, err error) {
	if c.fromRelay() {
		return c.readRelay(ctx)
	}
	file := os.Stdin
	if c.Source != "-" {
		if file, err = os.Open(c.Source); err != nil {
			return found, false, fmt.Errorf("%w; a relay's URL starts with https://", err)
		}
		defer file.Close()
	}
	found.Hosts, err = readHostList(file)
	return found, false, err
}

func (c *hostsImport) readRelay(ctx context.Context) (found wire.Import, withSettings bool, err error) {
	relay := oldRelay{http: c.http, meter: c.meter}
	if relay.url, err = hostname.RelayURL(c.Source); err != nil {
		return found, false, err
	}
	if relay.password, err = secret.Read(oldPasswordVariable, c.OldAdminPasswordFile); err != nil {
		return found, false, err
	}
	found, err = relay.read(ctx)
	return found, relay.password != "", err
}

func complain(problems []string) error {
	return errors.New("\n" + strings.Join(wire.List(problems[:min(len(problems), maxComplaints)], outbound.Printable), "\n"))
}
