package directory

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/work"
)

// Anyone can make a page long, since the directory limits an operation in CBOR and serves it as JSON.
// So the relay takes what it has read of a page, and goes on from there.

const (
	maxPageBytes = 16 << 20
	maxPageLines = maxPageBytes / 128 // no operation is shorter, and a line takes more memory than its text
	linesPerTurn = 50                 // take about a millisecond to parse
)

var errLongPage = fmt.Errorf("%w: over %d bytes or %d lines", outbound.ErrTooLarge, maxPageBytes, maxPageLines)

// readPage sets cutBy on the last entry of a page that it has not read to the end. If no entry is left, that is its error.
func (c *Client) readPage(body io.Reader, class work.Class) (page []entry, err error) {
	lines, cutBy := wholeLines(body)
	for turn := range slices.Chunk(lines, linesPerTurn) {
		work.Do(class, func() { page, err = c.readEntries(page, turn) })
		if err != nil {
			return nil, err
		}
	}
	if cutBy == nil {
		return page, nil
	}
	page = withoutOpenMillisecond(page)
	if len(page) == 0 {
		return nil, cutBy
	}
	page[len(page)-1].cutBy = cutBy
	return page, nil
}

func wholeLines(body io.Reader) (lines [][]byte, cutBy error) {
	text, cutBy := io.ReadAll(io.LimitReader(body, maxPageBytes+1))
	if len(text) > maxPageBytes {
		cutBy = errLongPage
	}
	if cutBy != nil {
		text = text[:bytes.LastIndexByte(text, '\n')+1]
	}
	for line := range bytes.Lines(bytes.TrimSpace(text)) {
		if len(lines) == maxPageLines {
			return lines, errLongPage
		}
		lines = append(lines, line)
	}
	return lines, cutBy
}

func (c *Client) readEntries(entries []entry, lines [][]byte) ([]entry, error) {
	for _, line := range lines {
		e, err := c.readEntry(line)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// withoutOpenMillisecond drops the last millisecond of a feed that pages by time, since no request can begin in the middle of one.
func withoutOpenMillisecond(page []entry) []entry {
	if len(page) == 0 || !page[len(page)-1].position().byTime() {
		return page
	}
	open := page[len(page)-1].millis
	return page[:slices.IndexFunc(page, func(e entry) bool { return e.millis == open })]
}

// cutBy says why the relay did not read a page to its end, and is nil if it did.
func cutBy(page []entry) error {
	if len(page) == 0 {
		return nil
	}
	return page[len(page)-1].cutBy
}
