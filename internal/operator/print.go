package operator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"driftwood.example/driftwood/internal/outside/outbound"
)

func (t *target) printJSON(value any) error {
	t.meter.clear()
	return writeJSON(t.out, value)
}

// writeJSON writes one line, and escapes the controls that JSON itself lets through.
func writeJSON(out io.Writer, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	var line strings.Builder
	for _, r := range string(text) {
		if unicode.IsPrint(r) {
			line.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&line, `\u%04x`, unit)
		}
	}
	_, err = fmt.Fprintln(out, line.String())
	return err
}

// show prints a value as JSON, or else as aligned rows. An empty row is a blank line.
func (t *target) show(value any, rows ...[]string) error {
	t.meter.clear()
	if t.JSON {
		return t.printJSON(value)
	}
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, cells := range rows {
		for i := range cells {
			cells[i] = outbound.Printable(cells[i])
		}
		fmt.Fprintln(columns, strings.TrimRight(strings.Join(cells, "\t"), "\t"))
	}
	columns.Flush()
	_, err := io.WriteString(t.out, text.String())
	return err
}

func row(cells ...string) []string { return cells }

// table gives a heading and a row for each item, or one line if there are none.
func table[T any](items []T, whenEmpty string, heading []string, cells func(T) []string) [][]string {
	if len(items) == 0 {
		return [][]string{{whenEmpty}}
	}
	rows := [][]string{heading}
	for _, item := range items {
		line := cells(item)
		for i := range line {
			line[i] = cmp.Or(line[i], "-")
		}
		rows = append(rows, line)
	}
	return rows
}

// list prints one name a line, and nothing else, for other programs to read.
func (t *target) list(names []string) error {
	return t.show(names, slices.Collect(slices.Chunk(names, 1))...)
}

// done reports a change that was made.
func (t *target) done(outcome, subject string) error {
	return t.show(map[string]string{"done": outcome, "subject": subject}, row(outcome+" "+subject))
}

// warn writes to standard error, which --json leaves alone.
func (t *target) warn(format string, args ...any) {
	t.meter.clear()
	fmt.Fprintln(t.meter.out, outbound.Printable(fmt.Sprintf(format, args...)))
}

// meter shows progress: in place on a terminal, and elsewhere as at most a line a second.
type meter struct {
	out     io.Writer
	inPlace bool
	text    string
	at      time.Time
}

func newMeter(out io.Writer) *meter {
	file, isFile := out.(*os.File)
	return &meter{out: out, inPlace: isFile && term.IsTerminal(int(file.Fd())), at: time.Now()}
}

func (m *meter) update(format string, args ...any) {
	text := outbound.Printable(fmt.Sprintf(format, args...))
	if m.inPlace && text != m.text {
		m.text = text
		fmt.Fprint(m.out, "\r\x1b[K", text)
	} else if !m.inPlace && text != m.text && time.Since(m.at) >= time.Second {
		m.text, m.at = text, time.Now()
		fmt.Fprintln(m.out, text)
	}
}

func bar(share float64) string {
	const width = 30
	return fmt.Sprintf("[%-*s] %3.0f%%", width, strings.Repeat("#", int(min(share, 1)*width)), 100*share)
}

// clear comes before any other output.
func (m *meter) clear() {
	if m.inPlace && m.text != "" {
		m.update("")
	}
}

func count[N int | int64](n N) string { return humanize.Comma(int64(n)) }

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

func span(seconds float64) string {
	if seconds >= time.Hour.Seconds() {
		return humanize.CommafWithDigits(seconds/time.Hour.Seconds(), 1) + "h"
	}
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}

func when(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return humanize.Time(t)
}

// unconfirmed refuses a command that needs --yes, and says what it would do.
func unconfirmed(risk string) error { return fmt.Errorf("add --yes to go ahead. %s", risk) }
