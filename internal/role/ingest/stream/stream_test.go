package stream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

var start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// old is an event from before tracking began, and fresh another one from after.
func old(seq int64) *event.Event {
	return &event.Event{Kind: event.Commit, Seq: seq, DID: "did:plc:a", Rev: tid.TID(seq), Time: start.Add(-time.Hour)}
}

func fresh(seq int64) *event.Event {
	return &event.Event{Kind: event.Commit, Seq: seq, DID: "did:plc:b", Rev: tid.TID(seq), Time: start.Add(time.Minute)}
}

var (
	outdated = &event.Event{Kind: event.Info, Name: "OutdatedCursor"}
	expired  = &event.Event{Kind: event.Error, Name: "OutdatedCursor"}
	future   = &event.Event{Kind: event.Error, Name: "FutureCursor"}
	tooSlow  = &event.Event{Kind: event.Error, Name: "ConsumerTooSlow"}
)

func TestTracker(t *testing.T) {
	type (
		dial  int64
		wait  time.Duration
		known time.Duration
		ended bool
		// replaced is the cursor of a connection that takes the place of a provisional one.
		replaced int64
		// silent ends a connection that is Unanswered, and sure demands one that is not.
		silent struct{}
		sure   struct{}
		failed struct{ denied bool }
		asked  struct {
			ev, answer *event.Event
			want       Action
		}
		junk  Action
		frame struct {
			ev   *event.Event
			want Action
		}
	)
	at10 := model.StreamPosition{Cursor: 10, Digest: model.DigestOf(old(10))}
	imported := model.StreamPosition{Cursor: model.Live}
	// As the fifth release stored them: the moment of the first connection, and whether a backlog was dropped.
	dialled := model.StreamPosition{Epoch: 1, Cursor: model.Live, Digest: uint64(start.UnixMilli())}
	dropped := model.StreamPosition{Epoch: 1, Cursor: model.Live, Digest: 1<<63 | uint64(start.UnixMilli())}
	for name, c := range map[string]struct {
		from   model.StreamPosition
		steps  []any
		epoch  uint32
		cursor int64
	}{
		"resumes after the same event": {at10, []any{dial(7), frame{old(8), Skip}, frame{old(10), Skip}, frame{old(14), Take}, dial(9)}, 0, 14},
		"host starts at the cursor":    {at10, []any{dial(7), frame{old(7), Skip}, frame{old(10), Skip}, frame{old(11), Take}}, 0, 11},
		"it may replay nothing":        {at10, []any{dial(7), asked{old(12), nil, Take}}, 1, 12},
		"it has nothing older":         {at10, []any{dial(7), asked{old(12), old(12), Take}}, 0, 12},
		"it has something older":       {at10, []any{dial(7), asked{old(12), old(3), Redial}, dial(0)}, 1, 0},
		"a shorter overlap after cuts hides no reset": {at10, []any{
			dial(7), ended(false), dial(7), ended(false), dial(7), ended(false), dial(9), asked{fresh(11), fresh(1), Redial},
			ended(true), dial(7), frame{fresh(11), Redial},
		}, 1, 0},
		"a narrower question outlasts a failed dial": {at10, []any{
			dial(7), frame{expired, Redial}, ended(true), dial(9), failed{}, dial(9), known(0), ended(false), dial(7),
		}, 0, 10},
		"cursor's event is gone": {at10, []any{dial(7), frame{old(9), Skip}, frame{old(12), Redial}, dial(0)}, 1, 0},
		"only that event was erased": {at10, []any{
			dial(7), frame{old(10), Skip}, frame{old(11), Take}, dial(8), frame{old(9), Skip}, frame{old(10), Skip}, frame{old(12), Take},
		}, 0, 12},
		"it goes back to a mark": {at10, []any{
			dial(7), frame{old(10), Skip}, frame{old(13), Take}, dial(9), frame{old(10), Skip}, frame{fresh(11), Skip}, frame{fresh(14), Redial},
			dial(7), frame{old(10), Skip}, frame{fresh(11), Take},
		}, 1, 11},
		"it goes back to a far mark": {at10, []any{
			dial(7), frame{old(10), Skip}, frame{old(900), Take}, dial(897), frame{fresh(900), Redial}, ended(true),
			dial(9), frame{old(10), Skip}, frame{fresh(900), Redial},
		}, 1, 10},
		"a host that replays has lost the overlap": {at10, []any{
			dial(7), frame{old(10), Skip}, dial(7), frame{fresh(11), Redial}, dial(0),
		}, 1, 0},
		"a short new stream":             {at10, []any{dial(7), silent{}, dial(0), frame{old(1), Skip}, silent{}, dial(0), frame{old(1), Take}}, 1, 1},
		"silent, and it denies cursor 0": {at10, []any{dial(7), silent{}, dial(0), failed{denied: true}, dial(7), sure{}}, 0, 10},
		"silent, and it fails at cursor 0": {at10, []any{
			dial(7), silent{}, dial(0), failed{}, dial(0), failed{}, dial(0), failed{}, dial(0), failed{}, dial(7), sure{},
		}, 0, 10},
		"silent, and cursor 0 is outdated": {at10, []any{dial(7), silent{}, dial(0), frame{expired, Redial}, ended(true), dial(0)}, 1, 0},
		"no digest":                        {model.StreamPosition{Cursor: 10}, []any{dial(10), frame{fresh(10), Skip}}, 0, 10},
		"another event at the cursor":      {at10, []any{dial(7), frame{fresh(10), Redial}, dial(0), frame{fresh(1), Take}}, 1, 1},
		"future cursor":                    {at10, []any{dial(7), frame{future, Redial}, dial(0), frame{future, Redial}}, 1, 0},
		"too slow is no reset":             {at10, []any{dial(7), frame{tooSlow, Redial}, dial(7)}, 0, 10},
		"quiet host's last event aged": {at10, []any{
			dial(7), frame{outdated, Skip}, replaced(10), dial(7), frame{outdated, Skip}, frame{fresh(11), Take}, dial(8),
		}, 0, 11},
		"only the overlap aged": {at10, []any{dial(7), frame{outdated, Skip}, frame{old(10), Skip}, sure{}, frame{old(15), Take}}, 0, 15},
		"it hangs up after saying so": {at10, []any{
			dial(7), frame{outdated, Skip}, ended(true), dial(9), frame{outdated, Skip}, ended(true), dial(10), ended(false), dial(7),
		}, 0, 10},
		"a later break asks again": {at10, []any{dial(7), frame{outdated, Skip}, wait(time.Minute), ended(false), dial(7)}, 0, 10},
		"events aged out":          {at10, []any{dial(7), frame{outdated, Skip}, frame{old(50), Take}}, 1, 50},
		"all events aged out": {at10, []any{
			dial(7), frame{outdated, Skip}, replaced(10), frame{outdated, Skip}, frame{outdated, Skip}, frame{old(50), Take},
		}, 1, 50},
		"aged out, and it hangs up": {at10, []any{
			dial(7), frame{outdated, Skip}, ended(true), dial(9), frame{outdated, Skip}, ended(true),
			dial(10), frame{outdated, Skip}, ended(false), dial(0),
		}, 2, 0},
		"an aged event comes back": {at10, []any{dial(7), frame{outdated, Skip}, replaced(10), dial(7), frame{old(10), Skip}, frame{old(11), Take}}, 0, 11},
		"reset after it aged":      {at10, []any{dial(7), frame{outdated, Skip}, replaced(10), dial(7), frame{fresh(10), Redial}, dial(0)}, 1, 0},
		"reset after it aged, from the cursor": {at10, []any{
			dial(7), frame{outdated, Skip}, replaced(10), dial(7), frame{old(7), Skip}, frame{fresh(10), Redial}, dial(0),
		}, 1, 0},
		"reset, called outdated":        {at10, []any{dial(7), frame{outdated, Skip}, frame{old(1), Take}, frame{old(2), Take}}, 1, 2},
		"first read is never outdated":  {model.StreamPosition{}, []any{dial(0), frame{outdated, Skip}, frame{old(50), Take}}, 0, 50},
		"new host":                      {model.StreamPosition{}, []any{dial(0), known(time.Second), frame{outdated, Skip}}, 0, 0},
		"first events aged out":         {model.StreamPosition{}, []any{dial(0), known(time.Hour), frame{outdated, Skip}, frame{outdated, Skip}}, 1, 0},
		"first events are kept":         {model.StreamPosition{}, []any{dial(0), known(time.Hour), frame{old(1), Take}}, 0, 1},
		"imported and busy":             {imported, []any{dial(model.Live), known(0), frame{old(70), Take}, dial(67)}, 0, 70},
		"imported and quiet":            {imported, []any{dial(model.Live), known(0), replaced(0), frame{old(1), Take}}, 0, 1},
		"imported, then a break":        {imported, []any{dial(model.Live), failed{}, dial(model.Live), known(0), dial(0), frame{old(1), Take}}, 0, 1},
		"imported by the fifth release": {dialled, []any{dial(0), known(time.Hour), frame{old(1), Take}}, 1, 1},
		"dropped by the fifth release": {dropped, []any{
			dial(model.Live), known(0), dial(model.Live), known(0), frame{old(6), Take}, dial(3),
		}, 3, 6},
		"outdated, as an error": {at10, []any{
			dial(7), frame{expired, Redial}, ended(true), dial(9), frame{expired, Redial}, ended(true),
			dial(10), frame{expired, Redial}, dial(0), frame{expired, Redial}, ended(true),
			dial(1), frame{old(2), Take},
		}, 1, 2},
		"outdated in midstream":   {at10, []any{dial(7), frame{old(10), Skip}, frame{old(11), Take}, frame{outdated, Skip}, frame{old(50), Take}}, 1, 50},
		"a second poison frame":   {at10, []any{dial(7), junk(Redial), junk(Redial), junk(Redial), junk(Skip), wait(time.Minute), junk(Skip)}, 2, 10},
		"host ignores the cursor": {at10, []any{dial(7), frame{old(1), Skip}, frame{old(10), Skip}, frame{old(11), Take}}, 0, 11},
		"reset without an error":  {at10, []any{dial(7), frame{fresh(3), Redial}, dial(0)}, 1, 0},
		"replay in midstream":     {at10, []any{dial(7), frame{old(10), Skip}, frame{old(11), Take}, frame{old(2), Take}, wait(time.Hour), frame{old(3), Take}}, 0, 11},
		"seqs swapped":            {at10, []any{dial(7), frame{old(10), Skip}, frame{old(12), Take}, frame{fresh(11), Take}, wait(time.Hour), frame{fresh(13), Take}}, 0, 13},
		"seqs fall for good": {at10, []any{
			dial(7), frame{old(10), Skip}, frame{fresh(1), Take}, frame{fresh(2), Take}, wait(fallenFor), frame{fresh(3), Take}, frame{fresh(4), Take},
		}, 1, 4},
		"event without a seq": {at10, []any{dial(7), frame{fresh(0), Take}}, 0, 10},
		"seq above 2^53":      {at10, []any{dial(7), frame{old(10), Skip}, frame{old(1<<60 + 1), Take}, dial(1<<60 - 2)}, 0, 1<<60 + 1},
		"poison frame": {at10, []any{
			dial(7), junk(Redial), dial(7), junk(Redial), dial(7), frame{old(10), Skip}, junk(Redial),
			dial(7), frame{old(10), Skip}, junk(Skip), junk(Skip), frame{old(13), Take}, junk(Redial),
		}, 1, 13},
	} {
		t.Run(name, func(t *testing.T) {
			tracker, now := NewTracker(&model.Host{Position: c.from}, start), start
			for i, step := range c.steps {
				switch step := step.(type) {
				case dial:
					require.EqualValues(t, step, tracker.Dial(), "step %d", i)
					if !isAny[known, failed](c.steps, i+1) {
						tracker.Opened(0, now)
					}
				case known:
					tracker.Opened(time.Duration(step), now)
				case ended:
					require.EqualValues(t, step, tracker.Ended(now), "step %d", i)
				case replaced:
					require.Equal(t, Plan{Certainty: Provisional, Cursor: int64(step)}, tracker.Plan(), "step %d", i)
					tracker.Adopt(int64(step))
					require.Equal(t, Sure, tracker.Plan().Certainty, "step %d", i)
				case asked:
					require.Equal(t, Ask, tracker.Frame(step.ev, now), "step %d", i)
					require.Equal(t, step.want, tracker.Asked(step.ev, step.answer, now), "step %d", i)
				case silent:
					require.Equal(t, Unanswered, tracker.Plan().Certainty, "step %d", i)
					tracker.Silent()
				case sure:
					require.Equal(t, Sure, tracker.Plan().Certainty, "step %d", i)
				case failed:
					tracker.Failed(map[bool]Failure{true: Denied}[step.denied])
				case wait:
					now = now.Add(time.Duration(step))
				case junk:
					require.EqualValues(t, step, tracker.Unreadable(now), "step %d", i)
				case frame:
					require.Equal(t, step.want, tracker.Frame(step.ev, now), "step %d", i)
				}
			}
			require.Equal(t, c.epoch, tracker.Position().Epoch)
			require.Equal(t, c.cursor, tracker.Position().Cursor)
		})
	}
}

// isAny reports whether there is a step at an index, of either type.
func isAny[A, B any](steps []any, i int) bool {
	if i >= len(steps) {
		return false
	}
	_, a := steps[i].(A)
	_, b := steps[i].(B)
	return a || b
}

func TestBackoff(t *testing.T) {
	var b Backoff
	require.Less(t, b.Next(Attempt{}, 0.99), 100*time.Millisecond)
	require.Equal(t, Dead, b.Prospect(), "it has never worked")
	b.Next(Attempt{Advanced: true}, 0)
	b.Next(Attempt{}, 0)
	require.Equal(t, Trusted, b.Prospect())
	for range 4 {
		b.Next(Attempt{}, 0)
	}
	require.Equal(t, Failing, b.Prospect())
	for range 1000 {
		require.Less(t, b.Next(Attempt{}, 0.99), time.Minute)
	}
	require.Equal(t, Lapsed, b.Prospect())
	require.Greater(t, b.Next(Attempt{Lasted: time.Second}, 0), 30*time.Second, "opening and closing is no recovery")
	require.Less(t, b.Next(Attempt{}, 0), b.Next(Attempt{}, 0.9))
	require.Equal(t, time.Hour, b.Next(Attempt{RetryAfter: time.Hour}, 0))
	require.Equal(t, usefulWait, b.Next(Attempt{Advanced: true}, 0.5))
	require.Equal(t, firstWait, b.Next(Attempt{Lasted: time.Minute}, 0.5))
}

func TestOnlyAnImportWaitsForItsFirstDial(t *testing.T) {
	live, read := model.StreamPosition{Cursor: model.Live}, model.StreamPosition{Cursor: 7}
	for name, c := range map[string]struct {
		host         model.Host
		first, later Prospect
	}{
		"just imported":     {model.Host{Added: start, Position: live}, Imported, Dead},
		"imported long ago": {model.Host{Added: start.Add(-time.Hour), Position: live}, Trusted, Dead},
		"just added":        {model.Host{Added: start}, Trusted, Dead},
		"quiet":             {model.Host{Position: read}, Trusted, Lapsed},
		"busy":              {model.Host{Position: read, Load: 1}, Trusted, Trusted},
	} {
		b := NewBackoff(c.host, start)
		require.Equal(t, c.first, b.Prospect(), name)
		b.Next(Attempt{}, 0)
		require.Equal(t, c.later, b.Prospect(), name)
		b.Forgive()
		require.Equal(t, Trusted, b.Prospect(), name)
	}
}

func TestLate(t *testing.T) {
	hourAgo := start.Add(-time.Hour)
	require.True(t, Late(hourAgo, start, 0))
	require.False(t, Late(start.Add(-time.Second), start, 0))
	require.False(t, Late(hourAgo, start, time.Second), "an empty socket shows a slow clock")
	require.False(t, Late(time.Time{}, start, 0))
}
