package share

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge/block"
	"driftwood.example/driftwood/internal/role/edge/render"
)

var zstd = render.Form{Records: true, Compression: render.Zstd}

func TestTurnsAreEvenWithinAZoneAndAnAbsenceMovesOnlyItsOwn(t *testing.T) {
	view := &model.View{Nodes: []model.Node{
		{ID: 1, Roles: model.Edge}, {ID: 2, Roles: model.Edge}, {ID: 3, Roles: model.Edge},
		{ID: 4, Roles: model.Edge, Zone: "other"}, {ID: 5, Roles: model.Store}, {ID: 6, Roles: model.Edge, Down: true}, {ID: 7, Roles: model.Edge},
	}}
	var all, without3 rota
	now, turns := time.Now(), map[model.NodeID]int{}
	without3.judge(turn{3, zstd}, declined, 0, now)
	for last := range model.Seq(3000) {
		maker := all.maker(view, 1, 7, zstd, last, now).ID
		turns[maker]++
		require.Equal(t, maker, all.maker(view, 7, 7, zstd, last, now).ID, "the leader has no turn")
		require.Equal(t, maker, all.maker(view, 2, 7, zstd, last, now).ID)
		require.Equal(t, maker != 3, maker == without3.maker(view, 1, 7, zstd, last, now).ID)
		require.Equal(t, maker, without3.maker(view, 1, 7, zstd, last, now.Add(absences.First)).ID)
	}
	require.Len(t, turns, 3)
	for _, count := range turns {
		require.InDelta(t, 1000, count, 100)
	}
}

func TestOnlyABlockWithTheSameSeqsRedactionsAndSourceIsLent(t *testing.T) {
	own := &block.Block{After: 1, Last: 2, Redactions: 1, Events: []block.Event{{Seq: 2, End: 5}}, Data: []byte("plain")}
	for _, c := range []struct {
		theirs block.Block
		lent   bool
	}{
		{block.Block{After: 1, Last: 2, Redactions: 1, SourceSum: own.Sum()}, true},
		{block.Block{After: 1, Last: 2, Redactions: 1}, false},
		{block.Block{After: 1, Last: 2, SourceSum: own.Sum()}, false},
		{block.Block{After: 1, Last: 3, Redactions: 1, SourceSum: own.Sum()}, false},
		{block.Block{After: 0, Last: 2, Redactions: 1, SourceSum: own.Sum()}, false},
	} {
		b := Borrower{Net: rpc.NewLone()}
		c.theirs.Events, c.theirs.Data = []block.Event{{Seq: 2, End: 2}}, []byte("pl")
		Lend(b.Net, func(context.Context, render.Form, model.Seq) *block.Block { return &c.theirs })
		made, _ := b.ask(rpc.LoneAddr, own, &request{nameOf(own), []render.Form{zstd}}, time.Minute)
		require.Equal(t, c.lent, made != nil, "%+v", c.theirs)
	}
}

func TestJitterPassesNoMakerOverButAHangDoes(t *testing.T) {
	const least = 50 * time.Millisecond
	var r rota
	now, maker := time.Now(), turn{2, zstd}
	for range 20 {
		r.judge(maker, granted, 30*time.Millisecond, now)
		r.judge(maker, late, least, now)
	}
	require.Zero(t, r.absent[maker].until)
	require.Greater(t, r.patience(least), 2*least)
	for range lateTooOften - 1 {
		r.judge(maker, late, time.Second, now)
	}
	require.True(t, r.absent[maker].until.After(now))
	require.Equal(t, 3*least, r.patience(least))
}

func TestTheFormsOfABlockComeInOneCall(t *testing.T) {
	view := &model.View{Nodes: []model.Node{{ID: 1, Roles: model.Edge}, {ID: 2, Roles: model.Edge, Addr: rpc.LoneAddr}}}
	b := Borrower{
		Self: 1, Net: rpc.NewLone(), View: func() *model.View { return view }, CoreWaits: func() time.Duration { return 0 }, Leader: func() model.NodeID { return 1 }, Demand: new(Demand),
		Patience: time.Minute, Asked: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "asked"}, []string{"outcome"}),
	}
	source := &block.Block{Last: 1, Events: []block.Event{{Seq: 1, End: worthACall}}, Data: make([]byte, worthACall)}
	Lend(b.Net, func(_ context.Context, form render.Form, _ model.Seq) *block.Block {
		return &block.Block{Last: 1, SourceSum: source.Sum(), Events: []block.Event{{End: 1}}, Data: []byte{byte(form.Compression)}}
	})
	now, forms := time.Now(), []render.Form{zstd, {Records: true, Compression: render.Deflate}, {Records: true, Compression: render.DeflateEach}}
	for _, form := range forms {
		b.Demand.Note(form, now)
	}
	for _, form := range forms {
		l, _ := b.loanFor(source, item{nameOf(source), form}, now)
		require.Equal(t, []byte{byte(form.Compression)}, l.blocks()[form].Data)
	}
	require.InDelta(t, 1, testutil.ToFloat64(b.Asked), 0)
	require.Empty(t, b.loans)
}
