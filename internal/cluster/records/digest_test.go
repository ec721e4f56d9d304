package records

import (
	"math/rand/v2"
	"slices"
	"testing"

	"driftwood.example/driftwood/internal/cluster/model"
	"github.com/stretchr/testify/require"
)

type tiers [model.TopTier + 1][]model.KeptFile

// settle makes all that is due, and counts that.
func (all *tiers) settle(t *testing.T, d Digests) (made int) {
	for tier := 1; tier <= model.TopTier; tier++ {
		digest, from, to := d.Due(all[tier], all[tier-1])
		if from == to {
			continue
		}
		for i, f := range all[tier-1] {
			if inside := f.Last > digest.After && f.After < digest.Last; inside != (i >= from && i < to) {
				t.Fatalf("%+v is made of files %d to %d, and file %d is %+v", digest, from, to, i, f)
			}
		}
		for i, at := from, digest.After; tier > 1 && at < digest.Last; i, at = i+1, all[tier-1][i].Last {
			require.LessOrEqual(t, all[tier-1][i].After, at, "a digest below is missing")
		}
		rest := slices.DeleteFunc(all[tier], func(f model.KeptFile) bool { return f.After == digest.After })
		at := firstAbove(rest, digest.After)
		require.True(t, at == len(rest) || rest[at].After >= digest.Last)
		require.EqualValues(t, tier, digest.Tier)
		all[tier], made, tier = slices.Insert(rest, at, digest), made+1, 0
	}
	return made
}

// reads counts the files that no digest spans.
func (all *tiers) reads() (count int) {
	for tier, files := range all {
		for _, f := range files {
			if !slices.ContainsFunc(slices.Concat(all[tier+1:]...), func(d model.KeptFile) bool { return d.After < f.Last && f.Last <= d.Last }) {
				count++
			}
		}
	}
	return count
}

func TestFewDigestsSpanAllFilesAndLostOnesComeBack(t *testing.T) {
	const files = 600
	chance, d := rand.New(rand.NewPCG(1, 0)), Digests{FullBytes: 1000}
	var all tiers
	for _, seq := range []int64{1, model.FirstLogRow} {
		made := 0
		for range files {
			f := model.KeptFile{After: seq + chance.Int64N(2), Last: seq + 1e6, Bytes: 900}
			all[0], seq, d.Now, d.Importing = append(all[0], f), f.Last, f.Last, f.Imported()
			made += all.settle(t, d)
		}
		require.Equal(t, files/fan+files/fan/fan, made)
		d.Importing, d.Now = false, d.Now+2*rosterTime.Microseconds()
		require.Equal(t, 1, all.settle(t, d))
		require.Equal(t, seq, all[1][len(all[1])-1].Last, "every file has its roster")
	}
	reads := all.reads()
	require.Less(t, reads, 20)
	for range 30 {
		lost := all[0][chance.IntN(len(all[0]))]
		for tier := range all {
			all[tier] = slices.DeleteFunc(all[tier], func(f model.KeptFile) bool { return f.After < lost.Last && f.Last > lost.After })
		}
		require.LessOrEqual(t, all.settle(t, d), 4)
		require.LessOrEqual(t, all.reads(), reads+2)
	}
}

func TestADigestHasTheRareTopicsThatAllItsPartsHave(t *testing.T) {
	page := func(topic string, length uint32) Page {
		return Page{Topic: topic, Rows: 1, Bytes: 3 * length, Length: length}
	}
	parts := []Directory{
		{Pages: []Page{page("common", 40_000), page("rare", 100), page("less rare", 2000), page("once common", 1)}},
		{Pages: []Page{page("rare", 100)}, Omitted: []string{"once common"}},
	}
	require.Equal(t, []string{"common", "once common"}, Omitted(parts, 1<<20))
	require.Equal(t, []string{"common", "less rare", "once common"}, Omitted(parts, 1000))
}
