package archive_test

import (
	"errors"
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/test/fakebucket"
	"driftwood.example/driftwood/test/testkit"
)

type raised struct {
	archive.State
	level uint64
}

func (s raised) Level() uint64 { return s.level }

func TestAPrefixIsOldOnlyWithoutBothTheLevelAndTheNewestSegment(t *testing.T) {
	a, segment, _ := inUse(t, fakebucket.Start(t))
	a.State = raised{a.State, 20}
	put := func(name, text string) { require.NoError(t, a.Bucket.Put(t.Context(), name, []byte(text))) }
	putLevels := func(first, last string) { put("0000000000000001/.level", first); put("0000000000000001/_level", last) }
	putLevels("19\n", "19\n")
	require.NoError(t, a.Answers(t.Context()))
	require.NoError(t, a.Delete(t.Context(), segment))
	putLevels("20\n", "20\n")
	require.NoError(t, a.Answers(t.Context()))
	putLevels("20\n", "19\n")
	require.ErrorContains(t, a.Answers(t.Context()), "an old copy", "the copying was cut short")
	putLevels("19\n", "20\n")
	require.ErrorContains(t, a.Answers(t.Context()), "an old copy", "the relay ran during the copying")
	putLevels("19\n", "19\n")
	err := a.Answers(t.Context())
	require.ErrorContains(t, err, "an old copy")
	put("driftwood.json", regexp.MustCompile(`{.*}`).FindString(err.Error()))
	require.NoError(t, a.Answers(t.Context()), "the way out that the error gives")
}

func TestOldVersionsOfTheLevelArePurged(t *testing.T) {
	server := fakebucket.Start(t)
	server.KeepVersions(t)
	a, _, _ := inUse(t, server)
	old := a.Raise(t.Context())
	a.State = raised{a.State, old}
	current := a.Raise(t.Context())
	require.NoError(t, a.Purge(t.Context(), control.NoEnd, func([]model.Segment) ([]model.Segment, error) { return nil, nil }))
	require.False(t, server.Holds(t, fmt.Append(nil, old)))
	require.True(t, server.Holds(t, fmt.Append(nil, current)))
}

// This copy looks like a bucket that has lost an object, so a fix must also tell the two prefixes apart.
func TestACopyThatHasBothLevelsBeforeItsSegmentsIsRefused(t *testing.T) {
	a, _, _ := inUse(t, fakebucket.Start(t))
	a.State = raised{a.State, a.Raise(t.Context())}
	partial := open(t, fakebucket.Start(t), 1)
	partial.State = a.State
	for _, name := range []string{"driftwood.json", "0000000000000001/.level", "0000000000000001/_level"} {
		data, err := a.Bucket.Get(t.Context(), name, 0, 1024)
		require.NoError(t, err)
		require.NoError(t, partial.Bucket.Put(t.Context(), name, data))
	}
	var accepted error
	if err := partial.Answers(t.Context()); err == nil {
		accepted = errors.New("a copy with no segment is accepted")
	} else {
		require.ErrorContains(t, err, "copy")
	}
	testkit.OpenBug(t, "G31", accepted)
}
