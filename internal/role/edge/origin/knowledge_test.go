package origin

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/follow"
)

var began = time.Unix(1e9, 0)

func aWord() *follow.Word {
	return &follow.Word{History: model.History{ID: 7, Seq: 50}, Bounds: control.Bounds{
		Head: 100, Jumps: []model.Jump{{After: 9, Next: 50}}, Redactions: model.Redactions{Made: 3, Erased: 2},
	}}
}

func TestOnlyAWordThatContinuesTheLastIsTaken(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*follow.Word)
		want   error
	}{
		"the same":                  {func(*follow.Word) {}, nil},
		"more events":               {func(w *follow.Word) { w.Bounds.Head++ }, nil},
		"the jump has expired":      {func(w *follow.Word) { w.Bounds.Jumps = nil }, nil},
		"more redactions":           {func(w *follow.Word) { w.Bounds.Redactions = model.Redactions{Made: 9, Erased: 9} }, nil},
		"another relay":             {func(w *follow.Word) { w.History.ID++ }, ErrJumped},
		"a jump before its history": {func(w *follow.Word) { w.Bounds.Jumps = []model.Jump{{After: 100, Next: 200}} }, ErrJumped},
		"fewer events":              {func(w *follow.Word) { w.Bounds.Head-- }, ErrJumped},
		"fewer redactions":          {func(w *follow.Word) { w.Bounds.Redactions.Made-- }, ErrJumped},
	} {
		var s knowledge
		require.NoError(t, s.take(aWord(), 0, began, began))
		next := aWord()
		c.change(next)
		require.Equal(t, c.want, s.take(next, s.head(), began, began), name)
		require.EqualValues(t, 3, s.word.Bounds.Redactions.Erased, name)
	}
}

func TestTheLeaseRunsFromTheRequestAndNoLateWordRenewsIt(t *testing.T) {
	var s knowledge
	end := began.Add(control.FollowerLease)
	require.NoError(t, s.check(end), "there is nothing to drop")
	require.NoError(t, s.take(aWord(), 0, began, began.Add(time.Minute)))
	require.NoError(t, s.check(end.Add(-1)))
	require.Equal(t, ErrLapsed, s.check(end))
	require.Equal(t, ErrLapsed, s.take(aWord(), s.head(), end.Add(-time.Second), end))
}

func TestAMarkSkipsNoEventAndLiesClose(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var marks times
		micros, unbroken := []int64{0}, 0 // by seq
		for range 300 {
			b := &block.Block{After: model.Seq(len(micros) - 1)}
			for range 1 + random.IntN(5) {
				micros = append(micros, micros[len(micros)-1]+200+random.Int64N(20_000))
				b.Last, b.Events = model.Seq(len(micros)-1), append(b.Events, block.Event{Micros: micros[len(micros)-1]})
			}
			if random.IntN(100) == 0 { // the feed leaps over it
				unbroken = int(b.Last)
				continue
			}
			marks.note(b)
			asked := random.Int64N(micros[b.Last] + 1)
			after, known := marks.before(asked)
			if require.Equal(t, asked >= micros[unbroken+1], known); known {
				require.LessOrEqual(t, micros[after+1], asked)
				require.Less(t, asked-micros[after+1], 2*markStep.Microseconds()+5*200)
			}
		}
	}
}
