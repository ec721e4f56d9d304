package frame_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/sim/frame"
)

func TestNoticesOfTheRecordsFeed(t *testing.T) {
	for line, want := range map[string]frame.Header{
		`{"did":"","time_us":7,"kind":"error","error":{"name":"ConsumerTooSlow"}}`: {Error: "ConsumerTooSlow"},
		`{"did":"","kind":"info","info":{"name":"OutdatedCursor"}}`:                {Info: "OutdatedCursor"},
		`{"did":"","time_us":7,"cursor":3,"kind":"progress"}`:                      {Info: frame.Progress, Time: 7, Seq: 3},
		`{"did":"","time_us":7,"cursor":0,"kind":"progress"}`:                      {Info: frame.Progress, Time: 7},
	} {
		got, err := frame.ReadLineHeader([]byte(line))
		got.Body = nil
		assert.NoError(t, err)
		assert.Equal(t, want, got)
	}
	for _, line := range []string{"", `{"time_us":7,"kind":"commit"}`, `{"time_us":7,"cursor":3,"kind":"other"}`} {
		_, err := frame.ReadLineHeader([]byte(line))
		assert.Error(t, err, line)
	}
}
