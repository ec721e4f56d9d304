package liveforms

import (
	"bytes"
	stock "compress/flate"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/test/atptest"
)

type setting struct {
	name string
	size func(message []byte, first bool) int
}

func deflating(level int, each bool) setting {
	var out bytes.Buffer
	w, _ := flate.NewWriter(nil, level)
	return setting{fmt.Sprintf("deflate%d-each=%t", level, each), func(message []byte, first bool) int {
		if out.Reset(); each || first {
			w.Reset(&out)
		}
		_, _ = w.Write(message)
		_ = w.Flush()
		return out.Len() - 4
	}}
}

func stateless() setting {
	var out bytes.Buffer
	return setting{"stateless", func(message []byte, _ bool) int {
		out.Reset()
		_ = flate.StatelessDeflate(&out, message, false, nil)
		return out.Len() - 4
	}}
}

func zstandard(name string, options ...zstd.EOption) setting {
	var out []byte
	w, _ := zstd.NewWriter(nil, append(options, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(128<<10),
		zstd.WithEncoderCRC(false), zstd.WithSingleSegment(false), zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderConcurrency(1))...)
	return setting{name, func(message []byte, _ bool) int {
		out = w.EncodeAll(message, out[:0])
		return len(out)
	}}
}

func sample(b *testing.B) (frames, records [][]byte) {
	frames = atptest.SampleFrames(b)
	for i, frame := range frames {
		var ev jetstream.Event
		count, err := ev.Load(frame, nil, int64(i+1))
		require.NoError(b, err)
		for part := range count {
			records = append(records, ev.Append(nil, part, 1_750_000_000_000_000+int64(i)))
		}
	}
	return frames, records
}

func BenchmarkSettings(b *testing.B) {
	frames, records := sample(b)
	run := func(feed string, messages [][]byte, settings ...setting) {
		for _, s := range settings {
			b.Run(feed+"/"+s.name, func(b *testing.B) {
				size := 0
				for i := 0; b.Loop(); i++ {
					size += s.size(messages[i%len(messages)], i%len(messages) == 0)
				}
				b.ReportMetric(float64(size)/float64(b.N), "B/message")
			})
		}
	}
	run("frames", frames, deflating(2, false), deflating(1, false), deflating(flate.HuffmanOnly, false), stateless())
	run("records", records, deflating(1, false), deflating(1, true), deflating(flate.HuffmanOnly, true), stateless(), zstandard("zstd"),
		zstandard("zstd-no-entropy", zstd.WithNoEntropyCompression(true)), zstandard("zstd-dictionary", zstd.WithEncoderDict(jetstream.Dictionary)),
		zstandard("zstd-dictionary-no-entropy", zstd.WithEncoderDict(jetstream.Dictionary), zstd.WithNoEntropyCompression(true)))
}

func BenchmarkOneTable(b *testing.B) {
	frames, records := sample(b)
	run := func(name string, messages [][]byte, each bool) {
		b.Run(name, func(b *testing.B) {
			var t oneTable
			var data, out []byte
			var ends []int
			for _, message := range messages {
				data = append(data, message...)
				ends = append(ends, len(data))
			}
			var outEnds []int
			for b.Loop() {
				clear(t.seen[:]) // or the last round would show it where to look
				out, outEnds = t.deflate(out[:0], data, ends, each)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(messages)), "ns/op")
			b.ReportMetric(float64(len(out))/float64(len(messages)), "B/message")
			start, context := 0, []byte(nil)
			for i, end := range outEnds {
				got, err := io.ReadAll(stock.NewReaderDict(bytes.NewReader(slices.Concat(out[start:end], []byte("\x00\x00\xff\xff\x01\x00\x00\xff\xff"))), context))
				require.NoError(b, err)
				require.Equal(b, messages[i], got)
				if start = end; !each {
					context = data[:ends[i]]
				}
			}
		})
	}
	run("frames", frames, false)
	run("records", records, false)
	run("records-each", records, true)
}
