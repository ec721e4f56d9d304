package tid_test

import (
	"testing"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/test/atptest"
)

func TestVectors(t *testing.T) {
	for _, text := range atptest.SyntaxVectors(t, "tid_syntax_valid") {
		parsed, err := tid.Parse(text)
		require.NoError(t, err)
		require.Equal(t, text, string(parsed.Append(nil)))
	}
	for _, text := range atptest.SyntaxVectors(t, "tid_syntax_invalid") {
		_, err := tid.Parse(text)
		require.Error(t, err, text)
	}
}

func FuzzParseAgreesWithIndigo(f *testing.F) {
	for _, text := range []string{"3n6ct5ujevs2q", "2222222222222", "jzzzzzzzzzzzz", "kzzzzzzzzzzzz", "3n6ct5ujevs21", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, err := tid.Parse(text)
		want, wantErr := syntax.ParseTID(text)
		require.Equal(t, wantErr == nil, err == nil)
		if err != nil {
			return
		}
		require.Equal(t, want.Integer(), uint64(got))
		require.Equal(t, text, string(got.Append(nil)))
		require.Equal(t, got>>10<<10, atptest.RevAt(got.Time()))
		if got>>63 == 0 { // indigo ignores the top bit
			require.Equal(t, want.Time(), got.Time())
		}
	})
}
