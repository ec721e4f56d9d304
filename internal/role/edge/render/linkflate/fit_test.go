package linkflate

import (
	"fmt"
	"go/format"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
)

// kind is what a table is for.
type kind struct {
	name     string
	table    *Table
	messages [][]byte
	block    int // so many messages share a context
	level    int // the library's that suits it
	most     int // percent of the library's bytes
}

func kinds(t testing.TB) []kind {
	frames := atptest.SampleFrames(t)
	var records [][]byte
	for i, frame := range frames {
		var ev jetstream.Event
		count, err := ev.Load(frame, nil, 9_000_000_000+int64(i))
		require.NoError(t, err)
		for part := range count {
			records = append(records, ev.Append(nil, part, 1_790_000_000_000_000+int64(i)*173))
		}
	}
	return []kind{
		{"Frames", Frames, frames, 75, 2, 101},
		{"Records", Records, records, 75, 1, 102},
		{"LoneRecords", LoneRecords, records, 1, 1, 101},
	}
}

// TestFit writes fitted.go from the first half of the sample, if FIT is set.
func TestFit(t *testing.T) {
	if os.Getenv("FIT") == "" {
		t.Skip("set FIT to fit the codes again")
	}
	const weight = 8 // of a symbol that was seen, against one that was not
	text := "package linkflate\n\n// TestFit writes these from recorded frames.\nvar ("
	for _, k := range kinds(t) {
		messages := k.messages[:len(k.messages)/2]
		seen := tally(messages, k.block)
		for symbol := range seen {
			seen[symbol] = weight*seen[symbol] + 1
		}
		if k.table.ascii != nil {
			clear(seen[utf8.RuneSelf:endOfBlock])
		}
		text += "\nin" + k.name + " = counts{\n"
		for row := range slices.Chunk(smooth(seen, weight*len(messages))[:], 16) {
			text += strings.ReplaceAll(strings.Trim(fmt.Sprint(row), "[]"), " ", ",") + ",\n"
		}
		text += "}"
	}
	source, err := format.Source([]byte(text + "\n)\n"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("fitted.go", source, 0o600))
}

func tally(messages [][]byte, block int) (c counts) {
	var e Encoder
	for i, message := range messages {
		e.Compress(Frames, message, i%block == 0)
		for _, r := range e.runs {
			for _, b := range e.history[r.from:r.at] {
				c[b]++
			}
			if r.length == 0 {
				c[endOfBlock]++
				continue
			}
			length, _ := lengthSymbol(r.length)
			distance, _ := distanceSymbol(r.distance)
			c[length]++
			c[literals+distance]++
		}
	}
	return c
}

// smooth gives runs of symbols one count wherever that shortens the messages. Each has the header, in which equal neighbours cost less.
func smooth(seen counts, messages int) *counts {
	bits := func(c *counts) int {
		var all [literals + distances]code
		huffman(all[:literals], c[:literals], longestCode)
		huffman(all[literals:], c[literals:], longestCode)
		header := describe(all[:])
		total := messages * (8*header.n + int(header.used))
		for symbol, count := range seen {
			total += count * int(all[symbol].size)
		}
		return total
	}
	best, least := seen, 0
	for least != bits(&best) {
		least = bits(&best)
		now := least
		for _, length := range []int{128, 64, 32, 26, 19, 13, 10, 7, 6, 5, 4, 2, 1} {
			for from := 0; from+length <= len(seen); from++ {
				if slices.Contains(seen[from:from+length], 0) {
					continue
				}
				sum := 0
				for _, count := range seen[from : from+length] {
					sum += count
				}
				for _, count := range []int{sum / length, best[max(from-1, 0)], best[min(from+length, len(best)-1)]} {
					tried := best
					copy(tried[from:], slices.Repeat([]int{max(count, 1)}, length))
					if size := bits(&tried); size < now {
						best, now = tried, size
					}
				}
			}
		}
	}
	return &best
}
