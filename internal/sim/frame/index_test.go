package frame

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/record"
)

func TestTheIndexAnswersAsAScanDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	list := make([]Traits, 500)
	for i := range list {
		list[i] = Traits{DID: random.Uint64N(20) << 32, Kind: record.Account}
		if random.IntN(10) > 0 {
			list[i].Kind, list[i].Collections = record.Commit, Collections(random.IntN(16))
			list[i].Subjects = Subjects{uint16(random.IntN(10)), uint16(random.IntN(10))}
		}
	}
	index := NewIndex(list, func(t *Traits) Traits { return *t })
	for range 500 {
		f := &Filter{Shard: Shard{random.IntN(2), random.IntN(4)}, Records: random.IntN(4) > 0, Collections: Collections(random.IntN(16))}
		if random.IntN(2) == 0 {
			f.DIDs = map[uint64]bool{random.Uint64N(20) << 32: true, random.Uint64N(20) << 32: true}
		}
		if random.IntN(2) == 0 {
			f.Subjects = map[uint16]bool{uint16(1 + random.IntN(10)): true, uint16(1 + random.IntN(10)): true}
		}
		require.Equal(t, append([]int32{}, index.scan(f)...), append([]int32{}, index.Wanted(f)...))
	}
}

func TestOnlyWellKnownDIDsAreSubjects(t *testing.T) {
	text := `{"a":"` + record.PLCDID(1, 7) + `","b":"at://` + record.SubjectDID(7) + `/x","c":"` + record.SubjectDID(7) + `","d":"` + record.SubjectDID(9) + `","e":"did:plc:`
	require.Equal(t, Subjects{7, 9}, subjectsIn([]byte(text)))
}
