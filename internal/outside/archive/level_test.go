package archive_test

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/outside/archive"
	"driftwood.example/driftwood/test/fakebucket"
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
	put("0000000000000001/.level", "19\n")
	require.NoError(t, a.Answers(t.Context()))
	require.NoError(t, a.Delete(t.Context(), segment))
	put("0000000000000001/.level", "20\n")
	require.NoError(t, a.Answers(t.Context()))
	put("0000000000000001/.level", "19\n")
	err := a.Answers(t.Context())
	require.ErrorContains(t, err, "an old copy")
	put("driftwood.json", regexp.MustCompile(`{.*}`).FindString(err.Error()))
	require.NoError(t, a.Answers(t.Context()), "the way out that the error gives")
}
