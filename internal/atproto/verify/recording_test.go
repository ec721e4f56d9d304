package verify_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/test/atptest"
)

func TestRecordedFramesGiveTheirFacts(t *testing.T) {
	verifier, keys, verdicts := verify.New(), map[string]sig.Key{}, map[string]int{}
	now := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	for _, line := range atptest.Recording(t) {
		if line.Kind == "doc" {
			keys[line.DID], _ = sig.ParseDIDKey(line.Key)
		}
		if line.Type != "#commit" && line.Type != "#sync" {
			continue
		}
		ev, err := event.Parse(line.Frame)
		require.NoError(t, err, "line %d", line.N)

		head, err := verifier.Event(ev, keys[line.DID], now)
		switch {
		case line.Type == "#sync" && line.Facts.FrameRev != line.Facts.Rev:
			require.ErrorIs(t, err, verify.ErrMismatch, "line %d", line.N)
		case !line.Facts.SigValid:
			require.ErrorIs(t, err, verify.ErrSignature, "line %d", line.N)
		default:
			require.NoError(t, err, "line %d", line.N)
			require.Equal(t, []string{line.Facts.Rev, line.Facts.Commit, line.Facts.Data},
				[]string{head.Rev.String(), head.Commit.String(), head.Root.String()}, "line %d", line.N)
			require.Equal(t, line.Facts.PrevData, ev.PrevData.String(), "line %d", line.N)
			require.Equal(t, line.Type, "#"+ev.Kind.String(), "line %d", line.N)
			verdicts["accepted"]++
			continue
		}
		verdicts[verify.Reason(err)]++
	}
	require.Equal(t, map[string]int{"accepted": 112, "signature": 2, "mismatch": 3}, verdicts)
}
