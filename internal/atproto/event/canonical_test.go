package event

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
)

func usualCommit() []byte {
	some := cid.Sum(nil)
	ev := &Event{
		Kind: Commit, DID: "did:plc:abcdefghijklmnopqrstuvwx", Time: time.UnixMicro(1_700_000_000_000_123), Rev: 1 << 60, Since: 1 << 59,
		Blocks: []byte("blocks"), Commit: some, PrevData: some,
		Ops: []Op{{Create, []byte("a.b.c/d"), some.Link(), nil}, {Update, []byte("a.b.c/e"), some.Link(), some.Link()}, {Delete, []byte("a.b.c/f"), nil, some.Link()}},
	}
	frame, slot := ev.AppendCanonical(nil, ev.Time)
	return append(AppendSeq(bytes.Clone(frame[:slot]), 1<<33), frame[slot:]...)
}

func requireSameReading(t *testing.T, frame []byte) (scanned bool) {
	quick := scanCommit(frame)
	if quick != nil {
		plain, err := parseAny(frame)
		require.NoError(t, err, "%x", frame)
		require.Equal(t, plain, quick, "%x", frame)
	}
	return quick != nil
}

func TestAScannedCommitIsReadAsAnyOtherWhicheverByteChanges(t *testing.T) {
	frame := usualCommit()
	require.True(t, requireSameReading(t, frame))
	for i, was := range frame {
		require.False(t, requireSameReading(t, frame[:i]))
		for value := range 256 {
			frame[i] = byte(value)
			requireSameReading(t, frame)
		}
		frame[i] = was
	}
}

func FuzzScanCommit(f *testing.F) {
	f.Add(usualCommit())
	f.Fuzz(func(t *testing.T, frame []byte) { requireSameReading(t, frame) })
}

func TestTimesAreWrittenAsTheLibraryWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		at := time.Unix(random.Int64N(1<<37), random.Int64N(1e9)>>random.IntN(32)).Truncate([]time.Duration{1, time.Millisecond}[random.IntN(2)])
		layout := "2006-01-02T15:04:05.000Z"
		if at.UnixMicro()%1000 != 0 {
			layout = "2006-01-02T15:04:05.000000Z"
		}
		require.Equal(t, appendText(nil, "time", at.UTC().Format(layout)), appendTime(nil, at))
	}
}
