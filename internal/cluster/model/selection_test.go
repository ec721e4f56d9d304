package model_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// someNeeds are those of a few consumers.
func someNeeds(random *rand.Rand) (needs []model.Selection) {
	for range 1 + random.IntN(1+random.IntN(30)) {
		of := []uint32{1, 2, 3, 4, 12, 60}[random.IntN(6)]
		needs = append(needs, model.Selection{Cover: model.CoverOf(model.Shard{Index: random.Uint32N(of), Of: of}), Detail: model.Detail(random.IntN(2))})
	}
	return needs
}

func TestASelectionIncludesOnlyWhatItHoldsAndAUnionAllItsParts(t *testing.T) {
	random, included := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		needs := someNeeds(random)
		a, b := model.Union(slices.Values(needs)), model.Union(slices.Values(someNeeds(random)))
		for _, need := range needs {
			require.True(t, a.Includes(need), "%v %v", a, need)
		}
		both := model.Union(slices.Values([]model.Selection{a, b}))
		require.True(t, both.Includes(a) && both.Includes(b) && a.Uniform().Includes(a) && a.Includes(a.Lean()), "%v %v", a, b)
		if a.Includes(b) {
			included++
			for key := range uint32(60) {
				require.True(t, !b.Cover.Has(key) || a.Cover.Has(key) && (a.Proves(key) || !b.Proves(key)), "%v %v", a, b)
			}
		}
	}
	require.Greater(t, included, 500)
}

// commits has so many, of accounts with some hundred records, and an event of another kind and an erased one.
func commits(tb testing.TB, count int) (p model.Payload) {
	var scratch []byte
	add := func(frame []byte) (start int) {
		ev, err := event.Parse(frame)
		require.NoError(tb, err)
		start = len(p)
		p = p.Append(ev, time.Unix(1e9, 0)).Compress(start, &scratch)
		return start
	}
	for i := range count {
		a, writes := atptest.NewAccount(fmt.Sprint("account", i)), []atptest.Write{}
		for j := range 300 {
			writes = append(writes, atptest.Write{Path: fmt.Sprint("a.b.c/", j), Record: atptest.Record(fmt.Sprint("text", j))})
		}
		a.Commit(writes[1:]...)
		if start := add(a.Commit(writes[0]).Frame(1)); i == 1 {
			p[start:].Erase(a.DID, false)
			add(a.IdentityFrame(1, "name.test"))
		}
	}
	return p
}

func TestANarrowedPayloadHasWhatIsSelectedAndSaysWhatItLacks(t *testing.T) {
	random, whole := rand.New(rand.NewPCG(3, 4)), commits(t, 20)
	lean, err := whole.Narrow(model.Selection{}.Lean())
	require.NoError(t, err)
	require.Less(t, len(lean), len(whole)*2/3)
	for range 200 {
		s := model.Union(slices.Values(someNeeds(random)))
		narrow, err := whole.Narrow(s)
		require.NoError(t, err)
		quicker, err := whole.NarrowBy(lean, s)
		require.NoError(t, err)
		require.Equal(t, narrow, quicker)
		for rest := whole; len(rest) > 0; {
			var want, got model.StoredEvent
			lacks := narrow.LacksProof()
			want, rest, _ = rest.Next()
			got, narrow, err = narrow.Next()
			require.NoError(t, err)
			switch {
			case !s.Cover.Has(want.ShardKey):
				require.Empty(t, got.After)
			case lacks:
				require.False(t, s.Proves(want.ShardKey))
				require.Equal(t, atptest.AppendWithoutProof(nil, want.Before, want.After), got.After)
				require.Equal(t, want.WithSince(model.AsSync), got.WithSince(model.AsSync))
				require.Equal(t, want.WithSince(model.AsPlainSync), got.WithSince(model.AsPlainSync))
			default:
				require.Equal(t, want, got)
			}
		}
		require.Empty(t, narrow)
	}
}

// BenchmarkNarrow handles 100 commits.
func BenchmarkNarrow(b *testing.B) {
	whole, ninth := commits(b, 100), model.Selection{Detail: model.WithoutProofs, Proved: model.Cover{{Of: 9}}}
	lean, _ := whole.Narrow(ninth.Lean())
	for name, from := range map[string]model.Payload{"anew": nil, "once cut": lean} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(whole)))
			for b.Loop() {
				_, _ = whole.NarrowBy(from, ninth)
			}
		})
	}
}

func TestRealCommitsWithoutProofsTakeATenthOfTheirFrames(t *testing.T) {
	var whole model.Payload
	for _, frame := range atptest.SampleFrames(t) {
		ev, err := event.Parse(frame)
		require.NoError(t, err)
		whole = whole.Append(ev, time.Unix(1e9, 0))
	}
	lean, err := whole.Narrow(model.Selection{}.Lean())
	require.NoError(t, err)
	require.Less(t, len(lean), len(whole)/10)
}
