package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatTheRoomForKeptRecordsTakes(t *testing.T) {
	type verdicts struct{ short, full, exhausted bool }
	for records, want := range map[int64]verdicts{
		0: {}, 1399: {}, 1400: {short: true}, 1599: {short: true}, 1600: {short: true, full: true}, 2000: {true, true, true},
	} {
		r := KeptRoom{Budget: 1600, Most: 2000, Records: records}
		require.Equal(t, want, verdicts{r.IsShort(), r.IsFull(), r.IsExhausted()}, records)
	}
	require.EqualValues(t, 1, KeptRoom{Budget: 1600, Most: 3200, Records: 1399}.Refetches(10, 1000), "one goes whatever is owed")
	require.Zero(t, KeptRoom{Budget: 1600, Most: 3200, Records: 1400}.Refetches(10, 0))
	require.Zero(t, KeptRoom{Budget: 1600, Most: 2000, Records: 1001}.Refetches(10, 0), "one account may have all the records")
	require.Positive(t, KeptRoom{Budget: 16e9, Most: 16e9, Records: 13e9}.Refetches(10, 0))
	unlimited := KeptRoom{Records: 1 << 50, Digests: 1 << 50}
	require.True(t, unlimited.Takes(1<<40) && unlimited.TakesDigest(1<<40))
	require.False(t, unlimited.IsFull() || unlimited.IsExhausted() || unlimited.DropsDigests())
	require.EqualValues(t, 1200/41-9, KeptRoom{Budget: 1600, Most: 1600, Records: 400}.Refetches(10, 9))
}

func TestDigestsKeepNoRecordOutAndAreNotMadeOnlyToBeDropped(t *testing.T) {
	for records := int64(0); records < 2000; records += 50 {
		for digests := int64(0); digests < 2000; digests += 50 {
			r := KeptRoom{Budget: 1600, Records: records, Digests: digests}
			require.LessOrEqual(t, r.Used(), records+100)
			require.True(t, r.DropsDigests() || r.Used() == records+digests || records+digests <= 1400, "%+v", r)
			for _, size := range []int64{1, 100, 500} {
				made := KeptRoom{Budget: 1600, Records: records, Digests: digests + size}
				require.False(t, r.TakesDigest(size) && made.DropsDigests(), "%+v", made)
			}
		}
	}
}

func TestOnlyAnImportAfterALossMayPassTheBudget(t *testing.T) {
	r, former := KeptRoom{Budget: 100, Most: 200, Records: 100}, []Scope{{Pattern: "*", Whole: true}}
	require.True(t, r.During(&Keeping{}).IsFull())
	require.True(t, r.During(&Keeping{Former: former, Widens: true}).IsFull())
	require.False(t, r.During(&Keeping{Former: former}).IsFull())
	require.True(t, r.TakesImported(&Keeping{Former: former}, 1000))
	r.Stores = 300
	require.True(t, r.TakesImported(&Keeping{Former: former}, 199))
	require.False(t, r.TakesImported(&Keeping{Former: former}, 200))
	require.False(t, r.TakesImported(&Keeping{Former: former, Widens: true}, 1))
}

func TestFilesForBackupsNeverMakeTheBudgetShort(t *testing.T) {
	for records := int64(0); records < 700; records += 10 {
		r := KeptRoom{Budget: 800, Stores: 900, Records: records}
		for r.TakesRewritten(10) {
			r.Stores -= 10
			r.Budget = min(r.Budget, r.Stores)
		}
		require.Less(t, r.Stores, int64(900), "some are written")
		require.False(t, r.IsShort(), "%+v", r)
	}
}

func TestWhichPatternsTheRoomAdmits(t *testing.T) {
	const a, b, c = "com.example.a", "org.example.b", "net.example.c"
	whole := func(patterns ...string) (k Keeping) {
		for _, p := range patterns {
			k.Scopes = append(k.Scopes, Scope{Pattern: p, Whole: true})
		}
		return k
	}
	tried, again := whole(a), Keeping{Scopes: []Scope{{Pattern: a}}, Former: whole(a).Scopes}
	tried.Refused = KeptRefusal{Patterns: Patterns{b}, Need: 600}
	for name, c := range map[string]struct {
		keeping                   Keeping
		records                   int64
		wanted, admitted, refused Patterns
	}{
		"a first import":                  {Keeping{}, 0, Patterns{"*"}, Patterns{"*"}, nil},
		"one that is under way":           {Keeping{Scopes: []Scope{{Pattern: a}}}, 800, Patterns{"*"}, Patterns{"*"}, nil},
		"no change above the budget":      {whole(a), 2000, Patterns{a}, Patterns{a}, nil},
		"a narrowing":                     {whole("*"), 2000, Patterns{a}, Patterns{a}, nil},
		"a stop":                          {whole(a), 2000, nil, nil, nil},
		"an exchange":                     {whole(a), 2000, Patterns{b}, Patterns{b}, nil},
		"a widening with room for two":    {whole(a), 300, Patterns{"*"}, Patterns{"*"}, nil},
		"a widening without":              {whole(a, b), 400, Patterns{"*"}, Patterns{a, b}, Patterns{"*"}},
		"a widening of a part":            {whole(a, b), 400, Patterns{"com.*", b}, Patterns{"com.*", b}, nil},
		"an addition":                     {whole(a), 600, Patterns{a, b}, Patterns{a, b}, nil},
		"an addition with no room":        {whole(a), 700, Patterns{a, b}, Patterns{a}, Patterns{b}},
		"a drop beside a refusal":         {whole(a, c), 700, Patterns{a, b}, Patterns{a}, Patterns{b}},
		"one that has not fitted":         {tried, 100, Patterns{a, b}, Patterns{a}, Patterns{b}},
		"the same once there is the room": {tried, 99, Patterns{a, b}, Patterns{a, b}, nil},
		"during an import after a loss":   {again, 0, Patterns{"*"}, Patterns{a}, nil},
		"another than that":               {tried, 100, Patterns{a, c}, Patterns{a, c}, nil},
	} {
		admitted, refused := KeptRoom{Budget: 800, Records: c.records}.Admit(&c.keeping, c.wanted)
		require.Equal(t, []Patterns{c.admitted, c.refused}, []Patterns{admitted, refused}, name)
	}
}
