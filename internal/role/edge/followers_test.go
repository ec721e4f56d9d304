package edge

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/follow"
)

var errEnough = errors.New("the test has what it needs")

func (e *testEdge) awaitHead(t *testing.T) {
	require.Eventually(t, func() bool {
		beatReply, _ := e.config.Control.LastReply()
		return beatReply.Bounds.Head == e.log.head()
	}, deadline, poll)
}

func TestAFollowerThatIsFarBehindGoesOnAtTheHead(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.add(1+maxGap/1024, 1024, 10)
	e.awaitHead(t)
	first := func(after model.Seq) (found follow.Part) {
		require.ErrorIs(t, e.Live(t.Context(), &follow.Span{After: after}, func(_ context.Context, part *follow.Part) error {
			if found = *part; part.From > 0 || part.Head != nil {
				return errEnough
			}
			return nil
		}), errEnough)
		return found
	}
	require.Equal(t, follow.Part{From: e.log.head()}, first(e.log.head()-maxGap-1))
	require.Equal(t, e.log.head()-maxGap, first(e.log.head()-maxGap).Head.After)
}

func TestAFollowersSeqDoesNotMoveAnIdleFeed(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.add(1, 10, 100)
	e.awaitHead(t)
	require.ErrorIs(t, e.Live(t.Context(), &follow.Span{After: 1 << 40}, func(context.Context, *follow.Part) error { return errEnough }), errEnough)
	c := e.connect(t, "cursor=10", 10)
	e.log.add(1, 10, 100)
	c.expectAll()
}

func TestAnAnswerOfHistoryEndsAtItsSpanOrItsSize(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	e.log.add(3, 10, 100)
	e.log.add(30, 1, 500_000)
	e.awaitHead(t)
	end := func(span follow.Span) (last model.Seq) {
		require.NoError(t, e.Events(t.Context(), &span, nil, func(_ context.Context, part *follow.Part) error { last = part.Head.Last; return nil }))
		return last
	}
	require.EqualValues(t, 15, end(follow.Span{After: 3, Last: 15}))
	require.InDelta(t, 30+answerBytes/500_000, end(follow.Span{After: 30, Last: 60}), 6)
}
