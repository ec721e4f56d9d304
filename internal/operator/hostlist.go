package operator

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/outside/hostname"
)

const (
	maxListBytes = 32_000_000
	// maxTitleLines is how far down a table's heading may stand.
	maxTitleLines = 10
	separators    = "\t,; "
)

var (
	lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	// hostHeadings are in order of preference.
	hostHeadings = []string{"hostname", "host name", "host_name", "host", "hostnames", "hosts", "url", "pds", "endpoint"}
	banHeadings  = []string{"banned", "blocked", "is_banned", "is_blocked"}
	banValues    = []string{"banned", "blocked", "true", "t", "yes", "y", "x", "1"}
)

// hostList collects hosts, each once. A host is banned if any mention says so.
type hostList struct {
	hosts []wire.ImportedHost
	index map[string]int
	bad   []string
}

func (l *hostList) entry(name string) *wire.ImportedHost {
	if _, seen := l.index[name]; !seen {
		l.index[name] = len(l.hosts)
		l.hosts = append(l.hosts, wire.ImportedHost{Hostname: name})
	}
	return &l.hosts[l.index[name]]
}

func (l *hostList) add(place, text string, banned bool) {
	name, err := hostname.Normalize(text, true)
	if err != nil {
		l.refuse(place, err)
		return
	}
	host := l.entry(name)
	host.Banned = host.Banned || banned
}

func (l *hostList) refuse(place string, cause error) {
	if len(l.bad) < maxComplaints {
		l.bad = append(l.bad, place+": "+cause.Error())
	}
}

// readHostList returns the hosts in a file, or an error that names the bad lines.
func readHostList(file io.Reader) ([]wire.ImportedHost, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxListBytes+1))
	if err != nil {
		return nil, err
	} else if len(content) > maxListBytes {
		return nil, fmt.Errorf("it is over %s: split it", size(maxListBytes))
	}
	list := hostList{index: map[string]int{}}
	if start := bytes.TrimSpace(content); bytes.HasPrefix(start, []byte("{")) || bytes.HasPrefix(start, []byte("[")) {
		err = list.readJSON(content)
	} else {
		err = list.readText(strings.Split(lineEnds.Replace(string(content)), "\n"))
	}
	switch {
	case err != nil:
		return nil, err
	case len(list.bad) > 0:
		return nil, fmt.Errorf("give one host a line, or head its column hostname, and start any other line with #:%w", complain(list.bad))
	case len(list.hosts) == 0:
		return nil, errors.New("it names no host")
	}
	return list.hosts, nil
}

func isBanned(status string) bool {
	return strings.EqualFold(status, string(control.HostBanned)) || strings.EqualFold(status, "blocked")
}

// readJSON takes any run of listHosts pages, lists, entries and names.
func (l *hostList) readJSON(content []byte) error {
	for values := json.NewDecoder(bytes.NewReader(content)); ; {
		var value any
		if err := values.Decode(&value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("it starts like JSON, but after byte %d: %w", values.InputOffset(), err)
		}
		l.addValue(value)
	}
}

func (l *hostList) addValue(value any) {
	place := fmt.Sprint("entry ", len(l.hosts)+len(l.bad)+1)
	switch value := value.(type) {
	case string:
		l.add(place, value, false)
	case []any:
		for _, item := range value {
			l.addValue(item)
		}
	case map[string]any:
		if page, isPage := value["hosts"]; isPage {
			l.addValue(page)
			return
		}
		var heading, cells []string
		for name, cell := range value {
			heading, cells = append(heading, name), append(cells, fmt.Sprint(cell))
		}
		if layout, ok := findColumns(heading); ok {
			l.add(place, cells[layout.host], layout.banned(cells))
		} else {
			l.refuse(place, errors.New("it has no hostname"))
		}
	default:
		l.refuse(place, errors.New("it is not a host"))
	}
}

func (l *hostList) readText(lines []string) error {
	titles := 0
	for number, line := range lines {
		cells := bareCells(line)
		if layout, separator, _ := readHeading(strings.TrimLeft(line, "# ")); len(cells) == 0 && layout.ban > 0 { // a heading in a comment
			clear(lines[:number+1])
			return l.readTable(lines, separator, layout)
		} else if len(cells) == 0 {
			continue
		}
		if _, err := hostname.Normalize(cells[0], true); err == nil || titles == maxTitleLines {
			break
		}
		if layout, separator, isHeading := readHeading(line); isHeading {
			clear(lines[:number+1])
			return l.readTable(lines, separator, layout)
		}
		titles++
	}
	for number, line := range lines {
		l.addLine(fmt.Sprint("line ", number+1), bareCells(line))
	}
	return nil
}

func readHeading(line string) (layout columns, separator rune, isHeading bool) {
	for _, separator = range separators {
		heading, _ := newTable(line, separator).Read()
		layout, isHeading = findColumns(heading)
		// Words in a title are no heading, but the columns that `hosts list` prints are.
		if separator == ' ' && len(heading) > 1 && layout.status < 0 {
			break
		}
		if isHeading && (len(heading) > 1 || (separator == ',' && !strings.Contains(line, ";"))) {
			return layout, separator, true
		}
	}
	return columns{}, 0, false
}

// bareCells also drops the quotes and empty columns that a spreadsheet adds.
func bareCells(line string) []string {
	line, _, _ = strings.Cut(line, "#")
	return strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(separators+"\"'\u00a0", r) })
}

// addLine takes a host, and after it a status and counts, as goat prints them.
func (l *hostList) addLine(place string, cells []string) {
	if len(cells) == 0 {
		return
	}
	for _, cell := range cells[1:] {
		if _, err := hostname.Normalize(cell, true); err == nil {
			l.refuse(place, fmt.Errorf("%.100q may be a second host", cell))
			return
		}
	}
	l.add(place, cells[0], slices.ContainsFunc(cells[1:], isBanned))
}

func newTable(text string, separator rune) *csv.Reader {
	table := csv.NewReader(strings.NewReader(text))
	table.Comma, table.FieldsPerRecord, table.LazyQuotes, table.TrimLeadingSpace = separator, -1, true, separator != '\t'
	return table
}

func (l *hostList) readTable(lines []string, separator rune, layout columns) error {
	table := newTable(strings.Join(lines, "\n"), separator)
	table.Comment = '#'
	for {
		cells, err := table.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for i, cell := range cells {
			if line, column := table.FieldPos(i); runsOn(cell, lines[line-1:], column) {
				return fmt.Errorf("line %d: a cell starts with a quote and does not end with one: remove that quote, or quote the whole cell and double the quotes in it", line)
			}
		}
		line, _ := table.FieldPos(0)
		host := cellAt(cells, layout.host)
		isComment := strings.HasPrefix(strings.TrimSpace(lines[line-1]), "#") || host == "" && len(bareCells(strings.Join(cells, " "))) == 0
		switch next, isHeading := laterHeading(cells, host); {
		case isComment:
		case isHeading:
			layout = next
		default:
			l.add(fmt.Sprint("line ", line), host, layout.banned(cells))
		}
	}
}

// laterHeading reads the heading of a table that was joined on. One word such as "pds" in another column does not make one.
func laterHeading(cells []string, host string) (columns, bool) {
	layout, namesHosts := findColumns(cells)
	_, inPlace := findColumns([]string{host})
	_, noHost := hostname.Normalize(host, true)
	plainly := strings.HasPrefix(strings.ToLower(cellAt(cells, layout.host)), "hostname") // "banned" may be a row's status
	return layout, inPlace || namesHosts && noHost != nil && (layout.status >= 0 || layout.ban >= 0 && plainly)
}

// runsOn reports a cell that opens a quote, at a column of the first line, and has swallowed what follows it for want of a proper end.
func runsOn(cell string, lines []string, column int) bool {
	text := strings.Join(lines[:min(len(lines), strings.Count(cell, "\n")+1)], "\n")[column-1:]
	return strings.HasPrefix(text, `"`) && !strings.HasPrefix(text, `"`+strings.ReplaceAll(cell, `"`, `""`)+`"`)
}

// columns says where a table has what matters; -1 if nowhere.
type columns struct{ host, status, ban int }

func findColumns(heading []string) (layout columns, found bool) {
	find := func(names ...string) int {
		for _, name := range names {
			for i := range heading {
				if strings.EqualFold(cellAt(heading, i), name) {
					return i
				}
			}
		}
		return -1
	}
	layout = columns{host: find(hostHeadings...), status: find("status", "state"), ban: find(banHeadings...)}
	return layout, layout.host >= 0
}

func (c columns) banned(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return isBanned(cellAt([]string{cell}, 0)) }) ||
		slices.Contains(banValues, strings.ToLower(cellAt(cells, c.ban)))
}

func cellAt(cells []string, column int) string {
	if column < 0 || column >= len(cells) {
		return ""
	}
	text, _, _ := strings.Cut(cells[column], "#")
	return strings.Trim(strings.TrimSpace(text), separators+"\"'")
}
